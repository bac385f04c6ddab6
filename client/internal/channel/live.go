package channel

import (
	"slices"

	"hushmarket.example/hush/onion"
)

// maxLiveBufferCount bounds the records that wait behind a gap. The mix reads those that are dropped.
const maxLiveBufferCount = 256

// AddLiveRecord takes and retains a record that was not requested by its index, with the size of the mailbox after
// its round. Unlike FinishRead, it never skips an index. The cursor has had the hints up to indexedRound.
func (c *Cursor) AddLiveRecord(record onion.Record, recordCount, indexedRound uint64) {
	if record.Round > c.CountRound {
		c.lowerOldestRound(min(indexedRound+1, record.Round))
		c.setRecordCount(recordCount, record.Round)
	}
	position := slices.IndexFunc(c.buffered, func(held *bufferedRecord) bool { return held.Index == record.Index })
	switch {
	case record.Index < c.NextIndex || record.Index >= c.RecordCount:
	case position >= 0:
		c.buffered[position] = &bufferedRecord{record, true}
	case len(c.buffered) < maxLiveBufferCount || record.Index == c.NextIndex:
		c.buffered = append(c.buffered, &bufferedRecord{record, true})
	}
	c.raiseOldestRound(0)
}

// IsNextRecordLive reports whether the record that PeekRecord returns came from AddLiveRecord.
func (c *Cursor) IsNextRecordLive() bool {
	return slices.ContainsFunc(c.buffered, func(held *bufferedRecord) bool { return held.Index == c.NextIndex && held.isLive })
}
