package dataflow

import (
	"testing"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

func TestEachBucketHasOnePublisher(t *testing.T) {
	for _, partitionCount := range []uint32{1, 5, 12, 48, directory.MaxPartitionCount} {
		plan := &hushpb.RoundPlan{PartitionCount: partitionCount}
		for bucketBits := range uint32(directory.MaxBucketBits + 1) {
			bucket := uint32(0)
			for publisher := uint32(BroadcastPublisher + 1); publisher < CountPublishers(plan); publisher++ {
				for first, end := FindPublisherBuckets(plan, bucketBits, publisher); bucket < end; bucket++ {
					if actual := FindPublisher(plan, bucketBits, bucket); actual != publisher || bucket < first {
						t.Fatalf("bucket %d has publisher %d, expected %d, whose range is [%d, %d)", bucket, actual, publisher, first, end)
					}
				}
			}
			if bucket != 1<<bucketBits {
				t.Fatalf("the ranges of %d publishers end at bucket %d, expected %d", CountPublishers(plan), bucket, 1<<bucketBits)
			}
		}
	}
}
