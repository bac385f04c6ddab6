package sender

import (
	"cmp"
	"fmt"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
)

// SendFile queues content, whose attachment describes plaintexts. sendgate.Gate holds it back until they are uploaded.
func (s *Sender) SendFile(
	conversationID string, content franking.Content, plaintexts schema.Plaintexts, replyToID string,
) (*schema.Message, error) {
	conversation, err := s.conversations.GetConversation(conversationID)
	if err == nil && replyToID != "" {
		_, err = s.messages.GetHistoryMessage(conversation.ID, replyToID)
	}
	if err != nil {
		return nil, err
	}
	message, err := s.newFileMessage(conversation, content, schema.ParseID(replyToID))
	if err == nil {
		s.files.CreateUpload(message, plaintexts)
		s.enqueueMessage(conversation, message)
	}
	return message, err
}

// replaceFile is replaceText for a text with an attachment. The new message takes over its upload.
func (s *Sender) replaceFile(failed *schema.Message) (*schema.Message, error) {
	conversation := s.conversations.ByID[failed.ConversationID]
	message, err := s.newFileMessage(conversation, failed.Content, failed.ReplyTo)
	if err == nil {
		message.FileID, message.Locators = failed.FileID, failed.Locators
		s.files.RenewStaleUpload(message)
		s.enqueueMessage(conversation, message)
		s.messages.DeleteMessage(failed)
	}
	return message, err
}

func (s *Sender) newFileMessage(conversation *schema.Conversation, content franking.Content, replyTo schema.ID) (*schema.Message, error) {
	switch err := cmp.Or(s.Profile.CheckCanSend(conversation), s.outbox.CheckSpace(), checkCaptionSize(content.Text)); {
	case err != nil:
		return nil, err
	case conversation.State != schema.ConversationActive: // The entry may own the link, and would match the file with its upload.
		return nil, fmt.Errorf("%w: a file can be sent only after your request is accepted", schema.ErrNotAllowed)
	}
	return &schema.Message{
		Author: s.Profile.MemberKey, Content: content, State: schema.MessageQueued, ReplyTo: replyTo,
		TimeMs: s.Clock.GetNetworkTime().UnixMilli(),
	}, nil
}

func checkCaptionSize(caption string) error {
	if len(caption) > franking.MaxCaptionSize {
		return fmt.Errorf("%w: the caption has %d bytes, and the limit is %d", schema.ErrLimitExceeded, len(caption), franking.MaxCaptionSize)
	}
	return nil
}
