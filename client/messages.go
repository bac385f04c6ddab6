package client

import (
	"cmp"
	"fmt"
	"iter"
	"time"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
)

// maxReorderDistance bounds how far back in a history a late message is inserted.
const maxReorderDistance = 256

// messageRecord is a text, a name or a request.
type messageRecord struct {
	ID             identifier
	ConversationID identifier
	// A conversation's messages are ordered by Position, which follows arrival, and then by the
	// author's Sequence. A late message takes the Position of the first message that overtook it.
	Position, Sequence uint64
	Author             [32]byte
	// AuthorName is the author's display name when a text arrived, if one was known.
	AuthorName string `cbor:",omitzero"`
	Content    franking.Content
	State      MessageState
	ReplyTo    identifier `cbor:",omitzero"`
	TimeMs     int64
	Round      uint64
	Tag        []byte
	// Seed is kept for this member's direct texts, so that they can be sent again with the same tag. It is
	// kept for a contact's paired text too, whose evidence lacks the secret.
	Seed     []byte `cbor:",omitempty"`
	IsPaired bool   `cbor:",omitzero"`
	// IsRecovered is set on a text that a contact sent again or returned, and on a post of another copy of the profile.
	IsRecovered  bool   `cbor:",omitzero"`
	IsUnread     bool   `cbor:",omitzero"`
	IsCancelling bool   `cbor:",omitzero"`
	TimerSeconds uint32 `cbor:",omitzero"`
	ExpiryMs     int64  `cbor:",omitzero"`

	// evidence and announcementRound are set on a new incoming message.
	evidence          []byte
	announcementRound uint64
	// pairedName is the valid name that a new incoming text carries, or nil.
	pairedName *messageRecord
	// senderTimerSeconds is set on a new incoming text that carries a timer.
	senderTimerSeconds *uint32
}

func (m *messageRecord) buildKey() []byte {
	list := tableNames
	if m.Content.Kind == franking.KindText {
		list = tableHistory
	}
	return list.buildKey(m.ConversationID[:], encodeUint64(m.Position), encodeUint64(m.Sequence), m.ID[:])
}

// authorRecord is what one conversation knows of one author.
type authorRecord struct {
	// TextSequence and NameSequence are the highest sequence numbers of the author's texts and names.
	TextSequence, NameSequence uint64
	Name                       string
	NameID                     identifier
	// FirstName is set once the author has changed its name.
	FirstName string `cbor:",omitzero"`
	// In a group, NeedsProof limits the author keys whose posts are shown to ProvenKeys. It is unset for
	// a roster that did not come from the network. WithheldKey is the newest with a HistoryWithheld event.
	NeedsProof  bool       `cbor:",omitzero"`
	ProvenKeys  [][32]byte `cbor:",omitempty"`
	WithheldKey [32]byte   `cbor:",omitzero"`
	// WasRemoved is set from the author's removal by an admin until it is added again.
	WasRemoved bool `cbor:",omitzero"`
	// RemovedKey is the author key that last left the roster. The author erases it on reading that change.
	RemovedKey [32]byte `cbor:",omitzero"`
}

// getFirstName returns the name under which to show what arrived before any name.
func (a authorRecord) getFirstName() string { return cmp.Or(a.FirstName, a.Name) }

func (c *Client) loadAuthor(conversationID identifier, memberKey [32]byte) (author authorRecord) {
	c.loadValue(tableAuthors.buildKey(conversationID[:], memberKey[:]), &author)
	return author
}

func (c *Client) putAuthor(conversationID identifier, memberKey [32]byte, author authorRecord) {
	c.store.Put(tableAuthors.buildKey(conversationID[:], memberKey[:]), store.Encode(author))
}

