package client

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// startLiveReads enables live reads, waits until they are in use, and resets the counts of operations.
func (s *simulation) startLiveReads() {
	s.enableLiveReads()
	s.runUntilIdle()
	s.runRounds(3)
	for _, m := range s.members {
		clear(m.operationCount)
	}
}

// newLiveGroup returns a group whose first member only reads.
func newLiveGroup(t *testing.T, writerCount int) (s *simulation, reader *member, writers []*member, groupID string) {
	s = newSimulation(t)
	reader = s.addMember("Reader")
	for index := range writerCount {
		writers = append(writers, s.addMember(fmt.Sprint("Writer ", index)))
	}
	groupID = s.createGroup(reader, writers...)
	for _, writer := range writers {
		writer.sendText(groupID, "first")
	}
	s.runUntilIdle()
	s.startLiveReads()
	return s, reader, writers, groupID
}

func TestLiveReadsNeedNoMixRead(t *testing.T) {
	s, alice, bob, contactID := newContactPair(t)
	groupID := s.createGroup(alice, bob)
	s.startLiveReads()
	expectEqual(t, "IsLive", bob.GetStatus().IsLive, true)
	var expected []string
	for index := range 6 {
		expected = append(expected, fmt.Sprint(index, strings.Repeat(" ", index%3*300)))
		for _, id := range []string{contactID, groupID} {
			alice.sendText(id, expected[index])
			s.runUntil(func() bool { return len(alice.outbox.Entries) == 0 })
			s.runRound()
			s.expectTexts(bob, id, expected...)
		}
	}
	s.runRounds(10)
	s.expectReportable(bob, contactID)
	expectEqual(t, "the number of mix reads", alice.operationCount[onion.OperationRead]+bob.operationCount[onion.OperationRead], 0)
}

func TestEachLiveFaultLosesNoMessage(t *testing.T) {
	for injected := range liveFaultCount {
		s, alice, bob, id := newContactPair(t)
		s.startLiveReads()
		s.front.chooseFault = func(*member) liveFault { return injected }
		var expected []string
		for index := range 10 {
			expected = append(expected, alice.sendText(id, fmt.Sprint(index)).Text)
		}
		if roundCount := s.runUntilIdle(); roundCount > 20 {
			t.Errorf("fault %d: 10 texts took %d rounds, expected at most 20", injected, roundCount)
		}
		s.expectTexts(bob, id, expected...)
		isWorking := injected != liveFaultDisconnected && injected != liveFaultAnswerLost && injected != liveFaultAnswerEmpty &&
			injected != liveFaultKeysWithheld
		expectEqual(t, fmt.Sprint("IsLive with fault ", injected), bob.GetStatus().IsLive, isWorking)
	}
}

func TestFailedRowIsRetriedBeforeMixRead(t *testing.T) {
	for _, injected := range []liveFault{liveFaultDisconnected, liveFaultAnswerLost, liveFaultAnswerEmpty, liveFaultAnswerCorrupted} {
		s, alice, bob, id := newContactPair(t)
		s.startLiveReads()
		alice.sendText(id, "retried")
		s.front.chooseFault = func(*member) liveFault { return injected }
		s.runRound()
		s.front.chooseFault = nil
		s.runRounds(3)
		s.expectTexts(bob, id, "retried")
		expectEqual(t, fmt.Sprint("the number of mix reads with fault ", injected), bob.operationCount[onion.OperationRead], 0)
	}
}

func TestMixReadsOnlyTheGap(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	alice.sendText(id, "0")
	s.startLiveReads()
	alice.slotCount = 1
	expected := []string{"0"}
	for index := 1; index < 6; index++ {
		s.front.chooseFault = func(m *member) liveFault {
			if m == bob && index == 2 {
				return liveFaultHintsCorrupted
			}
			return liveFaultNone
		}
		expected = append(expected, alice.sendText(id, fmt.Sprint(index)).Text)
		s.runRound()
	}
	s.runUntilIdle()
	s.expectTexts(bob, id, expected...)
	expectEqual(t, "the number of mix reads", bob.operationCount[onion.OperationRead], 1)
}

func TestMixSharesLiveBacklog(t *testing.T) {
	s, reader, writers, groupID := newLiveGroup(t, 5)
	reader.slotCount = 1
	recordCount := 0
	reader.trace.Record = func(uint64, bool, []Event) { recordCount++ }
	const roundCount = 60
	for _, writer := range writers {
		writer.slotCount = 4
	}
	for index := range roundCount {
		for _, writer := range writers {
			writer.sendText(groupID, fmt.Sprint(index))
		}
		s.runRound()
	}
	// Live reads alone would leave one record of each round unread.
	if backlog := roundCount*len(writers) - recordCount; backlog > 20 {
		t.Fatalf("the backlog has %d records, expected at most 20", backlog)
	}
	s.runUntilIdle()
	expectEqual(t, "the number of texts", len(reader.listTexts(groupID)), (roundCount+1)*len(writers))
}

