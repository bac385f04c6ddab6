package account

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/fxamacker/cbor/v2"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/protocol/directory"
)

// The second and third releases stored and logged settings. This file converts those to registers.

const legacyVersion = 1

// Rounds is the part of a directory.Network that dates a round.
type Rounds interface{ OpenTime(round uint64) time.Time }

type legacyEntry struct {
	_            struct{} `cbor:",toarray"`
	RunID, Nonce ID
	Settings     []legacySetting
}

type legacySetting struct {
	_ struct{} `cbor:",toarray"`
	// Key is a kind and a subject. A deleted setting may still have its Value.
	Key       string
	Value     []byte
	IsDeleted bool
	// ChangedMs is 0 for a setting that is older than the log.
	ChangedMs int64
}

// The first byte of legacySetting.Key.
const (
	legacyName = iota + 1
	legacyBlock
	legacyContact
	legacyGroup
	legacyRequest
	legacyLink
	legacyNickname
	legacyReadMark
	legacyDeclinedMark
	legacyReportSeries
	legacySuccessor
	legacyBlockList = 20
)

// LegacyRecord is a stored setting.
type LegacyRecord struct {
	Setting     legacySetting
	LoggedRound uint64
	IsUnapplied bool
	// IsEnded marks a membership that another copy has ended, and that this copy is still reading.
	IsEnded bool
}

// Convert returns the records of r. snapshot dates a setting that is older than the log, and not in it.
func (r *LegacyRecord) Convert(rounds Rounds, snapshot Timestamp) (records []Record) {
	if r.LoggedRound != 0 {
		snapshot = NewSnapshotTimestamp(r.LoggedRound, false)
	}
	setting := r.Setting
	setting.IsDeleted = setting.IsDeleted || r.IsEnded
	registers := setting.convert(rounds, snapshot)
	if r.LoggedRound != 0 {
		limitTimestamps(registers, rounds, r.LoggedRound)
	}
	for _, register := range registers {
		isUnapplied := r.IsUnapplied || r.IsEnded && register.Key.Kind == KindMembershipEnd
		records = append(records, Record{Register: register, LoggedRound: r.LoggedRound, IsForeign: isUnapplied, IsUnapplied: isUnapplied})
	}
	return records
}

// converter collects the registers of one setting.
type converter struct {
	legacySetting
	rounds    Rounds
	subject   []byte
	timestamp Timestamp
	registers []Register
}

func (c *converter) addRegister(kind Kind, changeID uint64, value any) {
	c.registers = append(c.registers, NewRegister(NewKey(kind, c.subject).WithChangeID(changeID), value, c.timestamp))
}

func (c *converter) decodeValue(value any) bool { return store.Decode(c.Value, value) == nil }

func (s legacySetting) convert(rounds Rounds, snapshot Timestamp) []Register {
	if s.Key == "" || len(s.Value) > 0 && cbor.Wellformed(s.Value) != nil {
		return nil
	}
	c := converter{legacySetting: s, rounds: rounds, subject: []byte(s.Key[1:]), timestamp: snapshot}
	if s.ChangedMs != 0 {
		c.timestamp = NewTimestamp(time.UnixMilli(s.ChangedMs))
	}
	var mark Mark
	var members []string
	switch kind := s.Key[0]; {
	case kind == legacyBlock:
		c.convertBlock(snapshot)
	case kind == legacyGroup && len(c.subject) >= 2*len(ID{}):
		c.convertGroup()
	case kind == legacyRequest:
		c.addRegister(KindRequest, 0, s.IsDeleted)
	case kind == legacyLink:
		if len(s.Value) > 0 {
			c.addRegister(KindLink, 0, cbor.RawMessage(s.Value))
		}
		if s.IsDeleted {
			c.addRegister(KindRevocation, 0, Revocation{})
		}
	case s.IsDeleted && (kind == legacyNickname || kind == legacyContact):
		c.addRegister(KindNickname, 0, nil)
	case s.IsDeleted || len(s.Value) == 0:
	case kind == legacyContact:
		c.convertContact()
	case kind == legacyName:
		c.addRegister(KindName, 0, cbor.RawMessage(s.Value))
	case kind == legacyNickname:
		c.addRegister(KindNickname, 0, cbor.RawMessage(s.Value))
	case kind == legacySuccessor:
		c.addRegister(KindSuccessor, 0, cbor.RawMessage(s.Value))
	case kind == legacyReadMark && c.decodeValue(&mark):
		c.addRegister(KindReadMark, mark.Round, mark)
	case kind == legacyDeclinedMark && c.decodeValue(&mark):
		c.addRegister(KindDeclinedMark, mark.Round, mark)
	case kind == legacyReportSeries && len(c.subject) == 8:
		round := binary.BigEndian.Uint64(c.subject)
		c.subject = nil
		c.addRegister(KindReportSeries, round, true)
	case kind == legacyBlockList && c.decodeValue(&members):
		list, _ := NewBlockList(members) // Those releases logged at most 100.
		c.addRegister(KindBlockList, 0, list)
	}
	return c.registers
}

