package session

import (
	"strings"
	"testing"
)

func TestMemberSubmitsNothingToAnEntryOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	entry.isOutdated.Store(true)
	session, handler := entry.startMember(0, fillRead)
	waitForState(t, handler, StateOffline)
	if cause := session.Status().Cause; !strings.Contains(cause, "earlier release") || len(entry.submissions) > 0 {
		t.Errorf("the cause is %q after %d submissions, expected the entry's release and no submission", cause, len(entry.submissions))
	}
	entry.isOutdated.Store(false)
	waitForState(t, handler, StateOnline)
}
