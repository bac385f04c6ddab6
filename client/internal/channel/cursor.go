package channel

import (
	"slices"

	"hushmarket.example/hush/onion"
)

const (
	// maxHintCount bounds Cursor.HintRounds. The next reply's record count accounts for dropped hints.
	maxHintCount = 256
	// readWindow bounds how far past Cursor.NextIndex a read of StartRead may start.
	// It covers three waves of a catch-up, which can be in flight together.
	readWindow = 384
	// After an accepted loss, a shard skips a multiple of indexGapUnit indexes. Cursor.NextIndex may have passed
	// the remaining records by up to maxLostRecordCount.
	indexGapUnit       = 1 << 24
	maxLostRecordCount = 1 << 20
)

// Cursor decides which records of one mailbox to read, and yields each once, in the mailbox's order,
// whichever replies are lost or reordered. The exported fields are its durable state.
type Cursor struct {
	Period Period
	// NextIndex is the index of the first record that has not been consumed.
	NextIndex uint64
	// RecordCount is the size of the mailbox after CountRound, the newest round with a reply.
	RecordCount, CountRound uint64
	// HintRounds is ascending, and holds a round after CountRound for each expected further record.
	HintRounds []uint64
	// OldestRound is a lower bound on the round of record NextIndex, while CountPending is not 0.
	OldestRound uint64
	// RereadRound is set by Rewind, and by a RecordCount below NextIndex.
	// The caller passes it to SkipRecords for each record of an earlier round.
	RereadRound uint64 `cbor:",omitzero"`
	// ProbeRound is the last argument of AddProbe. Until CountRound reaches it, the number of further records is unknown.
	ProbeRound uint64 `cbor:",omitzero"`
	// ExpiryRound, if not 0, is a first live round. The caller has accounted for the expiry of the pending records before it.
	ExpiryRound uint64 `cbor:",omitzero"`

	// inFlight holds the unfinished reads.
	inFlight []Read
	// buffered holds the records that await their turn, ascending. droppedIndexes is the next result of TakeDroppedIndexes.
	buffered       []*bufferedRecord
	droppedIndexes []uint64
	// followsPartialRead is true if StartNewestRead last asked for fewer missing records than a page holds.
	followsPartialRead bool
	skip               skipSearch
	// gapIndex, if above NextIndex, is the lowest index that is known to have no record. Reads end there until
	// NextIndex reaches it: their records would be outside readWindow, so they would repeat without end.
	gapIndex uint64
}

// CountPending returns the number of records that are expected and not consumed. Across an index gap it is a
// positive estimate, so that callers do not take the channel for a flooded one.
func (c *Cursor) CountPending() uint64 {
	count := max(c.RecordCount, c.NextIndex) - c.NextIndex
	if c.spansIndexGap() {
		count = max((count+maxLostRecordCount)%indexGapUnit, maxLostRecordCount+1) - maxLostRecordCount
	}
	return count + uint64(len(c.HintRounds))
}

func (c *Cursor) spansIndexGap() bool {
	return max(c.RecordCount, c.NextIndex)-c.NextIndex >= indexGapUnit-maxLostRecordCount
}

// AddHint records that round probably stored a record. A false hint costs one read.
func (c *Cursor) AddHint(round uint64) { c.expectRecord(round, round) }

// AddProbe records that the rounds from firstRound to lastRound may have stored any number of records. Learning it costs one read.
func (c *Cursor) AddProbe(firstRound, lastRound uint64) {
	if lastRound > c.CountRound {
		c.ProbeRound = max(c.ProbeRound, lastRound)
	}
	if count := len(c.HintRounds); count > 0 {
		c.HintRounds[count-1] = max(c.HintRounds[count-1], lastRound)
		c.OldestRound = min(c.OldestRound, max(firstRound, c.CountRound+1))
		return
	}
	c.expectRecord(firstRound, lastRound)
}

func (c *Cursor) expectRecord(firstRound, lastRound uint64) {
	if lastRound <= c.CountRound {
		return
	}
	c.lowerOldestRound(firstRound)
	position, _ := slices.BinarySearch(c.HintRounds, lastRound)
	c.HintRounds = slices.Insert(c.HintRounds, position, lastRound)
	c.HintRounds = c.HintRounds[max(len(c.HintRounds)-maxHintCount, 0):]
}

// lowerOldestRound precedes the addition of a pending record, from firstRound or later.
func (c *Cursor) lowerOldestRound(firstRound uint64) {
	if firstRound = max(firstRound, c.CountRound+1); c.CountPending() == 0 || firstRound < c.OldestRound {
		c.OldestRound = firstRound
	}
}

func (c *Cursor) setRecordCount(recordCount, round uint64) {
	if 0 < recordCount && recordCount < c.NextIndex { // The mailbox has lost records, and new ones reuse their indexes.
		c.lowerOldestRound(0)
		c.NextIndex, c.RereadRound, c.skip = 0, c.OldestRound, skipSearch{}
		c.DropRecords()
	}
	c.dropRecords(c.searchBuffer(recordCount), len(c.buffered))
	c.locatePages(recordCount)
	c.skip.upperIndex = min(c.skip.upperIndex, recordCount) // The search would pass each index of a lost gap with one read.
	c.RecordCount, c.CountRound = recordCount, round
	c.HintRounds = slices.DeleteFunc(c.HintRounds, func(hintRound uint64) bool { return hintRound <= round })
}

