package chunkstore_test

import (
	"os"
	"testing"
	"time"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role/mailbox/chunkstore"
	"hushmarket.example/hush/internal/testutil"
)

// A node with an empty disk has only its bundle's topology. The shard may have gained replicas since, which hold its chunks.
func TestEmptyNodeCreatesNoChunkStoreFromItsBundle(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nodetest.Options{IsUnreplicated: true})
	nodeName := cluster.ListNodes(directory.Mailbox)[0]
	for _, name := range cluster.ListNodes(directory.Operators...) {
		cluster.StopNode(name) // No peer can then confirm that the topology is current.
	}
	testutil.RequireNoError(t, os.RemoveAll(cluster.GetDataDirectory(nodeName)))
	cluster.StartNode(nodeName)
	isCreated := func() bool {
		return chunkstore.HasMarker(getChunkDirectory(cluster, nodeName)) || len(cluster.GetNode(nodeName).GetStatus().Groups) == 3
	}
	if testutil.PollUntil(5*time.Second, 20*time.Millisecond, isCreated) {
		t.Error("the node has created a chunk store, although its shard's replica is empty and no peer has answered")
	}
}
