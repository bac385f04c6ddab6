package session

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestReconnectionAfterASuspensionStartsACatchUp(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	session, handler := entry.startMember(0, fillRead)
	waitForState(t, handler, StateOnline)
	link := receiveRealSubmission(t, entry).link

	// The state of a session that was last online at the network's start, and has seen no time pass since.
	session.mutex.Lock()
	session.feed.lastDecidedRound, session.feed.nextIndexRound = 1, 2
	session.schedule.catchUpRoundsLeft, session.schedule.catchUp = 0, catchUp{}
	session.status.sync = syncTracker{decidedRound: 1, targetRound: 1, signedRound: 1}
	session.status.updateStatus(func(status *Status) { status.SyncRound, status.IsCatchingUp = 1, false })
	session.mutex.Unlock()
	for testutil.ReceiveValue(t, handler.Statuses).SyncRound != 1 {
	}
	link.Close()

	status := testutil.ReceiveValue(t, handler.Statuses)
	for status.SyncRound == 1 {
		status = testutil.ReceiveValue(t, handler.Statuses)
	}
	if status.State != StateOnline || !status.IsCatchingUp {
		t.Errorf("the status is %+v, expected an online session that is catching up", status)
	}
}
