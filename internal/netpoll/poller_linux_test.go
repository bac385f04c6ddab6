package netpoll

import (
	"runtime"
	"testing"
)

func TestShardCountFollowsSocketsUpToHalfOfTheCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	var poller Poller
	for step, expected := range []int{1, 2, 2, 2} {
		for range socketsPerShard {
			poller.assignShard()
		}
		if len(poller.shards) != expected {
			t.Fatalf("%d sockets have %d shards, expected %d", (step+1)*socketsPerShard, len(poller.shards), expected)
		}
	}
	for index, shard := range poller.shards {
		if serveCount := shard.serveCount.Load(); serveCount != 2*socketsPerShard {
			t.Errorf("shard %d has serveCount %d, expected %d", index, serveCount, 2*socketsPerShard)
		}
	}
}
