package client

import (
	"fmt"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
)

// applyActions makes message, the original version of stored, show the effect of the actions on it.
func (p *presenter) applyActions(message *Message, stored *schema.Message) {
	conversation := p.conversations.ByID[stored.ConversationID]
	isDeleted := p.files.IsDeleted(stored)
	if isDeleted {
		message.Text, message.ReplyTo, message.Attachment, message.Poll, message.IsDeleted = "", "", nil, nil, true
	}
	if !stored.IsInHistory() || !conversation.IsListed() { // A request shows only the text that its ID reports.
		return
	}
	switch shown := p.messages.FindShownVersion(stored); {
	case isDeleted:
		if deleterKey := stored.Annotations.DeleterKey; deleterKey != stored.Author {
			message.RemovedBy = p.presentParticipant(conversation, p.authors.DescribeMember(conversation, deleterKey))
		}
		for _, edit := range p.messages.ListActions(stored, update.KindEdit) { // Each version has its own window.
			if deadline := p.messages.FindReportDeadline(edit); message.Direction == Incoming && deadline.After(message.ReportableUntil) {
				message.ReportableUntil, message.IsLate = deadline, edit.IsLate
			}
		}
	case shown != stored:
		message.Text, message.EditID, message.EditedAt = shown.Content.Text, shown.ID.String(), time.UnixMilli(shown.TimeMs)
		if message.HasUnreadEdit = stored.HasUnreadEdit; message.Direction == Incoming {
			message.ReportableUntil, message.IsLate = p.messages.FindReportDeadline(shown), shown.IsLate
		}
	}
	message.LacksActions = p.messages.LacksActions(conversation, stored)
	if !message.IsDeleted {
		message.MentionsMe = stored.IsMention
		message.Reactions = presentReactions(stored.Annotations)
		message.LacksResponses = (message.Poll != nil || message.Reactions != nil) && (message.LacksActions || p.lacksResponses(conversation))
	}
	if id := stored.UnsentActionID; !id.IsZero() {
		if action := p.messages.FindMessage(id); action != nil {
			message.UnsentAction = &UnsentAction{id.String(), action.Content.Kind.String(), action.State}
		}
	}
}

// listVersions is Client.ListMessageVersions.
func (p *presenter) listVersions(messageID string) ([]Message, error) {
	text, err := p.messages.GetMessage(messageID)
	if err != nil {
		return nil, err
	}
	if text.Content.Kind == franking.KindEdit && p.messages.FindMessage(text.Target.ID) == nil { // No history has shown it.
		return nil, fmt.Errorf("message %.40q %w", messageID, ErrNotFound)
	}
	versions := []*schema.Message{text}
	if text.Content.Kind == franking.KindText {
		versions = append(versions, p.messages.ListActions(text, update.KindEdit)...)
	}
	versions = slices.DeleteFunc(versions, func(version *schema.Message) bool {
		return version != text && version.BuildActionUpdate().IsVoid && !version.IsRevoked ||
			text.IsDeleted() && (text.Author == p.Profile.MemberKey || !p.messages.CanReport(version))
	})
	return presentAll(versions, func(version *schema.Message) Message { return p.presentVersion(version, nil) }), nil
}
