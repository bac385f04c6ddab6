package client

import (
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/component/resends"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

func TestFilesCopiedDuringARunRecoverTheNextText(t *testing.T) {
	for _, earlierCount := range []int{0, 1} {
		t.Run(fmt.Sprint(earlierCount, " earlier texts"), func(t *testing.T) {
			s, alice, bob, id := newContactPair(t)
			bob.takeBackup()
			s.exchangeTexts(id, "before the copy ", earlierCount, bob)
			s.runRounds(10)
			files := bob.copyItems()
			s.exchangeTexts(id, "after the copy ", 1, bob)
			s.runRounds(2)
			bob.isOffline = true
			bob = s.openFileCopy(files)
			s.runRounds(20)
			s.runUntilIdle()
			expectEqual(t, "notices", bob.formatNotices(), "outdated")
			s.expectSameHistory(id, bob, alice)
		})
	}
}

func TestCrashDuringALeaseRaisesNoNotice(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	bob.takeBackup()
	s.exchangeTexts(id, "text ", 4, bob, alice)
	deleted := bob.sendText(id, "deleted")
	s.runUntil(func() bool { return bob.getState(deleted) == MessageDelivered })
	testutil.PanicOnError(bob.DeleteMessage(deleted.ID))
	expected := bob.listTexts(id)
	s.restartMember(bob)
	s.runRounds(20)
	s.expectTexts(bob, id, expected...)
	expectEqual(t, "notices, gaps and open requests",
		fmt.Sprint(bob.formatNotices(), bob.formatGaps(id), len(bob.resends.ByConversation)), "0")
}

func TestRestoreRecoversTextsFromBeforeTheAcceptance(t *testing.T) {
	for _, isRequestRead := range []bool{true, false} {
		t.Run(fmt.Sprint("request read=", isRequestRead), func(t *testing.T) {
			s := newSimulation(t)
			owner, requester := s.addMember("Owner"), s.addMember("Requester")
			id := testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", "")).ID
			owner.isOffline = !isRequestRead
			texts := s.exchangeTexts(id, "text ", 1, requester)
			s.skipDaysWithExpiry(3)
			s.deliverIndexes(owner)
			backup := owner.takeBackup()
			owner.isOffline = false
			s.acceptRequests(owner)
			s.expectTexts(owner, id, texts...)
			owner = s.replaceProfile(owner, backup)
			s.runRounds(20)
			s.expectTexts(owner, id, texts...)
		})
	}
}

func TestRestoreRecoversMoreUnreadableTextsThanItStores(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	backup := bob.takeBackup()
	expected := s.exchangeTexts(id, "ratchet step ", 4, bob, alice)
	for batch := range 2 {
		expected = append(expected, s.exchangeTexts(id, fmt.Sprint("batch ", batch, " "), 8, alice)...)
		s.skipTime(time.Hour)
	}
	bob.isOffline = true
	bob = s.restoreItems(backup)
	for _, m := range []*member{alice, bob} { // Envelopes without a text leave room for 5 heads.
		m.slotCount = 16
		testutil.PanicOnError(m.updateContact(id, func(conversation *schema.Conversation) error {
			for index := range uint64(resends.MaxUnreadableCount - 5) {
				envelope := &schema.ReceivedEnvelope{
					ID: schema.DeriveID(schema.EncodeUint64(index)), Head: schema.Head{Round: s.round}, CompletionRound: s.round,
				}
				if m == alice {
					m.composer.MarkEmptyEnvelope(conversation, envelope.ID)
				} else {
					m.resends.RecordUnreadable(conversation, envelope)
				}
			}
			return nil
		}))
	}
	s.runUntil(func() bool { return len(bob.listTexts(id)) == len(expected) && len(bob.resends.ByConversation) == 0 })
	s.expectTexts(bob, id, expected...)
	expectEqual(t, "notices", bob.formatNotices(), "restored")
}

func TestCopiedFilesLearnOfATextRightAfterARestoreOfTheServers(t *testing.T) {
	t.Parallel()
	const a, b = 0, 1
	runOne, runTwo := modelAction{kind: "run"}, modelAction{kind: "run", parameter: 2}
	for range 20 { // The order of the text and the log entry depends on the client's random choices.
		testutil.RequireNoError(t, checkModelSchedule([]modelAction{
			{"restoreFiles", b, a, 0}, runOne, runOne, runTwo, runOne, runOne, {"copyProfile", b, a, 1}, {kind: "copyServers"}, runOne,
			{"send", b, a, 0}, {kind: "rollBackServers"}, runOne, {"restoreFiles", b, a, 0},
		}, false))
	}
}
