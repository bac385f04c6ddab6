package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/textcode"
)

// An envelope is sealed when it is queued, and an old copy of a profile may then have a display name that the member
// has since replaced. So the first write of such an envelope waits for the log, and a replay seals it again.

// introductionRecord holds what is needed to seal a request again.
type introductionRecord struct {
	Link string `cbor:",omitzero"`
	// Member is the fingerprint of an offer's recipient.
	Member string `cbor:",omitzero"`
	// QueuedMs is a Unix time. Another copy may have sent an entry that precedes its rename.
	QueuedMs int64
}

// mayReplaceName reports whether entry waits because the unread log may replace the display name that it carries.
// A pending contact's other entries wait too, because they must not precede the request by maxAnnouncementDelay.
func (l *profileLog) mayReplaceName(conversation *conversationRecord, entry *outboxEntry) bool {
	hasName := entry.Introduction != nil || entry.IsAnnouncement || entry.Route.Kind == routeAnnouncement && len(entry.Content) > 0
	return l.mayLackSettings() && (hasName || conversation.State == ConversationPending) && !entry.isAttempted()
}

// markNameOwed makes releaseName send the display name to conversation.
func (p *profileRecovery) markNameOwed(conversation *conversationRecord) {
	if p.db.SaveRecord(conversation); conversation.Contact != nil {
		conversation.Contact.OwesName = true
	} else {
		conversation.Group.OwesName = true
	}
}

// replaceQueuedName follows a replay that has changed the display name.
func (p *profileRecovery) replaceQueuedName() {
	renamedMs := p.account.Find(account.Key{Kind: account.KindName}).Timestamp.Time().UnixMilli()
	for _, entry := range slices.Clone(p.outbox.entries) {
		switch message := p.outbox.findEntryMessage(entry); {
		case entry.isRemoved || entry.isAttempted():
		case entry.Introduction != nil && entry.Introduction.QueuedMs >= renamedMs:
			p.outbox.removeEntries(entry)
			p.repeatIntroduction(p.conversations.byID[entry.ConversationID], entry)
		// A text's ID depends on its envelope, so only a retry can replace it. The other copy may have sent an older one.
		case entry.IsAnnouncement && message != nil && message.TimeMs >= renamedMs:
			entry.HasOutdatedName = true
			p.outbox.holdEntry(entry)
		}
	}
}

// repeatIntroduction queues entry's request or acceptance with the current display name. Its link has worked before.
func (p *profileRecovery) repeatIntroduction(conversation *conversationRecord, entry *outboxEntry) {
	link, handshake := entry.Introduction.Link, p.contactRequests
	content, _ := franking.ParseContent(entry.Content)
	payload := newContentPayload(franking.Content{Kind: franking.KindContactRequest, Name: p.profile.Name, Text: content.Text})
	switch {
	case entry.Route.Kind == routeContact:
		if !p.profile.isBlocked(conversation.Contact.MemberKey) { // The unblocking sends the state.
			conversation.Contact.Sessions = conversation.Contact.Sessions.MarkReceiveOnly() // The other copy may have used them.
			p.contacts.sendAcceptance(conversation)
		}
	case entry.Route.Kind == routePost:
		_, _ = handshake.requestGroupContact(conversation.ID.String(), entry.Introduction.Member, content.Text) // The log may show that member as a contact, or as blocked.
	case conversation.Group != nil:
		if header, err := p.links.parseLink(textcode.GroupLink, link, new(identifier)); err == nil {
			_ = p.intents.sendGroupRequest(conversation, conversation.Group, header, entry.Route, payload)
		}
	default:
		_, header, body, _ := handshake.resolveContactLink(link)
		preKey := &body.PreKey
		if sessions := conversation.Contact.Sessions; len(sessions) == 1 && sessions.CanSend() {
			preKey = nil // The queued texts are in the first request's session.
		}
		if envelope, err := handshake.sealContactRequest(conversation, conversation.Contact, header, preKey, payload); err == nil {
			handshake.enqueueContactRequest(conversation, link, header, envelope, payload)
		}
	}
}
