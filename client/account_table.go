package client

import (
	"encoding/binary"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/store"
)

// accountTable stores the registers, which are the source of truth for what all copies of the profile share.
// The member's choices are written with writeChoice, and reach the rest of the profile only through accountApplier.
type accountTable struct {
	account.State
	env *environment
	// applyRegister is accountApplier.applyRegister.
	applyRegister func(*account.Record) bool

	// runID is drawn when the profile is opened.
	runID identifier
	// isReplaying is set while another copy's registers are applied. That writes none, or two copies could answer each other without end.
	isReplaying bool
	// isFromBackup is set while a backup is imported.
	isFromBackup bool
}

func buildRegisterKey(key account.Key) []byte { return tableRegisters.buildKey(store.Encode(key)) }

func (t *accountTable) loadRegisters() {
	t.runID = generateIdentifier()
	for record := range database.ScanValues[account.Record](&t.env.db, store.SelectPrefix(tableRegisters.buildKey())) {
		t.Load(record)
	}
}

// storeRegisters ends each transaction.
func (t *accountTable) storeRegisters() {
	t.TakeChanges(func(key account.Key, record *account.Record) {
		if record == nil {
			t.env.db.Delete(buildRegisterKey(key))
		} else {
			t.env.db.PutValue(buildRegisterKey(key), record)
		}
	})
}

// putRegister dates a write no earlier than the first round that is not known to be decided.
func (t *accountTable) putRegister(key account.Key, value any) *account.Record {
	clock := &t.env.clock
	now := max(account.NewTimestamp(clock.getNetworkTime()), t.getRoundTimestamp(clock.getOpenRound()))
	record, _ := t.Merge(account.Record{Register: account.NewRegister(key, value, t.NextTimestamp(now))})
	return record
}

// writeChoice writes and applies a choice of the member. It does so even if the value is unchanged,
// because the log may hold another value that this copy has yet to read.
func (t *accountTable) writeChoice(key account.Key, value any) {
	t.applyRegister(t.putRegister(key, value))
}

// appendChoice is writeChoice for a new change in the series of key.
func (t *accountTable) appendChoice(key account.Key, value any) {
	changeID := generateIdentifier()
	t.writeChoice(key.WithChangeID(binary.BigEndian.Uint64(changeID[:])), value)
}

// recordFact writes what a protocol has established, if that is new. A profile without a log has no copy that needs it.
func (t *accountTable) recordFact(key account.Key, value any) {
	if t.env.profile.HasLog && !t.isReplaying && !t.HasValue(account.NewRegister(key, value, 0)) {
		t.putRegister(key, value)
	}
}

// raiseMark is recordFact for this run's mark in the series of key.
func (t *accountTable) raiseMark(key account.Key, mark account.Mark) {
	key = key.WithChangeID(binary.BigEndian.Uint64(t.runID[:]))
	previous, _ := account.Decode[account.Mark](t.Find(key))
	t.recordFact(key, previous.Join(mark))
}

// evictExpiredRegisters is called once a day.
func (t *accountTable) evictExpiredRegisters() {
	if firstRound := t.env.clock.getFirstLiveRound(t.env.clock.IndexRound); firstRound > 0 {
		t.EvictExpired(t.getRoundTimestamp(firstRound), t.env.profile.HasLog)
	}
}

func (t *accountTable) getRoundTimestamp(round uint64) account.Timestamp {
	return account.NewTimestamp(t.env.network.OpenTime(round))
}

func (t *accountTable) getRound(timestamp account.Timestamp) uint64 {
	return t.env.network.RoundAt(timestamp.Time())
}

// isUnapplied reports whether key has another copy's register that the profile does not yet reflect.
func (t *accountTable) isUnapplied(key account.Key) bool {
	record := t.Find(key)
	return record != nil && record.IsUnapplied
}

// isLater reports whether key has a register that follows timestamp.
func (t *accountTable) isLater(key account.Key, timestamp account.Timestamp) bool {
	record := t.Find(key)
	return record != nil && record.Timestamp > timestamp
}

// buildRegisterKey returns the key of kind whose subject is id.
func (id identifier) buildRegisterKey(kind account.Kind) account.Key {
	return account.NewKey(kind, id[:])
}
