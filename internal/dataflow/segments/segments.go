// Package segments fetches a round's segments from the mailbox tier, for the entry's live reads.
//
// A fetch blocks until its data exists, so call it as soon as the round's plan is known. It fails with
// codes.Aborted if the round aborted first. docs/live-reads.md describes segments.
package segments

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
)

// maxFetchBucketCount keeps a part of full segments within one frame.
const maxFetchBucketCount = 16

// FetchBuckets returns the segment of each of bucketCount buckets from firstBucket on. bucketBits is that of the plan's directory.
func FetchBuckets(ctx context.Context, engine *dataflow.Engine, plan *hushpb.RoundPlan, bucketBits, firstBucket, bucketCount uint32) ([]*hushpb.LiveSegment, error) {
	segments, endBucket := make([]*hushpb.LiveSegment, bucketCount), firstBucket+bucketCount
	if endBucket > 1<<bucketBits {
		return nil, fmt.Errorf("the bucket range ends at %d, expected at most %d", endBucket, 1<<bucketBits)
	}
	var fetchers errgroup.Group
	for bucket := firstBucket; bucket < endBucket; {
		publisher := dataflow.FindPublisher(plan, bucketBits, bucket)
		first, end := dataflow.FindPublisherBuckets(plan, bucketBits, publisher)
		output, offset := segments[bucket-firstBucket:][:min(end, endBucket, bucket+maxFetchBucketCount)-bucket], bucket-first
		fetchers.Go(func() error { return fetchRange(ctx, engine, plan, publisher, offset, live.BucketLimits, output) })
		bucket += uint32(len(output))
	}
	if err := fetchers.Wait(); err != nil {
		return nil, err
	}
	return segments, nil
}

// FetchBroadcast returns the broadcast segment, which has a header.
func FetchBroadcast(ctx context.Context, engine *dataflow.Engine, plan *hushpb.RoundPlan) (*hushpb.LiveSegment, error) {
	var output [1]*hushpb.LiveSegment
	if err := fetchRange(ctx, engine, plan, dataflow.BroadcastPublisher, 0, live.BroadcastLimits, output[:]); err != nil {
		return nil, err
	}
	if output[0].Header == nil {
		return nil, fmt.Errorf("the broadcast segment of round %d has no header", plan.Round)
	}
	return output[0], nil
}

// fetchRange fills output with a publisher's segments from offset on.
func fetchRange(ctx context.Context, engine *dataflow.Engine, plan *hushpb.RoundPlan, publisher, offset uint32, limits live.Limits, output []*hushpb.LiveSegment) error {
	task := dataflow.Task{Operator: directory.Mailbox, Stage: dataflow.Segments, Partition: publisher}
	part, err := engine.Fetch(ctx, plan, task, &hushpb.Selector{Index: offset, Count: uint32(len(output))})
	if err != nil {
		return err
	}
	if len(part.Elements) != len(output) {
		return fmt.Errorf("publisher %d returned %d segments, expected %d", publisher, len(part.Elements), len(output))
	}
	rowSize := live.GetRowSize(engine.GetNetwork().OnionLayout)
	for index, element := range part.Elements {
		segment, err := hushpb.Unmarshal[hushpb.LiveSegment](element)
		if err != nil {
			return err
		}
		rowCount := len(segment.Rows) / rowSize
		if rowCount > limits.SegmentRowCount || len(segment.Rows) != rowCount*rowSize || len(segment.Hints) != rowCount*live.HintSize {
			return fmt.Errorf("a segment has %d bytes of rows and %d of hints, expected at most %d rows of %d bytes with a hint each",
				len(segment.Rows), len(segment.Hints), limits.SegmentRowCount, rowSize)
		}
		output[index] = segment
	}
	return nil
}
