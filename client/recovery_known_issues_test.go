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
