package channel

import "slices"

// A backlog is fetched newest first. While a probe leaves the mailbox's size unknown, a read names the k-th newest page, so one
// round can fetch many. Once a reply has stated the size, reads name indexes, counted back from the end in whole pages: further
// writes would shift the k-th page. Neither form names Cursor.NextIndex, which would link a read to the member's previous one.

// Read is a request for one page of a mailbox.
type Read struct {
	// IsFromEnd selects the PageIndex-th newest page, from 0, instead of the records from StartIndex on.
	IsFromEnd bool
	PageIndex uint64
	// The reply is expected to hold the indexes from StartIndex to before endIndex.
	StartIndex, endIndex uint64
	// pageSize is set with IsFromEnd, and is 0 again once locatePages has the mailbox's size.
	pageSize uint64
}

func (r Read) isSameRequest(other Read) bool {
	return r.IsFromEnd == other.IsFromEnd && r.PageIndex == other.PageIndex && (r.IsFromEnd || r.StartIndex == other.StartIndex)
}

// locate sets the expected indexes of a read from the end, in a mailbox of recordCount records.
func (r *Read) locate(recordCount uint64) {
	r.endIndex = recordCount - min(recordCount, r.PageIndex*r.pageSize)
	r.StartIndex = r.endIndex - min(r.endIndex, r.pageSize)
}

// locatePages takes the first size that follows the start of a read from the end.
func (c *Cursor) locatePages(recordCount uint64) {
	for position := range c.inFlight {
		if read := &c.inFlight[position]; read.pageSize != 0 {
			read.locate(recordCount)
			read.pageSize = 0
		}
	}
}

func (c *Cursor) startIndexRead(startIndex, pageSize uint64) Read {
	read := Read{StartIndex: startIndex, endIndex: startIndex + pageSize}
	c.inFlight = append(c.inFlight, read)
	return read
}

func (c *Cursor) startPageRead(pageIndex, pageSize uint64) Read {
	read := Read{IsFromEnd: true, PageIndex: pageIndex, pageSize: pageSize}
	read.locate(c.NextIndex + c.CountPending())
	c.inFlight = append(c.inFlight, read)
	return read
}

// IsSizeUnknown reports whether no reply has followed the last probe.
func (c *Cursor) IsSizeUnknown() bool { return c.ProbeRound > c.CountRound }

// HasBacklog reports whether a pending record may precede the last probe.
func (c *Cursor) HasBacklog() bool { return c.OldestRound <= c.ProbeRound }

// canReadBackward is false if the pending indexes may not all have a record that the caller needs, or the buffer is full.
func (c *Cursor) canReadBackward() bool {
	return !c.isSkipping() && c.RereadRound == 0 && c.gapIndex <= c.NextIndex && !c.spansIndexGap() && len(c.buffered) < MaxBufferedCount
}

// findUnrequestedPage returns the least index of a page that no unfinished read names.
func (c *Cursor) findUnrequestedPage() (pageIndex uint64) {
	for slices.ContainsFunc(c.inFlight, Read{IsFromEnd: true, PageIndex: pageIndex}.isSameRequest) {
		pageIndex++
	}
	return pageIndex
}

// LacksNewestRecord reports whether the last pending record has neither arrived nor been requested.
func (c *Cursor) LacksNewestRecord() bool {
	return c.CountPending() > 0 && c.canReadBackward() && c.isMissing(c.NextIndex+c.CountPending()-1)
}

