package schema

import "slices"

// Author is what one conversation knows of one author.
type Author struct {
	// TextSequence is the highest sequence number of the author's texts, deleted ones included.
	TextSequence uint64
	// Name and NameID cache the author's last update.KindName.
	Name   string
	NameID ID
	// FirstName is set if the author had changed its name under an earlier release.
	FirstName string `cbor:",omitzero"`
	// In a group, NeedsProof limits the author keys whose posts are shown to ProvenKeys. It is unset for
	// a roster that did not come from the network. WithheldKey is the newest with a HistoryWithheld event.
	NeedsProof  bool       `cbor:",omitzero"`
	ProvenKeys  [][32]byte `cbor:",omitempty"`
	WithheldKey [32]byte   `cbor:",omitzero"`
	// WasRemoved is set from the author's removal by an admin until it is added again.
	WasRemoved bool `cbor:",omitzero"`
	// Request is the author's newest request to this admin, until a change adds its key. Only ReplayRequest sets its RequestRound.
	Request *Intent `cbor:",omitempty"`
	// ApprovedKey is the author key of the request that this admin last accepted, which ApprovedRound stored.
	ApprovedKey   [32]byte `cbor:",omitzero"`
	ApprovedRound uint64   `cbor:",omitzero"`
	// DeclinedRound stored the newest decline of the author's request to a shared link. It ends the requests of earlier rounds too.
	DeclinedRound uint64 `cbor:",omitzero"`
	// UnwelcomedKey is the author key that another copy of this profile added before this copy had read its request.
	UnwelcomedKey [32]byte `cbor:",omitzero"`
	// RenewedRound is the round up to which the author has asked for renewals, and RenewalRequests holds its newest requests.
	RenewedRound    uint64           `cbor:",omitzero"`
	RenewalRequests []RenewalRequest `cbor:"CopyRequests,omitempty"`
}

func (a Author) IsAuthenticated(authorKey [32]byte) bool {
	return !a.NeedsProof || slices.Contains(a.ProvenKeys, authorKey)
}

func (a *Author) AddProvenKey(authorKey [32]byte) {
	if !slices.Contains(a.ProvenKeys, authorKey) {
		a.ProvenKeys = AppendBounded(a.ProvenKeys, authorKey, maxProvenKeyCount)
	}
}

type Participant struct {
	MemberKey [32]byte
	// UnprovenKey is the author key of a roster entry that was unauthenticated at the time of the event.
	UnprovenKey [32]byte `cbor:",omitzero"`
	Name        string
}

// RenewalRequest selects this member's texts after FirstRound whose newest copy is in RenewalRounds.
type RenewalRequest struct {
	FirstRound    uint64
	RenewalRounds RoundRange
}

// maxProvenKeyCount bounds Author.ProvenKeys. Retired channels can need earlier keys.
const maxProvenKeyCount = 4
