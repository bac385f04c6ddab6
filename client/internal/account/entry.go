package account

import (
	"encoding/binary"
	"slices"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/crypto/symmetric"
)

const (
	labelNextKey = "hush/v1/log/next-key\x00"

	// An envelope is version || day (8) || Seal(that day's key, version || day, Entry). Version 1 has a legacyEntry.
	entryVersion    = 2
	entryHeaderSize = 1 + 8
	// maxEntrySize is the size at which an entry takes no further register.
	maxEntrySize = 4 << 10
	// registerOverhead is about what the encoding of a register adds to its subject and its value.
	registerOverhead = 16
)

// Entry is one envelope of the log.
type Entry struct {
	_ struct{} `cbor:",toarray"`
	// RunID is drawn when the profile is opened, and Nonce for each entry.
	RunID, Nonce ID
	// BranchID is the writer's Branch.ID.
	BranchID  ID
	Registers []Register
}

// AddRecords adds the longest prefix of records that maxEntrySize allows, and returns the others.
func (e *Entry) AddRecords(records []*Record) []*Record {
	for size := 0; size < maxEntrySize && len(records) > 0; records = records[1:] {
		e.Registers = append(e.Registers, records[0].Register)
		size += len(records[0].Key.Subject) + len(records[0].Value) + registerOverhead
	}
	return records
}

// LogKey is a link of a hash chain with one key for each day. A profile erases the keys of the days
// that it has read, so its thief learns no earlier entry. A backup holds the key of its day.
type LogKey struct {
	Day uint64
	Key [32]byte
}

// AdvanceTo returns the key of day, or k if that is later.
func (k LogKey) AdvanceTo(day uint64) LogKey {
	for ; k.Day < day; k.Day++ {
		k.Key = symmetric.ComputeMAC(k.Key[:], []byte(labelNextKey))
	}
	return k
}

// SealEntry returns the envelope of entry under k.
func (k LogKey) SealEntry(entry Entry) []byte { return k.seal(entryVersion, store.Encode(entry)) }

func (k LogKey) seal(version byte, plaintext []byte) []byte {
	envelope := slices.Concat(binary.BigEndian.AppendUint64([]byte{version}, k.Day), make([]byte, symmetric.Overhead), plaintext)
	symmetric.Seal(k.Key, envelope[:entryHeaderSize], envelope[entryHeaderSize:])
	return envelope
}

// OpenEntry decrypts an envelope of either version, which round stored in lastDay.
func (k LogKey) OpenEntry(envelope []byte, rounds Rounds, round, lastDay uint64) (entry Entry, ok bool) {
	if len(envelope) < entryHeaderSize || binary.BigEndian.Uint64(envelope[1:]) > lastDay {
		return Entry{}, false
	}
	key := k.AdvanceTo(binary.BigEndian.Uint64(envelope[1:]))
	plaintext, ok := symmetric.Open(key.Key, envelope[:entryHeaderSize], slices.Clone(envelope[entryHeaderSize:]))
	var legacy legacyEntry
	switch {
	case ok && envelope[0] == entryVersion && store.Decode(plaintext, &entry) == nil:
	case ok && envelope[0] == legacyVersion && store.Decode(plaintext, &legacy) == nil:
		entry = Entry{RunID: legacy.RunID, Nonce: legacy.Nonce}
		for _, setting := range legacy.Settings {
			entry.Registers = append(entry.Registers, setting.convert(rounds, NewSnapshotTimestamp(round, false))...)
		}
	default:
		return Entry{}, false
	}
	limitTimestamps(entry.Registers, rounds, round)
	return entry, true
}

// clockToleranceRounds bounds the time by which an honest write can seem to follow the round that stored it.
const clockToleranceRounds = 4

// limitTimestamps takes registers that round stored. A timestamp from a fast clock would outrank every later write.
func limitTimestamps(registers []Register, rounds Rounds, round uint64) {
	for index := range registers {
		registers[index].Timestamp = min(registers[index].Timestamp, NewTimestamp(rounds.OpenTime(round+clockToleranceRounds)))
	}
}
