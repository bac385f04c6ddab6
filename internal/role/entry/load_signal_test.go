package entry_test

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

func TestOverloadLowersUploadsToTheirFloor(t *testing.T) {
	t.Parallel()
	const writeCapacity, memberCount, slotCount, uploadFloor = 200, 64, 4, 128
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true})
	cluster.WaitReady()
	changeTopology(cluster, func(topology *hushpb.Topology) { topology.RoundCapacity = writeCapacity })
	link := newMember(t, cluster, 1).connectNode("hop1-1")
	getUploadCapacity := func() float64 { return cluster.SumMetric(directory.Entry, "hush_upload_round_capacity", "") }
	nodetest.WaitUntil(t, "an upload round has the whole capacity", func() bool {
		link.submitUntil(hushpb.LaneReplies_OUTCOME_ANSWERED, 1, 0)
		return getUploadCapacity() == writeCapacity
	})
	var others []*testLink
	for range memberCount {
		others = append(others, newMember(t, cluster, 1).connectNode("hop1-1"))
	}
	nodetest.WaitUntil(t, "an upload is answered at the floor while the writes are limited, and one is saved", func() bool {
		link.updateClockOffset()
		// An allowance follows the demand of several consecutive rounds.
		round := link.getCurrentRound() + 1
		for end := round + 8; round < end; round++ {
			for _, other := range others {
				other.sendSubmission(other.buildSubmission(round, slotCount))
			}
			for link.getCurrentRound() < round {
				time.Sleep(cluster.Network.RoundInterval / 10)
			}
		}
		write := link.buildSubmission(round, 1)
		link.sendChunks(round, 1, 0)
		isSaved := link.trySave(write)
		return link.takeChunkReplies(round).Outcome == hushpb.LaneReplies_OUTCOME_ANSWERED && getUploadCapacity() == uploadFloor && isSaved
	})
}
