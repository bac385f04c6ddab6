package client

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/deniable"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/textcode"
)

// A roster holds no identity keys and no buckets, so one member cannot write to another directly. It
// posts an offer instead: a request and a link of its own, sealed for the other member. Servers see a
// group post, and the other members do not learn its recipient. Accepting the offer uses the link.

const labelOfferContext = "hush/v1/group/offer-context\x00"

func (h *contactHandshake) requestGroupContact(groupID, member, note string) (*linkRecord, error) {
	conversation, err := h.conversations.getActiveGroup(groupID)
	if err != nil {
		return nil, err
	}
	memberKey, memberErr := h.findOfferRecipient(conversation, member)
	payload, payloadErr := h.composer.newRequestPayload(note)
	sendErr := h.profile.checkCanSend(&conversationRecord{State: ConversationPending, Contact: &contactRecord{MemberKey: memberKey}})
	if err := cmp.Or(memberErr, payloadErr, sendErr); err != nil {
		return nil, err
	}
	key, ok := h.deriveOfferKey(conversation, h.profile.MemberKey, memberKey)
	if !ok {
		return nil, fmt.Errorf("%w: the member's key is invalid", ErrInvalidArgument)
	}
	link := h.links.findOfferLink(memberKey)
	if link == nil {
		if link, err = h.links.addLink("", "", true); err != nil {
			return nil, err
		}
	}
	link.Offer = &offerRecord{MemberKey: memberKey, Name: h.authors.loadAuthor(conversation.ID, memberKey).Name, Note: note, Round: h.clock.getCurrentRound()}
	h.links.recordLink(link)

	payload.Control = &hushpb.Payload_OfferedLink{OfferedLink: h.links.encodeLink(link)}
	sealed := append(make([]byte, symmetric.Overhead), hushpb.Marshal(payload)...)
	symmetric.Seal(key, nil, sealed)
	envelope := h.composer.sealPayload(conversation, &hushpb.Payload{Control: &hushpb.Payload_ContactOffer{ContactOffer: sealed}})
	entry := h.outbox.enqueueEnvelope(conversation, route{Kind: routePost}, envelope, payload)
	entry.OfferedLinkID, entry.Introduction = link.ID, &introductionRecord{Member: member, QueuedMs: h.clock.getNetworkTime().UnixMilli()}
	return link, nil
}

func (h *contactHandshake) findOfferRecipient(conversation *conversationRecord, member string) ([32]byte, error) {
	for _, other := range scanByID(h.conversations.byID) {
		if other.Contact != nil && other.State == ConversationActive && franking.FormatFingerprint(other.Contact.MemberKey) == member {
			return [32]byte{}, fmt.Errorf("a conversation with this member %w (ID %s)", ErrExists, other.ID)
		}
	}
	for _, entry := range conversation.Group.listMembers() {
		if entry.MemberKey != h.profile.MemberKey && franking.FormatFingerprint(entry.MemberKey) == member {
			return entry.MemberKey, nil
		}
	}
	return [32]byte{}, fmt.Errorf("member %.40q %w among the group's other members", member, ErrNotFound)
}

// deriveOfferKey depends on both member keys, so an offer authenticates its sender whatever the roster claims.
func (h *contactHandshake) deriveOfferKey(conversation *conversationRecord, sender, recipient [32]byte) ([32]byte, bool) {
	peer := sender
	if peer == h.profile.MemberKey {
		peer = recipient
	}
	return deniable.DeriveKey(h.profile.getMemberKeyPair(), peer, deriveContext(labelOfferContext, conversation.ID[:], sender[:], recipient[:]))
}

// receiveOffer takes the sealed offer in a post of groupConversation. It returns false only if the sender must repeat it.
func (h *contactHandshake) receiveOffer(groupConversation *conversationRecord, sender [32]byte, sealed []byte, envelope *receivedEnvelope) bool {
	key, ok := h.deriveOfferKey(groupConversation, sender, h.profile.MemberKey)
	if !ok {
		return true
	}
	plaintext, ok := symmetric.Open(key, nil, slices.Clone(sealed))
	if !ok {
		return true // The offer is for another member.
	}
	payload, _ := hushpb.Unmarshal[hushpb.Payload](plaintext)
	link := textcode.Encode(textcode.ContactLink, linkVersion, payload.GetOfferedLink())
	conversation, _, _, err := h.resolveContactLink(link)
	if err != nil || conversation.Contact.MemberKey != sender {
		return true
	}
	message := h.verifier.verifyRequest(envelope, payload, sender[:])
	if message == nil {
		return false
	}
	if h.requests.screenContactRequest(conversation, message.ID) {
		h.keepAnsweredRequest(conversation, message)
		return true
	}
	if !h.requests.takeRequestQuota(message) {
		return true
	}
	wasListed := conversation.isListed()
	if !wasListed {
		if h.requests.count >= MaxRequestCount+MaxGroupSize {
			return true
		}
		conversation.markOpened(envelope.completionRound)
		conversation.State = ConversationRequested
		h.readers.addConversation(conversation)
	}
	h.messages.insertRequest(conversation, message)
	if !wasListed {
		h.requests.putRequest(message, requestRecord{FirstRound: message.Round, OfferedLink: link})
	} else if len(h.outbox.listEntries(conversation, routeRequest)) == 0 {
		// Another copy may have answered a replayed offer. The member then has the chat, and need not answer again.
		staysActive := conversation.State == ConversationActive && message.Round <= h.profile.RestoredRound
		_, _ = h.requestContact(link, "", "") // We have already added this member. If we cannot send, the member can ask again.
		if staysActive {
			h.contacts.activateContact(conversation, math.MaxUint64)
		}
	}
	return true
}
