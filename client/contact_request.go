package client

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/textcode"
)

// contactHandshake sends and receives contact requests, through a link or through a group.
type contactHandshake struct {
	*environment
	conversations *conversationTable
	authors       *authorTable
	timeline      *timeline
	messages      *messageTable
	requests      *requestTable
	verifier      *contentVerifier
	readers       *readerTable
	links         *linkTable
	outbox        *outbox
	composer      *composer
	contacts      *contactSync
}

// resolveContactLink returns the conversation with the link's owner. A new one is dismissed, and not added.
func (h *contactHandshake) resolveContactLink(link string) (conversation *conversationRecord, header linkHeader, body contactLinkBody, err error) {
	if header, err = h.links.parseLink(textcode.ContactLink, link, &body); err != nil {
		return nil, header, body, err
	}
	if conversation, err = h.conversations.newContactConversation(header.MemberKey, body.IdentityKey, header.BucketValue); err != nil {
		return nil, header, body, ErrMalformedLink
	}
	conversation.State, conversation.Contact.AwaitsProof = conversationDismissed, true
	if conversation = cmp.Or(h.conversations.byID[conversation.ID], conversation); conversation.Contact == nil {
		return nil, header, body, ErrMalformedLink
	}
	return conversation, header, body, nil
}

func (h *contactHandshake) requestContact(link, localName, note string) (*conversationRecord, error) {
	conversation, header, body, err := h.resolveContactLink(link)
	if err != nil {
		return nil, err
	}
	payload, payloadErr := h.composer.newRequestPayload(note)
	localName, nameErr := h.conversations.normalizeLocalName(localName, conversation.ID)
	sendErr := h.profile.checkCanSend(&conversationRecord{State: ConversationPending, Contact: conversation.Contact})
	if err := cmp.Or(nameErr, payloadErr, sendErr); err != nil {
		return nil, err
	}

	// The copy keeps an existing conversation unchanged until nothing can fail.
	contact := *conversation.Contact
	if contact.AwaitsProof {
		contact.BucketValue = header.BucketValue
	}
	if conversation.State == ConversationActive && contact.FirstRound != 0 { // The contact may not have judged those texts yet.
		contact.EarlierHandshakes = slices.DeleteFunc(append(slices.Clone(contact.EarlierHandshakes), roundRange{contact.FirstRound, contact.ActivatedRound}),
			func(handshake roundRange) bool { return h.clock.isExpired(handshake.LastRound) })
	}
	if conversation.State != ConversationPending {
		contact.FirstRound = h.clock.getCurrentRound()
	}
	contact.FirstRound = max(contact.FirstRound, 1) // A pending conversation of release 1 has none.
	envelope, err := h.sealContactRequest(conversation, &contact, header, &body.PreKey, payload)
	if err != nil {
		return nil, err
	}

	*conversation.Contact = contact
	h.conversations.trackConversation(conversation)
	conversation.markOpened(h.clock.getCurrentRound())
	h.contacts.prepareContactChannel(conversation)
	request := h.requests.takeRequest(conversation.ID, conversation.Contact.MemberKey)
	if request != nil && request.OfferedLink == "" {
		h.contacts.acceptContact(conversation, request.FirstRound)
	} else {
		// Until an answer, this member writes to the daily mailboxes, which the contact probes on accepting.
		wasActive := conversation.State == ConversationActive
		if conversation.State = ConversationPending; wasActive || contact.IsFormerContact {
			h.contacts.sendContactState(conversation, true) // A contact who still has the conversation answers without the link.
		}
	}
	h.readers.addConversation(conversation)
	h.conversations.recordContact(conversation)
	h.conversations.setOptionalNickname(conversation, localName)
	if request != nil && request.OfferedLink != "" { // Texts may have followed a request through a link, even one that never arrived.
		conversation.Contact.OfferedRound = request.FirstRound
		h.readers.probeChannel(h.readers.findReader(conversation.ID, contact.ReceivingKey), request.FirstRound, h.clock.IndexRound)
	}
	h.enqueueContactRequest(conversation, link, header, envelope, payload)
	h.timeline.insertNote(conversation, h.network.RoundAt(h.clock.getNetworkTime()), note)
	return conversation, nil
}

// sealContactRequest starts a session of contact with preKey unless that is nil, and returns payload as a request to the owner of header.
func (h *contactHandshake) sealContactRequest(conversation *conversationRecord, contact *contactRecord, header linkHeader, preKey *[32]byte, payload *hushpb.Payload) (_ []byte, err error) {
	payload.Control = &hushpb.Payload_ContactRequest{ContactRequest: &hushpb.ContactRequest{
		MemberKey: h.profile.MemberKey[:], BucketValue: h.profile.BucketValue, FirstRound: contact.FirstRound, TimerSeconds: contact.OwnTimerSeconds,
	}}
	// The link may be revoked, so a session that has worked stays the one to send in.
	keepsSession := contact.Sessions.CanSend() && !contact.Sessions[0].IsUnanswered
	if preKey != nil {
		if contact.Sessions, err = contact.Sessions.Initiate(h.profile.getParties(contact), *preKey); err != nil {
			return nil, err
		}
	}
	contact.OwesProof, contact.OwesName = true, contact.OwesName || h.profile.Replay != nil
	ciphertext := h.composer.encryptForContact(contact, h.composer.encodePayload(conversation, payload))
	envelope, err := header.sealRequest(slices.Concat(h.profile.Identity.Public[:], ciphertext))
	if err != nil {
		return nil, err
	}
	if keepsSession {
		contact.Sessions = contact.Sessions.Promote(1)
	}
	return envelope, nil
}

