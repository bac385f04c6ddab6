package readers

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/onion"
)

// Each version's key follows from the previous change, so a backlog of changes would take a read pass for each. But until a change
// removes a member or alters the admins, the addresses of the later changes are known. Those that the digests list are read at once,
// and each page waits in memory for its version's reader. Nothing is decrypted or applied out of order.

// maxPrefetchCount bounds the pages of one group that are listed at a time.
const maxPrefetchCount = 40

// Prefetch is the read of the first page of a later version's mailbox of changes.
type Prefetch struct {
	Address [onion.AddressSize]byte
	// Result is nil until the page has arrived.
	Result     *onion.Result
	IsInFlight bool
}

// ListPrefetches returns the reads that follow r, the reader of the current version's changes, oldest version first.
func (t *Table) ListPrefetches(r *Reader) []*Prefetch {
	retained := t.Broadcast.retained
	if len(retained) == 0 || len(r.Cursors) == 0 || !r.Cursors[0].HasBacklog() {
		return nil
	}
	if r.prefetchRound == t.LastDigestRound {
		return r.prefetches
	}
	r.prefetchRound, r.prefetches = t.LastDigestRound, nil
	mailbox, firstRound := r.BuildMailbox(channel.Period{}), r.Cursors[0].OldestRound
	for isListed := true; isListed && len(r.prefetches) < maxPrefetchCount; {
		isListed, mailbox.Guard = false, mailbox.DeriveNextGuard()
		for _, index := range retained {
			for round := max(firstRound, index.FirstRound); index.Digest != nil && round <= index.LastRound; round = mailbox.Period.LastRound + 1 {
				mailbox.Period = channel.FindPeriod(t.Network, round, true)
				address := mailbox.DeriveAddress()
				if !index.Digest.Contains(address) {
					continue
				}
				if !isListed { // A later version's change is no older.
					isListed, firstRound = true, round
				}
				if prefetch := t.findPrefetch(address); !slices.Contains(r.prefetches, prefetch) {
					r.prefetches = append(r.prefetches, prefetch)
				}
			}
		}
	}
	return r.prefetches
}

func (t *Table) findPrefetch(address [onion.AddressSize]byte) *Prefetch {
	if t.prefetches == nil {
		t.prefetches = map[[onion.AddressSize]byte]*Prefetch{}
	}
	if t.prefetches[address] == nil {
		t.prefetches[address] = &Prefetch{Address: address}
	}
	return t.prefetches[address]
}

// IsPrefetching reports whether the first page of cursor, which is one of r's, is on its way.
func (t *Table) IsPrefetching(r *Reader, cursor *channel.Cursor) bool {
	if r.Kind != schema.ChannelChange || len(t.prefetches) == 0 {
		return false
	}
	prefetch := t.prefetches[r.BuildMailbox(cursor.Period).DeriveAddress()]
	return prefetch != nil && prefetch.IsInFlight
}

// ApplyPrefetches gives r the pages that were read for it.
func (t *Table) ApplyPrefetches(r *Reader) {
	if r.Kind != schema.ChannelChange || len(t.prefetches) == 0 {
		return
	}
	for _, cursor := range slices.Clone(r.Cursors) {
		if prefetch := t.prefetches[r.BuildMailbox(cursor.Period).DeriveAddress()]; prefetch != nil && prefetch.Result != nil {
			delete(t.prefetches, prefetch.Address)
			t.FinishRead(r, cursor, channel.Read{}, prefetch.Result)
		}
	}
}

// FinishRead takes the result of read, of one of r's cursors.
func (t *Table) FinishRead(r *Reader, cursor *channel.Cursor, read channel.Read, result *onion.Result) {
	round := result.AsOf
	if result.Kind == onion.ResultRecords && round <= cursor.Period.LastRound && AreEarlierPeriodsIndexed(&t.Clock, r, cursor.Period) {
		r.CountRound = max(r.CountRound, round)
	}
	t.UpdateCursor(r, cursor.Period, func(cursor *channel.Cursor) { cursor.FinishRead(read, round, result) })
}
