package client

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

func (s *simulation) agreeOnTimer(conversationID string, timer time.Duration, members ...*member) {
	for _, m := range members {
		testutil.PanicOnError(m.SetTimer(conversationID, timer))
		s.runUntilIdle()
	}
}

func TestOwnTextExpiresOnlyAfterEarlierRecordsAreRead(t *testing.T) {
	for _, isWithdrawn := range []bool{true, false} {
		s, alice, bob, id := newContactPair(t)
		s.agreeOnTimer(id, time.Minute, alice, bob)
		bob.isOffline = true
		if s.exchangeTexts(id, "backlog ", 40, alice); isWithdrawn {
			s.agreeOnTimer(id, 0, alice)
		}
		bob.isOffline = false
		sent := bob.sendText(id, "text")
		s.runUntil(func() bool { return bob.getState(sent) == MessageDelivered })
		s.skipTime(time.Hour)
		s.restartMember(bob)
		s.runUntilIdle()
		expectEqual(t, "the sender keeps the text", getError(bob.GetMessage(sent.ID)) == nil, isWithdrawn)
	}
}
