package client

import (
	"cmp"
	"iter"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
)

// maxReorderDistance bounds the scan that orders a late text among other authors' texts. See also tableTextOrder.
const maxReorderDistance = 256

// insertText adds a text to the history in its author's order. It never waits for an earlier message.
func (t *messageTable) insertText(conversation *conversationRecord, message *messageRecord) {
	t.selectSection(conversation, message)
	author := t.authors.loadAuthor(conversation.ID, message.Author)
	if message.AuthorName = t.findTextName(author, message); message.IsProvisional {
		message.AuthorName = cmp.Or(author.ProvisionalName, author.Name)
	}
	if message.Sequence < author.TextSequence {
		message.Position = t.findOvertakingPosition(conversation, message)
	} else {
		author.TextSequence = message.Sequence
		t.authors.putAuthor(conversation.ID, message.Author, author)
	}
	if message.Position == 0 && message.Author != t.profile.MemberKey && !message.isAhead && message.TimeMs < conversation.UpdatedMs {
		message.Position = t.findNewerOwnPosition(conversation, message)
	}
	if message.IsRecovered {
		message.Position = t.findOvertakingPosition(conversation, message)
	} else if message.Author == t.profile.MemberKey && message.evidence != nil {
		message.IsRecovered = true
	}
	if conversation.Contact != nil {
		message.TimerSeconds = conversation.Contact.selectTimer(message)
	}
	kind := EventMessageState
	if message.Author != t.profile.MemberKey {
		kind, message.IsUnread = EventMessageReceived, true
		conversation.UnreadCount++
	}
	conversation.UpdatedMs = max(conversation.UpdatedMs, message.TimeMs)
	t.insertMessage(conversation, message)
	t.emitMessage(kind, message)
}

// findOvertakingPosition returns the position of the author's first text that follows late, or 0.
// late also precedes what this member wrote after it was stored. A recovered text precedes the other member's later texts.
func (t *messageTable) findOvertakingPosition(conversation *conversationRecord, late *messageRecord) (position uint64) {
	scannedCount := 0
	for other := range t.scanNewestTexts(conversation, late) {
		if other.Author == late.Author && other.Sequence <= late.Sequence {
			return position
		}
		scannedCount++
		isNewerOwn := other.Author == t.profile.MemberKey && other.TimeMs > late.TimeMs && !late.IsRecovered
		if other.Author == late.Author || isNewerOwn || late.IsRecovered && other.Sequence > late.Sequence {
			position = other.Position
		}
	}
	if scannedCount == maxReorderDistance {
		if successor := t.findSuccessorPosition(conversation, late); successor != 0 {
			return min(cmp.Or(position, successor), successor)
		}
	}
	return position
}

// findNewerOwnPosition returns the position of the first of this member's texts that end the history and
// were written after incoming was stored, or 0.
func (t *messageTable) findNewerOwnPosition(conversation *conversationRecord, incoming *messageRecord) (position uint64) {
	for other := range t.scanNewestTexts(conversation, incoming) {
		if other.Author != t.profile.MemberKey || other.TimeMs <= incoming.TimeMs {
			break
		}
		position = other.Position
	}
	return position
}

// scanNewestTexts yields the last maxReorderDistance texts that inserted may precede, newest first.
func (t *messageTable) scanNewestTexts(conversation *conversationRecord, inserted *messageRecord) iter.Seq[*messageRecord] {
	span := store.SelectPrefix(tableHistory.buildKey(conversation.ID[:]))
	if span.IsDescending = true; !inserted.isAhead {
		span.End = conversation.buildSectionBoundary()
	}
	return func(yield func(*messageRecord) bool) {
		distance := 0
		for message := range database.ScanValues[messageRecord](&t.db, span) {
			if distance++; distance > maxReorderDistance || !yield(message) {
				return
			}
		}
	}
}

// insertName records an author's display name.
func (t *messageTable) insertName(conversation *conversationRecord, message *messageRecord, name string) {
	t.insertMessage(conversation, message)
	t.applyName(conversation, message, name)
}

// applyName takes a stored message. Earlier names stay reportable. Of a repeated name, the copy with the
// later round stays, because its reporting window ends later.
func (t *messageTable) applyName(conversation *conversationRecord, message *messageRecord, name string) {
	author := t.authors.loadAuthor(conversation.ID, message.Author)
	previous := t.findMessage(author.NameID)
	isRepeated := previous != nil && previous.Content == message.Content
	var previousRound uint64
	if previous != nil {
		previousRound = previous.Round
	} else if len(author.Names) > 0 {
		previousRound = author.Names[len(author.Names)-1].Round
	}
	if isRepeated && message.Round < previousRound || !isRepeated && message.Sequence < author.NameSequence {
		if message.Round < previousRound { // A later round would rename the author without an event.
			author.recordName(previousRound, message.Round, name)
		}
		if message.Round < previousRound || t.findFirstLostRound(message) != 0 {
			t.recordSequencedName(conversation, &author, message, name, true)
			t.authors.putAuthor(conversation.ID, message.Author, author)
		}
		return
	}
	if isRepeated && message.Content.Kind != franking.KindContactRequest { // Events and requestRecord refer to each request.
		t.deleteMessage(previous)
	}
	t.recordSequencedName(conversation, &author, message, name, false)
	if author.Name != "" && author.Name != name {
		author.FirstName = author.getFirstName()
		author.recordName(previousRound, max(previousRound, message.Round), name)
		t.insertRenameEvent(conversation, message, author.Name, name)
	}
	author.Name, author.NameID, author.NameSequence = name, message.ID, max(author.NameSequence, message.Sequence)
	t.authors.putAuthor(conversation.ID, message.Author, author)
	if conversation.Contact != nil {
		conversation.DisplayName, conversation.DisplayNameID = name, message.ID
	}
	t.conversations.saveConversation(conversation)
}

func (t *messageTable) insertRenameEvent(conversation *conversationRecord, message *messageRecord, previousName, name string) {
	if g := conversation.Group; g == nil || g.hasMember(message.Author) {
		t.timeline.insertEvent(conversation, message.Round, historyEventRecord{Kind: HistoryRenamed, Actor: participantRecord{MemberKey: message.Author, Name: previousName}, Text: name})
	}
}

func (t *messageTable) insertGroupName(conversation *conversationRecord, message *messageRecord) {
	conversation.DisplayName, conversation.DisplayNameID = message.Content.Text, identifier{}
	if message.Author != t.profile.MemberKey {
		conversation.DisplayNameID = message.ID
		t.insertMessage(conversation, message)
	}
	t.conversations.saveConversation(conversation)
}

// insertRequest stores a contact request, and shows its note in the history.
func (t *messageTable) insertRequest(conversation *conversationRecord, message *messageRecord) {
	t.insertName(conversation, message, message.Content.Name)
	t.timeline.insertNote(conversation, message.Round, message.Author, message.Content.Text, message.ID)
}
