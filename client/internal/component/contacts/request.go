package contacts

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/component/composer"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/component/verifier"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/textcode"
)

// Handshake sends and receives contact requests, through a link or through a group.
type Handshake struct {
	*environment.Environment
	conversations *conversations.Table
	authors       *conversations.Authors
	timeline      *conversations.Timeline
	messages      *messages.Table
	requests      *requests.Table
	verifier      *verifier.Verifier
	readers       *readers.Table
	links         *links.Table
	outbox        *outbox.Outbox
	composer      *composer.Composer
	contacts      *Sync
}

// ResolveContactLink returns the conversation with the link's owner. A new one is dismissed, and not added.
func (h *Handshake) ResolveContactLink(
	link string,
) (conversation *schema.Conversation, header schema.LinkHeader, body links.ContactLinkBody, err error) {
	if header, err = h.links.ParseLink(textcode.ContactLink, link, &body); err != nil {
		return nil, header, body, err
	}
	if conversation, err = h.conversations.NewContactConversation(header.MemberKey, body.IdentityKey, header.BucketValue); err != nil {
		return nil, header, body, schema.ErrMalformedLink
	}
	conversation.State, conversation.Contact.IsPeerProofPending = schema.ConversationDismissed, true
	conversation = cmp.Or(h.conversations.ByID[conversation.ID], conversation)
	if conversation.Contact == nil {
		return nil, header, body, schema.ErrMalformedLink
	}
	return conversation, header, body, nil
}

func (h *Handshake) RequestContact(link, localName, note string) (*schema.Conversation, error) {
	conversation, header, body, err := h.ResolveContactLink(link)
	if err != nil {
		return nil, err
	}
	payload, payloadErr := h.composer.NewRequestPayload(note)
	localName, nameErr := h.conversations.NormalizeLocalName(localName, conversation.ID)
	sendErr := h.Profile.CheckCanSend(&schema.Conversation{State: schema.ConversationPending, Contact: conversation.Contact})
	if err := cmp.Or(nameErr, payloadErr, sendErr); err != nil {
		return nil, err
	}

	// The copy keeps an existing conversation unchanged until nothing can fail.
	contact := *conversation.Contact
	if contact.IsPeerProofPending {
		contact.BucketValue = header.BucketValue
	}
	if conversation.State == schema.ConversationActive && contact.FirstRound != 0 { // The contact may not have judged those texts yet.
		contact.EarlierHandshakes = slices.DeleteFunc(append(slices.Clone(contact.EarlierHandshakes),
			schema.RoundRange{FirstRound: contact.FirstRound, LastRound: contact.ActivatedRound}),
			func(handshake schema.RoundRange) bool { return h.Clock.IsExpired(handshake.LastRound) })
	}
	if conversation.State != schema.ConversationPending {
		contact.FirstRound = h.Clock.GetCurrentRound()
	}
	contact.FirstRound = max(contact.FirstRound, 1) // A pending conversation of release 1 has none.
	envelope, err := h.SealContactRequest(conversation, &contact, header, &body.PreKey, payload)
	if err != nil {
		return nil, err
	}

	*conversation.Contact = contact
	h.conversations.TrackConversation(conversation)
	conversation.MarkOpened(h.Clock.GetCurrentRound())
	h.contacts.prepareContactChannel(conversation)
	request := h.requests.TakeRequest(conversation.ID, conversation.Contact.MemberKey)
	if request != nil && request.OfferedLink == "" {
		h.contacts.AcceptContact(conversation, request.FirstRound)
	} else {
		// Until an answer, this member writes to the daily mailboxes, which the contact probes on accepting.
		wasActive := conversation.State == schema.ConversationActive
		conversation.State = schema.ConversationPending
		if wasActive || contact.IsFormerContact {
			h.contacts.SendContactState(conversation, true) // A contact who still has the conversation answers without the link.
		}
	}
	h.readers.AddConversation(conversation)
	h.conversations.RecordContact(conversation)
	h.conversations.SetOptionalNickname(conversation, localName)
	if request != nil && request.OfferedLink != "" { // Texts may have followed a request through a link, even one that never arrived.
		conversation.Contact.OfferedRound = request.FirstRound
		h.readers.ProbeChannel(h.readers.FindReader(conversation.ID, contact.ReceivingKey), request.FirstRound, h.Clock.IndexRound)
	}
	h.EnqueueContactRequest(conversation, link, header, envelope, payload)
	h.timeline.InsertNote(conversation, h.Network.RoundAt(h.Clock.GetNetworkTime()), note)
	return conversation, nil
}

