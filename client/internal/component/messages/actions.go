package messages

import (
	"cmp"
	"iter"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
)

// An action is stored whether or not its target has arrived. The target's row caches the result of projection.Annotate.

// insertAction stores a new action, and the name that it carries. In a group, the caller has checked its author's role.
func (t *Table) insertAction(conversation *schema.Conversation, action *schema.Message) {
	isOwn := action.Author == t.Profile.MemberKey
	if name := action.PairedName; name != nil && !isOwn && conversation.Group != nil && !t.isRepeatedName(conversation, action) {
		t.InsertName(conversation, name)
	}
	action.ConversationID = conversation.ID
	t.anonymizeUnpinnings(conversation, action)
	if conversation.Contact != nil && action.FindRequiredRole() == group.RoleAdmin ||
		action.State.IsFinal() && t.isTargetErased(action) && !t.hidesPinnedCopy(action) ||
		action.Round != 0 && t.IsDeletedText(conversation, action) ||
		projection.FindVisibility(action.BuildActionUpdate(), t.Profile.GetBlocks(action.Author)) != projection.Shown {
		return
	}
	if action.Content.Text == "" { // It has nothing to report.
		action.Evidence = nil
	}
	round := max(action.Round, action.CompletionRound)
	if isOwn { // See ListOwnActions.
		round = 0
	}
	t.startReactionTimer(action)
	t.insertRow(conversation, action, round)
	t.scheduleReview(action, directory.ReportWindow)
	t.storeAction(action)
	if !isOwn {
		t.limitOrphanedActions(conversation, action)
	}
}

// isRepeatedName reports whether action is a response whose name is already known, and reportable for long enough.
// A member who never posts adds its name to each response.
func (t *Table) isRepeatedName(conversation *schema.Conversation, action *schema.Message) bool {
	known := t.FindMessage(t.authors.LoadAuthor(conversation.ID, action.Author).NameID)
	return action.IsResponse() && known != nil && known.Content == action.PairedName.Content &&
		action.Round < known.Round+t.Network.CountRounds(directory.MessageLifetime/2)
}

func (t *Table) isTargetErased(action *schema.Message) bool {
	return t.findTarget(action) == nil && (t.DB.HasKey(buildTombstoneKey(action.ConversationID, action.Target.ID)) ||
		action.Round != 0 && t.Account.IsTextDeleted(action.ConversationID, action.Target.ID, action.Round))
}

// findTarget returns the text that action modifies, or nil.
func (t *Table) findTarget(action *schema.Message) *schema.Message {
	if target := t.FindMessage(action.Target.ID); target != nil && target.ConversationID == action.ConversationID &&
		target.Author == action.Target.Author && target.Content.Kind.IsMessage() {
		return target
	}
	return nil
}

// storeAction makes the update of action follow its row.
func (t *Table) storeAction(action *schema.Message) {
	t.changeTarget(action, t.OpenLog(action.ConversationID).PutAction)
}

// changeTarget applies change, a method of history.Log, to the update of action and to the row of its target.
func (t *Table) changeTarget(action *schema.Message, change func(update.Update, *projection.Annotations, [32]byte)) {
	target := t.findTarget(action)
	if target == nil {
		change(action.BuildActionUpdate(), new(projection.Annotations), t.Profile.MemberKey)
		return
	}
	previousEditID, wasDeleted := target.GetEditID(), target.IsDeleted()
	isCorrection := t.isCorrection(action, target)
	change(action.BuildActionUpdate(), &target.Annotations, t.Profile.MemberKey)
	t.recordDeletionForEveryone(action, target, wasDeleted)
	if action.Author == t.Profile.MemberKey {
		target.UnsentActionID = t.findUnsentAction(target)
	}
	switch {
	case target.IsDeleted():
		t.clearUnread(target)
	case wasDeleted && target.Author != t.Profile.MemberKey && target.IsInHistory() && target.TimerSeconds != 0 && target.ExpiryMs == 0:
		t.markUnread(target) // The deletion has failed, and nobody had read the text.
	case target.GetEditID() != previousEditID:
		t.ExtendTimer(target)
	}
	if isCorrection = isCorrection && previousEditID != action.ID && target.GetEditID() == action.ID; isCorrection {
		target.HasUnreadEdit = true
		t.markUnread(target)
	}
	if !action.IsResponse() {
		t.updateMention(t.conversations.ByID[target.ConversationID], target)
	}
	t.DB.PutValue(target.BuildKey(), target)
	if target.IsInHistory() {
		t.EmitMessage(schema.EventMessageChanged, target)
	}
	if isCorrection {
		t.EmitMessage(schema.EventUnreadEdit, target)
	}
}

