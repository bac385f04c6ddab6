package account

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
)

// Record is a register with what one copy knows about it. The field names are part of the disk format.
type Record struct {
	// This field shadows the toarray option of Register. Record is thus a map, which can gain fields.
	_ struct{}
	Register
	// LoggedRound stored the newest log entry that holds the register, or is 0.
	LoggedRound uint64
	// FirstLoggedRound stored the earliest fragment of that entry. It is 0 if that is unknown.
	FirstLoggedRound uint64 `cbor:",omitzero"`
	// IsForeign means that another copy wrote the register. IsUnapplied is then set until the profile reflects it.
	IsForeign, IsUnapplied bool
	// Origin is zero for a register that was imported, or read from the log.
	Origin
}

// State is the map of registers. Its zero value is empty. Callers must not modify the records that it returns.
type State struct {
	// series holds the records of each kind and subject, oldest first.
	series map[Kind]map[string][]*Record
	// newest is at least the timestamp of every record.
	newest Timestamp
	// unlogged selects the records whose LoggedRound is 0, and dirty the keys that TakeChanges has yet to return.
	unlogged, dirty map[Key]bool
}

func compareRecords(a, b *Record) int {
	return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), compareKeys(a.Key, b.Key))
}

// Find returns the record of key, or nil.
func (s *State) Find(key Key) *Record {
	for _, record := range s.ListSeries(key) {
		if record.Key == key {
			return record
		}
	}
	return nil
}

// ListSeries returns the records with the Kind and the Subject of key, oldest first. A later change of s does not alter the slice.
func (s *State) ListSeries(key Key) []*Record { return s.series[key.Kind][key.Subject] }

// ListKind returns the records of kind, oldest first.
func (s *State) ListKind(kind Kind) (records []*Record) {
	for _, series := range s.series[kind] {
		records = append(records, series...)
	}
	slices.SortFunc(records, compareRecords)
	return records
}

// ListRecords returns all records by Kind, and then oldest first.
func (s *State) ListRecords() (records []*Record) {
	for _, kind := range slices.Sorted(maps.Keys(s.series)) {
		records = append(records, s.ListKind(kind)...)
	}
	return records
}

// HasValue reports whether key has the value of register.
func (s *State) HasValue(register Register) bool {
	record := s.Find(register.Key)
	return record == nil && register.IsDeleted() || record != nil && bytes.Equal(record.Value, register.Value)
}

// NextTimestamp returns the timestamp of a local write at now, which follows every write that s holds.
func (s *State) NextTimestamp(now Timestamp) Timestamp { return max(now, s.newest+1) }

// Merge adds the register of incoming. It returns the resulting record, and whether that has another register than before.
func (s *State) Merge(incoming Record) (record *Record, hasChanged bool) {
	if own := s.Find(incoming.Key); own != nil {
		joined := joinRegisters(own.Register, incoming.Register)
		if joined.isEqual(own.Register) {
			s.MarkLogged(incoming.Register, incoming.FirstLoggedRound, incoming.LoggedRound)
			return own, false
		}
		incoming.Register = joined
	}
	s.putRecord(&incoming)
	return &incoming, true
}

// Load adds a record that TakeChanges has returned.
func (s *State) Load(record *Record) {
	s.putRecord(record)
	delete(s.dirty, record.Key)
}

func (s *State) putRecord(record *Record) {
	key := record.Key
	if s.series == nil {
		s.series = map[Kind]map[string][]*Record{}
	}
	if s.series[key.Kind] == nil {
		s.series[key.Kind] = map[string][]*Record{}
	}
	series := s.listOtherRecords(key)
	index, _ := slices.BinarySearchFunc(series, record, compareRecords)
	s.series[key.Kind][key.Subject], s.newest = slices.Insert(series, index, record), max(s.newest, record.Timestamp)
	s.markDirty(key, record.LoggedRound == 0)
}

func (s *State) listOtherRecords(key Key) []*Record {
	return slices.DeleteFunc(slices.Clone(s.ListSeries(key)), func(other *Record) bool { return other.Key == key })
}

