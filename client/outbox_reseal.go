package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// An envelope is sealed when it is queued. This file replaces one whose display name the member has changed since.

// findPayloadName returns the display name that payload carries, or "".
func findPayloadName(payload *hushpb.Payload) string {
	encoded := payload.GetContent()
	if payload.GetIsPaired() {
		encoded = payload.PairedName
	}
	switch content, _ := franking.ParseContent(encoded); content.Kind {
	case franking.KindDisplayName:
		return content.Text
	case franking.KindContactRequest:
		return content.Name
	default:
		return ""
	}
}

// isNameForContact reports whether e tells a contact this member's display name, which also means acceptance.
func (e *outboxEntry) isNameForContact() bool {
	if e.Route.Kind != routeContact || !e.MessageID.isZero() {
		return false
	}
	content, err := franking.ParseContent(e.Content)
	return err == nil && content.Kind == franking.KindDisplayName
}

// isOutdated takes the current display name. It is false for a group's announcement, which each rename replaces.
func (e *outboxEntry) isOutdated(name string) bool {
	return e.QuotesResealedPost || e.Name != "" && e.Name != name && (e.Introduction != nil || !e.MessageID.isZero() || e.isNameForContact())
}

// quotesOutdatedPost reports whether entry replies to a post whose ID may yet change.
func (o *outbox) quotesOutdatedPost(entry *outboxEntry) bool {
	reply := o.findEntryMessage(entry)
	return reply != nil && !reply.ReplyTo.isZero() && slices.ContainsFunc(o.entries, func(quoted *outboxEntry) bool {
		return quoted.MessageID == reply.ReplyTo && quoted.isOutdated(o.profile.Name)
	})
}

func (g *sendGate) resealEntry(conversation *conversationRecord, entry *outboxEntry) {
	if entry.IsResend {
		g.resender.sealRetransmission(conversation, entry)
		return
	}
	if !entry.MessageID.isZero() {
		g.sender.resealPost(conversation, entry)
		return
	}
	g.outbox.removeEntries(entry)
	switch {
	case entry.Route.Kind != routeContact:
		entryCount := len(g.outbox.entries)
		if g.recovery.repeatIntroduction(conversation, entry); len(g.outbox.entries) > entryCount {
			g.outbox.entries[len(g.outbox.entries)-1].Introduction = entry.Introduction
		}
	case entry.Introduction != nil:
		g.sender.contacts.sendAcceptance(conversation)
	case entry.HasContactState:
		g.sender.contacts.sendContactState(conversation, true)
	} // The rename has queued the new name.
}

// resealPost keeps the post's position and sequence number. Its ID, which is its envelope's hash, changes.
func (s *messageSender) resealPost(conversation *conversationRecord, entry *outboxEntry) {
	previous := s.outbox.findEntryMessage(entry)
	payload, _ := hushpb.Unmarshal[hushpb.Payload](newSentEnvelope(entry).joinFragments()[group.PostHeaderSize:])
	seed, message := franking.NewSeed(), *previous
	if payload.Seed = seed[:]; entry.Name != "" {
		entry.Name, payload.PairedName = s.profile.Name, s.profile.newNamePayload().Content
	}
	if !message.ReplyTo.isZero() {
		payload.ReplyTo = message.ReplyTo[:]
	}
	envelope := group.SignPost(conversation.ID[:], s.profile.MemberKey, conversation.Group.AuthorSeed, hushpb.Marshal(payload))
	message.ID = deriveIdentifier(envelope)
	s.messages.deleteMessage(previous)
	s.messages.insertText(conversation, &message)
	s.messages.markReceived(message.ID)
	s.outbox.recordReplacement(previous.ID, message.ID)

	entry.MessageID, entry.message, entry.QuotesResealedPost, entry.Fragments = message.ID, &message, false, nil
	entry.Seed, entry.Content = commitPayload(payload)
	for _, fragment := range channel.Split(envelope, s.network.OnionLayout.RecordBodySize, false) {
		entry.Fragments = append(entry.Fragments, &outboxFragment{Fragment: fragment})
	}
	s.db.SaveRecord(entry)
}

func (o *outbox) recordReplacement(previousID, id identifier) {
	if o.replacementIDs == nil || len(o.replacementIDs) == maxReplacementCount {
		o.replacementIDs = map[identifier]identifier{}
	}
	o.replacementIDs[previousID] = id
	for _, entry := range o.entries {
		if reply := o.findEntryMessage(entry); reply != nil && reply.ReplyTo == previousID {
			o.updateMessage(entry, func(reply *messageRecord) { reply.ReplyTo = id })
			entry.QuotesResealedPost = true
			o.db.SaveRecord(entry)
		}
	}
}

// maxReplacementCount bounds outbox.replacementIDs.
const maxReplacementCount = 4 * MaxOutboxSize

// findCurrentID returns the ID that this process has given a resealed post, or id.
func (o *outbox) findCurrentID(id identifier) identifier {
	for !o.replacementIDs[id].isZero() {
		id = o.replacementIDs[id]
	}
	return id
}

// resolveMessageID is findCurrentID for an argument of the API, which may be malformed.
func (o *outbox) resolveMessageID(messageID string) string {
	if id := parseIdentifier(messageID); o.findCurrentID(id) != id {
		return o.findCurrentID(id).String()
	}
	return messageID
}
