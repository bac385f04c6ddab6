package client

import (
	"bytes"
	"fmt"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
)

// ErrMessageChanged is the [ErrNotAllowed] of a [Forward] whose EditID is not that of the current version.
var ErrMessageChanged = fmt.Errorf("%w: the message has been edited since it was shown", ErrNotAllowed)

// Forward names what the member has seen, and where it goes.
type Forward struct {
	// MessageID and EditID are those of the [Message] that was shown. ConversationID is that of the recipient.
	MessageID, EditID, ConversationID string
	// Preview and Placeholder are those of [PreparedFile], derived from the result of [Client.ReadFile].
	// Only a photo with GOOS=js needs them, because the client then has no image decoder.
	Preview, Placeholder []byte
}

// ForwardMessage sends the text of a message, or its downloaded file and its caption, as this member's own. This member becomes
// reportable for that, so it sends nothing if the message has been edited, deleted for everyone or erased since it was shown.
func (c *Client) ForwardMessage(forward Forward) (Message, error) {
	findShown := func() (Message, error) {
		shown, err := c.getForwardedMessage(forward.MessageID)
		if err == nil && shown.EditID != forward.EditID {
			err = ErrMessageChanged
		}
		return shown, err
	}
	shown, err := database.Evaluate(&c.env.DB, findShown)
	if err != nil {
		return Message{}, err
	}
	if shown.Attachment != nil {
		return c.forwardFile(forward, shown.Text, findShown)
	}
	return c.evaluateMessage(func() (*schema.Message, error) {
		if _, err := findShown(); err != nil {
			return nil, err
		}
		return c.sender.SendReply(forward.ConversationID, shown.Text, "")
	})
}

// ForwardFile sends the downloaded file of a message to another conversation, as this member's own. It uploads the same bytes
// again, under a new key. This member becomes reportable for the message, so it keeps nothing else that the sender chose, except
// the displayed name of an [AttachmentFile]. A photo gets a preview and a placeholder of its own pixels.
//
// With GOOS=js the client has no image decoder, and returns ErrNotAllowed for a photo: see [Forward].
func (c *Client) ForwardFile(messageID, conversationID, caption string) (Message, error) {
	return c.forwardFile(Forward{MessageID: messageID, ConversationID: conversationID}, caption,
		func() (Message, error) { return c.getForwardedMessage(messageID) })
}

// getForwardedMessage returns a message as it is shown, unless it cannot be forwarded.
func (c *Client) getForwardedMessage(messageID string) (Message, error) {
	message, err := c.messages.GetMessage(messageID)
	switch {
	case err != nil:
		return Message{}, err
	case c.files.IsDeleted(message):
		return Message{}, fmt.Errorf("%w: the message is deleted for everyone", ErrNotAllowed)
	case !message.IsPinCopy() && (message.Content.Kind != franking.KindText || !message.IsInHistory()):
		return Message{}, fmt.Errorf("%w: only a shown text or file can be forwarded", ErrNotAllowed)
	}
	return c.presenter.presentMessage(message), nil
}

// forwardFile calls findShown in the transaction that queues the file, and sends nothing if that fails.
func (c *Client) forwardFile(forward Forward, caption string, findShown func() (Message, error)) (Message, error) {
	var attachment franking.Attachment
	var data []byte
	if err := c.env.DB.Run(func() error {
		message, file, err := c.getAttachment(forward.MessageID)
		if err == nil {
			_, err = findShown()
		}
		if err != nil {
			return err
		} else if file.Renditions[schema.RenditionFile].State != schema.RenditionHeld {
			return fmt.Errorf("%w: the file is not downloaded", ErrNotAllowed)
		}
		attachment, data = message.Content.Attachment, bytes.Clone(c.files.LoadRendition(file.ID, schema.RenditionFile))
		return nil
	}); err != nil {
		return Message{}, err
	}
	file := PreparedFile{Data: data, Preview: forward.Preview, Placeholder: forward.Placeholder}
	if !attachment.IsPhoto() || forward.Preview == nil {
		var err error
		if file, err = prepareForwardedFile(attachment, data); err != nil { // Decoding a photo under the profile lock could delay a slot (I10).
			return Message{}, err
		}
	}
	return c.queueFile(forward.ConversationID, file, caption, "", func() error {
		_, err := findShown()
		return err
	})
}
