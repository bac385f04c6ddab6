package entry_test

import (
	"testing"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestSuspensionReachesEveryShardWithinThreeRounds(t *testing.T) {
	cluster := startCluster(t, 2, time.Second)
	admin, err := modclient.New(modclient.NewCredential(cluster.Store, modclient.DeriveAdminToken(cluster.IdentityKeys[directory.Moderation])))
	testutil.RequireNoError(t, err)
	defer admin.Close()
	invite, err := admin.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{UseLimit: 2})
	testutil.RequireNoError(t, err)

	for _, shard := range cluster.Store.Topology(directory.Entry).Shards {
		member := newMember(t, cluster, shard.Number)
		_, err := session.Join(t.Context(), session.NewShared(), invite.Code, member.key)
		testutil.RequireNoError(t, err)
		var links []*testLink
		for _, nodeName := range shard.Replicas {
			links = append(links, member.connectNode(nodeName))
		}
		links[0].deliverWrite()

		start := time.Now()
		_, err = admin.TakeAction(t.Context(), &hushpb.TakeActionRequest{Action: hushpb.Action_ACTION_SUSPEND, Member: franking.FormatFingerprint(member.getPublicKey())})
		testutil.RequireNoError(t, err)
		for _, link := range links {
			link.expectRefusal(0, hushpb.Refusal_REASON_SUSPENDED)
		}
		delay := time.Since(start)
		if t.Logf("shard %d: %v", shard.Number, delay); delay > 3*cluster.Network.RoundInterval {
			t.Errorf("the suspension reached shard %d after %v, expected at most 3 rounds", shard.Number, delay)
		}
	}
}
