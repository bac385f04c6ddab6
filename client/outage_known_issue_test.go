package client

import (
	"fmt"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestMessageHasAFinalStateThreeRoundsAfterItsReceipt(t *testing.T) {
	s, alice, _, id := newContactPair(t)
	message := alice.sendText(id, "text")
	s.injectFault(alice, faultAborted)
	s.runRounds(4)
	var checkErr error
	if state := alice.getState(message); state != MessageDelivered && state != MessageFailed {
		checkErr = fmt.Errorf("the message is %s, expected delivered or failed", state)
	}
	testutil.ExpectFailure(t, "an outage makes a message retrying, not failed", checkErr)
}
