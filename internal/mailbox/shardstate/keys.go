package shardstate

import (
	"encoding/binary"
	"fmt"
	"slices"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/mailbox/kv"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/onion"
)

// Key tables.
const (
	mailboxTable = 'm' // address, then one of the tags below, so that a mailbox's keys share a block
	reportTable  = 'q' // intake round, address, round: ReportRecord
	recordTable  = 'r' // round, address, write ID: StoredRecord.value

	extentTag  = 'e' // no suffix: extent
	linkTag    = 'l' // index: write ID, round, loss round
	writeIDTag = 'w' // write ID: indexes
)

// Offsets in StoredRecord.value.
const (
	fragmentCountOffset = 0
	bodyOffset          = 1
)

var errMissingKey = fmt.Errorf("%w: a mailbox refers to a missing link or record", replica.ErrCorrupt)

type (
	address = [onion.AddressSize]byte
	writeID = [onion.WriteIDSize]byte
)

// extent describes a mailbox. The zero value is an empty mailbox, and is not stored.
type extent struct {
	// Exactly the indexes in [first, end) have a link. Their rounds never decrease.
	first, end uint64
	// The round of every link is in [minRound, maxRound].
	minRound, maxRound uint64
	// lossRound is that of the last link. The loss rounds of the links never decrease.
	lossRound uint64
}

// link locates the record at one index of a mailbox.
type link struct {
	round   uint64
	writeID writeID
	// lossRound is 0, or the last lost round in which the mailbox may have lost earlier records.
	lossRound uint64
}

// maxRoundSizeBits bounds the records that one round can add to a mailbox.
const maxRoundSizeBits = 24

// getPublicIndex returns the index that clients see. After a loss it skips every index that a lost
// record can have had, because a reader that consumed those would otherwise miss as many new records.
func (l link) getPublicIndex(index uint64) uint64 { return l.lossRound<<maxRoundSizeBits + index }

func buildMailboxKey(mailbox address, tag byte) []byte {
	return append(append(append(make([]byte, 0, 64), mailboxTable), mailbox[:]...), tag)
}

func buildLinkKey(mailbox address, index uint64) []byte {
	return binary.BigEndian.AppendUint64(buildMailboxKey(mailbox, linkTag), index)
}

func buildWriteIDKey(mailbox address, id writeID) []byte {
	return append(buildMailboxKey(mailbox, writeIDTag), id[:]...)
}

// buildPartitionKey returns the lower bound of a virtual partition's mailbox keys.
func buildPartitionKey(partition int) []byte {
	if partition == dataflow.AddressPartitionCount {
		return []byte{mailboxTable + 1}
	}
	return binary.BigEndian.AppendUint16([]byte{mailboxTable}, uint16(partition<<16/dataflow.AddressPartitionCount))
}

func buildRecordKey(mailbox address, location link) []byte {
	return kv.BuildKey(recordTable, location.round, mailbox[:], location.writeID[:])
}

func parseRecordKey(key []byte) (address, link) {
	round, suffix := kv.ParseKey(key)
	return address(suffix), link{round: round, writeID: writeID(suffix[onion.AddressSize:])}
}

func parseNumbers(value []byte) (numbers []uint64) {
	for number, size := binary.Uvarint(value); size > 0; number, size = binary.Uvarint(value) {
		numbers, value = append(numbers, number), value[size:]
	}
	return numbers
}

// storeNumbers deletes key if there are no numbers.
func (t transaction) storeNumbers(key []byte, numbers ...uint64) {
	if len(numbers) == 0 {
		t.Delete(key)
		return
	}
	value := make([]byte, 0, 16)
	for _, number := range numbers {
		value = binary.AppendUvarint(value, number)
	}
	t.Set(key, value)
}

func loadExtent(reader *kv.Reader, mailbox address) extent {
	var fields [5]uint64
	copy(fields[:], parseNumbers(reader.Get(buildMailboxKey(mailbox, extentTag))))
	return extent{fields[0], fields[1], fields[2], fields[3], fields[4]}
}

func (t transaction) storeExtent(mailbox address, e extent) {
	if key := buildMailboxKey(mailbox, extentTag); e.first == e.end {
		t.Delete(key)
	} else {
		t.storeNumbers(key, e.first, e.end, e.minRound, e.maxRound, e.lossRound)
	}
}

// loadLink requires an index inside the mailbox's extent.
func loadLink(reader *kv.Reader, mailbox address, index uint64) link {
	value := reader.Get(buildLinkKey(mailbox, index))
	rounds := parseNumbers(value[min(len(value), onion.WriteIDSize):])
	if len(rounds) != 2 {
		reader.SetError(errMissingKey)
		return link{}
	}
	return link{round: rounds[0], writeID: writeID(value), lossRound: rounds[1]}
}

// loadWriteIndexes returns the indexes at which a write ID is linked, ascending. There are several
// only if it was written again after it expired and before it was erased.
func loadWriteIndexes(reader *kv.Reader, mailbox address, id writeID) []uint64 {
	return parseNumbers(reader.Get(buildWriteIDKey(mailbox, id)))
}

// loadRecordValue returns a copy of a linked record's value. It has the right size even after an error.
func (c Config) loadRecordValue(reader *kv.Reader, mailbox address, location link) []byte {
	value := reader.Get(buildRecordKey(mailbox, location))
	if size := c.getValueSize(); len(value) != size {
		reader.SetError(errMissingKey)
		return make([]byte, size)
	}
	return slices.Clone(value)
}

func (c Config) getValueSize() int {
	return bodyOffset + c.Layout.RecordBodySize + c.Layout.TrailerSize
}

func (c Config) splitValue(value []byte) (body, trailer []byte) {
	return value[bodyOffset:][:c.Layout.RecordBodySize], value[bodyOffset+c.Layout.RecordBodySize:]
}

// appendLink makes a stored record visible at the end of its mailbox. writeIndexes is the result of
// loadWriteIndexes. The caller stores e.
func (t transaction) appendLink(mailbox address, e *extent, location link, writeIndexes []uint64) {
	t.Set(buildLinkKey(mailbox, e.end), binary.AppendUvarint(binary.AppendUvarint(location.writeID[:], location.round), location.lossRound))
	t.storeNumbers(buildWriteIDKey(mailbox, location.writeID), append(writeIndexes, e.end)...)
	if e.first == e.end {
		e.minRound = location.round
	}
	e.end, e.maxRound, e.lossRound = e.end+1, location.round, location.lossRound
}

// removeFirstLink removes location, the link at e.first. The caller stores e.
func (t transaction) removeFirstLink(mailbox address, e *extent, location link) {
	writeIndexes := slices.DeleteFunc(loadWriteIndexes(t.Reader, mailbox, location.writeID), func(index uint64) bool { return index == e.first })
	t.storeNumbers(buildWriteIDKey(mailbox, location.writeID), writeIndexes...)
	t.Delete(buildLinkKey(mailbox, e.first))
	e.first, e.minRound = e.first+1, location.round
}
