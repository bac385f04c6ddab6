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
	bob = s.replaceProfile(bob, backup)
	expectEqual(t, "notices and gaps", bob.formatNotices()+","+bob.formatGaps(id), "restored undecryptable,restored lost")
	var err error
	if texts := bob.listTexts(id); !slices.Contains(texts, "unread 0") {
		err = fmt.Errorf("the history %q lacks the unread text", texts)
	}
	testutil.ExpectFailure(t, "a restore needs the sender's copy of a text that the backup cannot decrypt", err)
}

// A file system snapshot keeps the identity of the files, as the memory store does. See copied_nicknames.txtar for a copy.
func TestOfflineCopiedFilesResolveAMovedNickname(t *testing.T) {
	s, _, bob, id := newContactPair(t)
	testutil.PanicOnError(bob.SetLocalName(id, "steward"))
	files := bob.takeBackup()
	testutil.PanicOnError(bob.SetLocalName(id, "former"))
	s.runUntilIdle()
	var checkErr error
	if _, err := s.openFileCopy(files).FindConversation("steward"); err == nil {
		checkErr = fmt.Errorf("the nickname %q still names its former holder", "steward")
	}
	testutil.ExpectFailure(t, "without a connection, a snapshot of the file system uses its own nicknames", checkErr)
}
