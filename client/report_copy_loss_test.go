package client

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

func TestReportsCopyIsRepeatedOnlyIfABriefGapErasedIt(t *testing.T) {
	t.Parallel()
	s, alice, bob, id := newFilePair(t)
	photo := generatePhoto(1)
	sent := alice.sendFile(id, photo, "")
	s.expectFile(bob, sent, photo)
	testutil.RequireValue(bob.SubmitReport(sent.ID, CategoryThreat))
	testutil.PanicOnError(bob.DeleteConversation(id))
	s.verifyReport(bob, sent)
	for _, isLost := range []bool{true, false} {
		backupRound := s.round
		s.round++
		expectEqual(t, "the replacement of a cover upload", s.sendCoverUpload(bob), true)
		if isLost {
			s.rollBackServers(backupRound)
		}
		s.skipTime(4 * time.Second)
		s.runFor(time.Minute)
		expectEqual(t, "the copy's state", bob.getCopyState(sent), map[bool]CopyState{true: CopyWaiting, false: CopyUploaded}[isLost])
	}
	s.expectCopy(photo.Preview, photo.Data)
}
