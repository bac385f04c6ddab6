package session

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// The member must use its first connection, and its submissions must arrive while the entry would hold them.
func TestSlowLinkSubmitsOnItsFirstConnection(t *testing.T) {
	t.Parallel()
	roundTrips := []time.Duration{100 * time.Millisecond, time.Second, 3 * time.Second, 5 * time.Second}
	if testing.Short() {
		roundTrips = roundTrips[:2]
	}
	var checks sync.WaitGroup
	defer checks.Wait()
	for _, roundTrip := range roundTrips {
		checks.Go(func() { t.Run(roundTrip.String(), func(t *testing.T) { checkSlowLink(t, roundTrip) }) })
	}
}

func checkSlowLink(t *testing.T, roundTrip time.Duration) {
	entry, shared, dialedAddresses := startFakeEntry(t), NewShared(), make(chan string, 1024)
	shared.maxStandbyDelay = time.Hour
	shared.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		dialedAddresses <- address
		if err := notify.Sleep(ctx, roundTrip); err != nil {
			return nil, err
		}
		remote, err := net.Dial("tcp", address)
		if err != nil {
			return nil, err
		}
		return testutil.DelayConnection(remote, roundTrip/2), nil
	}
	runRecordedSession(t, entry.configureMember(shared, 0), fillNothing)
	var leads []time.Duration
	for range 5 {
		next := testutil.ReceiveValue(t, entry.submissions)
		leads = append(leads, time.Until(entry.network.CloseTime(next.message.Round)))
		next.link.sendFrame(&hushpb.ServerFrame{Receipt: entry.signReceipt(next.link.memberKey, next.message)})
	}
	if maxLead := time.Second + entry.network.RoundInterval; slices.Max(leads) > maxLead || slices.Max(leads) < 0 {
		t.Errorf("the submissions arrived %v before their close, expected 0 to %v", leads, maxLead)
	}
	if dialCount := len(dialedAddresses); dialCount > 3 {
		t.Errorf("the member dialed %d times, expected each of 3 replicas at most once", dialCount)
	}
}