// SealContactRequest starts a session of contact with preKey unless that is nil, and returns payload as a request to the owner of header.
func (h *Handshake) SealContactRequest(
	conversation *schema.Conversation, contact *schema.Contact, header schema.LinkHeader, preKey *[32]byte, payload *hushpb.Payload,
) (_ []byte, err error) {
	payload.Control = &hushpb.Payload_ContactRequest{ContactRequest: &hushpb.ContactRequest{
		MemberKey: h.Profile.MemberKey[:], BucketValue: h.Profile.BucketValue, FirstRound: contact.FirstRound,
		TimerSeconds: contact.OwnTimerSeconds,
	}}
	// The link may be revoked, so a session that has worked stays the one to send in.
	keepsSession := contact.Sessions.CanSend() && !contact.Sessions[0].IsUnanswered
	if preKey != nil {
		if contact.Sessions, err = contact.Sessions.Initiate(authentication.GetParties(&h.Profile, contact), *preKey); err != nil {
			return nil, err
		}
	}
	contact.IsOwnProofPending, contact.IsNamePending = true, contact.IsNamePending || h.Profile.Replay != nil
	ciphertext := h.composer.EncryptForContact(contact, h.composer.EncodePayload(conversation, payload))
	envelope, err := header.SealRequest(slices.Concat(h.Profile.Identity.Public[:], ciphertext))
	if err != nil {
		return nil, err
	}
	if keepsSession {
		contact.Sessions = contact.Sessions.Promote(1)
	}
	return envelope, nil
}

func (h *Handshake) EnqueueContactRequest(
	conversation *schema.Conversation, link string, header schema.LinkHeader, envelope []byte, payload *hushpb.Payload,
) {
	entry := h.outbox.EnqueueEnvelope(conversation, header.GetRoute(), envelope, payload)
	conversation.Contact.RequestEntry, entry.SealingKey, entry.Introduction = entry, header.SealingKey[:], &schema.Introduction{
		Link: link, QueuedMs: h.Clock.GetNetworkTime().UnixMilli(),
	}
}

// ReceiveContactRequest takes plaintext, which is the requester's identity key and a ratchet ciphertext.
func (h *Handshake) ReceiveContactRequest(link *schema.Link, envelope *schema.ReceivedEnvelope, plaintext []byte) bool {
	if len(plaintext) < 32 {
		return false
	}
	parties := ratchet.Parties{Own: h.Profile.Identity, Peer: [32]byte(plaintext)}
	decryption, err := ratchet.Sessions{}.Decrypt(parties, []ratchet.KeyPair{link.PreKey}, plaintext[32:])
	if err != nil {
		return false
	}
	payload, _ := payloads.ParsePayload(decryption.Plaintext)
	request := payload.GetContactRequest()
	message := h.verifier.VerifyRequest(envelope, payload, request.GetMemberKey())
	if message == nil || link.Offer != nil && link.Offer.MemberKey != message.Author ||
		!authentication.VerifyContactMAC(&h.Profile, decryption.Plaintext, message.Author, parties.Peer) &&
			!authentication.PrecedesProofs(&h.Profile, envelope) {
		return false
	}
	conversation, err := h.conversations.NewContactConversation(message.Author, parties.Peer, request.BucketValue)
	if err != nil || !h.requests.TakeRequestQuota(message) {
		return false
	}
	if existing := h.conversations.ByID[conversation.ID]; existing == nil {
		conversation.State = schema.ConversationDismissed
		h.readers.AddConversation(conversation)
	} else if conversation = existing; conversation.Contact == nil {
		return false
	}
	if h.requests.ScreenContactRequest(conversation, message.ID) {
		h.keepAnsweredRequest(conversation, message)
		return true
	}
	if message.Round <= h.Profile.RestoredRound {
		decryption.Sessions = decryption.Sessions.MarkReceiveOnly() // The lost profile may have answered in it.
	}
	conversation.Contact.Sessions = conversation.Contact.Sessions.Prepend(decryption.Sessions[0])
	conversation.Contact.IsPeerProofPending, conversation.Contact.IsOwnProofPending = false, true
	h.applyContactRequest(conversation, message, request, envelope.CompletionRound)
	h.conversations.RecordContact(conversation)
	if conversation.State == schema.ConversationRequested && h.links.FindOfferLink(message.Author) != nil &&
		!h.Profile.IsBlocked(message.Author) {
		// This member asked first.
		h.contacts.AcceptContact(conversation, h.requests.TakeRequest(conversation.ID, conversation.Contact.MemberKey).FirstRound)
	}
	return true
}

// keepAnsweredRequest stores a request that another copy has answered, so that it stays reportable, unless that copy deleted the contact.
func (h *Handshake) keepAnsweredRequest(conversation *schema.Conversation, message *schema.Message) {
	if h.conversations.ByID[conversation.ID] == nil {
		h.readers.AddConversation(conversation)
	}
	if conversation.IsListed() || !conversation.Contact.IsFormerContact {
		h.messages.InsertRequest(conversation, message)
	}
}

func (h *Handshake) applyContactRequest(
	conversation *schema.Conversation, message *schema.Message, request *hushpb.ContactRequest, round uint64,
) {
	contact, firstRound := conversation.Contact, max(request.FirstRound, h.Clock.GetFirstTimelyRound(round))
	contact.BucketValue = request.BucketValue
	if conversation.MarkOpened(round) {
		contact.PeerFirstRound = request.FirstRound
	}
	h.messages.InsertRequest(conversation, message)
	h.contacts.applyPeerTimer(conversation, request.TimerSeconds, message.Round, message.Sequence)
	h.conversations.SaveConversation(conversation)
	if conversation.IsListed() { // We have already added or accepted this member.
		h.contacts.ActivateContact(conversation, firstRound)
		h.contacts.answerContact(conversation)
		return
	}
	conversation.State = schema.ConversationRequested
	h.requests.PutRequest(message, requests.RequestRecord{FirstRound: firstRound})
}
