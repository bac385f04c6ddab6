package client

import (
	"cmp"
	"fmt"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// messageSender queues this member's texts and its name.
type messageSender struct {
	*environment
	conversations *conversationTable
	messages      *messageTable
	outbox        *outbox
	composer      *composer
	contacts      *contactSync
	announcer     *groupAnnouncer
	intents       *groupIntents
	log           *profileLog
}

func (s *messageSender) sendReply(conversationID, text, replyToID string) (*messageRecord, error) {
	conversation, err := s.conversations.getConversation(conversationID)
	if err != nil {
		return nil, err
	}
	if replyToID != "" {
		if _, err := s.messages.getHistoryMessage(conversation.ID, replyToID); err != nil {
			return nil, err
		}
	}
	return s.sendText(conversation, text, parseIdentifier(replyToID))
}

func (s *messageSender) retryMessage(messageID string) (*messageRecord, error) {
	failed, err := s.messages.getMessage(messageID)
	if err != nil {
		return nil, err
	}
	if failed.State == MessageHeld {
		return s.sendHeldMessage(failed)
	}
	if failed.State != MessageFailed && failed.State != MessageCancelled {
		return nil, fmt.Errorf("%w: the message is %s, not failed", ErrNotAllowed, failed.State)
	}
	return s.replaceText(failed)
}

// replaceText sends the content of failed as a new text.
func (s *messageSender) replaceText(failed *messageRecord) (*messageRecord, error) {
	message, err := s.sendText(s.conversations.byID[failed.ConversationID], failed.Content.Text, failed.ReplyTo)
	if err == nil {
		s.messages.deleteMessage(failed)
	}
	return message, err
}

func (s *messageSender) sendText(conversation *conversationRecord, text string, replyTo identifier) (*messageRecord, error) {
	if text == "" {
		return nil, fmt.Errorf("%w: the text is empty", ErrInvalidArgument)
	}
	if err := cmp.Or(checkTextSize(text), s.profile.checkCanSend(conversation), s.outbox.checkSpace()); err != nil {
		return nil, err
	}
	message := &messageRecord{
		Author: s.profile.MemberKey, Content: franking.Content{Kind: franking.KindText, Text: text}, State: MessageQueued,
		ReplyTo: replyTo, TimeMs: s.clock.getNetworkTime().UnixMilli(),
	}
	payload := s.buildTextPayload(conversation, message)
	if conversation.Contact != nil {
		s.log.recordSentText(conversation)
	}
	isAnnouncement := conversation.Group != nil && s.announcer.attachAnnouncement(conversation, payload)
	entry, id := s.composer.sendPayload(conversation, payload)
	message.ID, message.Sequence, message.IsDated = id, payload.Sequence, payload.IsDated
	entry.MessageID, entry.message, entry.IsAnnouncement = id, message, isAnnouncement
	s.messages.insertText(conversation, message)
	if conversation.Group != nil {
		s.messages.markReceived(id)
		conversation.Group.HasPosted = true
		if !isAnnouncement {
			s.announcer.announceName(conversation)
		}
	}
	return message, nil
}

// buildTextPayload returns the payload of this member's unsealed text, and keeps the seed of a direct one in message.
func (s *messageSender) buildTextPayload(conversation *conversationRecord, message *messageRecord) *hushpb.Payload {
	message.IsPaired = true
	payload := message.buildPayload()
	if conversation.Contact != nil {
		stampTimer(conversation, payload)
		s.profile.stampSeed(conversation, payload)
		message.Seed = payload.Seed
	}
	return payload
}

// sendHeldMessage queues the original envelope, so a recipient who already has it drops it.
func (s *messageSender) sendHeldMessage(message *messageRecord) (*messageRecord, error) {
	if err := cmp.Or(s.profile.checkCanSend(s.conversations.byID[message.ConversationID]), s.outbox.checkSpace()); err != nil {
		return nil, err
	}
	if entry := s.messages.takeHeldEntry(message); entry != nil {
		if conversation := s.conversations.byID[message.ConversationID]; conversation.Group != nil && (entry.HasOutdatedName || !conversation.isPostValid(entry)) {
			return s.replaceText(message)
		}
		entry.WasHeld, entry.IsResend, entry.ResentID, entry.OriginalRound = true, false, identifier{}, 0
		s.requeueEntry(entry)
		message.State = MessageQueued
		s.messages.saveState(message)
	}
	return message, nil
}

func (s *messageSender) requeueEntry(entry *outboxEntry) {
	s.outbox.appendEntry(entry)
	if conversation := s.conversations.byID[entry.ConversationID]; conversation.Group != nil {
		s.intents.reconcileGroup(conversation) // A post may need an announcement.
	}
}

func (s *messageSender) setDisplayName(name string) error {
	name, err := normalizeName(name)
	if err = cmp.Or(err, s.outbox.checkSpace()); err != nil || name == s.profile.Name && !s.profile.isNameHeld() && !s.log.mayBeOutdated() {
		return err
	}
	if restoration := s.profile.Restoration; restoration != nil {
		restoration.IsNameConfirmed = true
	}
	s.account.writeChoice(account.Key{Kind: account.KindName}, name)
	for _, conversation := range scanByID(s.conversations.byID) {
		if conversation.Group != nil {
			s.announcer.announceRename(conversation)
		} else if s.profile.checkCanSend(conversation) == nil {
			s.composer.sendPayload(conversation, s.profile.newNamePayload())
		} else if conversation.isListed() {
			conversation.Contact.OwesName = true
			s.db.SaveRecord(conversation)
		}
	}
	return nil
}

// releaseName sends the display name wherever it was held back.
func (s *messageSender) releaseName() {
	for _, conversation := range scanByID(s.conversations.byID) {
		switch g := conversation.Group; {
		case s.profile.isNameHeld() || s.profile.checkCanSend(conversation) != nil:
		case g == nil && conversation.Contact.OwesName:
			s.contacts.sendContactState(conversation, false)
		case g != nil && (g.NextAnnouncementRound == 0 || g.OwesName) && len(g.state.Roster) > 1:
			s.announcer.invalidateAnnouncement(conversation)
		}
	}
}
