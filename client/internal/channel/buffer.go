package channel

import (
	"bytes"
	"cmp"
	"slices"

	"hushmarket.example/hush/onion"
)

// A record that arrives before its turn is buffered. The caller stores the buffer with the Cursor, so the missing records
// are always the pending ones that the buffer lacks, and a restart fetches none twice.

// MaxBufferedCount bounds the buffered records of a Cursor, apart from those within readWindow of its NextIndex.
const MaxBufferedCount = 2048

type bufferedRecord struct {
	// Body and Trailer are nil once ProcessAhead has finished with the record.
	onion.Record
	isLive bool
	// isStored means that TakeUnstoredRecords has returned some record with this Index, and isClean that it returned this one.
	isStored, isClean bool
	// fragment and digest are set when ProcessAhead opens the record. isJudged is set on a head whose envelope it has offered.
	fragment *Fragment
	digest   Digest
	isJudged bool
}

func cloneRecord(record onion.Record) onion.Record {
	record.Body, record.Trailer = bytes.Clone(record.Body), bytes.Clone(record.Trailer)
	return record
}

// searchBuffer returns the position of the first buffered record from index on.
func (c *Cursor) searchBuffer(index uint64) int {
	position, _ := slices.BinarySearchFunc(c.buffered, index, func(held *bufferedRecord, index uint64) int {
		return cmp.Compare(held.Index, index)
	})
	return position
}

func (c *Cursor) findBuffered(index uint64) *bufferedRecord {
	if position := c.searchBuffer(index); position < len(c.buffered) && c.buffered[position].Index == index {
		return c.buffered[position]
	}
	return nil
}

func (c *Cursor) bufferRecord(record *bufferedRecord) {
	c.buffered = slices.Insert(c.buffered, c.searchBuffer(record.Index), record)
}

func (c *Cursor) dropRecords(startPosition, endPosition int) {
	for _, dropped := range c.buffered[startPosition:endPosition] {
		if dropped.isStored {
			c.droppedIndexes = append(c.droppedIndexes, dropped.Index)
		}
	}
	c.buffered = slices.Delete(c.buffered, startPosition, endPosition)
}

// DropRecords empties the buffer.
func (c *Cursor) DropRecords() { c.dropRecords(0, len(c.buffered)) }

// CountBuffered returns the number of records that have arrived, and await their turn.
func (c *Cursor) CountBuffered() uint64 { return uint64(len(c.buffered)) }

// GetFirstBufferedRound returns the round of the first record that awaits its turn, or 0.
func (c *Cursor) GetFirstBufferedRound() uint64 {
	if len(c.buffered) == 0 {
		return 0
	}
	return c.buffered[0].Round
}

// CountMissing returns the number of pending records that have not arrived.
func (c *Cursor) CountMissing() uint64 {
	return c.CountPending() - min(c.CountBuffered(), c.CountPending())
}

// CountProcessed returns the number of pending records with which ProcessAhead has finished.
func (c *Cursor) CountProcessed() (count uint64) {
	for _, held := range c.buffered {
		if held.Body == nil {
			count++
		}
	}
	return min(count, c.CountPending())
}

// TakeUnstoredRecords returns the buffered records up to lastRound that are new, or have changed, since the last call.
func (c *Cursor) TakeUnstoredRecords(lastRound uint64) (records []*onion.Record) {
	for _, held := range c.buffered {
		if !held.isClean && (held.Round <= lastRound || held.isStored || held.Body == nil) {
			held.isStored, held.isClean, records = true, true, append(records, &held.Record)
		}
	}
	return records
}

// TakeDroppedIndexes returns the indexes of the results of TakeUnstoredRecords that have left the buffer since the last call.
func (c *Cursor) TakeDroppedIndexes() (indexes []uint64) {
	indexes, c.droppedIndexes = c.droppedIndexes, nil
	return indexes
}

// RestoreRecords gives a loaded Cursor the records that TakeUnstoredRecords has returned, and that were not dropped.
func (c *Cursor) RestoreRecords(records []*onion.Record) {
	for _, record := range records {
		c.bufferRecord(&bufferedRecord{Record: *record, isStored: true, isClean: true})
	}
}
