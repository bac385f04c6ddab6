package front_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestDedicatedFrontWaitsOnceForItsUnreachableShard(t *testing.T) {
	// A wait of one call's timeout of 4 s for each suspension would take twice maxDuration.
	const suspensionCount, maxDuration = 8, 16 * time.Second
	n := startNetworkWithOptions(t, nodetest.Options{ShardCount: 2, FrontCount: 5, IsUnreplicated: true}, nil)
	entry := n.Store.Topology(directory.Entry)
	// The first shard shares its node with the control group, without which no front serves.
	frontName := entry.Fronts[slices.IndexFunc(entry.Fronts, func(name string) bool { return entry.AssignShard([]byte(name)) == entry.Shards[1] })]
	admin := testutil.RequireValue(modclient.New(modclient.NewCredential(n.Store, modclient.DeriveAdminToken(n.IdentityKeys[directory.Moderation]))))
	defer admin.Close()
	var start time.Time
	for index := range suspensionCount {
		member := n.newMember()
		waitForAnswer := func(expected hushpb.Refusal_Reason) {
			nodetest.WaitUntil(t, "the front answers "+expected.String(), func() bool {
				link, hello, err := member.dialNode(t.Context(), frontName, true)
				first := new(hushpb.LiveServerFrame)
				return err == nil && link.WriteFrame(&hushpb.LiveClientFrame{Hello: hello}) == nil && link.ReadFrame(first) == nil &&
					first.Refusal.GetReason() == expected
			})
		}
		if waitForAnswer(hushpb.Refusal_REASON_UNSPECIFIED); index == 0 {
			for _, nodeName := range entry.Shards[1].Replicas {
				n.StopNode(nodeName)
			}
			start = time.Now()
		}
		fingerprint := franking.FormatFingerprint([32]byte(member.key[ed25519.SeedSize:]))
		request := &hushpb.TakeActionRequest{Action: hushpb.Action_ACTION_SUSPEND, Member: fingerprint, AllowUnknownMember: true}
		testutil.RequireValue(admin.TakeAction(t.Context(), request))
		waitForAnswer(hushpb.Refusal_REASON_SUSPENDED)
	}
	duration := time.Since(start)
	if t.Logf("%d suspensions took %v", suspensionCount, duration); duration > maxDuration {
		t.Errorf("the suspensions took %v, expected at most %v", duration, maxDuration)
	}
}
