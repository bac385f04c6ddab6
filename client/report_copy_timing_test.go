package client

import (
	"fmt"
	"testing"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func TestReportAndItsCopyAreWrittenFarApart(t *testing.T) {
	const minRoundDistance = 10
	s, alice, bob, id := newContactPair(t)
	bob.takeBackup()
	var copyRound uint64
	s.alterSlot = func(_ *member, slot *session.Slot) {
		if slot.Operation.Kind == onion.OperationWrite && slot.Operation.Bucket == onion.BucketNone {
			copyRound = bob.env.Clock.GetCurrentRound()
		}
	}
	reportRound := s.reportThreat(alice, bob, id).round
	var err error
	if copyRound != 0 && copyRound < reportRound+minRoundDistance {
		err = fmt.Errorf("the report was written in round %d, and its copy in round %d", reportRound, copyRound)
	}
	testutil.ExpectFailure(t, "the mailbox operator can pair a report with its copy", err)
}
