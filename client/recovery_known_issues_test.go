package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

func TestRestoreRecoversAnUnreadTextThatHasDisappearedForItsSender(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	backup := bob.takeBackup()
	s.exchangeTexts(id, "text ", 4, alice, bob)
	s.agreeOnTimer(id, time.Minute, alice, bob)
	s.exchangeTexts(id, "unread ", 1, alice)
	s.skipTime(time.Hour)
	var err error
	if texts := s.replaceProfile(bob, backup).listTexts(id); !slices.Contains(texts, "unread 0") {
		err = fmt.Errorf("the history %q lacks the unread text", texts)
	}
	testutil.ExpectFailure(t, "a restore needs the sender's copy of a text that the backup cannot decrypt", err)
}

func TestCopiedFilesSendNoReplacedDisplayName(t *testing.T) {
	s := newSimulation(t)
	owner, requester := s.addMember("Owner"), s.addMember("Legal")
	files := requester.takeBackup()
	testutil.PanicOnError(requester.SetDisplayName("Pseudonym"))
	s.runUntilIdle()
	requester.isOffline = true
	testutil.RequireValue(s.openFileCopy(files).AddContact(owner.createContactLink().Code, "", ""))
	s.runUntilIdle()
	var err error
	if name := testutil.RequireValue(owner.PreviewReport(s.getOnlyRequest(owner).ID)).Name; name != "Pseudonym" {
		err = fmt.Errorf("the request has the name %q, expected %q", name, "Pseudonym")
	}
	testutil.ExpectFailure(t, "copied files use their own display name until they have read the log", err)
}

func TestSecondRestoreRecoversAReportFromJustAfterTheFirst(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	backup := bob.takeBackup()
	bob = s.replaceProfile(bob, backup)
	for _, probe := range bob.reportCopies.search.Probes { // Their random delays can be this long.
		probe.DueRound = s.round + s.network.CountRounds(30*time.Minute)
	}
	s.reportThreat(alice, bob, id)
	var err error
	if reports := s.finishReportSearch(s.replaceProfile(bob, backup)); len(reports) != 1 {
		err = fmt.Errorf("the profile has %d reports, expected 1", len(reports))
	}
	testutil.ExpectFailure(t, "a second restore loses a report that was made just after the first", err)
}
