package client

import (
	"cmp"
	"fmt"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// composer numbers, encrypts or signs, and queues the payloads that this member sends.
type composer struct {
	*environment
	outbox *outbox
}

func checkTextSize(text string) error {
	if len(text) > MaxTextSize {
		return fmt.Errorf("%w: the text has %d bytes, and the limit is %d", ErrLimitExceeded, len(text), MaxTextSize)
	}
	return nil
}

// newContentPayload returns a payload that franks content, which the caller has validated.
func newContentPayload(content franking.Content) *hushpb.Payload {
	encoded, err := content.Encode()
	if err != nil {
		panic(err)
	}
	seed := franking.NewSeed()
	return &hushpb.Payload{Content: encoded, Seed: seed[:]}
}

func isTextPayload(payload *hushpb.Payload) bool {
	content, err := franking.ParseContent(payload.GetContent())
	return err == nil && content.Kind == franking.KindText
}

// newRequestPayload returns a payload that franks this member's name and note.
func (c *composer) newRequestPayload(note string) (*hushpb.Payload, error) {
	if c.profile.IsSuspended {
		return nil, ErrSuspended
	}
	if err := cmp.Or(checkTextSize(note), c.outbox.checkSpace()); err != nil {
		return nil, err
	}
	return newContentPayload(franking.Content{Kind: franking.KindContactRequest, Name: c.profile.Name, Text: note}), nil
}

// sendPayload queues payload on the conversation's own channel, and returns the envelope's ID.
func (c *composer) sendPayload(conversation *conversationRecord, payload *hushpb.Payload) (*outboxEntry, identifier) {
	destination := route{Kind: routePost}
	if contact := conversation.Contact; contact != nil {
		destination = contact.getRoute()
	}
	envelope := c.sealPayload(conversation, payload)
	id := deriveIdentifier(envelope)
	if conversation.Contact != nil && !isTextPayload(payload) {
		c.markEmptyEnvelope(conversation, id)
	}
	return c.outbox.enqueueEnvelope(conversation, destination, envelope, payload), id
}

// sendVersionPayload queues payload, with this member's proof, for the current version only. It returns the envelope's ID.
func (c *composer) sendVersionPayload(conversation *conversationRecord, kind routeKind, payload *hushpb.Payload) identifier {
	g := conversation.Group
	payload.AuthorProof = c.profile.proveAuthor(conversation)
	envelope := c.sealPayload(conversation, payload)
	key := g.state.Key
	if payload.GetGroupChange() != nil {
		key = g.state.GetChangeKey()
	}
	c.outbox.enqueueEnvelope(conversation, route{Kind: kind, Key: key}, envelope, payload)
	return deriveIdentifier(envelope)
}

// sealPayload encrypts payload for a contact, or signs it for a group.
func (c *composer) sealPayload(conversation *conversationRecord, payload *hushpb.Payload) []byte {
	return c.sealEncoded(conversation, c.encodePayload(conversation, payload))
}

func (c *composer) sealEncoded(conversation *conversationRecord, encoded []byte) []byte {
	c.db.SaveRecord(conversation)
	if conversation.Contact != nil {
		return c.encryptForContact(conversation.Contact, encoded)
	}
	return group.SignPost(conversation.ID[:], c.profile.MemberKey, conversation.Group.AuthorSeed, encoded)
}

// encodePayload gives payload the conversation's next sequence number. Sequence numbers keep pace
// with the round number, so they still increase after a restore.
func (c *composer) encodePayload(conversation *conversationRecord, payload *hushpb.Payload) []byte {
	conversation.Sequence = max(conversation.Sequence+1, c.clock.getMinSequence())
	content, _ := franking.ParseContent(payload.Content)
	payload.IsDated = c.clock.isSequenceDated() && (content.Kind == franking.KindText || content.Kind == franking.KindContactRequest)
	payload.Sequence = conversation.Sequence
	return hushpb.Marshal(payload)
}

// encryptForContact starts a session if there is none to send in. Its prekey is the contact's identity key.
func (c *composer) encryptForContact(contact *contactRecord, plaintext []byte) (ciphertext []byte) {
	if contact.AwaitsProof || contact.OwesProof {
		plaintext = c.profile.appendContactMAC(contact, plaintext)
	}
	var err error
	if !contact.Sessions.CanSend() {
		contact.Sessions, err = contact.Sessions.Initiate(c.profile.getParties(contact), contact.IdentityKey)
	}
	if err == nil {
		contact.Sessions, ciphertext, err = contact.Sessions.Encrypt(plaintext)
	}
	if err != nil {
		c.db.Stop(fmt.Errorf("the profile is corrupt: %w", err))
	}
	return ciphertext
}

// markEmptyEnvelope records that this member's envelope with the given ID holds no text.
func (c *composer) markEmptyEnvelope(conversation *conversationRecord, id identifier) {
	database.PutTransient(&c.db, buildScopedKey(conversation.ID, id), c.clock.getCurrentRound(), true)
}

// sendChangeNotice precedes each proposal. sendGate.mustWait holds that back until the notice is stored.
func (c *composer) sendChangeNotice(conversation *conversationRecord) {
	if g := conversation.Group; g.state.IsGuarded() && !c.outbox.hasEntry(conversation, routeNotice) {
		g.IsChangeExpected = true
		payload := &hushpb.Payload{Control: &hushpb.Payload_ChangeNotice{ChangeNotice: true}}
		c.outbox.enqueueEnvelope(conversation, route{Kind: routeNotice, Key: g.state.Key}, c.sealPayload(conversation, payload), nil)
	}
}
