package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// An envelope is sealed when it is queued. This file replaces one whose display name the member has changed since,
// or whose date a correction of the time has shown to be too early.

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

// isOutdated takes the current display name.
func (e *outboxEntry) isOutdated(name string) bool {
	return e.QuotesResealedText || e.MinSequence != 0 || e.hasReplacedName(name)
}

// hasReplacedName is false for a group's announcement, which each rename replaces.
func (e *outboxEntry) hasReplacedName(name string) bool {
	return e.Name != "" && e.Name != name && (e.Introduction != nil || !e.MessageID.isZero() || e.isNameForContact())
}

// markMisdatedEntries takes the entries whose sequence numbers are too low. Such a payload could count as written
// during a block, or precede those of a lost profile. The texts after it keep their order.
func (o *outbox) markMisdatedEntries(isEarly func(*outboxEntry) bool) {
	minSequences := map[identifier]uint64{}
	for _, entry := range o.entries {
		message, previous := o.findEntryMessage(entry), minSequences[entry.ConversationID]
		switch {
		case entry.isAttempted() || !entry.IsOrdered:
		case message != nil && (isEarly(entry) || message.Sequence <= previous):
			entry.MinSequence = max(o.clock.computeMinSequence(entry.SealedRound), message.Sequence, previous+1)
			conversation := o.conversations.byID[entry.ConversationID]
			minSequences[conversation.ID], conversation.Sequence = entry.MinSequence, max(conversation.Sequence, entry.MinSequence)
			o.db.SaveRecord(conversation)
		case message == nil && isEarly(entry) && (entry.Introduction != nil || o.profile.Replay != nil):
			entry.MinSequence = o.clock.computeMinSequence(entry.SealedRound)
		}
		o.db.SaveRecord(entry)
	}
}

// isOrderedPayload reports whether the sequence number of payload decides its effect.
func isOrderedPayload(payload *hushpb.Payload) bool {
	_, isTimer := payload.GetControl().(*hushpb.Payload_TimerSeconds)
	content, _ := franking.ParseContent(payload.GetContent())
	isGroupName := content.Kind == franking.KindGroupName && payload.GetControl() == nil
	return isTimer || isGroupName || content.Kind == franking.KindText || findPayloadName(payload) != ""
}

// quotesOutdatedText reports whether entry replies to a text whose ID may yet change.
func (o *outbox) quotesOutdatedText(entry *outboxEntry) bool {
	reply := o.findEntryMessage(entry)
	return reply != nil && !reply.ReplyTo.isZero() && slices.ContainsFunc(o.entries, func(quoted *outboxEntry) bool {
		return quoted.MessageID == reply.ReplyTo && quoted.isOutdated(o.profile.Name)
	})
}

// buildDeletionKey returns the key of the register which tells an older copy of the profile that e has been replaced.
func (e *outboxEntry) buildDeletionKey() account.Key {
	envelopeID := e.deriveEnvelopeID()
	return account.NewKey(account.KindTextDeletion, account.BuildTextSubject(e.ConversationID, envelopeID))
}

func (g *sendGate) resealEntry(conversation *conversationRecord, entry *outboxEntry) {
	if entry.IsResend {
		g.resender.sealRetransmission(conversation, entry)
		return
	}
	g.account.recordFact(entry.buildDeletionKey(), true)
	if !entry.MessageID.isZero() {
		g.sender.resealText(conversation, entry)
		return
	}
	g.outbox.removeEntries(entry)
	switch {
	case entry.Introduction != nil && entry.Route.Kind == routeContact:
		g.sender.contacts.sendAcceptance(conversation)
	case entry.Introduction != nil:
		entryCount := len(g.outbox.entries)
		if g.recovery.repeatIntroduction(conversation, entry); len(g.outbox.entries) > entryCount {
			g.outbox.entries[len(g.outbox.entries)-1].Introduction = entry.Introduction
		}
	case entry.Route.Kind == routeAnnouncement:
		g.sender.announcer.announceRename(conversation)
	case entry.Route.Kind == routePost: // It renames the group.
		postID, intents := entry.deriveEnvelopeID(), conversation.Group.Intents
		if index := slices.IndexFunc(intents, func(i intent) bool { return i.PostID == postID }); index >= 0 {
			intents[index].PostID = identifier{}
			g.sender.intents.reconcileGroup(conversation)
		}
	case entry.HasContactState || entry.MinSequence != 0:
		g.sender.contacts.sendContactState(conversation, true)
	} // Otherwise the rename has queued the new name.
}

// resealText keeps the order of the texts. The ID, which is the envelope's hash, changes.
func (s *messageSender) resealText(conversation *conversationRecord, entry *outboxEntry) {
	previous := s.outbox.findEntryMessage(entry)
	message := *previous
	if entry.MinSequence != 0 {
		message.Sequence, message.IsDated = entry.MinSequence, s.clock.SequenceLead <= entry.SealedRound
	}
	payload := s.buildTextPayload(conversation, &message)
	if conversation.Group != nil {
		sealed, _ := hushpb.Unmarshal[hushpb.Payload](entry.joinFragments()[group.PostHeaderSize:])
		if payload.AuthorProof = sealed.AuthorProof; len(sealed.PairedName) > 0 {
			entry.Name, payload.PairedName = s.profile.Name, s.profile.newNamePayload().Content
		}
	}
	envelope := s.composer.sealEncoded(conversation, hushpb.Marshal(payload))
	message.ID = deriveIdentifier(envelope)
	s.messages.deleteMessage(previous)
	if s.messages.insertText(conversation, &message); conversation.Group != nil {
		s.messages.markReceived(message.ID)
	}
	s.outbox.recordReplacement(previous.ID, message.ID)

	entry.MessageID, entry.message = message.ID, &message
	entry.QuotesResealedText, entry.MinSequence = false, 0
	entry.Seed, entry.Content = commitPayload(payload)
	entry.setFragments(channel.Split(envelope, s.network.OnionLayout.RecordBodySize, conversation.Contact != nil))
	s.db.SaveRecord(entry)
}

func (o *outbox) recordReplacement(previousID, id identifier) {
	database.PutTransient(&o.db, tableResealedIDs.buildKey(previousID[:]), o.clock.getCurrentRound(), id)
	for _, entry := range o.entries {
		if reply := o.findEntryMessage(entry); reply != nil && reply.ReplyTo == previousID {
			o.updateMessage(entry, func(reply *messageRecord) { reply.ReplyTo = id })
			entry.QuotesResealedText = true
			o.db.SaveRecord(entry)
		}
	}
}
