package recovery

import (
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
)

// An envelope is sealed when it is queued, and an old copy of a profile may then have a display name that the member
// has since replaced. So the first write of such an envelope waits for the log, and a replay seals it again.

// markNamePending makes ReleaseName send the display name to conversation.
func (p *Recovery) markNamePending(conversation *schema.Conversation) {
	p.DB.SaveRecord(conversation)
	if conversation.Contact != nil {
		conversation.Contact.IsNamePending = true
	} else {
		conversation.Group.IsNamePending = true
	}
}

// replaceQueuedName follows a replay that has changed the display name.
func (p *Recovery) replaceQueuedName() {
	renamedMs := p.Account.Find(account.Key{Kind: account.KindName}).Timestamp.Time().UnixMilli()
	for _, entry := range slices.Clone(p.outbox.Entries) {
		isAfterCopy := p.Profile.Branch.IsAfterCopy(entry.Origin)
		switch message := p.outbox.FindEntryMessage(entry); {
		case entry.IsRemoved || entry.IsAttempted():
		case entry.Introduction != nil && (isAfterCopy || entry.Introduction.QueuedMs >= renamedMs):
			p.outbox.RemoveEntries(entry)
			p.RepeatIntroduction(p.conversations.ByID[entry.ConversationID], entry)
		// A text's ID depends on its envelope, so only a retry can replace it. The other copy may have sent an older one.
		case entry.IsAnnouncement && message != nil && (isAfterCopy || message.TimeMs >= renamedMs):
			entry.HasOutdatedName = true
			p.outbox.HoldEntry(entry)
		}
	}
}

// RepeatIntroduction queues entry's request or acceptance with the current display name. Its link has worked before.
func (p *Recovery) RepeatIntroduction(conversation *schema.Conversation, entry *schema.OutboxEntry) {
	link, handshake := entry.Introduction.Link, p.contactRequests
	content, _ := franking.ParseContent(entry.Content)
	payload := payloads.NewContentPayload(franking.Content{Kind: franking.KindContactRequest, Name: p.Profile.Name, Text: content.Text})
	switch {
	case entry.Route.Kind == schema.RouteContact:
		if !p.Profile.IsBlocked(conversation.Contact.MemberKey) { // The unblocking sends the state.
			conversation.Contact.Sessions = conversation.Contact.Sessions.MarkReceiveOnly() // The other copy may have used them.
			p.contacts.SendAcceptance(conversation)
		}
	case entry.Route.Kind == schema.RoutePost:
		// The log may show that member as a contact, or as blocked.
		_, _ = handshake.RequestGroupContact(conversation.ID.String(), entry.Introduction.Member, content.Text)
	case conversation.Group != nil:
		if parsed, err := p.links.ParseGroupLink(link); err == nil {
			_ = p.intents.SendGroupRequest(conversation, conversation.Group, parsed, schema.RouteRequest, payload)
		}
	default:
		_, header, body, _ := handshake.ResolveContactLink(link)
		preKey := &body.PreKey
		if sessions := conversation.Contact.Sessions; len(sessions) == 1 && sessions.CanSend() {
			preKey = nil // The queued texts are in the first request's session.
		}
		if envelope, err := handshake.SealContactRequest(conversation, conversation.Contact, header, preKey, payload); err == nil {
			handshake.EnqueueContactRequest(conversation, link, header, envelope, payload)
		}
	}
}
