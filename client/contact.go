package client

import (
	"crypto/sha512"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"go.mau.fi/libsignal/fingerprint"
	"golang.org/x/crypto/curve25519"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	labelContactChannel = "hush/v1/contact/channel\x00"
	labelSafetyNumber   = "hush/v1/contact/safety-number\x00"

	// minResetInterval limits how often undecryptable messages start a new session.
	minResetInterval = 10 * time.Minute
)

type contactRecord struct {
	MemberKey, IdentityKey [32]byte
	BucketValue            uint32
	// The channel keys depend only on the two members' permanent keys. So they survive the loss of
	// every session, and two members who add each other at the same time get one conversation.
	SendingKey, ReceivingKey channel.Key
	Sessions                 ratchet.Sessions
	// PeerSequence and TimerSequence are the highest sequence numbers of the contact's payloads and timers.
	PeerSequence, TimerSequence       uint64
	OwnTimerSeconds, PeerTimerSeconds uint32
	NextResetRound                    uint64
	IsVerified                        bool
	// AwaitsProof is set while only a link claims that IdentityKey belongs to MemberKey. OwesProof is
	// set while the contact may be in that state. Either adds a pairwise MAC to each payload.
	AwaitsProof, OwesProof bool
	// FirstRound is the round before which this member wrote nothing while pending, and PeerFirstRound the same for the contact.
	FirstRound, PeerFirstRound uint64 `cbor:",omitzero"`
	// FirstShownRound is the oldest round whose texts could be shown when this member began to read the channel.
	// ProbedRound is the newest FirstRound of the contact from which this member has probed.
	FirstShownRound, ProbedRound uint64 `cbor:",omitzero"`
	// AcceptedRound is when this member last accepted a request of the contact.
	AcceptedRound uint64 `cbor:",omitzero"`
	// IsFormerContact is set once this member has deleted the contact. The channel is then read in every state.
	IsFormerContact bool `cbor:",omitzero"`
	// ReadsPairs is false while the contact may run release 1.
	ReadsPairs bool `cbor:",omitzero"`
	// OwesName is set once a ContactState has lacked the name because of a restore.
	OwesName bool `cbor:",omitzero"`
	timerHistory

	// stateEntry carries the newest ContactState that this process has queued.
	stateEntry *outboxEntry
}

// newContactConversation derives a conversation, and does not add it. It fails for an identityKey of small order.
func (c *Client) newContactConversation(memberKey, identityKey [32]byte, bucketValue uint32) (*conversationRecord, error) {
	secret, err := curve25519.X25519(c.profile.Identity.Private[:], identityKey[:])
	if err != nil {
		return nil, err
	}
	own, peer := slices.Concat(c.profile.MemberKey[:], c.profile.Identity.Public[:]), slices.Concat(memberKey[:], identityKey[:])
	contact := &contactRecord{
		MemberKey: memberKey, IdentityKey: identityKey, BucketValue: bucketValue,
		SendingKey:   symmetric.ComputeMAC(secret, []byte(labelContactChannel), c.network.ID[:], own, peer),
		ReceivingKey: symmetric.ComputeMAC(secret, []byte(labelContactChannel), c.network.ID[:], peer, own),
	}
	lowerKey := min(string(contact.SendingKey[:]), string(contact.ReceivingKey[:]))
	return &conversationRecord{ID: deriveIdentifier([]byte(lowerKey)), Contact: contact}, nil
}

func (c *Client) getParties(contact *contactRecord) ratchet.Parties {
	return ratchet.Parties{Own: c.profile.Identity, Peer: contact.IdentityKey}
}

// encryptForContact starts a session if there is none to send in. Its prekey is the contact's identity key.
func (c *Client) encryptForContact(contact *contactRecord, plaintext []byte) (ciphertext []byte) {
	if contact.AwaitsProof || contact.OwesProof {
		plaintext = c.appendContactMAC(contact, plaintext)
	}
	var err error
	if !contact.Sessions.CanSend() {
		contact.Sessions, err = contact.Sessions.Initiate(c.getParties(contact), contact.IdentityKey)
	}
	if err == nil {
		contact.Sessions, ciphertext, err = contact.Sessions.Encrypt(plaintext)
	}
	if err != nil {
		c.stopClient(fmt.Errorf("the profile is corrupt: %w", err))
	}
	return ciphertext
}

