package composer

import (
	"cmp"
	"fmt"

	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Composer numbers, encrypts or signs, and queues the payloads that this member sends.
type Composer struct {
	*environment.Environment
	outbox *outbox.Outbox
}

func CheckTextSize(text string) error {
	if len(text) > schema.MaxTextSize {
		return fmt.Errorf("%w: the text has %d bytes, and the limit is %d", schema.ErrLimitExceeded, len(text), schema.MaxTextSize)
	}
	return nil
}

// NewRequestPayload returns a payload that franks this member's name and note.
func (c *Composer) NewRequestPayload(note string) (*hushpb.Payload, error) {
	if c.Profile.IsSuspended {
		return nil, schema.ErrSuspended
	}
	if err := cmp.Or(CheckTextSize(note), c.outbox.CheckSpace()); err != nil {
		return nil, err
	}
	return payloads.NewContentPayload(franking.Content{Kind: franking.KindContactRequest, Name: c.Profile.Name, Text: note}), nil
}

// SendPayload queues payload on the conversation's own channel, and returns the envelope's ID.
func (c *Composer) SendPayload(conversation *schema.Conversation, payload *hushpb.Payload) (*schema.OutboxEntry, schema.ID) {
	destination := schema.Route{Kind: schema.RoutePost}
	if contact := conversation.Contact; contact != nil {
		destination = contact.GetRoute()
	}
	envelope := c.SealPayload(conversation, payload)
	id := schema.DeriveID(envelope)
	if conversation.Contact != nil && !payloads.IsTextPayload(payload) {
		c.MarkEmptyEnvelope(conversation, id)
	}
	return c.outbox.EnqueueEnvelope(conversation, destination, envelope, payload), id
}

// SendVersionPayload queues payload, with this member's proof, for the current version only. It returns the envelope's ID.
func (c *Composer) SendVersionPayload(conversation *schema.Conversation, kind schema.RouteKind, payload *hushpb.Payload) schema.ID {
	g := conversation.Group
	payload.AuthorProof = authentication.ProveAuthor(&c.Profile, conversation)
	envelope := c.SealPayload(conversation, payload)
	key := g.State.Key
	if payload.GetGroupChange() != nil {
		key = g.State.GetChangeKey()
	}
	c.outbox.EnqueueEnvelope(conversation, schema.Route{Kind: kind, Key: key}, envelope, payload)
	return schema.DeriveID(envelope)
}

// SealPayload encrypts payload for a contact, or signs it for a group.
func (c *Composer) SealPayload(conversation *schema.Conversation, payload *hushpb.Payload) []byte {
	return c.SealEncoded(conversation, c.EncodePayload(conversation, payload))
}

func (c *Composer) SealEncoded(conversation *schema.Conversation, encoded []byte) []byte {
	c.DB.SaveRecord(conversation)
	if conversation.Contact != nil {
		return c.EncryptForContact(conversation.Contact, encoded)
	}
	return group.SignPost(conversation.ID[:], c.Profile.MemberKey, conversation.Group.AuthorSeed, encoded)
}

// EncodePayload gives payload the conversation's next sequence number. Sequence numbers keep pace
// with the round number, so they still increase after a restore.
func (c *Composer) EncodePayload(conversation *schema.Conversation, payload *hushpb.Payload) []byte {
	conversation.Sequence = max(conversation.Sequence+1, c.Clock.GetMinSequence())
	content, _ := franking.ParseContent(payload.Content)
	payload.IsDated = c.Clock.IsSequenceDated() && (payloads.IsTextPayload(payload) || content.Kind == franking.KindContactRequest)
	payload.Sequence = conversation.Sequence
	return payloads.EncodePayload(payload)
}

// EncryptForContact starts a session if there is none to send in. Its prekey is the contact's identity key.
func (c *Composer) EncryptForContact(contact *schema.Contact, plaintext []byte) (ciphertext []byte) {
	if contact.IsPeerProofPending || contact.IsOwnProofPending {
		plaintext = authentication.AppendContactMAC(&c.Profile, contact, plaintext)
	}
	var err error
	if !contact.Sessions.CanSend() {
		contact.Sessions, err = contact.Sessions.Initiate(authentication.GetParties(&c.Profile, contact), contact.IdentityKey)
	}
	if err == nil {
		contact.Sessions, ciphertext, err = contact.Sessions.Encrypt(plaintext)
	}
	if err != nil {
		c.DB.Stop(fmt.Errorf("the profile is corrupt: %w", err))
	}
	return ciphertext
}

// MarkEmptyEnvelope records that this member's envelope with the given ID holds no text.
func (c *Composer) MarkEmptyEnvelope(conversation *schema.Conversation, id schema.ID) {
	database.PutTransient(&c.DB, schema.BuildScopedKey(conversation.ID, id), c.Clock.GetCurrentRound(), true)
}

// SendChangeMarker precedes each proposal. sendgate.Gate.mustWait holds that back until the marker is stored.
func (c *Composer) SendChangeMarker(conversation *schema.Conversation) {
	if g := conversation.Group; g.State.IsGuarded() && !c.outbox.HasEntry(conversation, schema.RouteChangeMarker) {
		g.IsChangeExpected = true
		payload := &hushpb.Payload{Control: &hushpb.Payload_ChangeNotice{ChangeNotice: true}}
		c.outbox.EnqueueEnvelope(conversation, schema.Route{Kind: schema.RouteChangeMarker, Key: g.State.Key},
			c.SealPayload(conversation, payload), nil)
	}
}

// Wire connects c to its dependencies, and precedes every other use.
func (c *Composer) Wire(env *environment.Environment, outbox *outbox.Outbox) {
	*c = Composer{Environment: env, outbox: outbox}
}

// SendAbandonment makes the members of the guarded version with key check it.
func (c *Composer) SendAbandonment(conversation *schema.Conversation, key channel.Key) {
	payload := &hushpb.Payload{
		VersionId: grouphistory.DeriveVersionID(group.DeriveForkKey(key)), Control: &hushpb.Payload_IsAbandoned{IsAbandoned: true},
	}
	envelope := c.SealPayload(conversation, payload)
	c.outbox.EnqueueEnvelope(conversation, schema.Route{Kind: schema.RouteAbandoned, Key: key}, envelope, nil)
}