// StartNewestRead is StartRead for the newest missing record. A reader that gets one page at a time would spend every slot on the one
// or two records that are new since the last. So at most every second read is for part of a page, while a whole one is missing.
func (c *Cursor) StartNewestRead(recordsPerReply int, claimRecord ClaimFunc) (_ Read, ok bool) {
	if !c.canReadBackward() {
		return c.StartRead(recordsPerReply, claimRecord)
	}
	pageSize, endIndex := uint64(recordsPerReply), c.NextIndex+c.CountPending()
	isClaimed := func(index uint64) bool { return claimRecord == nil || claimRecord(index, c.findHintRound(index)) }
	if c.IsSizeUnknown() { // A hint shows that a record exists, but not its index.
		if pageIndex := c.findUnrequestedPage(); pageIndex*pageSize < uint64(len(c.HintRounds)) && isClaimed(endIndex-1-pageIndex*pageSize) {
			return c.startPageRead(pageIndex, pageSize), true
		}
		endIndex -= uint64(len(c.HintRounds))
	}
	minCounts := []uint64{pageSize, 1}
	if !c.followsPartialRead {
		minCounts = minCounts[1:]
	}
	for _, minCount := range minCounts {
		for index := endIndex; index > c.NextIndex; index-- {
			if missingCount := c.countMissingBefore(index, pageSize); missingCount >= minCount && isClaimed(index-1) {
				c.followsPartialRead = missingCount < pageSize
				return c.startIndexRead(index-min(index, pageSize), min(index, pageSize)), true
			}
		}
	}
	return Read{}, false
}

// NewRecords describes the missing records that follow every fetched one.
type NewRecords struct {
	// FirstRound is a lower bound on the round of record FirstIndex.
	FirstIndex, FirstRound, Count uint64
}

// FindNewRecords reports false while the cursor has a backlog, and lacks its end.
func (c *Cursor) FindNewRecords() (_ NewRecords, ok bool) {
	if c.IsSizeUnknown() || !c.canReadBackward() || len(c.buffered) == 0 && c.HasBacklog() {
		return NewRecords{}, false
	}
	startIndex, round, endIndex := c.NextIndex, c.OldestRound, c.NextIndex+c.CountPending()
	if len(c.buffered) > 0 {
		newest := c.buffered[len(c.buffered)-1]
		startIndex, round = newest.Index+1, newest.Round
	}
	count := c.countMissingBefore(endIndex, endIndex-startIndex)
	if count > 0 {
		round = max(round, c.findHintRound(endIndex-count))
	}
	return NewRecords{FirstIndex: endIndex - count, FirstRound: round, Count: count}, true
}

// StartNewRead returns a read from the first result of FindNewRecords on, if there is one. Unlike a page that ends with that
// record, it fetches none again. FinishRead must follow.
func (c *Cursor) StartNewRead(recordsPerReply int) (_ Read, ok bool) {
	if records, _ := c.FindNewRecords(); records.Count > 0 {
		return c.startIndexRead(records.FirstIndex, uint64(recordsPerReply)), true
	}
	return Read{}, false
}

// CountUnrequested returns the number of pending records that have neither arrived nor been requested, up to maxCount.
func (c *Cursor) CountUnrequested(maxCount int) (count int) {
	for index := c.NextIndex; index < c.NextIndex+c.CountPending() && count < maxCount; index++ {
		if c.isMissing(index) {
			count++
		}
	}
	return count
}

// countMissingBefore returns the number of consecutive missing records that end before endIndex, up to maxCount.
func (c *Cursor) countMissingBefore(endIndex, maxCount uint64) (count uint64) {
	for count < min(maxCount, endIndex-c.NextIndex) && c.isMissing(endIndex-count-1) {
		count++
	}
	return count
}

// StartSpareRead returns a read for a slot that would be cover: the next older page of a mailbox whose size is unknown, if
// StartNewestRead has requested its newest page, and the page's index is below maxPageCount. FinishRead must follow.
func (c *Cursor) StartSpareRead(recordsPerReply int, maxPageCount uint64) (_ Read, ok bool) {
	pageIndex := c.findUnrequestedPage()
	if !c.IsSizeUnknown() || !c.canReadBackward() || pageIndex == 0 || pageIndex >= maxPageCount {
		return Read{}, false
	}
	return c.startPageRead(pageIndex, uint64(recordsPerReply)), true
}
