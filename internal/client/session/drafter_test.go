package session

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/client/liverows"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

func TestOnlyALiveMemberWithoutExtraSlotsDelaysReplies(t *testing.T) {
	entry, shared := startFakeEntry(t), NewShared()
	shared.SkipCatchUp(true)
	session, _ := runRecordedSession(t, entry.configureMember(shared, 0), func(uint64) []Slot { return nil })
	nodetest.WaitUntil(t, "the session is online", func() bool { return session.Status().State == StateOnline })
	link := session.NewLive(liverows.NewTracker(session.Store()), func([]liverows.Record) {})
	defer link.SetEnabled(false)
	intervalMs := uint32(entry.network.RoundInterval.Milliseconds())
	waitForSubmission := func(description string, isDelayed bool) {
		t.Helper()
		nodetest.WaitUntil(t, description, func() bool {
			select {
			case next := <-entry.submissions:
				next.link.sendFrame(&hushpb.ServerFrame{Receipt: entry.signReceipt(next.link.memberKey, next.message)})
				if isDelayed {
					return next.message.ReplyDelayMs > intervalMs && next.message.IndexDelayMs > intervalMs
				}
				return next.message.ReplyDelayMs == 0 && next.message.IndexDelayMs < intervalMs
			default:
				return false
			}
		})
	}
	waitForSubmission("a member without a live connection allows no delay", false)
	link.SetEnabled(true)
	waitForSubmission("a live member allows a delay of over one round", true)
	session.Boost(time.Hour)
	waitForSubmission("a boosted member allows no delay", false)
	session.Boost(0)
	waitForSubmission("the delay returns after the boost", true)
	link.SetEnabled(false)
	waitForSubmission("the delay ends with the live connection", false)
}
