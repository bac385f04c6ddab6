package client

import (
	"cmp"
	"context"
	"fmt"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Send queues text for a contact or a group. The message is durable when Send returns.
func (c *Client) Send(conversationID, text string) (Message, error) {
	return c.SendReply(conversationID, text, "")
}

// SendReply is Send with a reference to another message of the conversation. The quoted text is not sent.
func (c *Client) SendReply(conversationID, text, replyToID string) (Message, error) {
	return evaluateTransaction(c, func() (Message, error) {
		conversation, err := c.getConversation(conversationID)
		if err != nil {
			return Message{}, err
		}
		if replyToID != "" {
			if _, err := c.getHistoryMessage(conversation.ID, replyToID); err != nil {
				return Message{}, err
			}
		}
		return c.sendText(conversation, text, parseIdentifier(replyToID))
	})
}

// RetryMessage replaces a failed or cancelled message with a new one that has the same text, and a new ID.
// It sends a held message as it is.
func (c *Client) RetryMessage(messageID string) (Message, error) {
	return evaluateTransaction(c, func() (Message, error) {
		failed, err := c.getMessage(messageID)
		if err != nil {
			return Message{}, err
		}
		if failed.State == MessageHeld {
			return c.sendHeldMessage(failed)
		}
		if failed.State != MessageFailed && failed.State != MessageCancelled {
			return Message{}, fmt.Errorf("%w: the message is %s, not failed", ErrNotAllowed, failed.State)
		}
		message, err := c.sendText(c.conversations[failed.ConversationID], failed.Content.Text, failed.ReplyTo)
		if err == nil {
			c.deleteMessage(failed)
		}
		return message, err
	})
}

// WaitMessage blocks until the state of a message is final.
func (c *Client) WaitMessage(ctx context.Context, messageID string) (Message, error) {
	if err := c.waitUntil(ctx, func() bool {
		message := c.findMessage(parseIdentifier(messageID))
		return message == nil || message.State.IsFinal()
	}); err != nil {
		return Message{}, err
	}
	return c.GetMessage(messageID)
}

func (c *Client) sendText(conversation *conversationRecord, text string, replyTo identifier) (Message, error) {
	if text == "" {
		return Message{}, fmt.Errorf("%w: the text is empty", ErrInvalidArgument)
	}
	if err := cmp.Or(checkTextSize(text), c.checkCanSend(conversation), c.checkOutboxSpace()); err != nil {
		return Message{}, err
	}
	content := franking.Content{Kind: franking.KindText, Text: text}
	payload := newContentPayload(content)
	payload.IsPaired = conversation.canReadPairs()
	stampTimer(conversation, payload)
	if !replyTo.isZero() {
		payload.ReplyTo = replyTo[:]
	}
	var seed []byte
	if conversation.Contact != nil {
		seed, c.recovery.log.hasSentText = payload.Seed, true
		copy(seed[seedNonceSize:], c.computeSeedMAC(conversation, payload))
	}
	isAnnouncement := conversation.Group != nil && c.attachAnnouncement(conversation, payload)
	entry, id := c.sendPayload(conversation, payload)
	message := &messageRecord{
		ID: id, Sequence: payload.Sequence, Author: c.profile.MemberKey, Content: content,
		State: MessageQueued, ReplyTo: replyTo, Seed: seed, IsPaired: payload.IsPaired, TimeMs: c.getNetworkTime().UnixMilli(),
	}
	entry.MessageID, entry.message, entry.IsAnnouncement = id, message, isAnnouncement
	c.insertText(conversation, message)
	if conversation.Group != nil {
		c.markReceived(id)
		conversation.Group.HasPosted = true
		if !isAnnouncement {
			c.announceName(conversation)
		}
	}
	return c.presentMessage(message), nil
}

func checkTextSize(text string) error {
	if len(text) > MaxTextSize {
		return fmt.Errorf("%w: the text has %d bytes, and the limit is %d", ErrLimitExceeded, len(text), MaxTextSize)
	}
	return nil
}

func (c *Client) checkCanSend(conversation *conversationRecord) error {
	switch g := conversation.Group; {
	case c.profile.IsSuspended:
		return ErrSuspended
	case g == nil && c.isBlocked(conversation.Contact.MemberKey):
		return fmt.Errorf("%w: the contact is blocked", ErrNotAllowed)
	case !conversation.isListed():
		return fmt.Errorf("%w: accept the contact's request first", ErrNotAllowed)
	case g != nil && conversation.State != ConversationActive:
		return fmt.Errorf("%w: you are not a member of the group (state %s)", ErrNotAllowed, conversation.State)
	case g != nil && g.state.IsAnnouncementOnly && !c.isAdmin(conversation):
		return fmt.Errorf("%w: only admins can post in an announcement-only group", ErrNotAllowed)
	}
	return nil
}

// newContentPayload returns a payload that franks content, which the caller has validated.
func newContentPayload(content franking.Content) *hushpb.Payload {
	encoded, err := content.Encode()
	if err != nil {
		panic(err)
	}
	seed := franking.NewSeed()
	return &hushpb.Payload{Content: encoded, Seed: seed[:]}
}

func (c *Client) newNamePayload() *hushpb.Payload {
	return newContentPayload(franking.Content{Kind: franking.KindDisplayName, Text: c.profile.Name})
}

// sendPayload queues payload on the conversation's own channel, and returns the envelope's ID.
func (c *Client) sendPayload(conversation *conversationRecord, payload *hushpb.Payload) (*outboxEntry, identifier) {
	destination := route{Kind: routePost}
	if contact := conversation.Contact; contact != nil {
		destination = route{routeContact, contact.SendingKey, contact.BucketValue}
	}
	envelope := c.sealPayload(conversation, payload)
	id := deriveIdentifier(envelope)
	if conversation.Contact != nil && !isTextPayload(payload) {
		c.markEmptyEnvelope(conversation, id)
	}
	return c.enqueueEnvelope(conversation, destination, envelope, payload), id
}

// sealPayload encrypts payload for a contact, or signs it for a group.
func (c *Client) sealPayload(conversation *conversationRecord, payload *hushpb.Payload) []byte {
	encoded := c.encodePayload(conversation, payload)
	c.saveRecord(conversation)
	if conversation.Contact != nil {
		return c.encryptForContact(conversation.Contact, encoded)
	}
	return group.SignPost(conversation.ID[:], c.profile.MemberKey, conversation.Group.AuthorSeed, encoded)
}

// encodePayload gives payload the conversation's next sequence number. Sequence numbers keep pace
// with the round number, so they still increase after a restore.
func (c *Client) encodePayload(conversation *conversationRecord, payload *hushpb.Payload) []byte {
	conversation.Sequence = max(conversation.Sequence+1, c.network.RoundAt(c.getNetworkTime())*directory.MaxSlotsPerRound)
	payload.Sequence, payload.ReadsPairs = conversation.Sequence, conversation.Contact != nil && !payload.IsPaired
	return hushpb.Marshal(payload)
}
