package client

import (
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// useLowDataFrames makes each round one of m's frames. The next round has a read slot, and the one after it has none.
func (s *simulation) useLowDataFrames(m *member) {
	testutil.PanicOnError(m.SetDataUsage(DataLow))
	s.runUntilIdle()
	m.slotCount, m.hasLowDataFrames = 1, true
	s.runUntil(func() bool { return s.round%2 == 1 })
}

func TestIdleWriteSlotReadsAText(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	s.useLowDataFrames(bob)
	alice.sendText(id, "incoming")
	s.runRounds(2)
	s.expectTexts(bob, id, "incoming")
}

func TestReadNeverTakesAWriteSlotThatATextNeeds(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	s.useLowDataFrames(bob)
	for number := range 20 {
		alice.sendText(id, fmt.Sprint("incoming ", number))
	}
	s.runRounds(3)
	for number := range 6 {
		sent := bob.sendText(id, fmt.Sprint("outgoing ", number))
		s.runRound()
		expectEqual(t, "state after one frame", bob.getState(sent), MessageDelivered)
	}
}

// The position at which a member stopped reading would link its opens.
func TestIdleWriteSlotReadsABacklogNewestFirst(t *testing.T) {
	const backlogCount = 20
	s, alice, bob, _ := newContactPair(t)
	id := s.createGroup(alice, bob)
	s.runUntilIdle()
	bob.isOffline = true
	var expected []string
	for number := range backlogCount {
		expected = append(expected, alice.sendText(id, fmt.Sprint("post ", number)).Text)
	}
	s.runRounds(backlogCount)
	var reads []onion.Operation
	address := s.writes[len(s.writes)-1].Address
	s.alterSlot = func(sender *member, slot *session.Slot) {
		if sender == bob && slot.Operation.Address == address {
			reads = append(reads, slot.Operation)
		}
	}
	bob.hasLowDataFrames = true
	s.returnOnLowData(bob, time.Minute, 1)
	s.runUntilIdle()
	s.expectTexts(bob, id, expected...)
	expectEqual(t, "the first read's kind", reads[0].Kind, onion.OperationReadNewest)
	for position := 2; position < len(reads); position++ {
		if reads[position].StartIndex >= reads[position-1].StartIndex {
			t.Fatalf("read %d starts at index %d, expected less than %d", position, reads[position].StartIndex, reads[position-1].StartIndex)
		}
	}
	// Pages alone would take 7 reads, in 14 frames.
	expectEqual(t, "read count", len(reads), backlogCount/2)
}

func TestNewTextIsNotStarvedByBusyGroupsDuringACatchUp(t *testing.T) {
	s, alice, bob, contactID := newContactPair(t)
	groupIDs := []string{s.createGroup(alice, bob), s.createGroup(alice, bob)}
	s.runUntilIdle()
	postToGroups := func() {
		for _, id := range groupIDs {
			alice.sendText(id, "post")
		}
		s.runRound()
	}
	bob.isOffline = true
	for range 40 {
		postToGroups()
	}
	s.returnOnLowData(bob, time.Minute, 1)
	for range 6 {
		postToGroups()
	}
	alice.sendText(contactID, "direct")
	// The text is written, and then waits for at most one turn of each group.
	for range 2 + len(groupIDs) {
		postToGroups()
	}
	s.expectTexts(bob, contactID, "direct")
}
