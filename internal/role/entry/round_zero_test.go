package entry_test

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestEmptySubmissionsEndOnlyTheirConnection(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, 250*time.Millisecond)
	other, link := newMember(t, cluster, 1).connectNode("hop1-1"), newMember(t, cluster, 1).connectNode("hop1-1")
	other.deliverWrite()
	empty := &hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Submission{Submission: new(hushpb.Submission)}}
	testutil.RequireNoError(t, link.conn.WriteFrame(empty, empty))
	link.expectRefusal(0, hushpb.Refusal_REASON_INVALID)
	other.deliverWrite()
}
