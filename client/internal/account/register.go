// Package account is the state that every copy of a profile shares: a map of last-writer-wins registers, and the
// log entries that carry them. It does no I/O and reads no clock. docs/profile.md specifies it.
//
// Merging is commutative, associative and idempotent, so any permutation and repetition of the same
// registers gives the same [State].
package account

import (
	"bytes"
	"cmp"
	"time"

	"hushmarket.example/hush/client/internal/store"
)

// Kind is the type of a register. The values are part of the disk format and of the log's.
type Kind uint8

// Each comment gives the Subject, and the type of the value. A series has one register for each Key.ChangeID.
// A client applies another copy's registers in this order.
const (
	KindName                Kind = 1  // none: string
	KindBlockList           Kind = 2  // none: BlockList
	KindBlock               Kind = 3  // fingerprint: bool, a series
	KindChatDeletion        Kind = 4  // conversation: ChatDeletion
	KindTextDeletion        Kind = 5  // BuildTextSubject: true
	KindContact             Kind = 6  // conversation: Contact
	KindVerification        Kind = 7  // conversation: bool
	KindTimer               Kind = 8  // conversation: TimerChange, a series
	KindMembership          Kind = 9  // membership: Membership
	KindMembershipStart     Kind = 10 // membership: the keys with which it starts, a series
	KindCheckpoint          Kind = 11 // membership: a part of its keys in a later round, a series. See SplitCheckpoint
	KindMembershipEnd       Kind = 12 // membership: MembershipEnd
	KindNickname            Kind = 13 // conversation: string. Only the deletion of the chat deletes it
	KindRequest             Kind = 14 // message: bool, which is true once it is answered. ChangeID 1 marks a listed contact's
	KindLink                Kind = 15 // link: its keys and options
	KindRevocation          Kind = 16 // link: Revocation, a series
	KindReadMark            Kind = 17 // an own text, or a conversation of an earlier release: Mark, a series
	KindDeclinedMark        Kind = 18 // conversation: Mark, a series
	KindRetainedTexts       Kind = 19 // conversation: RetainedTexts
	KindReportSeries        Kind = 20 // none: true, a series whose ChangeID is a round
	KindSuccessor           Kind = 21 // a group's fork channel: the ID of the next version
	KindSequenceLead        Kind = 22 // none: true, a series whose ChangeID is the lead
	KindAttempt             Kind = 23 // an own disappearing text that a backup holds unsent: the period of its newest write
	KindCoverage            Kind = 24 // none: Coverage
	KindDeletionForEveryone Kind = 25 // BuildTextSubject: the round that stored the deletion
	KindPeerTimer           Kind = 26 // conversation: PeerTimer
	KindLockTimeout         Kind = 27 // none: seconds
	KindChatPin             Kind = 28 // conversation: bool
	KindReadPosition        Kind = 29 // conversation: the round through which every text was read
	KindMute                Kind = 30 // conversation: bool
	KindReadTexts           Kind = 31 // conversation: ReadTexts, a series
)

// Key names a register. ChangeID is 0 unless Kind is a series.
type Key struct {
	_        struct{} `cbor:",toarray"`
	Kind     Kind
	Subject  string
	ChangeID uint64
}

// NewKey returns the key with ChangeID 0.
func NewKey(kind Kind, subject []byte) Key { return Key{Kind: kind, Subject: string(subject)} }

// WithChangeID returns the key of one change in the series of k.
func (k Key) WithChangeID(changeID uint64) Key {
	k.ChangeID = changeID
	return k
}

func compareKeys(a, b Key) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Subject, b.Subject), cmp.Compare(a.ChangeID, b.ChangeID))
}

// Timestamp orders the writes of all copies. It is a Unix time in microseconds, or a result of [NewSnapshotTimestamp].
type Timestamp uint64

// firstTimedTimestamp exceeds every snapshot's timestamp. It is in 1978.
const firstTimedTimestamp Timestamp = 1 << 48

// NewTimestamp returns the timestamp of a write at t.
func NewTimestamp(t time.Time) Timestamp {
	return Timestamp(max(t.UnixMicro(), int64(firstTimedTimestamp)))
}

// NewSnapshotTimestamp dates a value whose write has no time: it is from a profile without registers, which was last
// online in round. Every timed write is later. Of two snapshots of one round, a backup counts as older than a profile's files.
func NewSnapshotTimestamp(round uint64, isBackup bool) Timestamp {
	timestamp := 2*Timestamp(min(round, uint64(firstTimedTimestamp/4))) + 2
	if !isBackup {
		timestamp++
	}
	return timestamp
}

// IsTimed is false for the timestamp of a snapshot.
func (t Timestamp) IsTimed() bool { return t >= firstTimedTimestamp }

// Time returns a time before every network's first round unless t.IsTimed.
func (t Timestamp) Time() time.Time { return time.UnixMicro(int64(t)) }

// Register is one write.
type Register struct {
	_   struct{} `cbor:",toarray"`
	Key Key
	// Value is CBOR, or empty for a deletion.
	Value     []byte
	Timestamp Timestamp
}

// NewRegister encodes value. nil is a deletion.
func NewRegister(key Key, value any, timestamp Timestamp) Register {
	register := Register{Key: key, Timestamp: timestamp}
	if value != nil {
		register.Value = store.Encode(value)
	}
	return register
}

// IsDeleted reports whether r is a deletion.
func (r Register) IsDeleted() bool { return len(r.Value) == 0 }

func (r Register) isEqual(other Register) bool {
	return r.Key == other.Key && r.Timestamp == other.Timestamp && bytes.Equal(r.Value, other.Value)
}

// joinRegisters returns the winner of two writes with one key. Among equal timestamps a deletion wins, and then the
// greater value. Two nicknames with one timestamp cancel out, because the wrong one would misdirect a text.
func joinRegisters(a, b Register) Register {
	switch {
	case a.Timestamp > b.Timestamp:
		return a
	case a.Timestamp < b.Timestamp:
		return b
	case a.IsDeleted() || b.IsDeleted() || a.Key.Kind == KindNickname && !bytes.Equal(a.Value, b.Value):
		return Register{Key: a.Key, Timestamp: a.Timestamp}
	case bytes.Compare(a.Value, b.Value) >= 0:
		return a
	}
	return b
}

// Decode returns the value of record. ok is false if record is nil, a deletion or malformed.
func Decode[T any](record *Record) (value T, ok bool) {
	if record == nil || record.IsDeleted() || store.Decode(record.Value, &value) != nil {
		return *new(T), false
	}
	return value, true
}