// isCorrection reports whether action is an edit whose text differs from the version of target that this member has read.
func (t *Table) isCorrection(action, target *schema.Message) bool {
	if action.Content.Kind != franking.KindEdit || target.Author == t.Profile.MemberKey || target.IsUnread || !target.IsInHistory() {
		return false
	}
	shown := t.FindShownVersion(target)
	return shown != nil && shown.Content.Text != action.Content.Text && t.conversations.ByID[target.ConversationID].IsListed()
}

// findUnsentAction returns the ID of this member's newest action on target that is the last of its kind and is not delivered, or zero.
func (t *Table) findUnsentAction(target *schema.Message) (id schema.ID) {
	var sequence uint64
	for _, kind := range update.ActionKinds {
		stream := update.Update{Reference: update.Reference{Author: t.Profile.MemberKey}, Kind: kind, Target: target.GetReference()}
		if last := t.OpenLog(target.ConversationID).FindLastAction(stream); last != nil && last.Sequence >= sequence {
			if action := t.FindMessage(last.Reference.ID); action != nil && action.State != schema.MessageDelivered {
				id, sequence = action.ID, last.Sequence
			}
		}
	}
	return id
}

// syncOwnAction follows a change of the state of this member's action.
func (t *Table) syncOwnAction(action *schema.Message) {
	if !t.outlivesTarget(action) && t.isTargetErased(action) {
		t.DeleteMessage(action)
	} else {
		t.storeAction(action)
	}
}

// ListActions returns the rows of the actions on text that have one of kinds, by kind, author and sequence number.
func (t *Table) ListActions(text *schema.Message, kinds ...update.Kind) (actions []*schema.Message) {
	for _, u := range t.OpenLog(text.ConversationID).ListActions(text.GetReference(), kinds...) {
		if action := t.FindMessage(u.Reference.ID); action != nil {
			actions = append(actions, action)
		}
	}
	return actions
}

// ScanActions yields the actions of a conversation. The caller must not write meanwhile.
func (t *Table) ScanActions(conversation *schema.Conversation) iter.Seq[*schema.Message] {
	return database.ScanValues[schema.Message](&t.DB, store.SelectPrefix(schema.TableActions.BuildKey(conversation.ID[:])))
}

// ListOwnActions reads no other member's action, because only this member's have the position of round 0.
func (t *Table) ListOwnActions(conversation *schema.Conversation) []*schema.Message {
	return database.ListValues[schema.Message](&t.DB, schema.TableActions.BuildKey(conversation.ID[:], schema.EncodeUint64(0)))
}

// eraseActions follows the erasure of text.
func (t *Table) eraseActions(text *schema.Message) {
	for _, action := range t.ListActions(text, update.ActionKinds...) {
		if t.outlivesTarget(action) || t.retainReaction(text, action) {
			continue
		}
		t.DeleteMessage(action)
		if action.Content.Kind == franking.KindEdit && t.conversations.ByID[text.ConversationID].Group != nil {
			t.ErasePostFragments(action)
		}
	}
}

// outlivesTarget reports whether action is still needed for sending, or for an unpinning. A deletion holds no text,
// and the servers may yet lose it.
func (t *Table) outlivesTarget(action *schema.Message) bool {
	return !action.State.IsFinal() || t.hidesPinnedCopy(action) ||
		action.Author == t.Profile.MemberKey && action.State == schema.MessageDelivered && action.Content.Kind == franking.KindDeletion
}

// FindShownVersion returns the row with the text that the history shows for text: an edit, or text itself.
// It returns nil if text is deleted for everyone.
func (t *Table) FindShownVersion(text *schema.Message) *schema.Message {
	switch editID := text.GetEditID(); {
	case text.IsDeleted():
		return nil
	case !editID.IsZero():
		return cmp.Or(t.FindMessage(editID), text)
	}
	return text
}

// IsDeletedForEveryone needs no row of target.
func (t *Table) IsDeletedForEveryone(conversationID schema.ID, target update.Reference) bool {
	return t.OpenLog(conversationID).HasDeletion(target)
}
