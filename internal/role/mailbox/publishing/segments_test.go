package publishing

import (
	"bytes"
	"compress/flate"
	"crypto/ed25519"
	"slices"
	"testing"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func newTestRound(seed byte) Round {
	network := &directory.Network{RoundInterval: directory.DefaultRoundInterval, OnionLayout: onion.Layout{RecordBodySize: 16, RecordsPerReply: 1, TrailerSize: 8}}
	open := &controlstate.Open{Plan: &hushpb.RoundPlan{Round: 1, PartitionCount: 1}, BucketBits: 2, PaddingLevel: 20, NoiseSeed: slices.Repeat([]byte{seed}, controlstate.NoiseSeedSize)}
	return Round{network, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), &hushpb.OpenedRound{Open: open}}
}

// A dummy that was zero, or that recurred in another bucket or round, would expose the real rows.
func TestDummiesAreIncompressible(t *testing.T) {
	var dummies []byte
	for seed := range byte(2) {
		// These writes have no rows, and exceed the level of bucket 0.
		writes := dataflow.Part{Elements: slices.Repeat([][]byte{make([]byte, hintOffset)}, 30)}
		for _, encoded := range testutil.RequireValue(newTestRound(seed).NewPublisher(1).BuildSegments([]dataflow.Part{writes})) {
			segment := testutil.RequireValue(hushpb.Unmarshal[hushpb.LiveSegment](encoded))
			if hints := slices.Collect(slices.Chunk(segment.Hints, live.HintSize)); len(slices.CompactFunc(hints, bytes.Equal)) != len(hints) {
				t.Errorf("the hints are %x, expected distinct ones", segment.Hints)
			}
			dummies = append(dummies, segment.Rows...)
		}
	}
	var compressed bytes.Buffer
	writer := testutil.RequireValue(flate.NewWriter(&compressed, flate.BestCompression))
	testutil.RequireValue(writer.Write(dummies))
	if testutil.RequireNoError(t, writer.Close()); len(dummies) == 0 || compressed.Len() < len(dummies) {
		t.Errorf("%d bytes of dummies compress to %d, expected no gain", len(dummies), compressed.Len())
	}
}

func FuzzBuildSegments(f *testing.F) {
	round := newTestRound(0)
	rowSize := live.GetRowSize(round.Network.OnionLayout)
	for _, size := range []int{0, hintOffset, rowOffset, rowOffset + rowSize} {
		f.Add(make([]byte, size), uint16(300))
	}
	f.Fuzz(func(t *testing.T, element []byte, count uint16) {
		segments, _ := round.NewPublisher(1).BuildSegments([]dataflow.Part{{Elements: slices.Repeat([][]byte{element}, int(count))}})
		for _, encoded := range segments {
			segment := testutil.RequireValue(hushpb.Unmarshal[hushpb.LiveSegment](encoded))
			if rowCount := len(segment.Hints) / live.HintSize; rowCount < 20 || rowCount > live.BucketLimits.SegmentRowCount || len(segment.Rows) != rowCount*rowSize {
				t.Fatalf("a segment has %d hints and %d bytes of rows, expected a row for each, between the level and the cap", rowCount, len(segment.Rows))
			}
		}
	})
}
