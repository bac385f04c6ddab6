package contacts

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/deniable"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/textcode"
)

// A roster holds no identity keys and no buckets, so one member cannot write to another directly. It
// posts an offer instead: a request and a link of its own, sealed for the other member. Servers see a
// group post, and the other members do not learn its recipient. Accepting the offer uses the link.

const labelOfferContext = "hush/v1/group/offer-context\x00"

func (h *Handshake) RequestGroupContact(groupID, member, note string) (*schema.Link, error) {
	conversation, err := h.conversations.GetActiveGroup(groupID)
	if err != nil {
		return nil, err
	}
	memberKey, memberErr := h.findOfferRecipient(conversation, member)
	payload, payloadErr := h.composer.NewRequestPayload(note)
	sendErr := h.Profile.CheckCanSend(&schema.Conversation{State: schema.ConversationPending, Contact: &schema.Contact{MemberKey: memberKey}})
	if err := cmp.Or(memberErr, payloadErr, sendErr); err != nil {
		return nil, err
	}
	key, ok := h.deriveOfferKey(conversation, h.Profile.MemberKey, memberKey)
	if !ok {
		return nil, fmt.Errorf("%w: the member's key is invalid", schema.ErrInvalidArgument)
	}
	link := h.links.FindOfferLink(memberKey)
	if link == nil {
		if link, err = h.links.AddLink("", "", true); err != nil {
			return nil, err
		}
	}
	link.Offer = &schema.Offer{
		MemberKey: memberKey, Name: h.authors.LoadAuthor(conversation.ID, memberKey).Name, Note: note, Round: h.Clock.GetCurrentRound(),
	}
	h.links.RecordLink(link)

	payload.Control = &hushpb.Payload_OfferedLink{OfferedLink: h.links.EncodeLink(link)}
	sealed := append(make([]byte, symmetric.Overhead), hushpb.Marshal(payload)...)
	symmetric.Seal(key, nil, sealed)
	envelope := h.composer.SealPayload(conversation, &hushpb.Payload{Control: &hushpb.Payload_ContactOffer{ContactOffer: sealed}})
	entry := h.outbox.EnqueueEnvelope(conversation, schema.Route{Kind: schema.RoutePost}, envelope, payload)
	entry.OfferedLinkID, entry.Introduction = link.ID, &schema.Introduction{Member: member, QueuedMs: h.Clock.GetNetworkTime().UnixMilli()}
	return link, nil
}

func (h *Handshake) findOfferRecipient(conversation *schema.Conversation, member string) ([32]byte, error) {
	for _, other := range schema.ScanByID(h.conversations.ByID) {
		if other.Contact != nil && other.State == schema.ConversationActive && franking.FormatFingerprint(other.Contact.MemberKey) == member {
			return [32]byte{}, fmt.Errorf("a conversation with this member %w (ID %s)", schema.ErrExists, other.ID)
		}
	}
	for _, entry := range conversation.Group.ListMembers() {
		if entry.MemberKey != h.Profile.MemberKey && franking.FormatFingerprint(entry.MemberKey) == member {
			return entry.MemberKey, nil
		}
	}
	return [32]byte{}, fmt.Errorf("member %.40q %w among the group's other members", member, schema.ErrNotFound)
}

// deriveOfferKey depends on both member keys, so an offer authenticates its sender whatever the roster claims.
func (h *Handshake) deriveOfferKey(conversation *schema.Conversation, sender, recipient [32]byte) ([32]byte, bool) {
	peer := sender
	if peer == h.Profile.MemberKey {
		peer = recipient
	}
	return deniable.DeriveKey(authentication.GetMemberKeyPair(&h.Profile), peer,
		authentication.DeriveContext(labelOfferContext, conversation.ID[:], sender[:], recipient[:]))
}

// ReceiveOffer takes the sealed offer in a post of groupConversation. It returns false only if the sender must repeat it.
func (h *Handshake) ReceiveOffer(
	groupConversation *schema.Conversation, sender [32]byte, sealed []byte, envelope *schema.ReceivedEnvelope,
) bool {
	key, ok := h.deriveOfferKey(groupConversation, sender, h.Profile.MemberKey)
	if !ok {
		return true
	}
	plaintext, ok := symmetric.Open(key, nil, slices.Clone(sealed))
	if !ok {
		return true // The offer is for another member.
	}
	payload, _ := payloads.ParsePayload(plaintext)
	link := textcode.Encode(textcode.ContactLink, links.LinkVersion, payload.GetOfferedLink())
	conversation, _, _, err := h.ResolveContactLink(link)
	if err != nil || conversation.Contact.MemberKey != sender {
		return true
	}
	message := h.verifier.VerifyRequest(envelope, payload, sender[:])
	if message == nil {
		return false
	}
	if h.requests.ScreenContactRequest(conversation, message.ID) {
		h.keepAnsweredRequest(conversation, message)
		return true
	}
	if !h.requests.TakeRequestQuota(message) {
		return true
	}
	wasListed := conversation.IsListed()
	if !wasListed {
		if h.requests.Count >= schema.MaxRequestCount+schema.MaxGroupSize {
			return true
		}
		conversation.MarkOpened(envelope.CompletionRound)
		conversation.State = schema.ConversationRequested
		h.readers.AddConversation(conversation)
	}
	h.messages.InsertRequest(conversation, message)
	if !wasListed {
		h.requests.PutRequest(message, requests.RequestRecord{FirstRound: message.Round, OfferedLink: link})
	} else if len(h.outbox.ListEntries(conversation, schema.RouteRequest)) == 0 {
		// Another copy may have answered a replayed offer. The member then has the chat, and need not answer again.
		staysActive := conversation.State == schema.ConversationActive && message.Round <= h.Profile.RestoredRound
		_, _ = h.RequestContact(link, "", "") // We have already added this member. If we cannot send, the member can ask again.
		if staysActive {
			h.contacts.ActivateContact(conversation, math.MaxUint64)
		}
	}
	return true
}
