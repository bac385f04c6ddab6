package client

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func TestTextOutlastsTheLossOfItsSecondHint(t *testing.T) {
	s, sender, reader, id := newContactPair(t)
	s.round = channel.FindPeriod(s.network, s.round, false).LastRound + 1
	s.runRounds(2)
	reader.isOffline = true
	// The mailbox tier publishes the hint of a repeated write, which the simulation omits.
	var hintWrites []onion.Operation
	s.alterSlot = func(_ *member, slot *session.Slot) {
		hintWrites = append(hintWrites, onion.Operation{Kind: slot.Operation.Kind, Bucket: slot.Operation.Bucket, Hint: slot.Operation.Hint})
	}
	s.listForeignWrites = func() (writes []onion.Operation) {
		writes, hintWrites = hintWrites, nil
		return writes
	}
	firstRound, lostRound := s.round+1, s.round+1
	sender.sendText(id, "stored")
	for range 2 {
		s.runUntilIdle()
		for index, hints := range s.hints[0] {
			if hints.Round >= lostRound {
				s.hints[0][index].Hints = []byte("none")
			}
		}
		s.losses, lostRound = append(s.losses, &hushpb.AcceptedLoss{
			FirstRound: lostRound, LastRound: s.round, AnnouncedRound: s.round + 1,
		}), s.round+1
		s.runRound()
	}
	reader.isOffline = false
	s.runUntilIdle()
	if err := reader.compareTexts(id, "stored"); err != nil {
		t.Error(err)
	}
	expectEqual(t, "time of the notice", testutil.RequireValue(reader.ListNotices())[0].Time.Unix(), s.network.OpenTime(firstRound).Unix())
}

func TestTextOfANewerBackupIsRead(t *testing.T) {
	s, sender, reader, id := newContactPair(t)
	ids := []string{id, s.createGroup(sender, reader)}
	olderRound := s.round
	reader.isOffline = true
	for _, id := range ids {
		s.exchangeTexts(id, "text ", 1, sender)
	}
	newerMailboxes, newerHints := maps.Clone(s.mailboxes), map[uint32][]session.RoundHints{}
	for bucket, hints := range s.hints {
		newerHints[bucket] = slices.Clone(hints)
	}
	s.rollBackServers(olderRound)
	s.skipTime(time.Minute)
	sender.isOffline, reader.isOffline = true, false
	s.runRounds(10)
	s.mailboxes, s.hints, sender.isOffline = newerMailboxes, newerHints, false
	s.skipTime(time.Minute)
	s.runUntilIdle()
	for _, id := range ids {
		s.expectTexts(reader, id, "text 0")
	}
}

func TestShownTextIsNotCancelledBeforeTheIndexOfItsLoss(t *testing.T) {
	for _, isCancelledFirst := range []bool{true, false} {
		s, alice, bob, id := newContactPair(t)
		firstRound := s.round + 1
		message := s.storeUnacknowledged(alice, id)
		s.expectTexts(bob, id, message.Text)
		s.deliverIndexes(alice)
		clear(s.mailboxes)
		s.skipTime(time.Hour)
		s.losses = []*hushpb.AcceptedLoss{{FirstRound: firstRound, LastRound: s.round, AnnouncedRound: s.round + 1}}
		alice.isOffline, alice.isIndexRefused = false, true
		if !isCancelledFirst {
			s.runUntil(alice.outbox.Entries[0].Fragments[0].IsAbsent)
		}
		testutil.RequireValue(alice.CancelMessage(message.ID))
		s.runRounds(10)
		alice.isIndexRefused = false
		s.runUntilIdle()
		expectEqual(t, "state", alice.getState(message), MessageHeld)
	}
}

func TestTextOfABackupThatFollowsAnAcceptedLossIsRead(t *testing.T) {
	s, sender, reader, id := newContactPair(t)
	reader.isOffline = true
	texts := s.exchangeTexts(id, "text ", 1, sender)
	backupRound := s.round
	sender.isOffline, reader.isOffline = true, false
	for index := range s.hints[0] {
		s.hints[0][index].Hints = []byte("none")
	}
	for _, firstLostRound := range []uint64{1, backupRound + 1} {
		s.runRounds(10)
		s.losses = []*hushpb.AcceptedLoss{{FirstRound: firstLostRound, LastRound: s.round, AnnouncedRound: s.round + 1}}
	}
	sender.isOffline = false
	s.runRound()
	s.runUntilIdle()
	s.expectTexts(reader, id, texts...)
}

func TestSkippedIndexesCauseNoReminders(t *testing.T) {
	s := newSimulation(t)
	owner, requester := s.addMember("Owner"), s.addMember("Requester")
	testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", ""))
	testutil.PanicOnError(requester.env.DB.Run(func() error {
		requester.slots.Writes.SendReminders(requester.outbox.Entries[0], 1<<24+1)
		return nil
	}))
	expectEqual(t, "entry count", len(requester.outbox.Entries), 1)
}

func TestReportThatSpansARollbackIsWrittenWhole(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	message := alice.sendText(id, strings.Repeat("threat ", 1000))
	s.runUntilIdle()
	backupRound := s.round
	testutil.RequireValue(bob.SubmitReport(message.ID, CategoryThreat))
	s.runRounds(2)
	s.rollBackServers(backupRound)
	s.skipTime(time.Minute)
	s.runUntilIdle()
	expectEqual(t, "report count at moderation", len(s.intake), 1)
}
