package client

import (
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// announceLosses gives each member an index that announces lossCount losses of all rounds so far.
func (s *simulation) announceLosses(lossCount int) {
	s.round++
	losses := slices.Repeat([]*hushpb.AcceptedLoss{{FirstRound: 1, LastRound: s.round - 1, AnnouncedRound: s.round}}, lossCount)
	for _, m := range s.members {
		testutil.PanicOnError(sessionHandler{m.Client}.HandleIndex(session.Index{
			FirstRound: m.env.Clock.IndexRound + 1, LastRound: s.round, Losses: losses,
		}))
	}
}

func TestUnacknowledgedTextWithLostHintIsWrittenAgain(t *testing.T) {
	s, sender, reader, id := newContactPair(t)
	s.skipTime(time.Hour)
	reader.isOffline, s.chooseFault = true, func(*member) fault { return faultRepliesLost }
	sender.sendText(id, "stored")
	s.runRound()
	s.restartMember(sender)
	s.skipTime(time.Hour)
	s.announceLosses(1)
	reader.isOffline, s.chooseFault = false, nil
	s.runUntilIdle()
	s.expectTexts(reader, id, "stored")
}

func TestOverlappingLossesQueueOneResend(t *testing.T) {
	countResends := func(lossCount int) int {
		s, sender, _, id := newContactPair(t)
		sender.sendText(id, "text")
		s.runUntilIdle()
		s.announceLosses(lossCount)
		return len(sender.outbox.Entries)
	}
	expectEqual(t, "resend count", countResends(2), countResends(1))
}

func TestResendsDoNotFillTheOutbox(t *testing.T) {
	s, sender, _, id := newContactPair(t)
	sender.sendText(id, "lost")
	s.runUntilIdle()
	s.announceLosses(1)
	for range MaxOutboxSize {
		testutil.RequireNoError(t, getError(sender.Send(id, "new")))
	}
}

func TestReaderNoticesRestartedMailbox(t *testing.T) {
	s, sender, reader, id := newContactPair(t)
	for _, text := range []string{"first", "second", "third"} {
		sender.sendText(id, text)
	}
	s.runUntilIdle()
	clear(s.mailboxes)
	sender.sendText(id, "at index 0")
	s.runUntilIdle()
	s.expectTexts(reader, id, "first", "second", "third", "at index 0")
}
