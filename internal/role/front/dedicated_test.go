package front_test

import (
	"slices"
	"testing"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
)

func TestDedicatedNodesCarryAllLiveReadsAndNoRound(t *testing.T) {
	n := startNetworkWithOptions(t, nodetest.Options{ShareWorkerCount: 2, FrontCount: 2}, nil)
	r, _ := n.startConversation(t, 0)
	r.waitForRows(4)
	entry := n.Store.Topology(directory.Entry)
	for _, nodeName := range entry.Shards[0].Replicas {
		if count := n.GetMetric(nodeName, "hush_live_frames_total", ""); count != 0 {
			t.Errorf("shard replica %s has written %v live frames, expected 0", nodeName, count)
		}
	}
	frontName, _ := r.getState()
	n.StopNode(frontName)
	for hop := live.FirstShareHop; hop <= live.LastShareHop; hop++ {
		topology := n.Store.Topology(hop)
		for _, nodeName := range topology.Workers {
			if count := n.GetMetric(nodeName, "hush_live_shares_total", ""); count != 0 {
				t.Errorf("mix worker %s has computed %v shares, expected 0", nodeName, count)
			}
		}
		for _, nodeName := range topology.ShareWorkers {
			if count := n.GetMetric(nodeName, "hush_mix_onions_total", ""); count != 0 {
				t.Errorf("share worker %s has peeled %v onions, expected 0", nodeName, count)
			}
		}
		n.StopNode(topology.ShareWorkers[int(hop)%2])
	}
	r.waitForRows(4)
	r.requireNoGap()
}

func TestDedicatedFrontStartsWhileItsShardIsDown(t *testing.T) {
	n := startNetworkWithOptions(t, nodetest.Options{ShardCount: 2, FrontCount: 5, IsUnreplicated: true}, nil)
	entry := n.Store.Topology(directory.Entry)
	// The first shard shares its node with the control group, without which no front serves.
	frontIndex := slices.IndexFunc(entry.Fronts, func(name string) bool { return entry.AssignShard([]byte(name)).Number == entry.Shards[1].Number })
	frontName, member := entry.Fronts[frontIndex], n.newMember()
	for _, nodeName := range entry.Shards[1].Replicas {
		n.StopNode(nodeName)
	}
	n.StopNode(frontName)
	n.StartNode(frontName)
	nodetest.WaitUntil(t, "the front serves", func() bool {
		link, hello, err := member.dialNode(t.Context(), frontName, true)
		first := new(hushpb.LiveServerFrame)
		return err == nil && link.WriteFrame(&hushpb.LiveClientFrame{Hello: hello}) == nil && link.ReadFrame(first) == nil && first.Refusal == nil
	})
}
