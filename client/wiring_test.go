package client

import (
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

func TestStatusAndSubscriptionsDoNotWaitForATransaction(t *testing.T) {
	_, alice, _, conversationID := newContactPair(t)
	alice.sendText(conversationID, "committed")
	var events <-chan Event
	testutil.PanicOnError(alice.updateConversation(conversationID, func(conversation *schema.Conversation) error {
		testutil.RequireValue(alice.sender.SendText(conversation, "uncommitted", schema.ID{}))
		statuses := make(chan Status, 1)
		go func() {
			events, _ = alice.Subscribe(16)
			statuses <- alice.GetStatus()
		}()
		select {
		case status := <-statuses:
			expectEqual(t, "outbox size during the transaction", status.OutboxSize, 1)
			expectEqual(t, "event count during the transaction", len(events), 0)
		case <-time.After(time.Minute):
			t.Fatal("Subscribe or GetStatus waits for the profile lock")
		}
		return nil
	}))
	expectEqual(t, "outbox size", alice.GetStatus().OutboxSize, 2)
	expectEqual(t, "first event", (<-events).Kind, EventMessageState)
}
