package schema

import (
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/ratchet"
)

type Contact struct {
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
	// IsPeerProofPending is set while only a link claims that IdentityKey belongs to MemberKey. IsOwnProofPending is
	// set while the contact may be in that state. Either adds a pairwise MAC to each payload.
	IsPeerProofPending bool `cbor:"AwaitsProof"`
	IsOwnProofPending  bool `cbor:"OwesProof"`
	// FirstRound is the round before which this member wrote nothing while pending, and PeerFirstRound the same for the contact.
	FirstRound, PeerFirstRound uint64 `cbor:",omitzero"`
	// EarlierHandshakes holds FirstRound and ActivatedRound as they were before each repeated request of the last 30 days.
	EarlierHandshakes []RoundRange `cbor:",omitempty"`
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
	// IsNamePending is set once a ContactState has lacked the name because of a restore.
	IsNamePending bool `cbor:"OwesName,omitzero"`
	// LeaseEndRound is 0, or the round before which a text to the contact needs no log entry: see recovery/lease.go.
	LeaseEndRound uint64 `cbor:",omitzero"`
	// RecoversBeforeBlock is set from a restore until the end of a block that began after the backup: see readpolicy/block.go.
	RecoversBeforeBlock bool `cbor:",omitzero"`
	timerHistory

	// IsLoggedByOtherCopy means that another copy of the profile had this chat, and so may have sent a request.
	IsLoggedByOtherCopy bool `cbor:",omitzero"`

	// StateEntry and RequestEntry carry the newest ContactState and the newest request that this process has queued.
	StateEntry, RequestEntry *OutboxEntry `cbor:"-"`
}

func (r *Contact) GetRoute() Route {
	return Route{Kind: RouteContact, Key: r.SendingKey, BucketValue: r.BucketValue}
}

// ListWatches returns the channels that the contact writes.
func (r *Contact) ListWatches() []Watch {
	if r.AnswerKey == (channel.Key{}) {
		return []Watch{{Kind: ChannelContact, Key: r.ReceivingKey}}
	}
	return []Watch{{Kind: ChannelContact, Key: r.ReceivingKey}, {Kind: ChannelContact, Key: r.AnswerKey}}
}