// insertText adds a text to the history in its author's order. It never waits for an earlier message.
func (c *Client) insertText(conversation *conversationRecord, message *messageRecord) {
	author := c.loadAuthor(conversation.ID, message.Author)
	if message.AuthorName = author.Name; message.Sequence < author.TextSequence {
		message.Position = c.findOvertakingPosition(conversation, message)
	} else {
		author.TextSequence = message.Sequence
		c.putAuthor(conversation.ID, message.Author, author)
	}
	if message.Position == 0 && message.Author != c.profile.MemberKey && message.TimeMs < conversation.UpdatedMs {
		message.Position = c.findNewerOwnPosition(conversation, message)
	}
	if message.IsRecovered {
		message.Position = c.findOvertakingPosition(conversation, message)
	} else if message.Author == c.profile.MemberKey && message.evidence != nil {
		message.IsRecovered = true
	}
	if conversation.Contact != nil {
		message.TimerSeconds = conversation.Contact.selectTimer(message)
	}
	kind := EventMessageState
	if message.Author != c.profile.MemberKey {
		kind, message.IsUnread = EventMessageReceived, true
		conversation.UnreadCount++
	}
	conversation.UpdatedMs = max(conversation.UpdatedMs, message.TimeMs)
	c.insertMessage(conversation, message)
	c.emitMessage(kind, message)
}

// findOvertakingPosition returns the position of the author's first text that follows late, or 0.
// late also precedes what this member wrote after it was stored. A recovered text precedes the other member's later texts.
func (c *Client) findOvertakingPosition(conversation *conversationRecord, late *messageRecord) (position uint64) {
	for other := range c.scanNewestTexts(conversation) {
		if other.Author == late.Author && other.Sequence <= late.Sequence {
			break
		}
		isNewerOwn := other.Author == c.profile.MemberKey && other.TimeMs > late.TimeMs && !late.IsRecovered
		if other.Author == late.Author || isNewerOwn || late.IsRecovered && other.Sequence > late.Sequence {
			position = other.Position
		}
	}
	return position
}

// findNewerOwnPosition returns the position of the first of this member's texts that end the history and
// were written after incoming was stored, or 0.
func (c *Client) findNewerOwnPosition(conversation *conversationRecord, incoming *messageRecord) (position uint64) {
	for other := range c.scanNewestTexts(conversation) {
		if other.Author != c.profile.MemberKey || other.TimeMs <= incoming.TimeMs {
			break
		}
		position = other.Position
	}
	return position
}

// scanNewestTexts yields the last maxReorderDistance texts of a history, newest first.
func (c *Client) scanNewestTexts(conversation *conversationRecord) iter.Seq[*messageRecord] {
	span := store.SelectPrefix(tableHistory.buildKey(conversation.ID[:]))
	span.IsDescending = true
	return func(yield func(*messageRecord) bool) {
		distance := 0
		for message := range scanValues[messageRecord](c, span) {
			if distance++; distance > maxReorderDistance || !yield(message) {
				return
			}
		}
	}
}

// insertName records an author's display name. Earlier names stay reportable. Of a repeated name,
// the copy with the later round stays, because its reporting window ends later.
func (c *Client) insertName(conversation *conversationRecord, message *messageRecord, name string) {
	author := c.loadAuthor(conversation.ID, message.Author)
	previous := c.findMessage(author.NameID)
	isRepeated := previous != nil && previous.Content == message.Content
	c.insertMessage(conversation, message)
	if isRepeated && message.Round < previous.Round || !isRepeated && message.Sequence < author.NameSequence {
		return
	}
	if isRepeated && message.Content.Kind != franking.KindContactRequest { // Events and requestRecord refer to each request.
		c.deleteMessage(previous)
	}
	if author.Name != "" && author.Name != name {
		author.FirstName = author.getFirstName()
		if g := conversation.Group; g == nil || g.hasMember(message.Author) {
			c.insertEvent(conversation, message.Round, historyEventRecord{Kind: HistoryRenamed, Actor: c.describeMember(conversation, message.Author), Text: name})
		}
	}
	author.Name, author.NameID, author.NameSequence = name, message.ID, max(author.NameSequence, message.Sequence)
	c.putAuthor(conversation.ID, message.Author, author)
	if conversation.Contact != nil {
		conversation.DisplayName, conversation.DisplayNameID = name, message.ID
	}
	c.saveConversation(conversation)
}

func (c *Client) insertMessage(conversation *conversationRecord, message *messageRecord) {
	if message.ConversationID = conversation.ID; message.Position == 0 {
		conversation.LastPosition++
		message.Position = conversation.LastPosition
	}
	c.saveRecord(conversation)
	c.putMessage(message)
	id, key := message.ID, message.buildKey()
	c.store.Put(tableMessageKeys.buildKey(id[:]), key)
	if message.evidence != nil {
		c.store.Put(tableEvidence.buildKey(id[:]), message.evidence)
	}
	if message.IsUnread {
		c.store.Put(tableUnread.buildKey(key), id[:])
	}
}

