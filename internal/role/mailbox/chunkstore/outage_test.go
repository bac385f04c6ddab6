package chunkstore_test

import (
	"errors"
	"os"
	"testing"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/rendition"
	"hushmarket.example/hush/internal/testutil"
)

// The entry learns of the repair from empty rounds, so the member sends no chunk until then.
func TestUploadWaitsForTheStoreWithoutSendingChunks(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nodetest.Options{IsUnreplicated: true})
	member := joinCluster(t, cluster)
	member.sendFile(100)
	// The store cannot start, because its directory is a file.
	cluster.StopNode("mailbox-1")
	path := getChunkDirectory(cluster, "mailbox-1")
	testutil.RequireNoError(t, errors.Join(os.Rename(path, path+".moved"), os.WriteFile(path, nil, 0o600)))
	cluster.StartNode("mailbox-1")
	member.sendMessage()

	result := make(chan error, 1)
	go func() {
		_, err := member.UploadChunks(member.ctx, session.Upload{Operations: rendition.ListCoverSlots(0)})
		result <- err
	}()
	getMetric := func(name string) float64 { return cluster.GetMetric("hop1-1", "hush_upload_lane_"+name+"_total", "") }
	nodetest.WaitUntil(t, "the upload has a problem", func() bool {
		problem, _ := member.WatchUploadProblem()
		return problem == session.UploadProblemUnavailable && getMetric("failed_rounds") >= 2
	})
	onionCount, failedCount := getMetric("onions"), getMetric("failed_rounds")
	nodetest.WaitUntil(t, "further rounds fail", func() bool { return getMetric("failed_rounds") >= failedCount+2 })
	if count := getMetric("onions"); count != onionCount {
		t.Errorf("the entry has sealed %v onions, expected %v as before those rounds", count, onionCount)
	}

	cluster.StopNode("mailbox-1")
	testutil.RequireNoError(t, errors.Join(os.Remove(path), os.Rename(path+".moved", path)))
	cluster.StartNode("mailbox-1")
	testutil.RequireNoError(t, testutil.ReceiveValue(t, result))
}
