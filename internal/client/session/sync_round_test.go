package session

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// The fake entry's newest decision is 50 rounds old, as is that of a replica that returns from a partition.
func TestSyncRoundPrecedesTheOpenRoundOfAnOutdatedReplica(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	openRound := entry.network.RoundAt(time.Now())
	_, handler := entry.startMember(0, fillRead)
	status := testutil.ReceiveValue(t, handler.Statuses)
	for status.State != StateOnline {
		status = testutil.ReceiveValue(t, handler.Statuses)
	}
	decision := entry.signDocument(directory.Mailbox, &hushpb.Decision{Round: openRound, PreviousRound: openRound - 1, Committed: true})
	receiveRealSubmission(t, entry).link.sendFrame(&hushpb.ServerFrame{Decisions: []*hushpb.Signed{decision}})
	for status.SyncRound < openRound-1 {
		status = testutil.ReceiveValue(t, handler.Statuses)
	}
}

func TestSyncRoundFollowsTheSignedRoundsToItsTarget(t *testing.T) {
	tracker := syncTracker{decidedRound: 100, signedRound: 100}
	tracker.recordOpenRound(151)
	for round := uint64(100); round < 200; round++ {
		tracker.recordSignedRound(round)
		if syncRound := tracker.getSyncRound(); (syncRound > round) != (round < 150) || syncRound > round+maxSyncLead {
			t.Fatalf("SyncRound is %d at signed round %d, expected one just ahead of it until round 150", syncRound, round)
		}
	}
}

func TestSyncRoundDoesNotRestOnOneClock(t *testing.T) {
	for name, test := range map[string]struct {
		firstRound uint64
		correct    func(*syncTracker, uint64)
	}{
		"fast clock, then a receipt":  {1 << 40, (*syncTracker).recordReceipt},
		"fast clock, then a failover": {1 << 40, (*syncTracker).recordOpenRound},
		"slow clock, then a failover": {1, (*syncTracker).recordOpenRound},
	} {
		tracker := syncTracker{decidedRound: 100, signedRound: 100}
		tracker.recordOpenRound(test.firstRound)
		test.correct(&tracker, 103)
		tracker.recordReceipt(110)
		tracker.recordOpenRound(500)
		if tracker.recordSignedRound(1000); tracker.getSyncRound() != 102 {
			t.Errorf("%s: SyncRound is %d, expected 102", name, tracker.getSyncRound())
		}
	}
}