// findHintRound returns the round of the hint that stands for a pending index, or 0 if RecordCount includes it.
func (c *Cursor) findHintRound(index uint64) uint64 {
	if firstHinted := max(c.RecordCount, c.NextIndex); index >= firstHinted {
		return c.HintRounds[index-firstHinted]
	}
	return 0
}

// ClaimFunc reports whether a read should fetch the record at index. hintRound is that of its hint, or 0. Nil claims every record.
type ClaimFunc func(index, hintRound uint64) bool

// StartRead returns a read of the oldest missing record that claimRecord accepts, if there is one. FinishRead must follow.
func (c *Cursor) StartRead(recordsPerReply int, claimRecord ClaimFunc) (_ Read, ok bool) {
	if c.isSkipping() {
		if len(c.inFlight) > 0 {
			return Read{}, false
		}
		return c.startIndexRead(c.selectSkipIndex(), 1), true
	}
	end := c.NextIndex + min(c.CountPending(), readWindow)
	if c.gapIndex > c.NextIndex {
		end = min(end, c.gapIndex)
	}
	for index := c.NextIndex; index < end; index++ {
		if c.isMissing(index) && (claimRecord == nil || claimRecord(index, c.findHintRound(index))) {
			return c.startIndexRead(index, uint64(recordsPerReply)), true
		}
	}
	return Read{}, false
}

// isMissing reports whether the record at index has neither arrived nor been requested.
func (c *Cursor) isMissing(index uint64) bool {
	return c.findBuffered(index) == nil &&
		!slices.ContainsFunc(c.inFlight, func(read Read) bool { return index-read.StartIndex < read.endIndex-read.StartIndex })
}

// FinishRead takes the result of read, as of round. Any kind but onion.ResultRecords makes it repeat.
func (c *Cursor) FinishRead(read Read, round uint64, result *onion.Result) {
	if position := slices.IndexFunc(c.inFlight, read.isSameRequest); position >= 0 {
		c.inFlight = slices.Delete(c.inFlight, position, position+1)
	}
	if result.Kind != onion.ResultRecords {
		return
	}
	if round > c.CountRound {
		c.setRecordCount(result.RecordCount, round)
	}
	if !read.IsFromEnd {
		c.applyFirstRetained(read.StartIndex, result)
		c.narrowSkipSearch(read.StartIndex, result.Records)
	}
	for _, record := range result.Records {
		// The comparison with RecordCount also keeps ConsumeRecord from overflowing NextIndex.
		if record.Index < c.NextIndex || record.Index >= min(result.RecordCount, c.RecordCount) || c.findBuffered(record.Index) != nil {
			continue
		}
		if record.Index-c.NextIndex < readWindow+uint64(len(result.Records)) || len(c.buffered) < MaxBufferedCount {
			c.bufferRecord(&bufferedRecord{Record: cloneRecord(record)})
		}
	}
	c.raiseOldestRound(0)
}

// applyFirstRetained takes a read from startIndex. No record lies between that and the first one returned: they
// expired, or the indexes were skipped after a loss.
func (c *Cursor) applyFirstRetained(startIndex uint64, result *onion.Result) {
	firstRetained := result.RecordCount
	for _, record := range result.Records {
		firstRetained = min(firstRetained, record.Index)
	}
	if startIndex <= c.NextIndex {
		c.raiseNextIndex(firstRetained)
	} else if firstRetained > startIndex && (c.gapIndex <= c.NextIndex || startIndex < c.gapIndex) {
		c.gapIndex = startIndex
	}
}

// PeekRecord returns record NextIndex, or nil if it has not arrived. After ProcessAhead, its Body may be nil.
func (c *Cursor) PeekRecord() *onion.Record {
	if next := c.findBuffered(c.NextIndex); next != nil {
		return &next.Record
	}
	return nil
}

// FindOldestRound is OldestRound, or the round of record NextIndex if that has arrived.
func (c *Cursor) FindOldestRound() uint64 {
	if next := c.PeekRecord(); next != nil {
		return max(c.OldestRound, next.Round)
	}
	return c.OldestRound
}

// HasNewExpiry reports whether a pending record from ExpiryRound on may precede firstLiveRound. A mailbox expires round by round, so
// it is false for intervalRounds after ExpiryRound.
func (c *Cursor) HasNewExpiry(firstLiveRound, intervalRounds uint64) bool {
	return c.FindOldestRound() < firstLiveRound &&
		(c.ExpiryRound == 0 || c.ExpiryRound <= c.Period.LastRound && c.ExpiryRound+intervalRounds < firstLiveRound)
}

// ConsumeRecord advances past the record that PeekRecord returned.
func (c *Cursor) ConsumeRecord() {
	round := c.PeekRecord().Round
	c.raiseNextIndex(c.NextIndex + 1)
	c.raiseOldestRound(round)
}

func (c *Cursor) raiseNextIndex(index uint64) {
	c.NextIndex = max(c.NextIndex, index)
	c.dropRecords(0, c.searchBuffer(c.NextIndex))
}

func (c *Cursor) raiseOldestRound(round uint64) {
	if c.NextIndex >= c.RecordCount {
		round = c.CountRound + 1
	}
	c.OldestRound = max(c.OldestRound, round)
}
