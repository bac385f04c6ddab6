package client

import (
	"fmt"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
)

// ListConversations returns the contacts and groups: the pinned ones, and then by newest activity.
// It leaves out unanswered requests, which [Client.ListRequests] returns.
func (c *Client) ListConversations() ([]Conversation, error) {
	return database.Evaluate(&c.env.DB, c.views.listConversations)
}

// FindConversation returns the conversation with the given ID, local name or contact fingerprint, or else the only one
// with that display name. It ignores letter case and surrounding spaces.
func (c *Client) FindConversation(nameOrID string) (Conversation, error) {
	return database.Evaluate(&c.env.DB, func() (Conversation, error) { return c.views.findConversation(nameOrID) })
}

// SetLocalName names a conversation in this profile only. An empty name removes the local name.
func (c *Client) SetLocalName(conversationID, name string) error {
	return c.updateConversation(conversationID, func(conversation *schema.Conversation) error {
		name, err := c.conversations.Table.NormalizeLocalName(name, conversation.ID)
		if err == nil {
			c.conversations.Table.SetNickname(conversation.ID, name)
		}
		return err
	})
}

// SetPinned pins or unpins a conversation. Pinned conversations are listed first, and catch up first.
func (c *Client) SetPinned(conversationID string, isPinned bool) error {
	return c.updateConversation(conversationID, func(conversation *schema.Conversation) error {
		c.env.Account.WriteChoice(conversation.ID.BuildRegisterKey(account.KindChatPin), isPinned)
		return nil
	})
}

// SetMuted sets [Conversation.IsMuted]. Nobody is told, and a restore keeps the choice.
func (c *Client) SetMuted(conversationID string, isMuted bool) error {
	return c.updateConversation(conversationID, func(conversation *schema.Conversation) error {
		c.env.Account.WriteChoice(conversation.ID.BuildRegisterKey(account.KindMute), isMuted)
		return nil
	})
}

// DeleteConversation erases a conversation's names, messages, evidence and unsent messages. Nobody is
// told. A group must be left first, and its departure is still sent. Reports that were already made continue. A contact's keys stay, so
// that the contact's next message arrives as a request. Block the contact to prevent that. So do those of
// a pending group's requests: the member leaves the group if an admin accepts one.
// A restore repeats the deletion, once the profile has been online.
func (c *Client) DeleteConversation(conversationID string) error {
	if err := c.updateConversation(conversationID, c.accountsync.Applier.DeleteChat); err != nil {
		return err
	}
	return c.finishErasures()
}

// finishErasures runs transactions until the content of every deleted file is erased. Each needs little free space.
func (c *Client) finishErasures() (err error) {
	for isErasing := true; isErasing && err == nil; {
		err = c.env.DB.Run(func() error {
			isErasing = c.files.IsErasing()
			return nil
		})
	}
	return err
}

// ListRequests returns the unanswered contact and group requests of unblocked members, oldest first.
func (c *Client) ListRequests() ([]Request, error) {
	return database.Evaluate(&c.env.DB, c.views.listRequests)
}

// ListDismissedRequests returns the requests that were declined, replaced or hidden by a block and can still be
// reported, newest first. They include the texts of a former contact who was not accepted again.
func (c *Client) ListDismissedRequests() ([]Message, error) {
	return database.Evaluate(&c.env.DB, c.views.listDismissedRequests)
}

// AcceptRequest makes the requester a contact with the optional localName, or adds the requester to the group.
func (c *Client) AcceptRequest(requestID, localName string) (Conversation, error) {
	return c.evaluateConversation(func() (*schema.Conversation, error) {
		return c.inbox.AcceptRequest(requestID, localName)
	})
}

// DeclineRequest moves a request to [Client.ListDismissedRequests], where it stays reportable. The requester is not told.
func (c *Client) DeclineRequest(requestID string) error {
	return c.env.DB.Run(func() error { return c.inbox.DeclineRequest(requestID) })
}

// CreateLink returns a new contact link, or a new invitation to a group in which this member is an
// admin. Requests arrive at this member, who must accept each.
func (c *Client) CreateLink(options LinkOptions) (Link, error) {
	return evaluateView(c, c.presenter.presentLink, func() (*schema.Link, error) {
		switch {
		case !options.IsShared && options.AdmissionLimit == 0:
			return c.links.AddLink(options.GroupID, options.Label, options.IsSingleUse)
		case options.GroupID == "" || options.IsSingleUse:
			return nil, fmt.Errorf("%w: only a group's link for several uses can be shared or admit without approval", ErrInvalidArgument)
		}
		return c.groupintents.Intents.AddSharedLink(options.GroupID, options.Label, options.AdmissionLimit)
	})
}

// ListLinks returns the unrevoked links, oldest first.
func (c *Client) ListLinks() ([]Link, error) {
	return evaluateViews(c, c.presenter.presentLink, c.links.ListLinks)
}

// RevokeLink refuses a link's later requests. Its private keys are erased once the earlier requests
// have been read, so ending a flood loses none. Existing contacts stay.
func (c *Client) RevokeLink(linkID string) error {
	return c.env.DB.Run(func() error {
		link, err := c.links.FindLink(linkID)
		switch {
		case err != nil:
			return err
		case link.Shared != nil:
			return c.groupintents.Intents.CloseSharedLink(link)
		}
		c.links.RequestRevocation(link)
		return nil
	})
}

// updateConversation runs change as one transaction, on the conversation with conversationID.
func (c *Client) updateConversation(conversationID string, change func(*schema.Conversation) error) error {
	return c.env.DB.Run(func() error {
		conversation, err := c.conversations.Table.GetConversation(conversationID)
		if err != nil {
			return err
		}
		return change(conversation)
	})
}

// evaluateConversation runs change as one transaction, and presents the conversation that it returns.
func (c *Client) evaluateConversation(change func() (*schema.Conversation, error)) (Conversation, error) {
	return evaluateView(c, c.views.presentConversation, change)
}