func (c *Client) putMessage(message *messageRecord) {
	c.store.Put(message.buildKey(), store.Encode(message))
}

func (c *Client) findMessage(id identifier) *messageRecord {
	message := new(messageRecord)
	if key := c.store.Get(tableMessageKeys.buildKey(id[:])); key == nil || !c.loadValue(key, message) {
		return nil
	}
	return message
}

func (c *Client) getMessage(messageID string) (*messageRecord, error) {
	if message := c.findMessage(parseIdentifier(messageID)); message != nil {
		return message, nil
	}
	return nil, fmt.Errorf("message %.40q %w", messageID, ErrNotFound)
}

func (c *Client) getHistoryMessage(conversationID identifier, messageID string) (*messageRecord, error) {
	message, err := c.getMessage(messageID)
	if err == nil && (message.ConversationID != conversationID || message.Content.Kind != franking.KindText) {
		return nil, fmt.Errorf("message %.40q %w in this conversation", messageID, ErrNotFound)
	}
	return message, err
}

// listReferencedMessages returns the first limit messages whose IDs are the values in span.
func (c *Client) listReferencedMessages(span store.Span, limit int) (messages []*messageRecord) {
	for _, id := range c.store.Scan(span) {
		if message := c.findMessage(identifier(id)); message != nil {
			messages = append(messages, message)
		}
		if len(messages) == limit {
			break
		}
	}
	return messages
}

func (c *Client) clearUnread(message *messageRecord) {
	conversation := c.conversations[message.ConversationID]
	if message.IsUnread {
		message.IsUnread = false
		conversation.UnreadCount--
		c.store.Delete(tableUnread.buildKey(message.buildKey()))
		c.saveRecord(conversation)
	}
	c.emitEvent(Event{Kind: EventConversation, ConversationID: conversation.ID.String()})
}

func (c *Client) deleteMessage(message *messageRecord) {
	c.clearUnread(message)
	c.removeFailure(message)
	c.takeHeldEntry(message)
	c.store.Delete(message.buildKey())
	c.store.Delete(message.buildExpiryKey())
	c.store.Delete(tableMessageKeys.buildKey(message.ID[:]))
	c.store.Delete(tableEvidence.buildKey(message.ID[:]))
	if message.Author == c.profile.MemberKey {
		c.store.Delete(buildSentEnvelopeKey(message.ConversationID, message.ID))
	}
}

func (c *Client) emitMessage(kind EventKind, stored *messageRecord) {
	message := c.presentMessage(stored)
	c.emitEvent(Event{Kind: kind, ConversationID: message.ConversationID, Message: &message})
}

func (c *Client) presentMessage(stored *messageRecord) Message {
	message := Message{
		ID: stored.ID.String(), ConversationID: stored.ConversationID.String(), Kind: stored.Content.Kind.String(),
		Direction: Outgoing, State: stored.State, Sender: franking.FormatFingerprint(stored.Author), SenderName: c.profile.Name,
		Text: stored.Content.Text, ReplyTo: stored.ReplyTo.String(), Time: time.UnixMilli(stored.TimeMs),
		IsUnread: stored.IsUnread, Round: stored.Round, Tag: stored.Tag, TimerSeconds: stored.TimerSeconds, IsCancelling: stored.IsCancelling,
	}
	if stored.Author != c.profile.MemberKey {
		message.Direction, message.SenderName = Incoming, c.findSenderName(stored)
		message.ReportableUntil = message.Time.Add(directory.MessageLifetime)
	}
	message.IsFromOtherCopy = stored.IsRecovered && message.Direction == Outgoing
	if stored.ExpiryMs != 0 {
		message.ExpiresAt = time.UnixMilli(stored.ExpiryMs)
	}
	return message
}

func (c *Client) findSenderName(message *messageRecord) string {
	if message.Content.Kind == franking.KindContactRequest {
		return message.Content.Name
	}
	if conversation := c.conversations[message.ConversationID]; conversation.Contact != nil && conversation.Name != "" {
		return conversation.Name
	}
	switch {
	case message.AuthorName != "":
		return message.AuthorName
	case message.Content.Kind == franking.KindText:
		return c.loadAuthor(message.ConversationID, message.Author).getFirstName()
	}
	return c.loadAuthor(message.ConversationID, message.Author).Name
}
