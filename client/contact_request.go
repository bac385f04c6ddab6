package client

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/textcode"
)

// This file is the handshake between two contacts: sending a request, receiving one, and accepting it.

// AddContact sends a request to the owner of a contact link, with this member's display name and an
// optional note. localName is optional too. Messages can be sent at once: the contact sees them on accepting.
//
// If a conversation with that member exists, AddContact asks again in it, which repairs a request through
// a used or revoked link, a declined request, and a contact who has lost the conversation.
func (c *Client) AddContact(link, localName, note string) (Conversation, error) {
	return evaluateTransaction(c, func() (Conversation, error) {
		conversation, err := c.requestContact(link, localName, note)
		if err != nil {
			return Conversation{}, err
		}
		return c.presentConversation(conversation), nil
	})
}

// resolveContactLink returns the conversation with the link's owner. A new one is dismissed, and not added.
func (c *Client) resolveContactLink(link string) (conversation *conversationRecord, header linkHeader, body contactLinkBody, err error) {
	if header, err = c.parseLink(textcode.ContactLink, link, &body); err != nil {
		return nil, header, body, err
	}
	if conversation, err = c.newContactConversation(header.MemberKey, body.IdentityKey, header.BucketValue); err != nil {
		return nil, header, body, ErrMalformedLink
	}
	conversation.State, conversation.Contact.AwaitsProof, conversation.Contact.ReadsPairs = conversationDismissed, true, true
	if conversation = cmp.Or(c.conversations[conversation.ID], conversation); conversation.Contact == nil {
		return nil, header, body, ErrMalformedLink
	}
	return conversation, header, body, nil
}

func (c *Client) requestContact(link, localName, note string) (*conversationRecord, error) {
	conversation, header, body, err := c.resolveContactLink(link)
	if err != nil {
		return nil, err
	}
	payload, payloadErr := c.newRequestPayload(note)
	localName, nameErr := c.normalizeLocalName(localName, conversation.ID)
	sendErr := c.checkCanSend(&conversationRecord{State: ConversationPending, Contact: conversation.Contact})
	if err := cmp.Or(nameErr, payloadErr, sendErr); err != nil {
		return nil, err
	}

	// The copy keeps an existing conversation unchanged until nothing can fail.
	contact := *conversation.Contact
	if contact.AwaitsProof {
		contact.BucketValue = header.BucketValue
	}
	if conversation.State != ConversationPending {
		contact.FirstRound = c.getCurrentRound()
	}
	payload.Control = &hushpb.Payload_ContactRequest{ContactRequest: &hushpb.ContactRequest{
		MemberKey: c.profile.MemberKey[:], BucketValue: c.profile.BucketValue, FirstRound: contact.FirstRound, TimerSeconds: contact.OwnTimerSeconds,
	}}
	// The link may be revoked, so a session that has worked stays the one to send in.
	keepsSession := contact.Sessions.CanSend() && !contact.Sessions[0].IsUnanswered
	if contact.Sessions, err = contact.Sessions.Initiate(c.getParties(&contact), body.PreKey); err != nil {
		return nil, err
	}
	contact.OwesProof = true
	ciphertext := c.encryptForContact(&contact, c.encodePayload(conversation, payload))
	envelope, err := header.sealRequest(slices.Concat(c.profile.Identity.Public[:], ciphertext))
	if err != nil {
		return nil, err
	}
	if keepsSession {
		contact.Sessions = contact.Sessions.Promote(1)
	}

	*conversation.Contact, conversation.Name = contact, cmp.Or(localName, conversation.Name)
	c.conversations[conversation.ID] = conversation
	conversation.markOpened(c.getCurrentRound())
	c.prepareContactChannel(conversation)
	if request := c.takeContactRequest(conversation); request != nil && request.OfferedLink == "" {
		c.acceptContact(conversation, request.FirstRound)
	} else {
		// Until an answer, this member writes to the daily mailboxes, which the contact probes on accepting.
		wasActive := conversation.State == ConversationActive
		if conversation.State = ConversationPending; wasActive || contact.IsFormerContact {
			c.sendContactState(conversation, true) // A contact who still has the conversation answers without the link.
		}
	}
	c.addConversation(conversation)
	c.enqueueEnvelope(conversation, header.getRoute(), envelope, payload).SealingKey = header.SealingKey[:]
	c.insertNote(conversation, c.network.RoundAt(c.getNetworkTime()), c.profile.MemberKey, note, identifier{})
	return conversation, nil
}

