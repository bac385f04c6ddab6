package client

import (
	"cmp"

	"hushmarket.example/hush/client/internal/history"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
)

// Each function here stores one update, and then rewrites the rows that package history names. See docs/history.md.

// openLog returns the updates of a conversation.
func (e *environment) openLog(conversationID identifier) history.Log {
	return history.Log{DB: &e.db, Prefix: tableUpdates.buildKey(conversationID[:])}
}

// buildUpdate returns the update of kind that m states.
func (m *messageRecord) buildUpdate(kind update.Kind) update.Update {
	body, _ := m.Content.Encode() // It has been parsed or validated.
	u := update.Update{
		Reference: update.Reference{Author: m.Author, ID: m.ID}, Kind: kind, Sequence: m.Sequence, Body: body, ReplyTo: m.ReplyTo,
		StoredRound: cmp.Or(m.completionRound, m.Round), HeadRound: m.Round, OriginalRound: cmp.Or(m.OriginalRound, m.Round),
		IsDated: m.IsDated,
	}
	if m.senderTimerSeconds != nil {
		u.TimerSeconds = *m.senderTimerSeconds
	}
	return u
}

// buildLogKey returns the fields by which a log finds the update of m.
func (m *messageRecord) buildLogKey() update.Update {
	u := update.Update{Reference: update.Reference{Author: m.Author, ID: m.ID}, Kind: update.KindText, Sequence: m.Sequence}
	if m.IsCollapsed {
		u.Kind = update.KindInert
	}
	return u
}

// insertText stores a new text, and the name that it carries. It reports whether the history now shows the text.
func (t *messageTable) insertText(conversation *conversationRecord, message *messageRecord) bool {
	u, isOwn := message.buildUpdate(update.KindText), message.Author == t.profile.MemberKey
	if name := message.pairedName; name != nil && !isOwn && conversation.Group != nil {
		t.insertName(conversation, name)
	}
	if message.Round != 0 && (t.db.HasKey(buildTombstoneKey(conversation.ID, message.ID)) || t.isDeletedText(conversation, message)) {
		if message.ConversationID = conversation.ID; conversation.Group != nil {
			t.erasePostFragments(message)
		}
		return false
	}
	switch visibility := projection.FindVisibility(u, t.profile.getBlocks(message.Author)); {
	case visibility == projection.Discarded:
		return false
	case visibility == projection.Collapsed && conversation.isListed():
		t.collapseText(conversation, message)
		return false
	case !isOwn:
	case message.Round == 0 && conversation.Group != nil:
		u.StoredRound = update.PendingRound
	case message.Round == 0:
		u.StoredRound, u.TimerSeconds = t.clock.getOpenRound(), conversation.Contact.getAgreedTimer()
	case conversation.Group != nil:
		message.IsRecovered = true
	default:
		u.StoredRound = min(u.StoredRound, getSequenceRound(u.Sequence))
	}
	if message.TimerSeconds = u.TimerSeconds; conversation.Contact != nil && !isOwn {
		message.TimerSeconds = conversation.Contact.selectTimer(message)
	}
	t.showText(conversation, message, u)
	return true
}

func (t *messageTable) showText(conversation *conversationRecord, message *messageRecord, u update.Update) {
	if author := t.authors.loadAuthor(conversation.ID, message.Author); message.Sequence > author.TextSequence {
		author.TextSequence = message.Sequence
		t.authors.putAuthor(conversation.ID, message.Author, author)
	}
	kind := EventMessageState
	if message.Author != t.profile.MemberKey {
		kind, message.IsUnread = EventMessageReceived, true
		conversation.UnreadCount++
	}
	conversation.UpdatedMs = max(conversation.UpdatedMs, message.TimeMs)
	t.storeText(conversation, message, u)
	t.emitMessage(kind, message)
}

// maxAheadMoveCount bounds the rows that a text may move by being shown before its turn.
const maxAheadMoveCount = 16

// movesManyRows reports whether author's text in envelope must wait for its turn. Retransmissions are written newest first, so
// a backlog of them that is shown from its end would move each text once for each later one. In order, each moves at most once.
func (t *messageTable) movesManyRows(conversation *conversationRecord, author [32]byte, sequence uint64, envelope *receivedEnvelope) bool {
	text := update.Update{
		Reference: update.Reference{Author: author, ID: envelope.id}, Kind: update.KindText, Sequence: sequence,
		StoredRound: envelope.completionRound,
	}
	return t.openLog(conversation.ID).CountMoves(text, maxAheadMoveCount) == maxAheadMoveCount
}

// storeText stores u, and message as its row.
func (t *messageTable) storeText(conversation *conversationRecord, message *messageRecord, u update.Update) {
	changes := t.openLog(conversation.ID).Merge(u, nil)
	t.applyChanges(conversation, changes[1:])
	t.insertRow(conversation, message, changes[0].OrderRound)
}

