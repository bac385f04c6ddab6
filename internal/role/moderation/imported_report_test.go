package moderation_test

import (
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestImportedReportIsCountedOnce(t *testing.T) {
	t.Parallel()
	const removedShard = 9
	n := startFakeNetwork(t)
	// An original, its copy, and a copy from a shard that was removed before moderation read it.
	reports := n.sealReports(nil, nil, nil)
	reports[1].record.OriginShard, reports[2].record.OriginShard = 1, removedShard
	n.mailbox.commitRound(reports...)
	var count uint64
	nodetest.WaitUntil(t, "the chart counts the round", func() bool {
		n.mailbox.commitRound()
		for _, interval := range testutil.RequireValue(n.admin.GetIntakeChart(n.ctx, &hushpb.GetIntakeChartRequest{})).Intervals {
			count += interval.Counts[franking.VerdictRejected]
		}
		return count > 0
	})
	if count != 2 {
		t.Errorf("the chart counts %d reports, expected 2", count)
	}
}
