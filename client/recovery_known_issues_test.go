package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

func TestCopiedFilesSendNoTextToANicknamesFormerHolder(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	testutil.PanicOnError(bob.SetLocalName(id, "steward"))
	bob.takeBackup()
	s.runUntilIdle()
	files := bob.copyItems()
	testutil.PanicOnError(bob.SetLocalName(id, "former"))
	s.runUntilIdle()
	bob.isOffline = true
	bob = s.openFileCopy(files)
	bob.sendText(bob.findConversation("steward").ID, "confidential")
	s.runUntilIdle()
	testutil.ExpectFailure(t, "copied files use their own nicknames until they have read the log", alice.compareTexts(id))
}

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