func (s *State) markDirty(key Key, isUnlogged bool) {
	if s.dirty == nil {
		s.dirty = map[Key]bool{}
	}
	if s.unlogged == nil {
		s.unlogged = map[Key]bool{}
	}
	s.dirty[key] = true
	if isUnlogged {
		s.unlogged[key] = true
	} else {
		delete(s.unlogged, key)
	}
}

// Evict drops the record of key from this copy, and tells no other. It is for a secret that this copy no longer
// needs, and that an older copy needs until it has caught up. A register of another kind says that it has ended.
func (s *State) Evict(key Key) {
	if s.Find(key) == nil {
		return
	}
	if series := s.listOtherRecords(key); len(series) > 0 {
		s.series[key.Kind][key.Subject] = series
	} else {
		delete(s.series[key.Kind], key.Subject)
	}
	s.markDirty(key, false)
}

// EvictSeries is Evict for each record of ListSeries.
func (s *State) EvictSeries(key Key) {
	for _, record := range s.ListSeries(key) {
		s.Evict(record.Key)
	}
}

// MarkApplied clears record.IsUnapplied.
func (s *State) MarkApplied(record *Record) {
	if s.Find(record.Key) == record {
		record.IsUnapplied = false
		s.markDirty(record.Key, record.LoggedRound == 0)
	}
}

// Adopt clears record.IsForeign.
func (s *State) Adopt(record *Record) {
	record.IsForeign = false
	s.markDirty(record.Key, record.LoggedRound == 0)
}

// MarkLogged takes a register of an entry whose fragments were stored from firstRound to lastRound.
func (s *State) MarkLogged(register Register, firstRound, lastRound uint64) {
	if record := s.Find(register.Key); record != nil && record.isEqual(register) && lastRound > record.LoggedRound {
		record.FirstLoggedRound, record.LoggedRound = firstRound, lastRound
		s.markDirty(record.Key, false)
	}
}

// MarkLost follows the loss of the fragments from firstRound to lastRound, whose registers must be logged again.
func (s *State) MarkLost(firstRound, lastRound uint64) {
	for _, record := range s.ListRecords() {
		if firstRound <= record.LoggedRound && cmp.Or(record.FirstLoggedRound, record.LoggedRound) <= lastRound {
			record.FirstLoggedRound, record.LoggedRound = 0, 0
			s.markDirty(record.Key, true)
		}
	}
}

// HasUnlogged reports whether the log lacks a register. Checkpoints count only if withCheckpoints, and read positions never.
func (s *State) HasUnlogged(withCheckpoints bool) bool {
	for key := range s.unlogged {
		if key.Kind != KindReadPosition && (withCheckpoints || key.Kind != KindCheckpoint) {
			return true
		}
	}
	return false
}

// IsUnlogged reports whether the log lacks the register of key.
func (s *State) IsUnlogged(key Key) bool { return s.unlogged[key] }

// ListUnlogged returns the records that the log lacks, oldest first.
func (s *State) ListUnlogged() (records []*Record) {
	for key := range s.unlogged {
		records = append(records, s.Find(key))
	}
	slices.SortFunc(records, compareRecords)
	return records
}

// Redate passes the timestamp of each unlogged, timed write through correct, which must preserve order. It returns
// the records that have changed. A write stays later than the logged ones that it followed.
func (s *State) Redate(correct func(Timestamp) Timestamp) (changed []*Record) {
	var newestLogged Timestamp
	for _, record := range s.ListRecords() {
		if record.LoggedRound != 0 {
			newestLogged = max(newestLogged, record.Timestamp)
		}
	}
	s.newest = newestLogged
	var previous Timestamp
	for _, record := range s.ListUnlogged() {
		redated := *record
		if record.Timestamp.IsTimed() {
			redated.Timestamp = max(correct(record.Timestamp), min(record.Timestamp, max(newestLogged, previous)+1), previous)
		}
		if previous, s.newest = redated.Timestamp, max(s.newest, redated.Timestamp); redated.Timestamp != record.Timestamp {
			s.putRecord(&redated)
			changed = append(changed, &redated)
		}
	}
	return changed
}

// TakeChanges calls save for each key that has changed since the last call. record is nil if it was evicted.
func (s *State) TakeChanges(save func(key Key, record *Record)) {
	for key := range s.dirty {
		save(key, s.Find(key))
	}
	s.dirty = nil
}
