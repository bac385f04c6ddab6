package messages

import (
	"cmp"

	"hushmarket.example/hush/client/internal/history"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/update"
)

// Each function here stores one update, and then rewrites the rows that package history names. See docs/history.md.

// InsertText stores a new text or action, and the name that it carries. It reports whether the history has gained a text.
func (t *Table) InsertText(conversation *schema.Conversation, message *schema.Message) bool {
	if message.IsAction() {
		t.insertAction(conversation, message)
		return false
	}
	u, isOwn := message.BuildUpdate(update.KindText), message.Author == t.Profile.MemberKey
	if name := message.PairedName; name != nil && !isOwn && conversation.Group != nil {
		t.InsertName(conversation, name)
	}
	if message.Round != 0 && (t.DB.HasKey(buildTombstoneKey(conversation.ID, message.ID)) || t.IsDeletedText(conversation, message) ||
		conversation.Group != nil && t.hasPostDisappeared(conversation, message)) {
		t.dropText(conversation, message)
		if conversation.Group != nil {
			t.ErasePostFragments(message)
		}
		return false
	}
	switch visibility := projection.FindVisibility(u, t.Profile.GetBlocks(message.Author)); {
	case visibility == projection.Discarded:
		return false
	case visibility == projection.Collapsed && conversation.IsListed():
		t.collapseText(conversation, message)
		return false
	case !isOwn && conversation.Group != nil:
		t.noteReturnedText(conversation, message, message.TimerSeconds)
	case !isOwn:
		message.TimerSeconds = conversation.Contact.SelectTimer(message)
	case message.Round == 0 && conversation.Group != nil:
		u.StoredRound, message.TimerSeconds = update.PendingRound, conversation.Group.State.TimerSeconds
	case message.Round == 0:
		u.StoredRound, u.TimerSeconds = t.Clock.GetOpenRound(), conversation.Contact.GetAgreedTimer()
	case conversation.Group != nil:
		if message.IsRecovered = true; message.TimerSeconds != 0 {
			t.setExpiry(message, getOwnPostExpiryMs(message))
		}
	default:
		u.StoredRound = min(u.StoredRound, projection.GetSequenceRound(u.Sequence))
	}
	if conversation.Contact != nil && isOwn {
		message.TimerSeconds = u.TimerSeconds
	}
	t.showText(conversation, message, u)
	if conversation.Contact != nil {
		t.hideDeletedText(message)
	}
	return true
}

func (t *Table) showText(conversation *schema.Conversation, message *schema.Message, u update.Update) {
	if author := t.authors.LoadAuthor(conversation.ID, message.Author); message.Sequence > author.TextSequence {
		author.TextSequence = message.Sequence
		t.authors.PutAuthor(conversation.ID, message.Author, author)
	}
	kind, isIncoming := schema.EventMessageState, message.Author != t.Profile.MemberKey
	if message.IsUnread = isIncoming && !t.wasReadByOtherCopy(conversation.ID, message); isIncoming {
		kind = schema.EventMessageReceived
	}
	conversation.UpdatedMs = max(conversation.UpdatedMs, message.TimeMs)
	t.revealText(conversation, message)
	t.storeText(conversation, message, u)
	// A text that another copy of the profile has declined leaves its conversation hidden, and is stored only as evidence.
	if !isIncoming || !conversation.IsHidden() || !t.IsDeclinedText(message) {
		t.EmitMessage(kind, message)
	}
}

// maxAheadMoveCount bounds the rows that a text may move by being shown before its turn.
const maxAheadMoveCount = 16

// MovesManyRows reports whether author's text in envelope must wait for its turn. Retransmissions are written newest first, so
// a backlog of them that is shown from its end would move each text once for each later one. In order, each moves at most once.
func (t *Table) MovesManyRows(conversation *schema.Conversation, author [32]byte, sequence uint64, envelope *schema.ReceivedEnvelope) bool {
	text := update.Update{
		Reference: update.Reference{Author: author, ID: envelope.ID}, Kind: update.KindText, Sequence: sequence,
		StoredRound: envelope.CompletionRound,
	}
	return t.OpenLog(conversation.ID).CountMoves(text, maxAheadMoveCount) == maxAheadMoveCount
}

// storeText stores u, and message as its row.
func (t *Table) storeText(conversation *schema.Conversation, message *schema.Message, u update.Update) {
	log := t.OpenLog(conversation.ID)
	message.Annotations = log.Annotate(u.Reference, t.Profile.MemberKey) // Its actions may have preceded it.
	if message.IsUnread = message.IsUnread && !message.IsDeleted(); message.IsUnread {
		conversation.UnreadCount++
	}
	message.ConversationID = conversation.ID
	t.updateMention(conversation, message)
	changes := log.Merge(u, nil)
	t.ApplyChanges(conversation, changes[1:])
	t.insertRow(conversation, message, changes[0].OrderRound)
}

