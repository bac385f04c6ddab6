package session

import (
	"context"
	"crypto/ed25519"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/client/liverows"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// A member whose queries can arrive in time gets answers. Another does not connect, because its shares would be wasted.
func TestLiveReadsOverSlowLinks(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for round trips of seconds")
	}
	t.Parallel()
	var checks sync.WaitGroup
	defer checks.Wait()
	for roundTrip, isUsable := range map[time.Duration]bool{1200 * time.Millisecond: true, 2500 * time.Millisecond: false} {
		checks.Go(func() { t.Run(roundTrip.String(), func(t *testing.T) { checkSlowLiveLink(t, roundTrip, isUsable) }) })
	}
}

func checkSlowLiveLink(t *testing.T, roundTrip time.Duration, isUsable bool) {
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true, Parameters: directory.NewDefaultParameters()})
	cluster.WaitReady()
	adminToken := modclient.DeriveAdminToken(cluster.IdentityKeys[directory.Moderation])
	console := testutil.RequireValue(modclient.New(modclient.NewCredential(cluster.Store, adminToken)))
	defer console.Close()
	invitation := testutil.RequireValue(console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{UseLimit: 1}))
	_, memberKey, _ := ed25519.GenerateKey(nil)
	membership := testutil.RequireValue(Join(t.Context(), NewShared(), invitation.Code, memberKey))

	shared, dialCount := NewShared(), new(atomic.Int32)
	shared.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		dialCount.Add(1)
		if err := notify.Sleep(ctx, roundTrip); err != nil {
			return nil, err
		}
		remote, err := net.Dial("tcp", address)
		if err != nil {
			return nil, err
		}
		return testutil.DelayConnection(remote, roundTrip/2), nil
	}
	session, _ := runRecordedSession(t, Config{Shared: shared, Membership: membership, MemberKey: memberKey}, fillNothing)
	nodetest.WaitUntil(t, "the session is online", func() bool { return session.Status().State == StateOnline })
	tracker, sessionDialCount := liverows.NewTracker(session.Store()), dialCount.Load()
	link := session.NewLive(tracker, func([]liverows.Record) {})
	link.SetEnabled(true)
	defer link.SetEnabled(false)

	expectedDialCount := int32(0)
	if isUsable {
		expectedDialCount = 1
		nodetest.WaitUntil(t, "a query is answered", func() bool { return tracker.IsHealthy(0) })
	}
	if testutil.PollUntil(3*roundTrip, 50*time.Millisecond, func() bool { return dialCount.Load()-sessionDialCount > expectedDialCount }) {
		t.Errorf("the member dialed its front more than %d times", expectedDialCount)
	}
}
