// Package update defines the fact from which a history is computed: one verified statement of one author in one
// conversation. It does no I/O and reads no clock. Package projection computes messages from updates, and package
// history stores them.
package update

import (
	"bytes"
	"cmp"
	"math"
)

// ID identifies an envelope. An author can choose it in some cases, so it is unique only together with its author.
type ID = [8]byte

// Reference names an update within its conversation. The zero value means none.
type Reference struct {
	_      struct{} `cbor:",toarray"`
	Author [32]byte
	ID     ID
}

// IsZero reports whether r names no update.
func (r Reference) IsZero() bool { return r == Reference{} }

// Kind says what an update states. The values are part of the disk format. An update of a kind that is not
// listed here is stored, and has no effect.
type Kind uint8

// The kinds of update.
const (
	// KindText is a direct text or a post.
	KindText Kind = 1
	// KindName gives its author's display name. Its Body is a name or a request.
	KindName Kind = 2
	// KindGroupName is an admin's rename of the group.
	KindGroupName Kind = 3
	// KindRepeatedGroupName repeats a rename for new members. Its OriginalRound is that of the rename.
	KindRepeatedGroupName Kind = 4
	// KindTimer states that its author has agreed to TimerSeconds since OriginalRound. It has no Body.
	KindTimer Kind = 5
	// KindInert is content that is only kept for a report, such as a request whose author is not authenticated.
	KindInert Kind = 6
	// KindUnknown is franked content of a kind that this release cannot parse.
	KindUnknown Kind = 7
	// KindEdit, KindDeletion, KindReaction and KindVote are the actions. Each has a Target.
	KindEdit     Kind = 8
	KindDeletion Kind = 9
	KindReaction Kind = 10
	KindVote     Kind = 11
)

// ActionKinds holds the kinds that have a Target.
var ActionKinds = []Kind{KindEdit, KindDeletion, KindReaction, KindVote}

// PendingRound is the StoredRound of this member's post while it waits in the outbox. It follows every other round.
const PendingRound = math.MaxUint64

// Update is one verified statement. Its field names are part of the disk format.
//
// An envelope can be stored in several rounds, and be read in any order. Those readings differ only in the rounds.
type Update struct {
	Reference Reference
	Kind      Kind
	// Sequence increases with each payload of one author in one conversation. The author chooses it.
	Sequence uint64
	// StoredRound is the least round in which the envelope is known to have been complete. It orders the history.
	StoredRound uint64
	// HeadRound stored the envelope's first fragment, and is the round of its tag. Blocks and timers are judged by it.
	// It is 0 for a text that this member has not yet delivered.
	HeadRound uint64 `cbor:",omitzero"`
	// OriginalRound is the round from which the statement counts. It is less than HeadRound only for a repetition,
	// or if the servers may have lost an earlier transmission.
	OriginalRound uint64 `cbor:",omitzero"`
	// Target is the update that this one modifies, if any. It may be absent, erased or not yet read.
	Target Reference `cbor:",omitzero"`
	// Body is the encoded franking.Content.
	Body []byte `cbor:",omitempty"`
	// Extension holds the encoded fields of a KindUnknown payload that this release does not define.
	Extension []byte `cbor:",omitempty"`
	// ReplyTo is the text that a text quotes.
	ReplyTo ID `cbor:",omitzero"`
	// TimerSeconds is the timer that a text carries, or that a KindTimer agrees to. 0 is none.
	TimerSeconds uint32 `cbor:",omitzero"`
	// IsDated means that the author vouches for the round in Sequence as the time of writing.
	IsDated bool `cbor:",omitzero"`
	// IsSilent means that a name causes no event in the history.
	IsSilent bool `cbor:",omitzero"`
	// Option is the number of a vote's option, from 1. 0 withdraws the previous vote.
	Option uint8 `cbor:",omitzero"`
	// IsVoid marks this member's action that has failed or was cancelled, and a former member's action that a loss has revoked.
	IsVoid bool `cbor:",omitzero"`
}

// Merge combines two readings of one envelope. It is commutative, associative and idempotent.
func Merge(a, b Update) Update {
	a.StoredRound, a.OriginalRound = min(a.StoredRound, b.StoredRound), min(a.OriginalRound, b.OriginalRound)
	a.HeadRound = min(cmp.Or(a.HeadRound, b.HeadRound), cmp.Or(b.HeadRound, a.HeadRound))
	a.IsSilent = a.IsSilent && b.IsSilent
	return a
}

// CompareSequences orders the updates of one author as that author wrote them.
func CompareSequences(a, b Update) int {
	return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), bytes.Compare(a.Reference.ID[:], b.Reference.ID[:]))
}
