package session

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"

	"hushmarket.example/hush/internal/notify"
)

var errFailback = errors.New("the member is returning to its home replica")

// startFailback probes the home replica at random times, unless current leads there, and closes current once
// that replica accepts the member. The caller must not change dialer until stop has returned.
//
// Otherwise a recovered replica would stay empty, and each failure would move more members than the last.
func (s *Session) startFailback(ctx context.Context, dialer *dialer, current *connection) (stop func()) {
	if current.address == dialer.homeAddress {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for maxDelay := s.config.Shared.maxFailbackDelay; notify.Sleep(ctx, maxDelay-rand.N(maxDelay*9/10)) == nil; {
			if s.probeHomeReplica(ctx, dialer) {
				current.close(errFailback)
				return
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// probeHomeReplica requires a Welcome, because a replica that refuses members still completes handshakes.
func (s *Session) probeHomeReplica(ctx context.Context, dialer *dialer) (isAccepted bool) {
	ctx, cancel := context.WithTimeout(ctx, ioTimeout)
	defer cancel()
	probe, err := dialer.dialAddress(ctx, dialer.homeAddress)
	if err != nil {
		return false
	}
	defer probe.closeWithContext(ctx)()
	if s.sendHello(probe) != nil {
		return false
	}
	frame, err := probe.readFrame()
	return err == nil && frame.Welcome != nil
}