func (c *Client) receiveFromContact(conversation *conversationRecord, envelope *receivedEnvelope) bool {
	contact := conversation.Contact
	switch envelope.data[0] {
	case typeResendRequest:
		return c.answerResendRequest(conversation, envelope)
	case typeResendAnswer:
		return c.receiveResendAnswer(conversation, envelope)
	}
	// If both members added each other, the contact's first message can precede its request.
	preKeys := []ratchet.KeyPair{c.profile.Identity}
	for _, link := range c.links {
		preKeys = append(preKeys, link.PreKey)
	}
	decryption, err := contact.Sessions.Decrypt(c.getParties(contact), preKeys, envelope.data)
	if err != nil && envelope.head.Round < contact.PeerFirstRound {
		return false // The contact has since deleted the conversation in which it wrote this.
	}
	if err != nil {
		// Only the contact can write on this channel, so one side has lost its ratchet state.
		c.recordUnreadable(conversation, envelope)
		if c.getCurrentRound() >= contact.NextResetRound {
			c.resetSessions(conversation)
		}
		return false
	}
	if contact.AwaitsProof && !c.verifyContactMAC(decryption.Plaintext, contact.MemberKey, contact.IdentityKey) {
		return false
	}
	payload, err := hushpb.Unmarshal[hushpb.Payload](decryption.Plaintext)
	if err != nil {
		return false
	}
	var message *messageRecord
	if len(payload.Content) > 0 {
		if message = c.verifyContent(envelope, payload, contact.MemberKey); message == nil {
			return false
		}
	}
	contact.Sessions, contact.AwaitsProof = decryption.Sessions, false
	contact.ReadsPairs = contact.ReadsPairs || payload.IsPaired || payload.ReadsPairs
	if payload.Sequence > contact.PeerSequence {
		contact.OwesProof = !ratchet.IsAnswered(envelope.data)
		contact.Sessions, contact.PeerSequence = contact.Sessions.Promote(decryption.SessionIndex), payload.Sequence
	}
	c.saveRecord(conversation)
	c.applyContactPayload(conversation, payload, message) // It can send, so the sessions are stored first.
	return true
}

// applyContactPayload takes the verified content of payload in message, which is nil for a control message.
func (c *Client) applyContactPayload(conversation *conversationRecord, payload *hushpb.Payload, message *messageRecord) {
	timer, hasTimer := payload.Control.(*hushpb.Payload_TimerSeconds)
	state := payload.GetContactState()
	switch {
	case message == nil && hasTimer:
		c.applyPeerTimer(conversation, timer.TimerSeconds, getSequenceRound(payload.Sequence), payload.Sequence)
	case message == nil:
	case message.Content.Kind == franking.KindText:
		if hasTimer {
			message.senderTimerSeconds = &timer.TimerSeconds
		}
		if payload.IsPaired {
			message.Seed, message.IsPaired = payload.Seed, true
		}
		c.insertText(conversation, message)
		if !conversation.isListed() {
			c.requestByText(conversation, message)
		}
	case message.Content.Kind == franking.KindDisplayName && conversation.State != conversationDismissed:
		c.insertName(conversation, message, message.Content.Text)
	}
	if message != nil && conversation.State == ConversationPending {
		c.activateContact(conversation, math.MaxUint64)
	}
	switch {
	case state == nil:
	case message == nil:
		c.applyContactState(conversation, state, payload.Sequence, c.getCurrentRound())
	case message.Content.Kind == franking.KindDisplayName: // A text can be sent again, which would delay its state twice.
		c.applyContactState(conversation, state, payload.Sequence, message.announcementRound)
	}
}

// resetSessions stops sending in the existing sessions, and moves the contact to a new one.
func (c *Client) resetSessions(conversation *conversationRecord) {
	contact := conversation.Contact
	contact.Sessions = contact.Sessions.MarkReceiveOnly()
	contact.NextResetRound = c.getCurrentRound() + c.network.CountRounds(minResetInterval)
	c.saveRecord(conversation)
	if c.checkCanSend(conversation) == nil {
		c.sendTimer(conversation)
	}
}

// GetSafetyNumber returns 60 digits, in groups of five, that are the same for both members only if
// each holds the other's true keys. They compare it over a channel that they trust.
func (c *Client) GetSafetyNumber(conversationID string) (safetyNumber string, err error) {
	err = c.updateContact(conversationID, func(conversation *conversationRecord) error {
		hashKeys := func(memberKey, identityKey [32]byte) []byte {
			sum := sha512.Sum512(slices.Concat([]byte(labelSafetyNumber), c.network.ID[:], memberKey[:], identityKey[:]))
			return sum[:]
		}
		own, peer := hashKeys(c.profile.MemberKey, c.profile.Identity.Public), hashKeys(conversation.Contact.MemberKey, conversation.Contact.IdentityKey)
		var groups []string
		for digits := range slices.Chunk([]byte(fingerprint.NewDisplay(own, peer).DisplayText()), 5) {
			groups = append(groups, string(digits))
		}
		safetyNumber = strings.Join(groups, " ")
		return nil
	})
	return safetyNumber, err
}

// SetVerified records whether the safety number was compared.
func (c *Client) SetVerified(conversationID string, isVerified bool) error {
	return c.updateContact(conversationID, func(conversation *conversationRecord) error {
		conversation.Contact.IsVerified = isVerified
		c.saveConversation(conversation)
		return nil
	})
}

// updateContact is updateConversation for a direct conversation.
func (c *Client) updateContact(conversationID string, change func(*conversationRecord) error) error {
	return c.updateConversation(conversationID, func(conversation *conversationRecord) error {
		if conversation.Contact == nil {
			return fmt.Errorf("%w: the conversation is a group, not a contact", ErrInvalidArgument)
		}
		return change(conversation)
	})
}
