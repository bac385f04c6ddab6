package client

import (
	"maps"
	"testing"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// newSingleSlotPair returns two members on the default schedule, who are contacts and share a group.
func newSingleSlotPair(t tester) (s *simulation, alice, bob *member, contactID, groupID string) {
	s = newSimulation(t)
	alice, bob = s.addMember("Alice"), s.addMember("Bob")
	groupID = s.createGroup(alice, bob)
	for _, m := range s.members {
		m.slotCount = 1
		clear(m.operationCount)
	}
	return s, alice, bob, testutil.RequireValue(introduce(alice.Client, bob.Client)), groupID
}

func (s *simulation) expectOperations(m *member, writeCount, readCount int) {
	s.t.Helper()
	expected := map[onion.OperationKind]int{onion.OperationWrite: writeCount, onion.OperationRead: readCount}
	maps.DeleteFunc(expected, func(_ onion.OperationKind, count int) bool { return count == 0 })
	if !maps.Equal(m.operationCount, expected) {
		s.t.Fatalf("%s used the slots %v, expected %v", m.env.Profile.Name, m.operationCount, expected)
	}
	clear(m.operationCount)
}

func TestMessageCostsOneWriteAndOneRead(t *testing.T) {
	s, alice, bob, contactID, groupID := newSingleSlotPair(t)
	// An author reads its own posts too, because a channel's records are consumed in order.
	for id, authorReadCount := range map[string]int{contactID: 0, groupID: 6} {
		for messageCount := 1; messageCount <= 3; messageCount++ {
			expectedCount := len(bob.listTexts(id)) + messageCount
			for range messageCount {
				alice.sendText(id, "text")
			}
			expectEqual(t, "round count", s.runUntil(func() bool { return len(bob.listTexts(id)) == expectedCount }), messageCount+1)
			s.runUntilIdle()
		}
		s.runRounds(100)
		s.expectOperations(alice, 6, authorReadCount)
		s.expectOperations(bob, 0, 6)
	}
}

func TestWriteDoesNotWaitForAnOlderRead(t *testing.T) {
	s, alice, bob, contactID, _ := newSingleSlotPair(t)
	alice.sendText(contactID, "older")
	s.runRound()
	bob.sendText(contactID, "newer")
	s.runRound()
	s.expectOperations(bob, 1, 1)
}

func TestBulkWorkWaitsForMaxStarvedRounds(t *testing.T) {
	s, alice, bob, contactID, groupID := newSingleSlotPair(t)
	s.sendBacklog(alice, contactID, 99) // Bob reads 3 of its 8 records a round.
	s.runRounds(5)                      // These rounds do not count, because no bulk work waits.
	alice.sendText(groupID, "post")
	s.runUntil(func() bool { return len(bob.readers.Table.Pending) > 1 })
	expectEqual(t, "round count", s.runUntil(func() bool { return len(bob.listTexts(groupID)) == 1 }), schedule.MaxStarvedRounds+1)
}

func TestBusyReporterGetsEveryOtherSlotUntilTheVerdict(t *testing.T) {
	s := newSimulation(t)
	bob := s.addMember("Bob")
	bob.slotCount = 1
	for _, contact := range s.addOfflineClients(30) {
		bob.sendText(testutil.RequireValue(introduce(bob.Client, contact)), "text")
	}
	report := testutil.RequireValue(bob.SubmitEncodedReport(make([]byte, 640), ""))
	expectEqual(t, "rounds to write 2 fragments", s.runUntil(func() bool { return len(s.intake) == 1 }), 3)
	s.runRounds(int(reportwire.ComputeAnswerRound(s.network, s.round) - s.round - 1))
	s.answerReport(0, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionNone)
	s.runRounds(2) // A page shows the previous round.
	expectEqual(t, "state", testutil.RequireValue(bob.GetReport(report.ID)).State, ReportVerified)
	s.expectOperations(bob, 7, 1)
	s.runRounds(8)
	s.expectOperations(bob, 8, 0)
}

// The exit sees each write's hint. If ordinals followed the slot index, equal hints would count the writer's other flows.
func TestHintsAreIndependentOfOtherFlows(t *testing.T) {
	for _, contactCount := range []int{1, 2, 4} {
		s := newSimulation(t)
		alice := s.addMember("Alice")
		alice.slotCount = contactCount * channel.OrdinalCount
		for _, contact := range s.addOfflineClients(contactCount) {
			contactID := testutil.RequireValue(introduce(alice.Client, contact))
			for range channel.OrdinalCount {
				alice.sendText(contactID, "text")
			}
		}
		hints := map[[onion.HintSize]byte]bool{}
		s.alterSlot = func(_ *member, slot *session.Slot) { hints[slot.Operation.Hint] = true }
		s.runRound()
		s.expectOperations(alice, alice.slotCount, 0)
		expectEqual(t, "distinct hint count", len(hints), alice.slotCount)
	}
}