// MergeText takes another transmission of a text that the history shows.
func (t *Table) MergeText(conversation *schema.Conversation, transmission *schema.Message) {
	if transmission.IsAction() { // Its rounds have no effect.
		return
	}
	changes := t.OpenLog(conversation.ID).Merge(transmission.BuildUpdate(update.KindText), nil)
	t.ApplyChanges(conversation, changes)
	if row := t.FindMessage(transmission.ID); row != nil {
		row.OriginalRound = changes[0].OriginalRound
		t.PutMessage(row)
	}
}

// syncOwnText makes the update of this member's text follow its state.
//
// A post is ordered by the round that stored it, as its readers order it, and is last until then. One that is never
// stored stays where it ended, but after its predecessor, which it would otherwise overtake.
// A direct text keeps the round in which it was written.
func (t *Table) syncOwnText(message *schema.Message) {
	conversation, log := t.conversations.ByID[message.ConversationID], t.OpenLog(message.ConversationID)
	entry := log.Find(message.BuildLogKey())
	if entry == nil || entry.HeadRound != 0 {
		return
	}
	u := entry.Update
	u.HeadRound = message.Round
	switch {
	case conversation.Contact != nil:
		u.StoredRound = min(u.StoredRound, cmp.Or(message.Round, u.StoredRound))
	case message.Round != 0:
		u.StoredRound = cmp.Or(message.CompletionRound, message.Round)
	case message.State.IsFinal():
		u.StoredRound = min(u.StoredRound, t.Clock.GetCurrentRound())
		if previous := log.FindPrevious(u); previous != nil {
			u.StoredRound = max(u.StoredRound, previous.StoredRound)
		}
	default:
		u.StoredRound = update.PendingRound
	}
	if u.HeadRound != 0 || u.StoredRound != entry.StoredRound {
		t.ApplyChanges(conversation, log.Replace(u))
		t.syncNextPost(conversation, u)
	}
	if u.HeadRound != 0 && u.TimerSeconds != 0 {
		t.SetOwnTimer(message, projection.FindOwnTimer(u, t.ListPeerTimers(conversation)))
	}
}

// syncNextPost follows a change of u, whose successor may be an unsent post of this member.
func (t *Table) syncNextPost(conversation *schema.Conversation, u update.Update) {
	if conversation.Group == nil || u.Reference.Author != t.Profile.MemberKey {
		return
	}
	if next := t.OpenLog(conversation.ID).FindNext(u); next != nil && next.HeadRound == 0 {
		if post := t.FindMessage(next.Reference.ID); post != nil {
			t.syncOwnText(post)
		}
	}
}

// InsertName stores a display name or a request, which names its author. Earlier names stay reportable.
func (t *Table) InsertName(conversation *schema.Conversation, message *schema.Message) {
	u, log := message.BuildUpdate(update.KindName), t.OpenLog(conversation.ID)
	u.IsSilent = conversation.Group != nil && !conversation.Group.HasMember(message.Author)
	t.ApplyChanges(conversation, log.Merge(u, nil))
	t.insertRow(conversation, message, message.Round)
	last, author := log.FindLast(update.KindName, message.Author), t.authors.LoadAuthor(conversation.ID, message.Author)
	previous := t.FindMessage(author.NameID)
	author.Name, author.NameID = projection.GetName(last.Update), last.Reference.ID
	for _, other := range []*schema.Message{previous, message} { // Of equal names, the one with the latest round stays reportable longest.
		if other != nil && other.Round > last.HeadRound && cmp.Or(other.Content.Name, other.Content.Text) == author.Name {
			author.NameID, last.HeadRound = other.ID, other.Round
		}
	}
	t.authors.PutAuthor(conversation.ID, message.Author, author)
	if conversation.Contact != nil {
		conversation.DisplayName, conversation.DisplayNameID = author.Name, author.NameID
	}
	t.conversations.SaveConversation(conversation)
}

// InsertRequest stores a contact request, and shows its note in the history.
func (t *Table) InsertRequest(conversation *schema.Conversation, message *schema.Message) {
	t.InsertName(conversation, message)
	t.timeline.InsertRequestNote(conversation, message)
}

// GroupNameOrder is the Kind and the OriginalRound of a group's name. Its field names are part of the disk format.
type GroupNameOrder struct {
	Round      uint64
	IsRepeated bool
}

