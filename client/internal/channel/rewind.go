package channel

// Rewind takes the news that the mailbox has lost its records from firstLostRound on, whose indexes
// new records reuse. The cursor starts again at index 0, and skips the records that it has consumed.
func (c *Cursor) Rewind(firstLostRound uint64) {
	if c.CountRound < firstLostRound {
		return
	}
	rereadRound := firstLostRound
	if c.CountPending() > 0 {
		rereadRound = min(rereadRound, c.OldestRound)
	}
	c.DropRecords()
	// A reply since the loss may have cancelled the hint of a record below NextIndex, so one read is due.
	// A RecordCount of 0 must not cover the unread records from rereadRound on, or OldestRound would pass them.
	*c = Cursor{
		Period: c.Period, CountRound: max(rereadRound, 1) - 1, HintRounds: append([]uint64{c.CountRound}, c.HintRounds...),
		OldestRound: rereadRound, RereadRound: rereadRound, inFlight: c.inFlight, droppedIndexes: c.droppedIndexes,
	}
}
