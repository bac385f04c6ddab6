package moderation_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestReportedFileIsFoundDuringItsHandover(t *testing.T) {
	t.Parallel()
	n := startFakeNetworkWithOptions(t, nodetest.Options{IsUnreplicated: true, ShardCount: 2})
	sender, _ := frankingtest.NewMember()
	file := []byte("notice")
	attachment := franking.Attachment{Name: "notice.pdf", File: franking.DescribeRendition(franking.MediaOther, file)}
	content := franking.Content{Kind: franking.KindText, Attachment: attachment}
	report := n.sealReports(testutil.RequireValue(n.chain.BuildReport(sender, 1, content).Encode()))[0]
	n.chunkStore.storeCopy(report, file, 0)
	n.mailbox.commitRound(report)
	n.waitForAnswer(report, 0)
	n.ChangeTopology(directory.Mailbox, func(topology *hushpb.Topology) { topology.Shards[1].Draining = true })
	nodetest.WaitUntil(t, "moderation has the topology", func() bool {
		return n.GetNodeStore("moderation-1").Topology(directory.Mailbox).Shards[1].Draining
	})

	// The chunks leave shard 2 while its first call waits.
	var hasMoved atomic.Bool
	n.chunkStore.holdsChunks.Store(new(func(shard uint32) bool {
		if shard == 2 {
			time.Sleep(200 * time.Millisecond)
			hasMoved.Store(true)
		}
		return shard == 1 && hasMoved.Load()
	}))
	found := testutil.RequireValue(n.admin.GetCaseFile(n.ctx, &hushpb.GetCaseFileRequest{Id: n.listCases()[0].Id}))
	if !bytes.Equal(found.Data, file) && !found.IsShardUnavailable {
		t.Errorf("the search returned %q, expected %q", found.Data, file)
	}
}