// InsertGroupName stores an admin's name for the group. This member's own needs no row, since it is never reported.
func (t *Table) InsertGroupName(conversation *schema.Conversation, message *schema.Message, order GroupNameOrder) {
	u, log := message.BuildUpdate(update.KindGroupName), t.OpenLog(conversation.ID)
	u.OriginalRound, u.IsSilent = order.Round, message.Content.Text == conversation.DisplayName
	if order.IsRepeated {
		u.Kind = update.KindRepeatedGroupName
	}
	t.ApplyChanges(conversation, log.Merge(u, nil))
	if message.Author != t.Profile.MemberKey {
		t.insertRow(conversation, message, message.Round)
	}
	current := log.FindGroupName()
	conversation.DisplayName, conversation.Group.NameRound = projection.GetName(current), current.OriginalRound
	conversation.DisplayNameID = current.Reference.ID
	if current.Reference.Author == t.Profile.MemberKey {
		conversation.DisplayNameID = schema.ID{}
	}
	t.conversations.SaveConversation(conversation)
}

// InsertMessage stores content that only has to stay reportable.
func (t *Table) InsertMessage(conversation *schema.Conversation, message *schema.Message) {
	t.OpenLog(conversation.ID).Merge(message.BuildUpdate(update.KindInert), nil)
	t.insertRow(conversation, message, message.Round)
}

// InsertUnknown stores content that a later release may show, unless a block discards it.
func (t *Table) InsertUnknown(conversation *schema.Conversation, message *schema.Message) {
	u := message.BuildUpdate(update.KindUnknown)
	u.Body, u.Extension = message.UnknownContent, message.Extension
	if projection.FindVisibility(u, t.Profile.GetBlocks(message.Author)) == projection.Shown {
		t.OpenLog(conversation.ID).Merge(u, message.Evidence)
	}
}

// ApplyChanges moves the rows of texts, and rewrites the events of names.
func (t *Table) ApplyChanges(conversation *schema.Conversation, changes []history.Change) {
	for _, change := range changes {
		previous := change.GetPosition()
		previous.Round = change.PreviousRound
		switch change.Kind {
		case update.KindText:
			if change.PreviousRound != change.OrderRound {
				t.moveRow(change.Reference.ID, change.OrderRound)
				t.conversations.EmitConversation(conversation)
			}
		case update.KindName, update.KindGroupName:
			t.DB.Delete(schema.BuildEventKey(conversation.ID, previous))
			if event := t.buildNameEvent(conversation, change.Entry); event != nil {
				t.timeline.PutEvent(conversation, change.GetPosition(), change.HeadRound, *event)
			}
		}
	}
}

// buildNameEvent returns nil if name has no event.
func (t *Table) buildNameEvent(conversation *schema.Conversation, name history.Entry) *schema.HistoryEvent {
	author := name.Reference.Author
	if name.Kind == update.KindGroupName && !name.IsSilent {
		actor := t.authors.DescribeMember(conversation, author)
		return &schema.HistoryEvent{Kind: schema.HistoryGroupRenamed, Actor: actor, Text: projection.GetName(name.Update)}
	}
	if rename, isShown := t.OpenLog(conversation.ID).FindRename(name); isShown {
		actor := schema.Participant{MemberKey: author, Name: rename.PreviousName}
		return &schema.HistoryEvent{Kind: schema.HistoryRenamed, Actor: actor, Text: rename.Name}
	}
	return nil
}

// eraseUpdate deletes the update of an action or a text. Of a text, it keeps a hash of the reference.
func (t *Table) eraseUpdate(message *schema.Message) {
	if message.IsAction() {
		t.changeTarget(message, t.OpenLog(message.ConversationID).DeleteAction)
	} else if message.Content.Kind.IsMessage() {
		conversation := t.conversations.ByID[message.ConversationID]
		t.ApplyChanges(conversation, t.OpenLog(conversation.ID).DeleteText(message.BuildLogKey()))
		t.syncNextPost(conversation, message.BuildLogKey())
		t.recordTombstone(conversation, message.ID)
	}
}

// reinsertText undoes deleteRow, whose argument had the update u. message may have another ID by now.
func (t *Table) reinsertText(message *schema.Message, u update.Update) {
	conversation := t.conversations.ByID[message.ConversationID]
	u.Reference.ID = message.ID
	t.DB.Delete(buildTombstoneKey(conversation.ID, message.ID))
	t.storeText(conversation, message, u)
	t.conversations.EmitConversation(conversation)
}

// LoadUpdate returns the update of a stored text.
func (t *Table) LoadUpdate(message *schema.Message) update.Update {
	if entry := t.OpenLog(message.ConversationID).Find(message.BuildLogKey()); entry != nil {
		return entry.Update
	}
	return message.BuildUpdate(update.KindText) // The store has failed, and the transaction will not commit.
}
