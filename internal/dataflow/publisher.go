package dataflow

import (
	"slices"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// The stages of live reads. They branch off the forward pass at the mailbox tier.
const (
	Rows     = hushpb.Stage_STAGE_ROWS
	Segments = hushpb.Stage_STAGE_SEGMENTS
)

// Numbers fixed by the protocol.
const (
	// BroadcastPublisher is the Segments partition of the broadcast segment. The later partitions have ranges of buckets.
	BroadcastPublisher = 0
	// partitionsPerPublisher scales the publishers with the chain. maxBucketPublisherCount bounds the streams that
	// leave a shard, so that their total is linear in the number of shards.
	partitionsPerPublisher  = 4
	maxBucketPublisherCount = 16
)

// CountPublishers returns the number of a round's Segments tasks, and of the parts of each Rows task.
func CountPublishers(plan *hushpb.RoundPlan) uint32 {
	return 1 + min((plan.PartitionCount+partitionsPerPublisher-1)/partitionsPerPublisher, maxBucketPublisherCount)
}

// FindPublisher returns the Segments partition of a bucket below 1<<bucketBits.
func FindPublisher(plan *hushpb.RoundPlan, bucketBits, bucket uint32) uint32 {
	return 1 + bucket*(CountPublishers(plan)-1)>>bucketBits
}

// FindPublisherBuckets is the inverse of FindPublisher. The range [first, end) may be empty.
func FindPublisherBuckets(plan *hushpb.RoundPlan, bucketBits, publisher uint32) (first, end uint32) {
	count := CountPublishers(plan) - 1
	return ((publisher-1)<<bucketBits + count - 1) / count, (publisher<<bucketBits + count - 1) / count
}

// listPublisherNodes returns the nodes that can run a Segments task. The order is the same in every round, so
// connections stay in use. It begins with each shard's last replica, because the first starts as its leader.
func listPublisherNodes(topology *directory.Topology, publisher uint32) []string {
	var nodeNames []string
	for offset, hasMore := 1, true; hasMore; offset++ {
		hasMore = false
		for _, shard := range topology.GetShards() {
			if index := len(shard.Replicas) - offset; index >= 0 && !shard.Draining {
				if hasMore = true; !slices.Contains(nodeNames, shard.Replicas[index]) {
					nodeNames = append(nodeNames, shard.Replicas[index])
				}
			}
		}
	}
	return transport.RotateNodes(nodeNames, int(publisher))[:min(len(nodeNames), maxCandidateCount)]
}
