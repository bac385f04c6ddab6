package channel

import "hushmarket.example/hush/onion"

// initialForwardDistance is of the order of a small daily mailbox.
const initialForwardDistance = 8

// skipSearch finds the first record of endRound or later. A mailbox is ordered by round, so the search
// takes a logarithmic number of reads. It starts at the mailbox's end, where that record usually is.
type skipSearch struct {
	// endRound is 0 when no search runs.
	endRound uint64
	// Each record from upperIndex on is of endRound or later, or did not exist when the search started.
	upperIndex uint64
	// forwardDistance is 0 until a read has started at an index without a record. After an accepted loss, a shard
	// skips far more indexes than a mailbox has records, so the search then continues from Cursor.NextIndex.
	forwardDistance uint64
}

// SkipRecords consumes the record that PeekRecord returned, and skips the known records before endRound without
// reading most of them. The search is not durable: after a restart, PeekRecord can return such a record again.
func (c *Cursor) SkipRecords(endRound uint64) {
	c.ConsumeRecord()
	for next := c.PeekRecord(); next != nil; next = c.PeekRecord() {
		if next.Round >= endRound {
			return
		}
		c.ConsumeRecord()
	}
	c.skip = skipSearch{endRound: endRound, upperIndex: c.RecordCount}
}

func (c *Cursor) isSkipping() bool { return c.NextIndex < c.skip.upperIndex }

// selectSkipIndex doubles the distance from the mailbox's end, or from NextIndex, and then bisects.
func (c *Cursor) selectSkipIndex() uint64 {
	upperIndex := c.skip.upperIndex
	if c.skip.forwardDistance != 0 {
		return c.NextIndex + min(c.skip.forwardDistance, (upperIndex-c.NextIndex)/2)
	}
	distance := max(c.RecordCount, upperIndex) - upperIndex + 1
	return upperIndex - min(distance, (upperIndex-c.NextIndex+1)/2)
}

func (c *Cursor) narrowSkipSearch(startIndex uint64, records []onion.Record) {
	if len(records) == 0 || records[0].Round >= c.skip.endRound {
		c.skip.upperIndex = min(c.skip.upperIndex, startIndex) // Indexes need not be consecutive.
	}
	if len(records) > 0 && records[0].Index > startIndex {
		c.skip.forwardDistance = max(c.skip.forwardDistance, initialForwardDistance)
	} else {
		c.skip.forwardDistance = 2 * min(c.skip.forwardDistance, c.skip.upperIndex/2)
	}
	for _, record := range records {
		switch {
		case record.Index >= c.skip.upperIndex:
		case record.Round < c.skip.endRound:
			c.raiseNextIndex(record.Index + 1)
		default:
			c.skip.upperIndex = record.Index
		}
	}
}