// receiveContactRequest takes plaintext, which is the requester's identity key and a ratchet ciphertext.
func (c *Client) receiveContactRequest(link *linkRecord, envelope *receivedEnvelope, plaintext []byte) bool {
	if len(plaintext) < 32 {
		return false
	}
	parties := ratchet.Parties{Own: c.profile.Identity, Peer: [32]byte(plaintext)}
	decryption, err := ratchet.Sessions{}.Decrypt(parties, []ratchet.KeyPair{link.PreKey}, plaintext[32:])
	if err != nil {
		return false
	}
	payload, _ := hushpb.Unmarshal[hushpb.Payload](decryption.Plaintext)
	request := payload.GetContactRequest()
	message := c.verifyRequest(envelope, payload, request.GetMemberKey())
	if message == nil || link.Offer != nil && link.Offer.MemberKey != message.Author ||
		!c.verifyContactMAC(decryption.Plaintext, message.Author, parties.Peer) && !c.precedesProofs(envelope) {
		return false
	}
	conversation, err := c.newContactConversation(message.Author, parties.Peer, request.BucketValue)
	if err != nil || !c.takeRequestQuota(message) {
		return false
	}
	if existing := c.conversations[conversation.ID]; existing == nil {
		conversation.State = conversationDismissed
		c.addConversation(conversation)
	} else if conversation = existing; conversation.Contact == nil {
		return false
	}
	if message.Round <= c.profile.RestoredRound {
		decryption.Sessions = decryption.Sessions.MarkReceiveOnly() // The lost profile may have answered in it.
	}
	conversation.Contact.Sessions = conversation.Contact.Sessions.Prepend(decryption.Sessions[0])
	conversation.Contact.AwaitsProof, conversation.Contact.OwesProof = false, true
	conversation.Contact.ReadsPairs = conversation.Contact.ReadsPairs || payload.ReadsPairs
	c.applyContactRequest(conversation, message, request, envelope.completionRound)
	if conversation.State == ConversationRequested && c.findOfferLink(message.Author) != nil {
		c.acceptContact(conversation, c.takeContactRequest(conversation).FirstRound) // This member asked first.
	}
	return true
}

func (c *Client) applyContactRequest(conversation *conversationRecord, message *messageRecord, request *hushpb.ContactRequest, round uint64) {
	contact, firstRound := conversation.Contact, max(request.FirstRound, c.getFirstTimelyRound(round))
	if contact.BucketValue = request.BucketValue; conversation.markOpened(round) {
		contact.PeerFirstRound = request.FirstRound
	}
	c.insertRequest(conversation, message)
	c.applyPeerTimer(conversation, request.TimerSeconds, message.Round, message.Sequence)
	c.saveConversation(conversation)
	if conversation.isListed() { // We have already added or accepted this member.
		c.activateContact(conversation, firstRound)
		c.answerContact(conversation)
		return
	}
	conversation.State = ConversationRequested
	c.putRequest(message, requestRecord{FirstRound: firstRound})
}

// acceptContact answers a request, and reads what the requester has sent since firstRound.
func (c *Client) acceptContact(conversation *conversationRecord, firstRound uint64) {
	conversation.Contact.AcceptedRound = c.getCurrentRound()
	c.prepareContactChannel(conversation)
	c.activateContact(conversation, firstRound)
	c.sendStatePayload(conversation, c.newContactState(conversation, true, conversation.Contact.IsPeerTimerStale))
}
