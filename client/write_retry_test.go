package client

import (
	"testing"

	"hushmarket.example/hush/onion"
)

// Every write adds a hint to the recipient's index, whose size the entry sees.
func TestWithheldRepliesCauseFewWrites(t *testing.T) {
	s, alice, bob, conversationID := newContactPair(t)
	s.runUntilIdle()
	clear(alice.operationCount)
	s.chooseFault = func(m *member) fault {
		if m == alice {
			return faultRepliesLost
		}
		return faultNone
	}
	message := alice.sendText(conversationID, "once")
	s.runRounds(500)
	if writeCount := alice.operationCount[onion.OperationWrite]; writeCount > 4 {
		t.Errorf("the text was written %d times, expected at most 4", writeCount)
	}
	expectEqual(t, "state without replies", alice.getState(message), MessageRetrying)
	s.chooseFault = nil
	s.runUntilIdle()
	expectEqual(t, "final state", alice.getState(message), MessageDelivered)
	s.expectTexts(bob, conversationID, "once")
}

func TestTextIsWrittenAfterManyAbortedAttempts(t *testing.T) {
	s, alice, bob, conversationID := newContactPair(t)
	s.chooseFault = func(*member) fault { return faultAborted }
	message := alice.sendText(conversationID, "late")
	s.runRounds(100)
	s.chooseFault = nil
	s.runUntilIdle()
	expectEqual(t, "final state", alice.getState(message), MessageDelivered)
	s.expectTexts(bob, conversationID, "late")
}

// A query has no receipt that would move its text beyond MessageQueued.
func TestTextWithoutReceiptsIsRetryingOnceItIsOnlyQueried(t *testing.T) {
	s, alice, _, conversationID := newContactPair(t)
	s.chooseFault = func(*member) fault { return faultRefused }
	message := alice.sendText(conversationID, "refused")
	s.runRounds(20)
	s.chooseFault = func(*member) fault { return faultRepliesLost }
	s.runRounds(20)
	expectEqual(t, "state during the outage", alice.getState(message), MessageRetrying)
}
