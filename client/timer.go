package client

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// The range of a disappearing-message timer. The minimum leaves time to report a message.
const (
	MinTimer = 30 * time.Second
	MaxTimer = 365 * 24 * time.Hour
)

// timerHistory lets two contacts reach the same answer for each text, whoever is offline or changes the timer meanwhile:
// a text disappears if it carries a timer to which its recipient agreed in the round that stored it.
type timerHistory struct {
	// OwnTimerRound and PeerTimerRound are the rounds of the newest changes.
	OwnTimerRound, PeerTimerRound uint64 `cbor:",omitzero"`
	// EndedTimers holds this member's earlier timers, while texts that carry them can arrive.
	EndedTimers []endedTimer `cbor:",omitempty"`
	// IsPeerTimerStale is set while this client may have missed a change. It then promises no timer.
	IsPeerTimerStale bool `cbor:",omitzero"`
}

type endedTimer struct {
	Seconds  uint32
	EndRound uint64
}

func (h *timerHistory) recordOwnChange(previousSeconds uint32, round, firstLiveRound uint64) {
	h.OwnTimerRound = max(round, h.PeerTimerRound+1) // A change that follows the contact's is the newer one.
	h.EndedTimers = slices.DeleteFunc(h.EndedTimers, func(ended endedTimer) bool {
		return ended.Seconds == previousSeconds || ended.EndRound < firstLiveRound
	})
	if previousSeconds != 0 {
		h.EndedTimers = append(h.EndedTimers, endedTimer{previousSeconds, round})
	}
}

// getSequenceRound returns the round in which a payload with sequence was made, by its author's clock.
func getSequenceRound(sequence uint64) uint64 { return sequence / directory.MaxSlotsPerRound }

// SetTimer proposes a disappearing-message timer to a contact, or agrees to the contact's proposal.
// New messages disappear only while both sides have set the same timer, and 0 withdraws agreement.
// An incoming message's timer starts at [Client.MarkRead], so a sender cannot destroy evidence.
func (c *Client) SetTimer(conversationID string, timer time.Duration) error {
	if timer != 0 && (timer < MinTimer || timer > MaxTimer) {
		return fmt.Errorf("%w: the timer is %v, expected 0 or %v to %v", ErrInvalidArgument, timer, MinTimer, MaxTimer)
	}
	return c.updateContact(conversationID, func(conversation *conversationRecord) error {
		if err := cmp.Or(c.checkCanSend(conversation), c.checkOutboxSpace()); err != nil {
			return err
		}
		contact := conversation.Contact
		previousSeconds := contact.OwnTimerSeconds
		contact.OwnTimerSeconds = uint32(timer / time.Second)
		c.sendTimer(conversation)
		if contact.OwnTimerSeconds != previousSeconds {
			contact.recordOwnChange(previousSeconds, getSequenceRound(conversation.Sequence), c.getFirstLiveRound(c.progress.IndexRound))
			c.insertTimerEvent(conversation, getSequenceRound(conversation.Sequence), c.profile.MemberKey, previousSeconds, contact.PeerTimerSeconds)
		}
		c.saveConversation(conversation)
		return nil
	})
}

func (c *Client) sendTimer(conversation *conversationRecord) {
	c.sendPayload(conversation, &hushpb.Payload{Control: &hushpb.Payload_TimerSeconds{TimerSeconds: conversation.Contact.OwnTimerSeconds}})
}

// applyPeerTimer takes the timer that the contact has agreed to since round, from the payload with sequence.
func (c *Client) applyPeerTimer(conversation *conversationRecord, seconds uint32, round, sequence uint64) {
	contact := conversation.Contact
	if sequence <= contact.TimerSequence {
		return
	}
	contact.TimerSequence, contact.IsPeerTimerStale = sequence, false
	c.saveConversation(conversation)
	if previousSeconds := contact.PeerTimerSeconds; seconds != previousSeconds {
		contact.PeerTimerSeconds, contact.PeerTimerRound = seconds, min(round, c.getCurrentRound()+1)
		c.cancelTimers(conversation, round)
		c.insertTimerEvent(conversation, contact.PeerTimerRound, contact.MemberKey, previousSeconds, contact.OwnTimerSeconds)
	}
}

// insertTimerEvent follows author's change from previousSeconds, if that began or ended an agreement with the other's timer.
func (c *Client) insertTimerEvent(conversation *conversationRecord, round uint64, author [32]byte, previousSeconds, otherSeconds uint32) {
	event, contact := historyEventRecord{Actor: c.describeMember(conversation, author)}, conversation.Contact
	switch {
	case otherSeconds == 0 || conversation.State == conversationDismissed:
		return
	case previousSeconds == otherSeconds:
		event.Kind = HistoryTimerEnded
	case contact.OwnTimerSeconds == contact.PeerTimerSeconds:
		event.Kind, event.TimerSeconds = HistoryTimerAgreed, otherSeconds
	default:
		return
	}
	c.insertEvent(conversation, round, event)
}

