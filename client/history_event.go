package client

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
)

// HistoryEventKind says what a HistoryEvent records.
type HistoryEventKind string

// The kinds of history event.
const (
	// HistoryRenamed means that Actor changed its display name to Text.
	HistoryRenamed HistoryEventKind = "renamed"
	// HistoryGroupRenamed means that Actor named the group Text.
	HistoryGroupRenamed HistoryEventKind = "group_renamed"
	HistoryAdded        HistoryEventKind = "added"
	// HistoryKeyReplaced means that Actor gave Subject's roster entry a new author key, as when a member joins again.
	HistoryKeyReplaced HistoryEventKind = "key_replaced"
	HistoryRemoved     HistoryEventKind = "removed"
	HistoryLeft        HistoryEventKind = "left"
	HistoryPromoted    HistoryEventKind = "promoted"
	HistoryDemoted     HistoryEventKind = "demoted"
	// HistoryRestricted and HistoryUnrestricted mean that Actor turned announcement-only on and off.
	HistoryRestricted   HistoryEventKind = "restricted"
	HistoryUnrestricted HistoryEventKind = "unrestricted"
	// HistoryWithheld means that posts from Actor's roster entry are not shown, because it is unauthenticated.
	HistoryWithheld HistoryEventKind = "withheld"
	// HistoryRequestReturned means that this member stopped being an admin, and told Subject to ask another.
	HistoryRequestReturned HistoryEventKind = "request_returned"
	// HistoryResynchronized means that this member had missed a change of the group's key. Until
	// then it received no posts, and its own did not reach the group.
	HistoryResynchronized HistoryEventKind = "resynchronized"
	// HistoryRequested means that Actor asked for this direct conversation with the note Text.
	HistoryRequested HistoryEventKind = "requested"
	// HistoryTimerAgreed means that Actor's change made new messages disappear after TimerSeconds.
	HistoryTimerAgreed HistoryEventKind = "timer_agreed"
	// HistoryTimerEnded means that Actor changed an agreed timer, so messages from Time on are kept.
	HistoryTimerEnded HistoryEventKind = "timer_ended"
	// HistoryChangeFailed means that this member's Change, of Subject if that is set, did not take effect.
	HistoryChangeFailed HistoryEventKind = "change_failed"
)

// HistoryEvent is a change in a conversation, shown between its messages. It is never unread.
type HistoryEvent struct {
	Kind HistoryEventKind `json:"kind"`
	// BeforeID is the message that follows the event, or empty if none does.
	BeforeID string      `json:"before_id,omitempty"`
	Time     time.Time   `json:"time"`
	Actor    Participant `json:"actor,omitzero"`
	Subject  Participant `json:"subject,omitzero"`
	Text     string      `json:"text,omitempty"`
	// MessageID reports the Text of an incoming request.
	MessageID    string       `json:"message_id,omitempty"`
	TimerSeconds uint32       `json:"timer_seconds,omitempty"`
	Change       *GroupChange `json:"change,omitempty"`
}

// Participant is a member as a HistoryEvent names it.
type Participant struct {
	Member string `json:"member"`
	// Name is the display name at the time of the event, or else the first one known. It is empty if IsUnauthenticated.
	Name   string `json:"name"`
	IsSelf bool   `json:"is_self,omitempty"`
	// IsUnauthenticated means that only an admin's claim links the roster entry to Member.
	IsUnauthenticated bool `json:"is_unauthenticated,omitempty"`
}

type historyEventRecord struct {
	Kind HistoryEventKind
	// Position is in the same series as messageRecord.Position.
	Position       uint64
	TimeMs         int64
	Actor, Subject participantRecord `cbor:",omitzero"`
	Text           string            `cbor:",omitzero"`
	MessageID      identifier        `cbor:",omitzero"`
	TimerSeconds   uint32            `cbor:",omitzero"`
	Change         *GroupChange      `cbor:",omitzero"`
}

