package mailbox_test

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/internal/dataflow/segments"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// publishedRound is what the entry fetched for a round.
type publishedRound struct {
	// segments is in the order of the round's indexes: by bucket, and then the broadcast segment.
	segments    []*hushpb.LiveSegment
	arrivalTime time.Time
}

// startSegmentFetch fetches all of a round's segments as the entry does. The returned function waits for them.
func (h *harness) startSegmentFetch(plan *hushpb.RoundPlan) func() (publishedRound, error) {
	engine := h.chain.getEnvironment(directory.Entry).Dataflow
	wait := sync.OnceValues(func() (publishedRound, error) {
		ctx, cancel := context.WithTimeout(h.ctx, time.Minute)
		defer cancel()
		var fetchers errgroup.Group
		var broadcast *hushpb.LiveSegment
		fetchers.Go(func() (err error) {
			broadcast, err = segments.FetchBroadcast(ctx, engine, plan)
			return err
		})
		fetched, err := segments.FetchBuckets(ctx, engine, plan, h.bucketBits, 0, 1<<h.bucketBits)
		fetchers.Go(func() error { return err })
		err = fetchers.Wait()
		return publishedRound{append(fetched, broadcast), time.Now()}, err
	})
	go func() { _, _ = wait() }() // The caller of wait gets the error.
	return wait
}

// openRows returns the rows of segment that are for one of addresses, as their readers find and verify them.
func (h *harness) openRows(round uint64, key []byte, segment *hushpb.LiveSegment, addresses [][onion.AddressSize]byte) (rows []live.Row) {
	context := live.RoundContext{Network: h.Network, Round: round, Key: live.RoundKey(key), DirectoryDigest: h.Store.FindNewestDirectory(round).Digest}
	hints, rowSize := slices.Collect(slices.Chunk(segment.Hints, live.HintSize)), live.GetRowSize(h.Layout)
	if !slices.IsSortedFunc(hints, bytes.Compare) {
		h.tb.Fatalf("a segment of round %d is not sorted by hint", round)
	}
	for _, address := range addresses {
		for ordinal := range live.MaxAddressRowCount + 1 {
			hint := live.DeriveHintKey(address).ComputeHint(round, ordinal)
			if index, isFound := slices.BinarySearchFunc(hints, hint[:], bytes.Compare); isFound {
				if row, isValid := context.OpenRow(address, ordinal, slices.Clone(segment.Rows[index*rowSize:][:rowSize])); isValid {
					rows = append(rows, row)
				}
			}
		}
	}
	return rows
}

// checkSegments compares a committed round's segments with the model, with its indexes and with its released key.
func (h *harness) checkSegments(round uint64, published publishedRound, signedIndexes []*hushpb.Signed) {
	h.tb.Helper()
	var addresses [][onion.AddressSize]byte
	for _, operation := range h.committedRounds[round] {
		if !slices.Contains(addresses, operation.Address) {
			addresses = append(addresses, operation.Address)
		}
	}
	for position, segment := range published.segments {
		index, limits := new(hushpb.Index), live.BucketLimits
		testutil.RequireNoError(h.tb, h.Network.Verify(directory.Mailbox, signedIndexes[position], index))
		if index.Bucket == onion.BucketBroadcast {
			limits = live.BroadcastLimits
		}
		rowCount, hintCount := len(segment.Hints)/live.HintSize, len(index.Hints)/onion.HintSize
		if rowCount != min(hintCount, limits.SegmentRowCount) {
			h.tb.Fatalf("round %d, bucket %d: the segment has %d rows, expected the index's %d, or the cap", round, index.Bucket, rowCount, hintCount)
		}
		rows := h.openRows(round, h.roundKeys[round], segment, addresses)
		h.CheckRows(round, rows, func(expected mailboxtest.ExpectedRow) bool {
			return expected.Bucket == index.Bucket && (rowCount == hintCount || slices.ContainsFunc(rows, func(row live.Row) bool {
				return row.Address == expected.Address && row.Ordinal == expected.Ordinal
			}))
		})
	}
	header := published.segments[len(published.segments)-1].Header
	if !bytes.Equal(header.PreviousRoundKey, h.roundKeys[header.PreviousRound]) {
		h.tb.Fatalf("the header of round %d is %v, expected the keys of the decision stream", round, header)
	}
}
