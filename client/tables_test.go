package client

import (
	"strings"
	"testing"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

func TestSweepDeletesOnlyExpiredTransients(t *testing.T) {
	s := newSimulation(t)
	m, expiredID, liveID := s.addMember("Member"), schema.GenerateID(), schema.GenerateID()
	testutil.PanicOnError(m.env.DB.Run(func() error {
		database.PutTransient(&m.env.DB, schema.TableReceived.BuildKey(expiredID[:]), s.round, true)
		database.PutTransient(&m.env.DB, schema.TableReceived.BuildKey(liveID[:]), s.round+1, true)
		m.env.Clock.IndexRound = s.round + 1 + s.network.CountRounds(directory.ReportWindow)
		m.receive.Index.SweepTransients()
		return nil
	}))
	expectEqual(t, "presence of the expired value", m.messages.IsReceived(expiredID), false)
	expectEqual(t, "presence of the live value", m.messages.IsReceived(liveID), true)
}

// Unchanged progress and conversation records are not written again.
func TestSkippedWritesLoseNothingInACrash(t *testing.T) {
	s, sender, recipient, id, _ := newSingleSlotPair(t)
	for _, text := range []string{"first", "second", "third"} {
		sender.sendText(id, text)
	}
	s.runUntil(s.isIdle)
	messages := testutil.RequireValue(recipient.ListMessages(id, Page{}))
	checkAfterCrash := func(err error, expectedTexts string, expectedUnreadCount int) {
		t.Helper()
		testutil.PanicOnError(err)
		expectedProgress := recipient.env.Clock.Progress
		s.restartMember(recipient)
		expectEqual(t, "progress", recipient.env.Clock.Progress, expectedProgress)
		expectEqual(t, "texts", strings.Join(recipient.listTexts(id), " "), expectedTexts)
		expectEqual(t, "unread count", recipient.findConversation(id).UnreadCount, expectedUnreadCount)
	}
	s.runRounds(3)
	checkAfterCrash(recipient.MarkRead(id, messages[0].ID), "first second third", 2)
	checkAfterCrash(recipient.DeleteMessage(messages[0].ID), "second third", 2)
	s.runRounds(3)
	checkAfterCrash(recipient.DeleteMessage(messages[1].ID), "third", 1)
}