// cancelTimers removes the timer from this member's texts that the contact keeps, because it changed its timer in round.
func (c *Client) cancelTimers(conversation *conversationRecord, round uint64) {
	span := store.SelectPrefix(tableHistory.buildKey(conversation.ID[:]))
	span.IsDescending = true
	var kept []*messageRecord
	scannedCount := 0
	for message := range scanValues[messageRecord](c, span) {
		isOwn := message.Author == c.profile.MemberKey
		if scannedCount++; scannedCount > MaxOutboxSize || isOwn && message.State == MessageDelivered && message.Round < round {
			break
		}
		if isOwn && message.TimerSeconds != 0 {
			kept = append(kept, message)
		}
	}
	for _, message := range kept {
		c.store.Delete(message.buildExpiryKey())
		message.TimerSeconds, message.ExpiryMs = 0, 0
		c.putMessage(message)
	}
	for _, entry := range c.listEntries(conversation) {
		entry.message = nil
	}
}

func (r *contactRecord) getPeerTimer() uint32 {
	if r.IsPeerTimerStale {
		return 0
	}
	return r.PeerTimerSeconds
}

func (r *contactRecord) getAgreedTimer() uint32 {
	if r.OwnTimerSeconds != r.getPeerTimer() {
		return 0
	}
	return r.OwnTimerSeconds
}

// findTimerChange returns Conversation.TimerChange.
func (r *contactRecord) findTimerChange() Direction {
	switch {
	case r.OwnTimerSeconds == r.getPeerTimer():
		return ""
	case r.IsPeerTimerStale || r.OwnTimerRound > r.PeerTimerRound || r.PeerTimerRound == 0 && r.PeerTimerSeconds == 0:
		return Outgoing
	}
	return Incoming
}

// stampTimer makes the payload of a text carry its timer. It adds nothing while this member has set none.
func stampTimer(conversation *conversationRecord, payload *hushpb.Payload) {
	if contact := conversation.Contact; contact != nil && contact.OwnTimerSeconds != 0 {
		payload.Control = &hushpb.Payload_TimerSeconds{TimerSeconds: contact.getAgreedTimer()}
	}
}

// selectTimer returns the timer of a new text.
func (r *contactRecord) selectTimer(message *messageRecord) uint32 {
	if message.senderTimerSeconds == nil {
		return r.getAgreedTimer()
	}
	seconds := *message.senderTimerSeconds
	wasAgreed := func(ended endedTimer) bool { return ended.Seconds == seconds && message.Round < ended.EndRound }
	if seconds == r.OwnTimerSeconds || slices.ContainsFunc(r.EndedTimers, wasAgreed) {
		return seconds
	}
	return 0
}

func (m *messageRecord) buildExpiryKey() []byte {
	return tableExpiries.buildKey(encodeUint64(uint64(m.ExpiryMs)), m.ID[:])
}

// startTimer sets the expiry of a disappearing message. The caller stores the message.
func (c *Client) startTimer(message *messageRecord) {
	if message.TimerSeconds == 0 {
		return
	}
	message.ExpiryMs = c.getLocalTime().Add(time.Duration(message.TimerSeconds) * time.Second).UnixMilli()
	id := message.ID
	c.store.Put(message.buildExpiryKey(), id[:])
	c.nextExpiryMs = min(c.nextExpiryMs, message.ExpiryMs)
}

// deleteExpiredMessages starts every transaction, so no call returns an expired message.
func (c *Client) deleteExpiredMessages() {
	if c.network == nil || c.nextExpiryMs == math.MaxInt64 {
		return // The profile is not loaded yet, or no timer runs.
	}
	nowMs := c.getLocalTime().UnixMilli()
	if nowMs < c.nextExpiryMs {
		return
	}
	expired := store.Span{Start: tableExpiries.buildKey(), End: tableExpiries.buildKey(encodeUint64(uint64(nowMs + 1)))}
	for _, message := range c.listReferencedMessages(expired, math.MaxInt) {
		c.deleteMessage(message)
	}
	c.nextExpiryMs = math.MaxInt64
	for key := range c.store.Scan(store.SelectPrefix(tableExpiries.buildKey())) {
		c.nextExpiryMs = int64(binary.BigEndian.Uint64(key[1:]))
		break
	}
}
