package publishing

import (
	"cmp"
	"encoding/binary"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/base/parallel"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
	"hushmarket.example/hush/onion"
)

// Segments is the output of a Segments task: an encoded LiveSegment for each of the publisher's buckets.
type Segments [][]byte

// SelectPart implements dataflow.Output.
func (s Segments) SelectPart(selector *hushpb.Selector) (dataflow.Part, error) {
	first := int64(selector.GetIndex())
	if end := first + int64(selector.GetCount()); end <= int64(len(s)) {
		return dataflow.Part{Elements: s[first:end]}, nil
	}
	return dataflow.Part{}, status.Errorf(codes.InvalidArgument, "index is %d and count is %d, expected a range of the %d segments", first, selector.GetCount(), len(s))
}

// segmentEntry is a write or a dummy.
type segmentEntry struct {
	rank uint64
	hint uint32
	// row is nil for a dummy, and for a write that has none.
	row []byte
}

// BuildSegments returns a publisher's segments, from its part of every shard's Rows task.
func (r Round) BuildSegments(publisher uint32, parts []dataflow.Part) (Segments, error) {
	first, end := uint32(onion.BucketBroadcast), uint32(onion.BucketBroadcast)+1
	if publisher != dataflow.BroadcastPublisher {
		first, end = dataflow.FindPublisherBuckets(r.Opened.Open.Plan, r.Opened.Open.BucketBits, publisher)
	}
	entriesByBucket, rowSize := make([][]segmentEntry, end-first), live.GetRowSize(r.Network.OnionLayout)
	for _, part := range parts {
		for _, element := range part.Elements {
			if len(element) != hintOffset && len(element) != rowOffset+rowSize || binary.BigEndian.Uint32(element)-first >= end-first {
				return nil, status.Errorf(codes.InvalidArgument, "a shard sent a malformed entry, or one that is not for publisher %d", publisher)
			}
			entry, offset := segmentEntry{rank: binary.BigEndian.Uint64(element[rankOffset:])}, binary.BigEndian.Uint32(element)-first
			if len(element) > hintOffset {
				entry.hint, entry.row = binary.BigEndian.Uint32(element[hintOffset:]), element[rowOffset:]
			}
			entriesByBucket[offset] = append(entriesByBucket[offset], entry)
		}
	}
	segments := make(Segments, len(entriesByBucket))
	parallel.RunTasks(len(segments), func(offset int) {
		segments[offset] = hushpb.Marshal(r.buildSegment(first+uint32(offset), entriesByBucket[offset]))
	})
	return segments, nil
}

// buildSegment pads and caps a bucket's entries, which it modifies.
func (r Round) buildSegment(bucket uint32, entries []segmentEntry) *hushpb.LiveSegment {
	open := r.Opened.Open
	noise := controlstate.NewNoise(open, controlstate.NoiseDummyRows, bucket)
	var dummyKey [16]byte
	_, _ = noise.Read(dummyKey[:]) // It never fails.
	for size := controlstate.DerivePadding(r.Network.RoundInterval).ComputeSize(open, bucket, len(entries)); len(entries) < size; {
		entries = append(entries, segmentEntry{rank: noise.Uint64()})
	}
	// Dummies compete with rows, so the chance that a row survives depends only on the noised size.
	if limit := getLimits(bucket).SegmentRowCount; len(entries) > limit {
		slices.SortFunc(entries, func(a, b segmentEntry) int { return cmp.Compare(a.rank, b.rank) })
		entries = entries[:limit]
	}
	for index := range entries {
		if dummyHint := uint32(noise.Uint64()); entries[index].row == nil {
			entries[index].hint = dummyHint
		}
	}
	slices.SortFunc(entries, func(a, b segmentEntry) int { return cmp.Or(cmp.Compare(a.hint, b.hint), cmp.Compare(a.rank, b.rank)) })

	rowSize := live.GetRowSize(r.Network.OnionLayout)
	segment := &hushpb.LiveSegment{Hints: make([]byte, 0, len(entries)*live.HintSize), Rows: make([]byte, len(entries)*rowSize)}
	symmetric.XORKeyStream(dummyKey, [16]byte{}, segment.Rows)
	for index, entry := range entries {
		segment.Hints = binary.BigEndian.AppendUint32(segment.Hints, entry.hint)
		copy(segment.Rows[index*rowSize:], entry.row)
	}
	if bucket == onion.BucketBroadcast {
		keyDigest, previous := r.deriveKey(open.Plan.Round).ComputeDigest(), r.Opened.PreviousDecision
		segment.Header = &hushpb.LiveSegmentHeader{
			RoundKeyDigest: keyDigest[:], PreviousRound: previous.GetRound(), PreviousRoundKey: ReleaseKey(r.Network, r.IdentityKey, previous),
		}
	}
	return segment
}
