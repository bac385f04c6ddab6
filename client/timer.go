package client

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// The range of a disappearing-message timer. The minimum leaves time to report a message.
const (
	MinTimer = 30 * time.Second
	MaxTimer = 365 * 24 * time.Hour
)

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
		conversation.Contact.OwnTimerSeconds = uint32(timer / time.Second)
		c.sendTimer(conversation)
		c.saveConversation(conversation)
		return nil
	})
}

func (c *Client) sendTimer(conversation *conversationRecord) {
	c.sendPayload(conversation, &hushpb.Payload{Control: &hushpb.Payload_TimerSeconds{TimerSeconds: conversation.Contact.OwnTimerSeconds}})
}

func (r *contactRecord) getAgreedTimer() uint32 {
	if r.OwnTimerSeconds != r.PeerTimerSeconds {
		return 0
	}
	return r.OwnTimerSeconds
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
