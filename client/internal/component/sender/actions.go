package sender

import (
	"cmp"
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/component/composer"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
)

// EditMessage is Client.EditMessage.
func (s *Sender) EditMessage(messageID, text string) (*schema.Message, error) {
	if text == "" {
		return nil, fmt.Errorf("%w: the text is empty", schema.ErrInvalidArgument)
	}
	if err := composer.CheckTextSize(text); err != nil {
		return nil, err
	}
	return s.sendAction(messageID, franking.Content{Kind: franking.KindEdit, Text: text}, 0)
}

// DeleteForEveryone is Client.DeleteForEveryone.
func (s *Sender) DeleteForEveryone(messageID string) (*schema.Message, error) {
	return s.sendAction(messageID, franking.Content{Kind: franking.KindDeletion}, 0)
}

// sendAction queues an action on the text with messageID.
func (s *Sender) sendAction(messageID string, content franking.Content, option uint8) (*schema.Message, error) {
	target, err := s.messages.GetMessage(messageID)
	if err != nil {
		return nil, err
	}
	conversation := s.conversations.ByID[target.ConversationID]
	action := &schema.Message{
		Author: s.Profile.MemberKey, Content: content, State: schema.MessageQueued, Target: target.GetReference(), Option: option,
		TimeMs: s.Clock.GetNetworkTime().UnixMilli(),
	}
	if deletesPinnedPost(action, target) {
		action.Target = target.Target
	}
	if err := cmp.Or(s.Profile.CheckCanSendMessage(conversation, action), s.checkAction(conversation, action, target),
		s.outbox.CheckSpace()); err != nil {
		return nil, err
	}
	s.withdrawActions(target, action)
	if action.IsResponse() && conversation.Group != nil {
		s.enqueueResponse(conversation, action)
	} else {
		s.enqueueMessage(conversation, action)
	}
	return action, nil
}

// repeatAction replaces an action that has failed, or whose held envelope is no longer valid.
func (s *Sender) repeatAction(failed *schema.Message) (*schema.Message, error) {
	if failed.State == schema.MessageHeld { // Its entry is gone, and a held deletion would forbid its own repetition.
		failed.State = schema.MessageCancelled
		s.messages.PutMessage(failed)
	}
	return s.sendAction(schema.ID(failed.Target.ID).String(), failed.Content, failed.Option)
}

func (s *Sender) checkAction(conversation *schema.Conversation, action, target *schema.Message) error {
	var cause string
	switch kind := action.Content.Kind; {
	case !target.IsInHistory() && !deletesPinnedPost(action, target):
		cause = "the ID is not that of a message in a history"
	case target.Round == 0 || target.State == schema.MessageFailed: // Its ID may yet change.
		cause = fmt.Sprintf("the message is %s, and not yet delivered", target.State)
	case target.IsDeleted() || s.messages.IsDeletedForEveryone(conversation.ID, action.Target):
		cause = "the message is already deleted for everyone"
	case kind == franking.KindEdit && target.Author != action.Author:
		cause = "you can edit only your own messages"
	case kind == franking.KindEdit && target.Content.Kind != franking.KindText:
		cause = fmt.Sprintf("a %s cannot be edited", target.Content.Kind)
	case kind == franking.KindEdit && !target.Content.Attachment.IsZero():
		return checkCaptionSize(action.Content.Text)
	case action.FindRequiredRole() == group.RoleAdmin && (conversation.Group == nil || !s.Profile.IsAdmin(conversation)):
		cause = "only its author or a group's admin can delete a message for everyone"
	default:
		return nil
	}
	return fmt.Errorf("%w: %s", schema.ErrNotAllowed, cause)
}

// withdrawActions erases this member's actions on target that next replaces, if nobody has them.
func (s *Sender) withdrawActions(target, next *schema.Message) {
	kinds := []update.Kind{next.BuildActionUpdate().Kind}
	if next.Content.Kind == franking.KindDeletion {
		kinds = update.ActionKinds
	}
	for _, action := range s.messages.ListActions(target, kinds...) {
		index := slices.IndexFunc(s.outbox.Entries, func(entry *schema.OutboxEntry) bool { return entry.MessageID == action.ID })
		if index >= 0 && s.outbox.Entries[index].IsUnattemptedText() {
			s.outbox.AbandonEntry(s.outbox.Entries[index], schema.MessageCancelled)
			action = s.messages.FindMessage(action.ID)
		}
		if action != nil && action.Author == next.Author && action.BuildActionUpdate().IsVoid {
			s.messages.DeleteMessage(action)
		}
	}
}

// deletesPinnedPost reports whether action is a deletion of target, the copy of a pin. An admin who joined later has only that.
func deletesPinnedPost(action, target *schema.Message) bool {
	return action.Content.Kind == franking.KindDeletion && target.IsPinCopy()
}