type participantRecord struct {
	MemberKey [32]byte
	// UnprovenKey is the author key of a roster entry that was unauthenticated at the time of the event.
	UnprovenKey [32]byte `cbor:",omitzero"`
	Name        string
}

// describeMember returns the participant with memberKey, which the caller has authenticated.
func (c *Client) describeMember(conversation *conversationRecord, memberKey [32]byte) participantRecord {
	if memberKey == c.profile.MemberKey {
		return participantRecord{MemberKey: memberKey, Name: c.profile.Name}
	}
	return participantRecord{MemberKey: memberKey, Name: c.loadAuthor(conversation.ID, memberKey).Name}
}

// insertEvent appends event, which happened in round, to the conversation's history.
func (c *Client) insertEvent(conversation *conversationRecord, round uint64, event historyEventRecord) {
	conversation.LastPosition++
	event.Position, event.TimeMs = conversation.LastPosition, c.network.CloseTime(round).UnixMilli()
	c.store.Put(tableHistoryEvents.buildKey(conversation.ID[:], encodeUint64(event.Position)), store.Encode(event))
	c.saveConversation(conversation)
}

// ListHistoryEvents returns the events between the messages that page names, oldest first. Page.Limit keeps the newest.
func (c *Client) ListHistoryEvents(conversationID string, page Page) ([]HistoryEvent, error) {
	return evaluateTransaction(c, func() ([]HistoryEvent, error) {
		conversation, err := c.getConversation(conversationID)
		if err != nil {
			return nil, err
		}
		span := store.SelectPrefix(tableHistoryEvents.buildKey(conversation.ID[:]))
		span.IsDescending = true
		for bound, messageID := range map[*[]byte]string{&span.Start: page.AfterID, &span.End: page.BeforeID} {
			if messageID == "" {
				continue
			}
			boundary, err := c.getHistoryMessage(conversation.ID, messageID)
			if err != nil {
				return nil, err
			}
			*bound = tableHistoryEvents.buildKey(conversation.ID[:], encodeUint64(boundary.Position))
		}
		var records []*historyEventRecord
		for stored := range scanValues[historyEventRecord](c, span) {
			if records = append(records, stored); len(records) == page.Limit {
				break
			}
		}
		events := []HistoryEvent{}
		for _, stored := range slices.Backward(records) {
			events = append(events, HistoryEvent{
				Kind: stored.Kind, BeforeID: c.findNextText(conversation, stored.Position).String(), Time: time.UnixMilli(stored.TimeMs),
				Actor: c.presentParticipant(conversation, stored.Actor), Subject: c.presentParticipant(conversation, stored.Subject), Text: stored.Text, Change: stored.Change,
				MessageID: stored.MessageID.String(), TimerSeconds: stored.TimerSeconds,
			})
		}
		return events, nil
	})
}

// findNextText returns the ID of the first text after position, or the zero identifier.
func (c *Client) findNextText(conversation *conversationRecord, position uint64) identifier {
	span := store.SelectPrefix(tableHistory.buildKey(conversation.ID[:]))
	span.Start = tableHistory.buildKey(conversation.ID[:], encodeUint64(position))
	for message := range scanValues[messageRecord](c, span) {
		return message.ID
	}
	return identifier{}
}

func (c *Client) presentParticipant(conversation *conversationRecord, stored participantRecord) Participant {
	if stored.MemberKey == [32]byte{} {
		return Participant{}
	}
	participant := Participant{Member: franking.FormatFingerprint(stored.MemberKey), Name: stored.Name}
	switch author := c.loadAuthor(conversation.ID, stored.MemberKey); {
	case stored.UnprovenKey != [32]byte{} && !slices.Contains(author.ProvenKeys, stored.UnprovenKey):
		participant.IsUnauthenticated = true
	case stored.MemberKey == c.profile.MemberKey:
		participant.IsSelf = true
	case stored.Name == "":
		participant.Name = author.getFirstName()
	}
	return participant
}
