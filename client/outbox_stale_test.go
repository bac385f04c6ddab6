package client

import (
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/clock"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

// expectSameDelivery checks that both members have the delivered message with one round and one tag.
func (s *simulation) expectSameDelivery(message Message, author, recipient *member) {
	s.t.Helper()
	s.runUntilIdle()
	sent, received := testutil.RequireValue(author.GetMessage(message.ID)), testutil.RequireValue(recipient.GetMessage(message.ID))
	expectEqual(s.t, "state", sent.State, MessageDelivered)
	expectEqual(s.t, "the author's round", sent.Round, received.Round)
	expectEqual(s.t, "the author's tag", string(sent.Tag), string(received.Tag))
	s.expectReportable(recipient, message.ConversationID)
}

// markHeadAttempted gives the head of entry a failed attempt in the current mailbox, so that DeferHead does not apply.
func (s *simulation) markHeadAttempted(m *member, entry *schema.OutboxEntry) {
	entry.Fragments[0].AttemptRound = s.round
	entry.Fragments[0].Mailbox = m.slots.Writes.FindMailbox(m.conversations.Table.ByID[entry.ConversationID], entry, s.round)
}

func TestRepeatedlyInterruptedTextHasOneTag(t *testing.T) {
	for _, isGroup := range []bool{false, true} {
		for schedule := range 4 * 4 * 4 {
			s, alice, bob, id := newContactPair(t)
			if isGroup {
				id = s.createGroup(alice, bob)
			}
			message := alice.sendText(id, strings.Repeat("long ", 600))
			for _, roundCount := range []int{schedule % 4, schedule / 4 % 4, schedule / 16} {
				s.runRounds(1 + 2*roundCount)
				s.skipTime(25 * time.Hour)
			}
			s.expectSameDelivery(message, alice, bob)
		}
	}
}

// The recipient shows the text with this head, although an earlier fragment is over a day older than the last.
func TestTimelyHeadIsNotWrittenAgain(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	message := alice.sendText(id, strings.Repeat("long ", 200))
	fragments := alice.outbox.Entries[0].Fragments
	s.markHeadAttempted(alice, alice.outbox.Entries[0])
	fragments[0].RetryRound = s.round + 20
	fragments[2].RetryRound = s.round + 10 + s.network.CountRounds(clock.MaxAnnouncementDelay)
	s.runRounds(25)
	s.round = fragments[2].RetryRound
	s.runRound()
	s.skipTime(time.Hour)
	s.expectSameDelivery(message, alice, bob)
}

func TestTextWithAnUnacknowledgedLastHeadIsNotCancelled(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	message := alice.sendText(id, strings.Repeat("long ", 400))
	entry := alice.outbox.Entries[0]
	s.runRound()
	s.skipTime(25 * time.Hour)
	s.chooseFault = func(m *member) fault {
		if m == alice && entry.Fragments[0].IsInFlight {
			return faultRepliesLost
		}
		return faultNone
	}
	s.runUntil(func() bool { return len(bob.listTexts(id)) == 1 })
	s.chooseFault = nil
	testutil.RequireValue(alice.CancelMessage(message.ID))
	s.expectSameDelivery(message, alice, bob)
}
