package client

import (
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

func TestPagesUnreadRepliesAndSearch(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	var sent []Message
	for i := range 7 {
		sent = append(sent, alice.sendText(id, fmt.Sprint("Reunión ", i)))
	}
	s.runUntilIdle()
	page := testutil.RequireValue(bob.ListMessages(id, Page{Limit: 3}))
	expectEqual(t, "start of the newest page", page[0].ID, sent[4].ID)
	page = testutil.RequireValue(bob.ListMessages(id, Page{Limit: 3, BeforeID: page[0].ID}))
	expectEqual(t, "second page", [2]string{page[0].ID, page[2].ID}, [2]string{sent[1].ID, sent[3].ID})
	page = testutil.RequireValue(bob.ListMessages(id, Page{Limit: 2, AfterID: sent[1].ID}))
	expectEqual(t, "following page", [2]string{page[0].ID, page[1].ID}, [2]string{sent[2].ID, sent[3].ID})

	testutil.PanicOnError(bob.MarkRead(id, sent[4].ID))
	expectEqual(t, "first unread", testutil.RequireValue(bob.FindFirstUnread(id)).ID, sent[5].ID)
	expectError(t, getError(alice.FindFirstUnread(id)), ErrNotFound)
	testutil.PanicOnError(bob.DeleteMessage(sent[5].ID))
	s.restartMember(bob)
	expectEqual(t, "unread count", bob.findConversation(id).UnreadCount, 1)

	matches := testutil.RequireValue(bob.SearchMessages("", " REUNION", 2))
	expectEqual(t, "matches", fmt.Sprint(len(matches), matches[0].ID, matches[1].ID), fmt.Sprint(2, sent[6].ID, sent[4].ID))

	reply := testutil.RequireValue(bob.SendReply(id, "yes", sent[2].ID))
	s.runUntilIdle()
	expectEqual(t, "quoted text", testutil.RequireValue(alice.GetQuotedMessage(testutil.RequireValue(alice.GetMessage(reply.ID)))).Text,
		"Reunión 2")
	otherID := testutil.RequireValue(alice.CreateGroup("Other")).ID
	expectError(t, getError(alice.GetQuotedMessage(Message{ConversationID: otherID, ReplyTo: sent[2].ID})), ErrNotFound)
	expectEqual(t, "matches in another conversation", len(testutil.RequireValue(alice.SearchMessages(otherID, "yes", 0))), 0)
}

func TestMarkReadSpansBatches(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	var sent []Message
	for range 510 {
		sent = append(sent, alice.sendText(id, "text"))
	}
	s.runUntilIdle()
	testutil.PanicOnError(bob.MarkRead(id, sent[506].ID))
	expectEqual(t, "unread count", bob.findConversation(id).UnreadCount, 3)
}

func TestTimerNeedsAgreementAndStartsOnRead(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	testutil.PanicOnError(alice.SetTimer(id, time.Minute))
	alice.sendText(id, "not agreed")
	s.runUntilIdle()
	expectEqual(t, "proposed timer", bob.findConversation(id).PeerTimerSeconds, 60)
	testutil.PanicOnError(bob.SetTimer(id, time.Minute))
	s.runUntilIdle()
	timed := alice.sendText(id, "agreed")
	s.runUntilIdle()
	testutil.PanicOnError(alice.SetTimer(id, MinTimer))
	s.runUntilIdle()
	alice.sendText(id, "shortened alone")
	s.runUntilIdle()
	s.skipTime(time.Hour)
	s.expectTexts(alice, id, "not agreed", "shortened alone")

	testutil.PanicOnError(bob.MarkRead(id, ""))
	s.skipTime(59 * time.Second)
	s.expectTexts(bob, id, "not agreed", "agreed", "shortened alone")
	report := testutil.RequireValue(bob.SubmitReport(timed.ID, CategoryThreat))
	s.skipTime(time.Second)
	s.restartMember(bob)
	s.expectTexts(bob, id, "not agreed", "shortened alone")
	expectError(t, getError(bob.ExportReport(timed.ID)), ErrNotFound)
	s.runUntilIdle()
	expectEqual(t, "report state", testutil.RequireValue(bob.GetReport(report.ID)).State, ReportSubmitted)
}

func TestSubscription(t *testing.T) {
	s, alice, _, id := newContactPair(t)
	events, _ := alice.Subscribe(100)
	overflowing, _ := alice.Subscribe(1)
	alice.sendText(id, "text")
	s.runUntilIdle()
	<-overflowing
	_, isOpen := <-overflowing
	expectEqual(t, "overflowing subscription is open", isOpen, false)
	testutil.PanicOnError(alice.Close())
	var states []MessageState
	for event := range events {
		if event.Kind == EventMessageState {
			states = append(states, event.Message.State)
		}
	}
	expectEqual(t, "states", fmt.Sprint(states), "[queued saved delivered]")
	expectError(t, getError(alice.Send(id, "text")), ErrClosed)
}