// LegacyInterval is a block from FirstRound to just before EndRound. FirstRound is 0 if unknown.
type LegacyInterval struct{ FirstRound, EndRound uint64 }

// ConvertBlocks returns the changes of the member with the given fingerprint. snapshot dates an unknown start.
func ConvertBlocks(member string, intervals []LegacyInterval, rounds Rounds, snapshot Timestamp) (registers []Register) {
	addChange := func(round, parity uint64) {
		timestamp := snapshot
		if round != 0 {
			timestamp = NewTimestamp(rounds.OpenTime(round)) + Timestamp(len(registers))
		}
		registers = append(registers, NewRegister(Key{Kind: KindBlock, Subject: member, ChangeID: 2*round + parity}, parity == 1, timestamp))
	}
	for _, interval := range intervals {
		if addChange(interval.FirstRound, 1); interval.EndRound != math.MaxUint64 {
			addChange(interval.EndRound, 0)
		}
	}
	return registers
}

func (c *converter) convertBlock(snapshot Timestamp) {
	if intervals := []LegacyInterval{}; !c.IsDeleted && c.decodeValue(&intervals) {
		c.registers = ConvertBlocks(string(c.subject), intervals, c.rounds, snapshot)
	} else if c.IsDeleted { // A setting was deleted once its last interval had expired.
		c.timestamp = NewTimestamp(c.timestamp.Time().Add(-directory.MessageLifetime))
		c.addRegister(KindBlock, 0, false)
	}
}

// ConvertTimer returns a change to seconds in round, or at snapshot if round is 0. order ranks the changes of one round.
func ConvertTimer(conversationID ID, seconds uint32, round uint64, order int, rounds Rounds, snapshot Timestamp) Register {
	if round != 0 {
		snapshot = NewTimestamp(rounds.OpenTime(round))
	}
	key := NewKey(KindTimer, conversationID[:]).WithChangeID(round<<25 | uint64(seconds))
	return NewRegister(key, TimerChange{Seconds: seconds, Round: round, FirstRound: round}, snapshot+Timestamp(order))
}

func (c *converter) convertContact() {
	var value struct {
		_                       struct{} `cbor:",toarray"`
		MemberKey, IdentityKey  [32]byte
		BucketValue             uint32
		State, Name             string
		TimerSeconds            uint32
		TimerRound              uint64
		IsVerified, AwaitsProof bool
	}
	if len(c.subject) != len(ID{}) || !c.decodeValue(&value) {
		return
	}
	state := map[string]ContactState{"pending": ContactPending, "active": ContactActive, "dismissed": ContactFormer}[value.State]
	c.addRegister(KindContact, 0, Contact{
		MemberKey: value.MemberKey, IdentityKey: value.IdentityKey, BucketValue: value.BucketValue,
		State: state, AwaitsProof: value.AwaitsProof,
	})
	if state == ContactFormer {
		c.addRegister(KindNickname, 0, nil)
	} else {
		c.addRegister(KindNickname, 0, value.Name)
		c.addRegister(KindVerification, 0, value.IsVerified)
	}
	if value.TimerSeconds != 0 || value.TimerRound != 0 {
		order := 1 + max(c.timestamp.Time().Sub(c.rounds.OpenTime(value.TimerRound)), 0)/time.Millisecond
		change := ConvertTimer(ID(c.subject), value.TimerSeconds, value.TimerRound, int(min(order, 100)), c.rounds, c.timestamp)
		c.registers = append(c.registers, change)
	}
}

func (c *converter) convertGroup() {
	groupID, suffix := ID(c.subject), c.subject[2*len(ID{}):]
	membershipID := DeriveMembershipID(groupID, ID(c.subject[len(groupID):]), suffix)
	c.subject = membershipID[:]
	if c.IsDeleted {
		c.addRegister(KindMembershipEnd, 0, MembershipEnd{})
		c.timestamp = 1 // The membership began earlier.
	}
	var start struct {
		Name     string
		Round    uint64
		Snapshot []byte
	}
	var fields map[string]cbor.RawMessage
	if c.decodeValue(&start) && c.decodeValue(&fields) && fields != nil {
		if delete(fields, "Name"); start.Snapshot == nil {
			delete(fields, "DisplayName")
		}
		fields["KeySuffix"] = store.Encode(suffix)
		encoded, _ := sortedEncoding.Marshal(fields) // Decoded fields always encode.
		c.addRegister(KindMembershipStart, 0, cbor.RawMessage(encoded))
	}
	c.addRegister(KindMembership, 0, Membership{GroupID: groupID, Round: start.Round})
	if start.Name != "" { // The second release logged a group's nickname only here.
		c.subject, c.timestamp = groupID[:], 1
		c.addRegister(KindNickname, 0, start.Name)
	}
}

var sortedEncoding, _ = cbor.EncOptions{Sort: cbor.SortCanonical}.EncMode()
