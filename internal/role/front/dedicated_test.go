package front_test

import (
	"testing"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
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
