package client

import (
	"cmp"
	"fmt"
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

// RequestGroupContact asks a member of a group, given by fingerprint, for a direct conversation, with this member's
// display name and an optional note. The conversation appears once that member accepts. Until then the request is
// the returned link, which only that member can use and which [Client.RevokeLink] withdraws.
func (c *Client) RequestGroupContact(groupID, member, note string) (Link, error) {
	member = normalizeFingerprint(member)
	return evaluateTransaction(c, func() (Link, error) {
		conversation, err := c.getActiveGroup(groupID)
		if err != nil {
			return Link{}, err
		}
		memberKey, memberErr := c.findOfferRecipient(conversation, member)
		payload, payloadErr := c.newRequestPayload(note)
		sendErr := c.checkCanSend(&conversationRecord{State: ConversationPending, Contact: &contactRecord{MemberKey: memberKey}})
		if err := cmp.Or(memberErr, payloadErr, sendErr); err != nil {
			return Link{}, err
		}
		key, ok := c.deriveOfferKey(conversation, c.profile.MemberKey, memberKey)
		if !ok {
			return Link{}, fmt.Errorf("%w: the member's key is invalid", ErrInvalidArgument)
		}
		link := c.findOfferLink(memberKey)
		if link == nil {
			if link, err = c.addLink(LinkOptions{IsSingleUse: true}); err != nil {
				return Link{}, err
			}
		}
		link.Offer = &offerRecord{MemberKey: memberKey, Name: c.loadAuthor(conversation.ID, memberKey).Name, Note: note, Round: c.getCurrentRound()}
		c.saveRecord(link)
		c.emitEvent(Event{Kind: EventLinks})

		payload.Control = &hushpb.Payload_OfferedLink{OfferedLink: c.encodeLink(link)}
		sealed := append(make([]byte, symmetric.Overhead), hushpb.Marshal(payload)...)
		symmetric.Seal(key, nil, sealed)
		envelope := c.sealPayload(conversation, &hushpb.Payload{Control: &hushpb.Payload_ContactOffer{ContactOffer: sealed}})
		c.enqueueEnvelope(conversation, route{Kind: routePost}, envelope, payload)
		return c.presentLink(link), nil
	})
}

// offerRecord is the part of a link that was offered to one member.
type offerRecord struct {
	MemberKey [32]byte
	// Name is that member's display name in the group, and Note what this member wrote in Round.
	Name, Note string
	Round      uint64
}

func (c *Client) findOfferRecipient(conversation *conversationRecord, member string) ([32]byte, error) {
	for _, other := range c.conversations {
		if other.Contact != nil && other.State == ConversationActive && franking.FormatFingerprint(other.Contact.MemberKey) == member {
			return [32]byte{}, fmt.Errorf("a conversation with this member %w (ID %s)", ErrExists, other.ID)
		}
	}
	for _, entry := range conversation.Group.listMembers() {
		if entry.MemberKey != c.profile.MemberKey && franking.FormatFingerprint(entry.MemberKey) == member {
			return entry.MemberKey, nil
		}
	}
	return [32]byte{}, fmt.Errorf("member %.40q %w among the group's other members", member, ErrNotFound)
}

func (c *Client) findOfferLink(memberKey [32]byte) *linkRecord {
	for _, link := range c.links {
		if link.Offer != nil && !link.IsRevoked && link.Offer.MemberKey == memberKey {
			return link
		}
	}
	return nil
}

// deriveOfferKey depends on both member keys, so an offer authenticates its sender whatever the roster claims.
func (c *Client) deriveOfferKey(conversation *conversationRecord, sender, recipient [32]byte) ([32]byte, bool) {
	peer := sender
	if peer == c.profile.MemberKey {
		peer = recipient
	}
	return deniable.DeriveKey(c.getMemberKeyPair(), peer, deriveContext(labelOfferContext, conversation.ID[:], sender[:], recipient[:]))
}

// receiveOffer takes the sealed offer in a post of groupConversation. It returns false only if the sender must repeat it.
func (c *Client) receiveOffer(groupConversation *conversationRecord, sender [32]byte, sealed []byte, envelope *receivedEnvelope) bool {
	key, ok := c.deriveOfferKey(groupConversation, sender, c.profile.MemberKey)
	if !ok {
		return true
	}
	plaintext, ok := symmetric.Open(key, nil, slices.Clone(sealed))
	if !ok {
		return true // The offer is for another member.
	}
	payload, _ := hushpb.Unmarshal[hushpb.Payload](plaintext)
	link := textcode.Encode(textcode.ContactLink, linkVersion, payload.GetOfferedLink())
	conversation, _, _, err := c.resolveContactLink(link)
	if err != nil || conversation.Contact.MemberKey != sender {
		return true
	}
	message := c.verifyRequest(envelope, payload, sender[:])
	if message == nil {
		return false
	}
	wasListed := conversation.isListed()
	if !wasListed {
		if c.requestCount >= MaxRequestCount+MaxGroupSize {
			return true
		}
		conversation.markOpened(envelope.completionRound)
		conversation.State = ConversationRequested
		c.addConversation(conversation)
	}
	c.insertRequest(conversation, message)
	if !wasListed {
		c.putRequest(message, requestRecord{FirstRound: message.Round, OfferedLink: link})
	} else if len(c.listEntries(conversation, routeRequest)) == 0 {
		_, _ = c.requestContact(link, "", "") // We have already added this member. If we cannot send, the member can ask again.
	}
	return true
}

// completeOffer ends this member's offer, if there is one, to a contact who has become active.
func (c *Client) completeOffer(conversation *conversationRecord) {
	if link := c.findOfferLink(conversation.Contact.MemberKey); link != nil {
		c.insertNote(conversation, link.Offer.Round, c.profile.MemberKey, link.Offer.Note, identifier{})
		c.revokeLink(link)
	}
}