// mergeText takes another transmission of a text that the history shows.
func (t *messageTable) mergeText(conversation *conversationRecord, transmission *messageRecord) {
	changes := t.openLog(conversation.ID).Merge(transmission.buildUpdate(update.KindText), nil)
	t.applyChanges(conversation, changes)
	if row := t.findMessage(transmission.ID); row != nil {
		row.OriginalRound = changes[0].OriginalRound
		t.putMessage(row)
	}
}

// syncOwnText makes the update of this member's text follow its state.
//
// A post is ordered by the round that stored it, as its readers order it, and is last until then. One that is never
// stored stays where it ended, but after its predecessor, which it would otherwise overtake.
// A direct text keeps the round in which it was written.
func (t *messageTable) syncOwnText(message *messageRecord) {
	conversation, log := t.conversations.byID[message.ConversationID], t.openLog(message.ConversationID)
	entry := log.Find(message.buildLogKey())
	if entry == nil || entry.HeadRound != 0 {
		return
	}
	u := entry.Update
	switch u.HeadRound = message.Round; {
	case conversation.Contact != nil:
		u.StoredRound = min(u.StoredRound, cmp.Or(message.Round, u.StoredRound))
	case message.Round != 0:
		u.StoredRound = cmp.Or(message.completionRound, message.Round)
	case message.State.IsFinal():
		u.StoredRound = min(u.StoredRound, t.clock.getCurrentRound())
		if previous := log.FindPrevious(u); previous != nil {
			u.StoredRound = max(u.StoredRound, previous.StoredRound)
		}
	default:
		u.StoredRound = update.PendingRound
	}
	if u.HeadRound != 0 || u.StoredRound != entry.StoredRound {
		t.applyChanges(conversation, log.Replace(u))
		t.syncNextPost(conversation, u)
	}
	if u.HeadRound != 0 && u.TimerSeconds != 0 {
		t.setOwnTimer(message, projection.FindOwnTimer(u, t.listPeerTimers(conversation)))
	}
}

// syncNextPost follows a change of u, whose successor may be an unsent post of this member.
func (t *messageTable) syncNextPost(conversation *conversationRecord, u update.Update) {
	if conversation.Group == nil || u.Reference.Author != t.profile.MemberKey {
		return
	}
	if next := t.openLog(conversation.ID).FindNext(u); next != nil && next.HeadRound == 0 {
		if post := t.findMessage(next.Reference.ID); post != nil {
			t.syncOwnText(post)
		}
	}
}

// insertName stores a display name or a request, which names its author. Earlier names stay reportable.
func (t *messageTable) insertName(conversation *conversationRecord, message *messageRecord) {
	u, log := message.buildUpdate(update.KindName), t.openLog(conversation.ID)
	u.IsSilent = conversation.Group != nil && !conversation.Group.hasMember(message.Author)
	t.applyChanges(conversation, log.Merge(u, nil))
	t.insertRow(conversation, message, message.Round)
	last, author := log.FindLast(update.KindName, message.Author), t.authors.loadAuthor(conversation.ID, message.Author)
	previous := t.findMessage(author.NameID)
	author.Name, author.NameID = projection.GetName(last.Update), last.Reference.ID
	for _, other := range []*messageRecord{previous, message} { // Of equal names, the one with the latest round stays reportable longest.
		if other != nil && other.Round > last.HeadRound && cmp.Or(other.Content.Name, other.Content.Text) == author.Name {
			author.NameID, last.HeadRound = other.ID, other.Round
		}
	}
	if t.authors.putAuthor(conversation.ID, message.Author, author); conversation.Contact != nil {
		conversation.DisplayName, conversation.DisplayNameID = author.Name, author.NameID
	}
	t.conversations.saveConversation(conversation)
}

// insertRequest stores a contact request, and shows its note in the history.
func (t *messageTable) insertRequest(conversation *conversationRecord, message *messageRecord) {
	t.insertName(conversation, message)
	t.timeline.insertRequestNote(conversation, message)
}

// groupNameOrder is the Kind and the OriginalRound of a group's name. Its field names are part of the disk format.
type groupNameOrder struct {
	Round      uint64
	IsRepeated bool
}

func (p receivedPost) getNameOrder() groupNameOrder {
	if p.payload.GetIsRepeatedName() {
		return groupNameOrder{min(p.payload.NameRound, p.completionRound), true}
	}
	return groupNameOrder{Round: p.completionRound}
}

// applyGroupName takes an admin's post, whose verified content is name.
func (p *groupPosts) applyGroupName(conversation *conversationRecord, post receivedPost, name *messageRecord) {
	p.messages.insertGroupName(conversation, name, post.getNameOrder())
	if post.isCurrent { // Otherwise a member whom the change added lacks the name, and retryLostIntents repeats it.
		p.outcomes.finishIntents(conversation, "", func(i intent) bool { return i.PostID == post.id })
	}
}

