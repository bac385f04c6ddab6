package shardstate

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/onion"
)

// recordsPerPage is part of the disk format. See journal/mailbox-storage.md.
const recordsPerPage = 8

// Offsets in a record.
const (
	writeIDOffset       = onion.AddressSize
	fragmentCountOffset = writeIDOffset + onion.WriteIDSize
	bodyOffset          = fragmentCountOffset + 1
)

// firstImportBatch is above the index of every staged chunk.
const firstImportBatch = 1 << 32

var errMissingKey = fmt.Errorf("%w: a mailbox refers to a missing link or record", replica.ErrCorrupt)

type (
	address = [onion.AddressSize]byte
	writeID = [onion.WriteIDSize]byte
)

// record is an address, a write ID, a report's fragment count or 0 (1 byte), a body and a trailer.
type record []byte

func (r record) getAddress() address      { return address(r) }
func (r record) getWriteID() writeID      { return writeID(r[writeIDOffset:]) }
func (r record) getFragmentCount() uint64 { return uint64(r[fragmentCountOffset]) }

func (c Config) getRecordSize() int {
	return bodyOffset + c.Layout.RecordBodySize + c.Layout.TrailerSize
}

func (c Config) splitRecord(r record) (body, trailer []byte) {
	return r[bodyOffset:][:c.Layout.RecordBodySize], r[bodyOffset+c.Layout.RecordBodySize:]
}

// position locates a record in the log. A batch holds the records of one round that one command stored, and offset
// counts the records before this one in its batch.
type position struct{ round, batch, offset uint64 }

// getApproximateOrder is monotonic for positions whose batch and offset are below 4,096.
func (p position) getApproximateOrder() uint64 { return p.round<<24 | p.batch%4096<<12 | p.offset%4096 }

func (p position) buildPageKey() []byte {
	key := binary.BigEndian.AppendUint64(kv.BuildKey(pageTable, p.round), p.batch)
	return binary.BigEndian.AppendUint32(key, uint32(p.offset/recordsPerPage))
}

// storeBatch adds concatenated records to the log. They are invisible until a mailbox links them.
func (t transaction) storeBatch(round, batch uint64, records []byte) {
	next := position{round: round, batch: batch}
	for page := range slices.Chunk(records, recordsPerPage*t.getRecordSize()) {
		t.Set(next.buildPageKey(), page)
		next.offset += recordsPerPage
	}
}

// parsePage yields the records of a page, which they alias.
func (c Config) parsePage(key, page []byte) iter.Seq2[position, record] {
	return func(yield func(position, record) bool) {
		round, suffix := kv.ParseKey(key)
		next := position{round, binary.BigEndian.Uint64(suffix), uint64(binary.BigEndian.Uint32(suffix[8:])) * recordsPerPage}
		for stored := range slices.Chunk(page, c.getRecordSize()) {
			if !yield(next, stored) {
				return
			}
			next.offset++
		}
	}
}

// loadRecord returns a linked record, which is valid until the next Get. It has the right size even after an error.
func (c Config) loadRecord(reader *kv.Reader, p position) record {
	page, size := reader.Get(p.buildPageKey()), c.getRecordSize()
	if start := int(p.offset%recordsPerPage) * size; start+size <= len(page) {
		return page[start : start+size]
	}
	reader.SetError(errMissingKey)
	return make(record, size)
}
