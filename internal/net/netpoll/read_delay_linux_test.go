package netpoll

import (
	"io"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

func TestReadDelayCoversABusyPollerAndNotAnIdleOne(t *testing.T) {
	const waitTime = 200 * time.Millisecond
	var poller Poller
	socket, peer := transportMode{}.connectPair(t, 1<<20, time.Minute)
	delays := make(chan time.Duration, 1)
	poller.StartServing(socket, func() error {
		size, err := io.Copy(io.Discard, socket)
		if size > 0 {
			delays <- socket.BoundReadDelay(time.Hour)
		}
		return err
	}, func(error) {})

	resume := blockPoller(t, &poller)
	testutil.RequireNoError(t, writeZeros(peer, 1))
	time.Sleep(waitTime)
	if resume(); <-delays < waitTime {
		t.Errorf("the bound is below the %v for which the poller was blocked", waitTime)
	}
	// A busy machine may delay some passes.
	if !testutil.PollUntil(time.Minute, time.Millisecond, func() bool {
		time.Sleep(waitTime)
		testutil.RequireNoError(t, writeZeros(peer, 1))
		return <-delays < waitTime
	}) {
		t.Errorf("the bound includes the %v for which the poller was idle", waitTime)
	}
}
