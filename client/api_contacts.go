package client

import (
	"fmt"
	"time"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// AddContact sends a request to the owner of a contact link, with this member's display name and an
// optional note. localName is optional too. Messages can be sent at once: the contact sees them on accepting.
//
// If a conversation with that member exists, AddContact asks again in it, which repairs a request through
// a used or revoked link, a declined request, and a contact who has lost the conversation.
func (c *Client) AddContact(link, localName, note string) (Conversation, error) {
	return c.evaluateConversation(func() (*schema.Conversation, error) {
		conversation, err := c.contacts.Handshake.RequestContact(link, localName, note)
		if err == nil {
			c.conversations.Notices.RemoveNotice(NoticeRequestUnproven, conversation.ID)
		}
		return conversation, err
	})
}

// RequestGroupContact asks a member of a group, given by fingerprint, for a direct conversation, with this member's
// display name and an optional note. The conversation appears once that member accepts. Until then the request is
// the returned link, which only that member can use and which [Client.RevokeLink] withdraws.
func (c *Client) RequestGroupContact(groupID, member, note string) (Link, error) {
	member = schema.NormalizeFingerprint(member)
	return evaluateView(c, c.presenter.presentLink, func() (*schema.Link, error) {
		return c.contacts.Handshake.RequestGroupContact(groupID, member, note)
	})
}

// GetSafetyNumber returns 60 digits, in groups of five, that are the same for both members only if
// each holds the other's true keys. They compare it over a channel that they trust.
func (c *Client) GetSafetyNumber(conversationID string) (safetyNumber string, err error) {
	err = c.updateContact(conversationID, func(conversation *schema.Conversation) error {
		safetyNumber = c.conversations.Table.ComputeSafetyNumber(conversation)
		return nil
	})
	return safetyNumber, err
}

// SetVerified records whether the safety number was compared.
func (c *Client) SetVerified(conversationID string, isVerified bool) error {
	return c.updateContact(conversationID, func(conversation *schema.Conversation) error {
		c.env.Account.WriteChoice(conversation.ID.BuildRegisterKey(account.KindVerification), isVerified)
		return nil
	})
}

// SetTimer proposes a disappearing-message timer to a contact, or agrees to the contact's proposal.
// New messages disappear only while both sides have set the same timer, and 0 withdraws agreement.
// An incoming message's timer starts at [Client.MarkRead], so a sender cannot destroy evidence.
func (c *Client) SetTimer(conversationID string, timer time.Duration) error {
	if err := checkTimer(timer); err != nil {
		return err
	}
	return c.updateContact(conversationID, func(conversation *schema.Conversation) error {
		return c.contacts.Sync.SetTimer(conversation, timer)
	})
}

// SetBlocked blocks or unblocks the member with the given fingerprint, who is not told. The messages, requests and
// group posts that a member sends while blocked are never shown. Earlier messages stay reportable.
func (c *Client) SetBlocked(member string, isBlocked bool) error {
	member = schema.NormalizeFingerprint(member)
	return c.env.DB.Run(func() error { return c.contacts.Blocks.ChangeBlock(member, isBlocked) })
}

// ListBlocked returns the fingerprints of the blocked members.
func (c *Client) ListBlocked() ([]string, error) {
	return database.Evaluate(&c.env.DB, func() ([]string, error) { return append([]string{}, c.env.Profile.BlockedMembers...), nil })
}

// updateContact is updateConversation for a direct conversation.
func (c *Client) updateContact(conversationID string, change func(*schema.Conversation) error) error {
	return c.updateConversation(conversationID, func(conversation *schema.Conversation) error {
		if conversation.Contact == nil {
			return fmt.Errorf("%w: the conversation is a group, not a contact", ErrInvalidArgument)
		}
		return change(conversation)
	})
}

// The range of a disappearing-message timer. The minimum leaves time to report a message.
const (
	MinTimer = group.MinTimer
	MaxTimer = group.MaxTimer
)

func checkTimer(timer time.Duration) error {
	if timer != 0 && (timer < MinTimer || timer > MaxTimer) {
		return fmt.Errorf("%w: the timer is %v, expected 0 or %v to %v", ErrInvalidArgument, timer, MinTimer, MaxTimer)
	}
	return nil
}
