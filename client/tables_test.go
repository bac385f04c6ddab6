package client

import (
	"testing"

	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/testutil"
)

func TestSweepDeletesOnlyExpiredTransients(t *testing.T) {
	s := newSimulation(t)
	m, expiredID, liveID := s.addMember("Member"), generateIdentifier(), generateIdentifier()
	testutil.PanicOnError(m.runTransaction(func() error {
		putTransient(m.Client, tableReceived.buildKey(expiredID[:]), s.round, true)
		putTransient(m.Client, tableReceived.buildKey(liveID[:]), s.round+1, true)
		m.progress.IndexRound = s.round + 1 + s.network.CountRounds(directory.ReportWindow)
		m.sweepTransients()
		return nil
	}))
	expectEqual(t, "presence of the expired value", m.isReceived(expiredID), false)
	expectEqual(t, "presence of the live value", m.isReceived(liveID), true)
}