// insertGroupName stores an admin's name for the group. This member's own needs no row, since it is never reported.
func (t *messageTable) insertGroupName(conversation *conversationRecord, message *messageRecord, order groupNameOrder) {
	u, log := message.buildUpdate(update.KindGroupName), t.openLog(conversation.ID)
	if u.OriginalRound, u.IsSilent = order.Round, message.Content.Text == conversation.DisplayName; order.IsRepeated {
		u.Kind = update.KindRepeatedGroupName
	}
	if t.applyChanges(conversation, log.Merge(u, nil)); message.Author != t.profile.MemberKey {
		t.insertRow(conversation, message, message.Round)
	}
	current := log.FindGroupName()
	conversation.DisplayName, conversation.Group.NameRound = projection.GetName(current), current.OriginalRound
	if conversation.DisplayNameID = current.Reference.ID; current.Reference.Author == t.profile.MemberKey {
		conversation.DisplayNameID = identifier{}
	}
	t.conversations.saveConversation(conversation)
}

// insertMessage stores content that only has to stay reportable.
func (t *messageTable) insertMessage(conversation *conversationRecord, message *messageRecord) {
	t.openLog(conversation.ID).Merge(message.buildUpdate(update.KindInert), nil)
	t.insertRow(conversation, message, message.Round)
}

// insertUnknown stores content that a later release may show, unless a block discards it.
func (t *messageTable) insertUnknown(conversation *conversationRecord, message *messageRecord) {
	u := message.buildUpdate(update.KindUnknown)
	u.Body, u.Extension = message.unknownContent, message.extension
	if projection.FindVisibility(u, t.profile.getBlocks(message.Author)) == projection.Shown {
		t.openLog(conversation.ID).Merge(u, message.evidence)
	}
}

// applyChanges moves the rows of texts, and rewrites the events of names.
func (t *messageTable) applyChanges(conversation *conversationRecord, changes []history.Change) {
	for _, change := range changes {
		previous := change.GetPosition()
		switch previous.Round = change.PreviousRound; change.Kind {
		case update.KindText:
			if change.PreviousRound != change.OrderRound {
				t.moveRow(change.Reference.ID, change.OrderRound)
				t.conversations.emitConversation(conversation)
			}
		case update.KindName, update.KindGroupName:
			t.db.Delete(buildEventKey(conversation.ID, previous))
			if event := t.buildNameEvent(conversation, change.Entry); event != nil {
				t.timeline.putEvent(conversation, change.GetPosition(), change.HeadRound, *event)
			}
		}
	}
}

// buildNameEvent returns nil if name has no event.
func (t *messageTable) buildNameEvent(conversation *conversationRecord, name history.Entry) *historyEventRecord {
	author := name.Reference.Author
	if name.Kind == update.KindGroupName && !name.IsSilent {
		actor := t.authors.describeMember(conversation, author)
		return &historyEventRecord{Kind: HistoryGroupRenamed, Actor: actor, Text: projection.GetName(name.Update)}
	}
	if rename, isShown := t.openLog(conversation.ID).FindRename(name); isShown {
		actor := participantRecord{MemberKey: author, Name: rename.PreviousName}
		return &historyEventRecord{Kind: HistoryRenamed, Actor: actor, Text: rename.Name}
	}
	return nil
}

// eraseUpdate deletes the update of a text, and keeps a hash of its reference.
func (t *messageTable) eraseUpdate(message *messageRecord) {
	if message.Content.Kind == franking.KindText {
		conversation := t.conversations.byID[message.ConversationID]
		t.applyChanges(conversation, t.openLog(conversation.ID).DeleteText(message.buildLogKey()))
		t.syncNextPost(conversation, message.buildLogKey())
		t.recordTombstone(conversation, message.ID)
	}
}

// reinsertText undoes deleteMessage, whose argument had the update u. message may have another ID by now.
func (t *messageTable) reinsertText(message *messageRecord, u update.Update) {
	conversation := t.conversations.byID[message.ConversationID]
	if u.Reference.ID = message.ID; message.IsUnread {
		conversation.UnreadCount++
	}
	t.db.Delete(buildTombstoneKey(conversation.ID, message.ID))
	t.storeText(conversation, message, u)
	t.conversations.emitConversation(conversation)
}

// loadUpdate returns the update of a stored text.
func (t *messageTable) loadUpdate(message *messageRecord) update.Update {
	if entry := t.openLog(message.ConversationID).Find(message.buildLogKey()); entry != nil {
		return entry.Update
	}
	return message.buildUpdate(update.KindText) // The store has failed, and the transaction will not commit.
}