func TestLiveFloodDoesNotDelayAnotherChannel(t *testing.T) {
	s, reader, writers, groupID := newLiveGroup(t, 3)
	contactID := s.connectContacts(reader, writers[0])
	for _, flooder := range writers[1:] {
		flooder.slotCount = 8
		for range 5 {
			flooder.sendText(groupID, strings.Repeat("x", 8000))
		}
	}
	s.runRounds(5)
	writers[0].sendText(contactID, "short")
	s.runRounds(3)
	s.expectTexts(reader, contactID, "short")
	expectEqual(t, "the flood is still being read", reader.GetStatus().PendingReadCount > 20, true)
}

func TestLiveRecordWaitsForEarlierPeriod(t *testing.T) {
	s, reader, writers, groupID := newLiveGroup(t, 1)
	s.round = channel.FindPeriod(s.network, s.round, true).LastRound - 20
	s.runRounds(19)
	reader.isIndexRefused = true
	s.front.chooseFault = func(*member) liveFault { return liveFaultHintsCorrupted }
	writers[0].sendText(groupID, "hidden")
	s.runRound()
	s.front.chooseFault = nil
	writers[0].sendText(groupID, "next day")
	s.runRounds(2)
	s.expectTexts(reader, groupID, "first")
	reader.isIndexRefused = false
	s.runUntilIdle()
	s.expectTexts(reader, groupID, "first", "hidden", "next day")
}

// The reader has had no reply through the mix, and its front offers the lost rows again.
func TestLiveReaderDetectsRollback(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	expected := []string{alice.sendText(id, "kept").Text}
	s.startLiveReads()
	backupRound := s.round
	for index := range 3 {
		expected = append(expected, alice.sendText(id, fmt.Sprint("lost ", index)).Text)
	}
	s.runUntilIdle()
	expectEqual(t, "the number of mix reads", bob.operationCount[onion.OperationRead], 0)
	s.rollBackServers(backupRound)
	s.round++ // Every connection breaks.
	for index := range 5 {
		expected = append(expected, alice.sendText(id, fmt.Sprint("new ", index)).Text)
	}
	s.runUntilIdle()
	s.expectTexts(bob, id, expected...)
	expectEqual(t, "the reader has a notice", bob.hasRollbackNotice(), true)
}

func TestLostRowIsRefused(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	s.startLiveReads()
	backupRound := s.round
	bob.isOffline = true
	alice.sendText(id, "lost")
	s.runUntilIdle()
	s.rollBackServers(backupRound)
	alice.isOffline, bob.isOffline = true, false
	s.front.chooseFault = func(*member) liveFault { return liveFaultDisconnected }
	s.runRound()
	s.front.chooseFault = nil
	s.runRounds(10)
	s.expectTexts(bob, id)
}

func TestBackgroundMemberNeedsNoLiveReads(t *testing.T) {
	s := newSimulation(t)
	m := s.addMember("Alice")
	testutil.PanicOnError(sessionHandler{m.Client}.HandleStatus(session.Status{State: session.StateOnline}))
	expectEqual(t, "isEnabled in the foreground", m.readers.Live.IsEnabled, true)
	m.SetBackground(true)
	expectEqual(t, "isEnabled in the background", m.readers.Live.IsEnabled, false)
}

func TestRandomLiveFaultsKeepOrder(t *testing.T) {
	for seed := range uint64(5) {
		s, reader, writers, groupID := newLiveGroup(t, 3)
		random := rand.New(rand.NewPCG(seed, 0))
		s.front.chooseFault = func(*member) liveFault { return liveFault(random.IntN(2) * random.IntN(int(liveFaultCount))) }
		var rounds []uint64
		reader.trace.Record = func(round uint64, _ bool, _ []Event) { rounds = append(rounds, round) }
		for index := range 90 {
			if writers[index%3].sendText(groupID, fmt.Sprint(index)); random.IntN(3) == 0 {
				s.runRound()
			}
		}
		s.runUntilIdle()
		expectEqual(t, "the records are in order", slices.IsSorted(rounds), true)
		texts := reader.listTexts(groupID)[3:]
		expectEqual(t, "the number of texts", len(texts), 90)
		expectEqual(t, "the number of distinct texts", len(slices.Compact(slices.Sorted(slices.Values(texts)))), 90)
	}
}