func (h *contactHandshake) enqueueContactRequest(conversation *conversationRecord, link string, header linkHeader, envelope []byte, payload *hushpb.Payload) {
	entry := h.outbox.enqueueEnvelope(conversation, header.getRoute(), envelope, payload)
	conversation.Contact.requestEntry, entry.SealingKey, entry.Introduction = entry, header.SealingKey[:], &introductionRecord{Link: link, QueuedMs: h.clock.getNetworkTime().UnixMilli()}
}

// receiveContactRequest takes plaintext, which is the requester's identity key and a ratchet ciphertext.
func (h *contactHandshake) receiveContactRequest(link *linkRecord, envelope *receivedEnvelope, plaintext []byte) bool {
	if len(plaintext) < 32 {
		return false
	}
	parties := ratchet.Parties{Own: h.profile.Identity, Peer: [32]byte(plaintext)}
	decryption, err := ratchet.Sessions{}.Decrypt(parties, []ratchet.KeyPair{link.PreKey}, plaintext[32:])
	if err != nil {
		return false
	}
	payload, _ := hushpb.Unmarshal[hushpb.Payload](decryption.Plaintext)
	request := payload.GetContactRequest()
	message := h.verifier.verifyRequest(envelope, payload, request.GetMemberKey())
	if message == nil || link.Offer != nil && link.Offer.MemberKey != message.Author ||
		!h.profile.verifyContactMAC(decryption.Plaintext, message.Author, parties.Peer) && !h.profile.precedesProofs(envelope) {
		return false
	}
	conversation, err := h.conversations.newContactConversation(message.Author, parties.Peer, request.BucketValue)
	if err != nil || !h.requests.takeRequestQuota(message) {
		return false
	}
	if existing := h.conversations.byID[conversation.ID]; existing == nil {
		conversation.State = conversationDismissed
		h.readers.addConversation(conversation)
	} else if conversation = existing; conversation.Contact == nil {
		return false
	}
	if h.requests.screenContactRequest(conversation, message.ID) {
		h.keepAnsweredRequest(conversation, message)
		return true
	}
	if message.Round <= h.profile.RestoredRound {
		decryption.Sessions = decryption.Sessions.MarkReceiveOnly() // The lost profile may have answered in it.
	}
	conversation.Contact.Sessions = conversation.Contact.Sessions.Prepend(decryption.Sessions[0])
	conversation.Contact.AwaitsProof, conversation.Contact.OwesProof = false, true
	h.applyContactRequest(conversation, message, request, envelope.completionRound)
	h.conversations.recordContact(conversation)
	if conversation.State == ConversationRequested && h.links.findOfferLink(message.Author) != nil && !h.profile.isBlocked(message.Author) {
		h.contacts.acceptContact(conversation, h.requests.takeRequest(conversation.ID, conversation.Contact.MemberKey).FirstRound) // This member asked first.
	}
	return true
}

// keepAnsweredRequest stores a request that another copy has answered, so that it stays reportable, unless that copy deleted the contact.
func (h *contactHandshake) keepAnsweredRequest(conversation *conversationRecord, message *messageRecord) {
	if h.conversations.byID[conversation.ID] == nil {
		h.readers.addConversation(conversation)
	}
	if conversation.isListed() || !conversation.Contact.IsFormerContact {
		h.messages.insertRequest(conversation, message)
	}
}

func (h *contactHandshake) applyContactRequest(conversation *conversationRecord, message *messageRecord, request *hushpb.ContactRequest, round uint64) {
	contact, firstRound := conversation.Contact, max(request.FirstRound, h.clock.getFirstTimelyRound(round))
	if contact.BucketValue = request.BucketValue; conversation.markOpened(round) {
		contact.PeerFirstRound = request.FirstRound
	}
	h.messages.insertRequest(conversation, message)
	h.contacts.applyPeerTimer(conversation, request.TimerSeconds, message.Round, message.Sequence)
	h.conversations.saveConversation(conversation)
	if conversation.isListed() { // We have already added or accepted this member.
		h.contacts.activateContact(conversation, firstRound)
		h.contacts.answerContact(conversation)
		return
	}
	conversation.State = ConversationRequested
	h.requests.putRequest(message, requestRecord{FirstRound: firstRound})
}
