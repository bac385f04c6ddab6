package client

import (
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
)

// SetGroupDescription changes the description that all members see, or removes it if text is blank. They can report it against this admin.
func (c *Client) SetGroupDescription(groupID, text string) error {
	return c.env.DB.Run(func() error { return c.groupintents.Intents.SetDescription(groupID, text) })
}

// PinMessage pins a delivered post without a timer. Its author's client then sends its text to each new member too.
func (c *Client) PinMessage(messageID string) error {
	return c.env.DB.Run(func() error {
		post, err := c.messages.GetMessage(messageID)
		if err != nil {
			return err
		}
		return c.groupintents.Intents.PinPost(post)
	})
}

// UnpinMessage takes a Pin.MessageID.
func (c *Client) UnpinMessage(groupID, messageID string) error {
	return c.env.DB.Run(func() error { return c.groupintents.Intents.UnpinPost(groupID, messageID) })
}

// GetGroupPins returns a group's description and pinned posts. [EventConversation] follows each change.
func (c *Client) GetGroupPins(groupID string) (GroupPins, error) {
	return database.Evaluate(&c.env.DB, func() (GroupPins, error) {
		pins := GroupPins{Posts: []Pin{}}
		conversation, err := c.conversations.Table.GetActiveGroup(groupID)
		if err != nil {
			return pins, err
		}
		for _, pin := range conversation.Group.State.Pins {
			if presented := c.presentPin(conversation, pin); pin.IsDescription {
				pins.Description = &presented
			} else {
				pins.Posts = append(pins.Posts, presented)
			}
		}
		return pins, nil
	})
}

func (c *Client) presentPin(conversation *schema.Conversation, pin group.Pin) Pin {
	texts := &c.groupannounce.Pins
	presented := Pin{
		Author: franking.FormatFingerprint(pin.Author), State: PinWaiting, IsInHistory: texts.FindPost(conversation, pin) != nil,
		IsUnshared: !conversation.Group.HasMember(pin.Author),
	}
	if !pin.IsDescription {
		presented.MessageID = schema.ID(pin.ID).String()
	}
	if text := texts.FindText(conversation, pin); text != nil {
		presented.State, presented.Message = PinShown, new(c.presenter.presentMessage(text))
	} else if presented.IsUnshared || texts.IsDeleted(conversation, pin) || c.env.Profile.IsBlocked(pin.Author) {
		presented.State = PinUnavailable
	}
	return presented
}
