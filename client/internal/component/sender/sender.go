package sender

import (
	"cmp"
	"fmt"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/component/accountsync"
	"hushmarket.example/hush/client/internal/component/composer"
	"hushmarket.example/hush/client/internal/component/contacts"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/files"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/groupintents"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Sender queues this member's texts and its name.
type Sender struct {
	*environment.Environment
	conversations *conversations.Table
	messages      *messages.Table
	outbox        *outbox.Outbox
	composer      *composer.Composer
	contacts      *contacts.Sync
	announcer     *groupannounce.Announcer
	intents       *groupintents.Intents
	log           *accountsync.Log
	files         *files.Table
}

func (s *Sender) SendReply(conversationID, text, replyToID string) (*schema.Message, error) {
	conversation, err := s.conversations.GetConversation(conversationID)
	if err != nil {
		return nil, err
	}
	if replyToID != "" {
		if _, err := s.messages.GetHistoryMessage(conversation.ID, replyToID); err != nil {
			return nil, err
		}
	}
	return s.SendText(conversation, text, schema.ParseID(replyToID))
}

func (s *Sender) RetryMessage(messageID string) (*schema.Message, error) {
	failed, err := s.messages.GetMessage(messageID)
	if err != nil {
		return nil, err
	}
	if failed.State == schema.MessageHeld {
		return s.sendHeldMessage(failed)
	}
	if failed.State != schema.MessageFailed && failed.State != schema.MessageCancelled {
		return nil, fmt.Errorf("%w: the message is %s, not failed", schema.ErrNotAllowed, failed.State)
	}
	if err := s.checkCanReplace(failed); err != nil {
		return nil, err
	}
	return s.replaceText(failed)
}

// checkCanReplace refuses a text that another copy of the profile may have sent again, until the log has shown whether it has.
func (s *Sender) checkCanReplace(failed *schema.Message) error {
	if s.Profile.IsKnownOutdated() && s.log.WasSealedBeforeOpening(failed) {
		return fmt.Errorf("%w: this restored profile must first go online, because the message may have been sent since", schema.ErrNotAllowed)
	}
	return nil
}

// replaceText sends the content of failed as a new text or action.
func (s *Sender) replaceText(failed *schema.Message) (*schema.Message, error) {
	message, err := s.repeatContent(failed)
	if err == nil {
		s.log.RecordReplacement(failed.ConversationID, failed.ID, message.ID)
	}
	return message, err
}

func (s *Sender) repeatContent(failed *schema.Message) (*schema.Message, error) {
	if failed.IsAction() {
		return s.repeatAction(failed)
	}
	shown := s.messages.FindShownVersion(failed)
	if shown == nil {
		return nil, fmt.Errorf("%w: the message is deleted for everyone", schema.ErrNotAllowed)
	}
	if failed.Content.Text = shown.Content.Text; !failed.FileID.IsZero() {
		return s.replaceFile(failed)
	}
	message, err := s.sendContent(s.conversations.ByID[failed.ConversationID], failed.Content, failed.ReplyTo)
	if err == nil {
		s.messages.DeleteMessage(failed)
	}
	return message, err
}

func (s *Sender) SendText(conversation *schema.Conversation, text string, replyTo schema.ID) (*schema.Message, error) {
	if text == "" {
		return nil, fmt.Errorf("%w: the text is empty", schema.ErrInvalidArgument)
	}
	return s.sendContent(conversation, franking.Content{Kind: franking.KindText, Text: text}, replyTo)
}

func (s *Sender) sendContent(conversation *schema.Conversation, content franking.Content, replyTo schema.ID) (*schema.Message, error) {
	if err := cmp.Or(composer.CheckTextSize(content.Text), s.Profile.CheckCanSend(conversation), s.outbox.CheckSpace()); err != nil {
		return nil, err
	}
	message := &schema.Message{
		Author: s.Profile.MemberKey, Content: content, State: schema.MessageQueued,
		ReplyTo: replyTo, TimeMs: s.Clock.GetNetworkTime().UnixMilli(),
	}
	s.enqueueMessage(conversation, message)
	return message, nil
}

// enqueueMessage seals and stores this member's new text or action, and sets its ID.
func (s *Sender) enqueueMessage(conversation *schema.Conversation, message *schema.Message) {
	payload := s.buildTextPayload(conversation, message)
	if conversation.Contact != nil {
		s.log.RecordSentText(conversation)
	}
	isAnnouncement := conversation.Group != nil && s.announcer.AttachAnnouncement(conversation, payload, !s.log.MayLackSettings())
	entry, id := s.composer.SendPayload(conversation, payload)
	message.ID, message.Sequence, message.IsDated = id, payload.Sequence, payload.IsDated
	entry.MessageID, entry.Message, entry.IsAnnouncement = id, message, isAnnouncement
	s.messages.InsertText(conversation, message)
	if conversation.Group != nil {
		s.messages.MarkReceived(id)
		conversation.Group.HasPosted = true
		if !isAnnouncement {
			s.announcer.AnnounceName(conversation)
		}
	}
}

// buildTextPayload returns the payload of this member's unsealed text, and keeps the seed of a direct one in message.
func (s *Sender) buildTextPayload(conversation *schema.Conversation, message *schema.Message) *hushpb.Payload {
	message.IsPaired = true
	payload := message.BuildPayload()
	if conversation.Contact != nil {
		contacts.StampTimer(conversation, payload)
		authentication.StampSeed(&s.Profile, conversation, payload)
		message.Seed = payload.Seed
	}
	return payload
}

// sendHeldMessage queues the original envelope, so a recipient who already has it drops it.
func (s *Sender) sendHeldMessage(message *schema.Message) (*schema.Message, error) {
	if err := cmp.Or(s.Profile.CheckCanSendMessage(s.conversations.ByID[message.ConversationID], message), s.outbox.CheckSpace()); err != nil {
		return nil, err
	}
	if entry := s.messages.TakeHeldEntry(message); entry != nil {
		if conversation := s.conversations.ByID[message.ConversationID]; conversation.Group != nil &&
			(entry.HasOutdatedName || !conversation.IsPostValid(entry)) {
			replacement, err := (*schema.Message)(nil), s.checkCanReplace(message)
			if err == nil {
				replacement, err = s.replaceText(message)
			}
			if err != nil && message.State == schema.MessageHeld {
				s.outbox.PutHeldEntry(entry)
			}
			return replacement, err
		}
		entry.WasHeld, entry.IsRetransmission, entry.OriginalID, entry.OriginalRound = true, false, schema.ID{}, 0
		s.RequeueEntry(entry)
		message.State = schema.MessageQueued
		s.messages.SaveState(message)
	}
	return message, nil
}

func (s *Sender) RequeueEntry(entry *schema.OutboxEntry) {
	s.outbox.AppendEntry(entry)
	if conversation := s.conversations.ByID[entry.ConversationID]; conversation.Group != nil {
		s.intents.ReconcileGroup(conversation) // A post may need an announcement.
	}
}

func (s *Sender) SetDisplayName(name string) error {
	name, err := schema.NormalizeName(name)
	if err = cmp.Or(err, s.outbox.CheckSpace()); err != nil || name == s.Profile.Name && !s.Profile.IsNameHeld() && !s.log.MayBeOutdated() {
		return err
	}
	if restoration := s.Profile.Restoration; restoration != nil {
		restoration.IsNameConfirmed = true
	}
	s.Account.WriteChoice(account.Key{Kind: account.KindName}, name)
	for _, conversation := range schema.ScanByID(s.conversations.ByID) {
		if conversation.Group != nil {
			s.announcer.AnnounceRename(conversation)
		} else if s.Profile.CheckCanSend(conversation) == nil {
			s.composer.SendPayload(conversation, s.Profile.NewNamePayload())
		} else if conversation.IsListed() {
			conversation.Contact.IsNamePending = true
			s.DB.SaveRecord(conversation)
		}
	}
	return nil
}

// ReleaseName sends the display name wherever it was held back.
func (s *Sender) ReleaseName() {
	for _, conversation := range schema.ScanByID(s.conversations.ByID) {
		switch g := conversation.Group; {
		case s.Profile.IsNameHeld() || s.Profile.CheckCanSend(conversation) != nil:
		case g == nil && conversation.Contact.IsNamePending:
			s.contacts.SendContactState(conversation, false)
		case g != nil && (g.NextAnnouncementRound == 0 || g.IsNamePending) && len(g.State.Roster) > 1:
			s.announcer.InvalidateAnnouncement(conversation)
		}
	}
}

// Wire connects s to its dependencies, and precedes every other use.
func (s *Sender) Wire(
	env *environment.Environment, conversations *conversations.Components, messages *messages.Table, outbox *outbox.Outbox,
	composer *composer.Composer, contacts *contacts.Components, groupannounce *groupannounce.Components,
	groupintents *groupintents.Components, accountsync *accountsync.Components, files *files.Table,
) {
	*s = Sender{
		Environment: env, conversations: &conversations.Table, messages: messages, outbox: outbox, composer: composer,
		contacts: &contacts.Sync, announcer: &groupannounce.Announcer, intents: &groupintents.Intents, log: &accountsync.Log, files: files,
	}
}
