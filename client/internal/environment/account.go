package environment

import (
	"encoding/binary"
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
)

// AccountTable stores the registers, which are the source of truth for what all copies of the profile share.
// The member's choices are written with WriteChoice, and reach the rest of the profile only through accountsync.Applier.
type AccountTable struct {
	account.State
	env *Environment
	// ApplyRegister is accountsync.Applier.applyRegister.
	ApplyRegister func(*account.Record) bool

	// RunID is drawn when the profile is opened.
	RunID schema.ID
	// IsReplaying is set while another copy's registers are applied. That writes none, or two copies could answer each other without end.
	IsReplaying bool
	// IsFromBackup is set while a backup is imported.
	IsFromBackup bool
}

func buildRegisterKey(key account.Key) []byte {
	return schema.TableRegisters.BuildKey(store.Encode(key))
}

func (t *AccountTable) LoadRegisters() {
	t.RunID = schema.GenerateID()
	for record := range database.ScanValues[account.Record](&t.env.DB, store.SelectPrefix(schema.TableRegisters.BuildKey())) {
		t.Load(record)
	}
}

// StoreRegisters ends each transaction.
func (t *AccountTable) StoreRegisters() {
	t.TakeChanges(func(key account.Key, record *account.Record) {
		if record == nil {
			t.env.DB.Delete(buildRegisterKey(key))
		} else {
			t.env.DB.PutValue(buildRegisterKey(key), record)
		}
	})
}

// PutRegister dates a write no earlier than the first round that is not known to be decided.
func (t *AccountTable) PutRegister(key account.Key, value any) *account.Record {
	clock := &t.env.Clock
	now := max(account.NewTimestamp(clock.GetNetworkTime()), t.GetRoundTimestamp(clock.GetOpenRound()))
	register := account.NewRegister(key, value, t.NextTimestamp(now))
	record, _ := t.Merge(account.Record{Register: register, Origin: t.env.Profile.Branch.NewOrigin()})
	return record
}

// WriteChoice writes and applies a choice of the member. It does so even if the value is unchanged,
// because the log may hold another value that this copy has yet to read.
func (t *AccountTable) WriteChoice(key account.Key, value any) {
	t.ApplyRegister(t.PutRegister(key, value))
}

// AppendChoice is WriteChoice for a new change in the series of key.
func (t *AccountTable) AppendChoice(key account.Key, value any) {
	changeID := schema.GenerateID()
	t.WriteChoice(key.WithChangeID(binary.BigEndian.Uint64(changeID[:])), value)
}

// RecordFact writes what a protocol has established, if that is new. A profile without a log has no copy that needs it.
func (t *AccountTable) RecordFact(key account.Key, value any) {
	if t.env.Profile.HasLog && !t.IsReplaying && !t.HasValue(account.NewRegister(key, value, 0)) {
		t.PutRegister(key, value)
	}
}

// RaiseMark is RecordFact for this run's mark in the series of key.
func (t *AccountTable) RaiseMark(key account.Key, mark account.Mark) {
	key = key.WithChangeID(binary.BigEndian.Uint64(t.RunID[:]))
	previous, _ := account.Decode[account.Mark](t.Find(key))
	t.RecordFact(key, previous.Join(mark))
}

// EvictExpiredRegisters is called once a day.
func (t *AccountTable) EvictExpiredRegisters() {
	if firstRound := t.env.Clock.GetFirstLiveRound(t.env.Clock.IndexRound); firstRound > 0 {
		t.EvictExpired(t.GetRoundTimestamp(firstRound), t.env.Profile.HasLog)
	}
}

func (t *AccountTable) GetRoundTimestamp(round uint64) account.Timestamp {
	return account.NewTimestamp(t.env.Network.OpenTime(round))
}

func (t *AccountTable) GetRound(timestamp account.Timestamp) uint64 {
	return t.env.Network.RoundAt(timestamp.Time())
}

// IsUnapplied reports whether key has another copy's register that the profile does not yet reflect.
func (t *AccountTable) IsUnapplied(key account.Key) bool {
	record := t.Find(key)
	return record != nil && record.IsUnapplied
}

// IsLater reports whether key has a register that follows timestamp.
func (t *AccountTable) IsLater(key account.Key, timestamp account.Timestamp) bool {
	record := t.Find(key)
	return record != nil && record.Timestamp > timestamp
}

func (t *AccountTable) FindMembership(id schema.ID) (account.Membership, bool) {
	return account.Decode[account.Membership](t.Find(id.BuildRegisterKey(account.KindMembership)))
}

func (t *AccountTable) FindMembershipEnd(id schema.ID) (account.MembershipEnd, bool) {
	return account.Decode[account.MembershipEnd](t.Find(id.BuildRegisterKey(account.KindMembershipEnd)))
}

// ListMemberships returns the records of account.KindMembership that name the group, oldest first.
func (t *AccountTable) ListMemberships(groupID schema.ID) []*account.Record {
	return slices.DeleteFunc(t.ListKind(account.KindMembership), func(record *account.Record) bool {
		membership, _ := account.Decode[account.Membership](record)
		return membership.GroupID != groupID
	})
}

// EvictMembership leaves only the membership's end, which names no group.
func (t *AccountTable) EvictMembership(id schema.ID) {
	t.Evict(id.BuildRegisterKey(account.KindMembership))
	t.EvictSeries(id.BuildRegisterKey(account.KindMembershipStart))
	t.EvictSeries(id.BuildRegisterKey(account.KindCheckpoint))
}
