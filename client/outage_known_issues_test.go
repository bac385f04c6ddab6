package client

import (
	"errors"
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

func TestLogEntryFromBeforeAnOutageIsNotAnotherCopy(t *testing.T) {
	testutil.RequireNoError(t, checkLogEntryAfterOutage(t, 28*24*time.Hour))
	testutil.RequireNoError(t, checkLogEntryAfterOutage(t, directory.ReportWindow+24*time.Hour))
}

// checkLogEntryAfterOutage aborts the writes of a profile log entry, and lets the next one commit after duration.
func checkLogEntryAfterOutage(t *testing.T, duration time.Duration) error {
	s, _, bob, id := newContactPair(t)
	bob.takeBackup() // It enables the profile log.
	s.runRounds(20)
	s.chooseFault = func(*member) fault { return faultAborted }
	bob.sendText(id, "text")
	s.runRounds(5)
	s.skipTime(duration)
	s.chooseFault = func(*member) fault { return faultNone }
	s.runRounds(50)
	if bob.hasNoticeKind(NoticeOtherCopy) {
		return errors.New("the only copy of the profile has the notice other_copy")
	}
	return nil
}
