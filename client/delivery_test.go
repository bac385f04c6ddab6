package client

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func (m *member) listStates(message Message) (states []MessageState) {
	for _, event := range m.events {
		if event.Kind == EventMessageState && event.Message.ID == message.ID {
			states = append(states, event.Message.State)
		}
	}
	return slices.Compact(states)
}

func (m *member) setSessionState(state session.State) {
	testutil.PanicOnError(sessionHandler{m.Client}.HandleStatus(session.Status{State: state}))
}

func TestOutageNeverFailsAMessage(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	message := alice.sendText(id, "text")
	s.injectFault(alice, faultAborted)
	s.runRound()
	expectEqual(t, "state after an abort", alice.getState(message), MessageRetrying)
	s.runRounds(1500) // This crosses a period.
	s.chooseFault = nil
	s.runUntilIdle()
	expectEqual(t, "states", fmt.Sprint(alice.listStates(message)), "[queued saved retrying delivered]")
	s.expectTexts(bob, id, "text")
}

func TestMessageWithoutOutcomeIsRetrying(t *testing.T) {
	for name, interrupt := range map[string]func(*simulation, *member){
		"overdue": func(s *simulation, m *member) { testutil.PanicOnError(sessionHandler{m.Client}.HandleOverdue(s.round)) },
		"offline": func(_ *simulation, m *member) { m.setSessionState(session.StateOffline) },
		"crash":   func(s *simulation, m *member) { s.restartMember(m) },
	} {
		s, alice, bob, id := newContactPair(t)
		message := alice.sendText(id, "text")
		s.injectFault(alice, faultRepliesDelayed)
		s.runRound()
		expectEqual(t, "state before "+name, alice.getState(message), MessageSaved)
		interrupt(s, alice)
		expectEqual(t, "state after "+name, alice.getState(message), MessageRetrying)
		s.chooseFault = nil
		s.runUntilIdle()
		expectEqual(t, "final state after "+name, alice.getState(message), MessageDelivered)
		s.expectTexts(bob, id, "text")
	}
}

func TestConversationCountsFailures(t *testing.T) {
	s, alice, _, id := newContactPair(t)
	first, second := alice.sendText(id, "first"), alice.sendText(id, "second")
	s.injectFault(alice, faultTrailersCorrupted)
	s.runUntilIdle()
	s.chooseFault = nil
	alice.sendText(id, "third")
	s.restartMember(alice)
	expectEqual(t, "failed count", alice.findConversation(id).FailedCount, 2)
	testutil.RequireValue(alice.RetryMessage(first.ID))
	testutil.PanicOnError(alice.DeleteMessage(second.ID))
	s.restartMember(alice)
	expectEqual(t, "failed count after a retry and a deletion", alice.findConversation(id).FailedCount, 0)
}

func TestCancelReportsWhatTookEffect(t *testing.T) {
	for _, test := range []struct {
		name                          string
		text                          string
		injected                      fault
		roundCount                    int
		expectedAtOnce, expectedFinal MessageState
	}{
		{"queued", "text", faultNone, 0, MessageCancelled, MessageCancelled},
		{"partly stored", strings.Repeat("long ", 400), faultNone, 1, MessageCancelled, MessageCancelled},
		{"aborted", "text", faultAborted, 1, MessageRetrying, MessageCancelled},
		{"stored", "text", faultRepliesLost, 1, MessageRetrying, MessageDelivered},
	} {
		s, alice, bob, id := newContactPair(t)
		message := alice.sendText(id, test.text)
		s.injectFault(alice, test.injected)
		s.runRounds(test.roundCount)
		result := testutil.RequireValue(alice.CancelMessage(message.ID))
		expectEqual(t, test.name+": state", result.State, test.expectedAtOnce)
		expectEqual(t, test.name+": IsCancelling", result.IsCancelling, !result.State.IsFinal())
		s.restartMember(alice)
		s.chooseFault, alice.operationCount[onion.OperationWrite] = nil, 0
		s.runUntilIdle()
		expectEqual(t, test.name+": final state", alice.getState(message), test.expectedFinal)
		expectEqual(t, test.name+": write count", alice.operationCount[onion.OperationWrite], 0)
		expectEqual(t, test.name+": is shown", len(bob.listTexts(id)) == 1, test.expectedFinal == MessageDelivered)
		expectError(t, getError(alice.CancelMessage(message.ID)), ErrNotAllowed)
		if test.expectedFinal == MessageCancelled {
			testutil.RequireValue(alice.RetryMessage(message.ID))
			s.runUntilIdle()
		}
		s.expectTexts(bob, id, test.text)
	}
}

func TestSuspendedMemberCannotQueueMessages(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	unaware := alice.sendText(id, "before the client knows")
	alice.setSessionState(session.StateSuspended)
	expectEqual(t, "state", alice.getState(unaware), MessageFailed)
	s.restartMember(alice)
	alice.setSessionState(session.StateConnecting)
	expectError(t, getError(alice.Send(id, "while suspended")), ErrSuspended)
	groupLink := testutil.RequireValue(bob.CreateLink(LinkOptions{GroupID: testutil.RequireValue(bob.CreateGroup("Tenants")).ID}))
	expectError(t, getError(alice.JoinGroup(groupLink.Code, "", "note")), ErrSuspended)
	expectEqual(t, "CanSend", alice.findConversation(id).CanSend, false)
	alice.setSessionState(session.StateOnline)
	alice.sendText(id, "reinstated")
	s.runUntilIdle()
	s.expectTexts(bob, id, "reinstated")
}

func TestBlockingCancelsQueuedMessages(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	message := alice.sendText(id, "text")
	testutil.PanicOnError(alice.SetBlocked(bob.GetProfile().Member, true))
	s.runUntilIdle()
	expectEqual(t, "state", alice.getState(message), MessageCancelled)
	s.expectTexts(bob, id)
}

func TestPostDuringCatchUpFollowsOlderPosts(t *testing.T) {
	s := newSimulation(t)
	alice, bob, carol := s.addMember("Alice"), s.addMember("Bob"), s.addMember("Carol")
	groupID := s.createGroup(alice, bob, carol)
	carol.isOffline = true
	var expected []string
	for index := range 30 {
		expected = append(expected, s.members[index%2].sendText(groupID, fmt.Sprint(index)).Text)
		s.runUntilIdle()
	}
	carol.isOffline = false
	s.runRounds(3)
	expected = append(expected, carol.sendText(groupID, "first own").Text, carol.sendText(groupID, "second own").Text)
	s.runUntilIdle()
	expected = append(expected, alice.sendText(groupID, "answer").Text)
	s.runUntilIdle()
	s.expectTexts(carol, groupID, expected...)
}
