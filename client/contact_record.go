package client

import (
	"crypto/sha512"
	"slices"
	"strings"

	"go.mau.fi/libsignal/fingerprint"
	"golang.org/x/crypto/curve25519"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/internal/crypto/symmetric"
)

const (
	labelContactChannel = "hush/v1/contact/channel\x00"
	labelSafetyNumber   = "hush/v1/contact/safety-number\x00"
)

type contactRecord struct {
	MemberKey, IdentityKey [32]byte
	BucketValue            uint32
	// The channel keys depend only on the two members' permanent keys. So they survive the loss of
	// every session, and two members who add each other at the same time get one conversation.
	SendingKey, ReceivingKey channel.Key
	// AnswerKey is that of the channel on which the contact answers this copy's request for history, or zero.
	AnswerKey channel.Key `cbor:",omitzero"`
	Sessions  ratchet.Sessions
	// PeerAnswerChannel is the greatest hushpb.ResendRequest.AnswerChannel of the contact.
	PeerAnswerChannel uint64 `cbor:",omitzero"`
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
	// EarlierHandshakes holds FirstRound and ActivatedRound as they were before each repeated request of the last 30 days.
	EarlierHandshakes []roundRange `cbor:",omitempty"`
	// FirstShownRound is the oldest round whose texts could be shown when this member began to read the channel.
	// ProbedRound is the newest FirstRound of the contact from which this member has probed.
	FirstShownRound, ProbedRound uint64 `cbor:",omitzero"`
	// OfferedRound is the round from which this member probed on accepting an offer, or 0.
	OfferedRound uint64 `cbor:",omitzero"`
	// AcceptedRound is when this member last accepted a request of the contact, or failed to decrypt an envelope while pending.
	AcceptedRound uint64 `cbor:",omitzero"`
	// ActivatedRound is when the conversation last became active.
	ActivatedRound uint64 `cbor:",omitzero"`
	// IsFormerContact is set once this member has deleted the contact. The channel is then read in every state.
	IsFormerContact bool `cbor:",omitzero"`
	// WasPending means that this member's request was unanswered when it last deleted the contact.
	WasPending bool `cbor:",omitzero"`
	// OwesName is set once a ContactState has lacked the name because of a restore.
	OwesName bool `cbor:",omitzero"`
	// LeaseEndRound is 0, or the round before which a text to the contact needs no log entry: see recovery_lease.go.
	LeaseEndRound uint64 `cbor:",omitzero"`
	// RecoversBeforeBlock is set from a restore until the end of a block that began after the backup: see recovery_block.go.
	RecoversBeforeBlock bool `cbor:",omitzero"`
	timerHistory

	// stateEntry and requestEntry carry the newest ContactState and the newest request that this process has queued.
	stateEntry, requestEntry *outboxEntry
}

func (r *contactRecord) getRoute() route { return route{routeContact, r.SendingKey, r.BucketValue} }

// listWatches returns the channels that the contact writes.
func (r *contactRecord) listWatches() []watch {
	if r.AnswerKey == (channel.Key{}) {
		return []watch{{channelContact, r.ReceivingKey}}
	}
	return []watch{{channelContact, r.ReceivingKey}, {channelContact, r.AnswerKey}}
}

// newContactConversation derives a conversation, and does not add it. It fails for an identityKey of small order.
func (t *conversationTable) newContactConversation(memberKey, identityKey [32]byte, bucketValue uint32) (*conversationRecord, error) {
	secret, err := curve25519.X25519(t.profile.Identity.Private[:], identityKey[:])
	if err != nil {
		return nil, err
	}
	own, peer := slices.Concat(t.profile.MemberKey[:], t.profile.Identity.Public[:]), slices.Concat(memberKey[:], identityKey[:])
	contact := &contactRecord{
		MemberKey: memberKey, IdentityKey: identityKey, BucketValue: bucketValue,
		SendingKey:   symmetric.ComputeMAC(secret, []byte(labelContactChannel), t.network.ID[:], own, peer),
		ReceivingKey: symmetric.ComputeMAC(secret, []byte(labelContactChannel), t.network.ID[:], peer, own),
	}
	lowerKey := min(string(contact.SendingKey[:]), string(contact.ReceivingKey[:]))
	return &conversationRecord{ID: deriveIdentifier([]byte(lowerKey)), Contact: contact}, nil
}

func (t *conversationTable) computeSafetyNumber(conversation *conversationRecord) string {
	hashKeys := func(memberKey, identityKey [32]byte) []byte {
		sum := sha512.Sum512(slices.Concat([]byte(labelSafetyNumber), t.network.ID[:], memberKey[:], identityKey[:]))
		return sum[:]
	}
	own, peer := hashKeys(t.profile.MemberKey, t.profile.Identity.Public), hashKeys(conversation.Contact.MemberKey, conversation.Contact.IdentityKey)
	var groups []string
	for digits := range slices.Chunk([]byte(fingerprint.NewDisplay(own, peer).DisplayText()), 5) {
		groups = append(groups, string(digits))
	}
	return strings.Join(groups, " ")
}
