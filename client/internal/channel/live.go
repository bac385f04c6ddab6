package channel

import "hushmarket.example/hush/onion"

// AddLiveRecord takes and retains a record that was not requested by its index, with the size of the mailbox after
// its round. Unlike FinishRead, it never skips an index. The cursor has had the hints up to indexedRound.
func (c *Cursor) AddLiveRecord(record onion.Record, recordCount, indexedRound uint64) {
	if record.Round > c.CountRound {
		c.lowerOldestRound(min(indexedRound+1, record.Round))
		c.setRecordCount(recordCount, record.Round)
	}
	switch held := c.findBuffered(record.Index); {
	case record.Index < c.NextIndex || record.Index >= c.RecordCount:
	case held != nil && held.Round == record.Round && held.WriteID == record.WriteID:
		held.isLive = true
	case held != nil:
		*held = bufferedRecord{Record: record, isLive: true, isStored: held.isStored}
	case len(c.buffered) < MaxBufferedCount || record.Index == c.NextIndex:
		c.bufferRecord(&bufferedRecord{Record: record, isLive: true})
	}
	c.raiseOldestRound(0)
}

// IsNextRecordLive reports whether the record that PeekRecord returns came from AddLiveRecord.
func (c *Cursor) IsNextRecordLive() bool {
	next := c.findBuffered(c.NextIndex)
	return next != nil && next.isLive
}
