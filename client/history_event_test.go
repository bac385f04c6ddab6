package client

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

// describeHistory returns one line for each message and event, with "?" as the name of an unauthenticated member.
func (m *member) describeHistory(conversationID string) (lines []string) {
	events := testutil.RequireValue(m.ListHistoryEvents(conversationID, Page{}))
	for _, message := range append(testutil.RequireValue(m.ListMessages(conversationID, Page{})), Message{}) {
		for ; len(events) > 0 && events[0].BeforeID == message.ID; events = events[1:] {
			getName := func(participant Participant) string {
				if participant.IsUnauthenticated {
					return cmp.Or(participant.Name, "?")
				}
				return participant.Name
			}
			event := events[0]
			lines = append(lines,
				strings.Join(strings.Fields(getName(event.Actor)+" "+string(event.Kind)+" "+getName(event.Subject)+" "+event.Text), " "))
		}
		if message.ID != "" {
			lines = append(lines, message.SenderName+": "+message.Text)
		}
	}
	return lines
}

// expectHistory checks the last lines of describeHistory.
func (s *simulation) expectHistory(m *member, conversationID string, expected ...string) {
	s.t.Helper()
	if lines := m.describeHistory(conversationID); !slices.Equal(lines[max(len(lines)-len(expected), 0):], expected) {
		s.t.Fatalf("%s has the history %q, expected it to end with %q", m.env.Profile.Name, lines, expected)
	}
}

func TestMessagesKeepTheNameThatTheyHad(t *testing.T) {
	s, alice, bob, contactID := newContactPair(t)
	for _, id := range []string{s.createGroup(alice, bob), contactID} {
		oldName, newName := bob.GetProfile().Name, "Renamed in "+id
		first := bob.sendText(id, "first")
		s.runUntilIdle()
		testutil.PanicOnError(bob.SetDisplayName(newName))
		s.runUntilIdle()
		second := bob.sendText(id, "second")
		s.runUntilIdle()
		s.expectHistory(alice, id, oldName+": first", oldName+" renamed "+newName, newName+": second")
		for page, expectedCount := range map[Page]int{{AfterID: first.ID, BeforeID: second.ID}: 1, {AfterID: second.ID}: 0, {Limit: 1}: 1} {
			expectEqual(t, "event count", len(testutil.RequireValue(alice.ListHistoryEvents(id, page))), expectedCount)
		}
	}
}
