package session

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// A filled round is never filled again, so filling one under the wrong clock would silence the member until that time.
func TestJumpOfTheEntryClockFillsNoRound(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	entry.startMember(0, fillRead)
	receiveRealSubmission(t, entry)
	entry.clockOffset.Store(int64(maxUnsignedLead / 2))
	for futureCount := 0; futureCount < 3; {
		next := testutil.ReceiveValue(t, entry.submissions)
		next.link.sendFrame(&hushpb.ServerFrame{Refusal: &hushpb.Refusal{Round: next.message.Round, Reason: hushpb.Refusal_REASON_ROUND_CLOSED}})
		if time.Until(entry.network.CloseTime(next.message.Round)) < maxUnsignedLead/4 {
			continue
		}
		futureCount++
		if operations, _ := entry.mixSubmission(next.message, onion.Result{}); operations[0].Kind != onion.OperationNoop {
			t.Fatalf("round %d, which only the entry's clock has reached, holds a real slot", next.message.Round)
		}
	}
}

func TestJumpOfTheEntryClockIsNotTheSessionsTime(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	session, _ := entry.startMember(0, fillRead)
	receiveRealSubmission(t, entry)
	if _, isKnown := session.Now(); !isKnown {
		t.Fatal("the time is unknown before the jump")
	}
	entry.clockOffset.Store(int64(time.Hour))
	for {
		next := testutil.ReceiveValue(t, entry.submissions)
		next.link.sendFrame(&hushpb.ServerFrame{Refusal: &hushpb.Refusal{Round: next.message.Round, Reason: hushpb.Refusal_REASON_ROUND_CLOSED}})
		if time.Until(entry.network.CloseTime(next.message.Round)) > time.Minute {
			break
		}
	}
	if now, isKnown := session.Now(); isKnown && time.Until(now) > time.Minute {
		t.Errorf("Now is %v ahead, which no signed round confirms", time.Until(now))
	}
}

// By that clock, the first round closes a day later, and a session pings only when it finishes a draft.
func TestEntryClockBeforeTheGenesisIsSampledAgain(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	entry.clockOffset.Store(int64(time.Until(entry.network.OpenTime(0)) - 24*time.Hour))
	session, _ := entry.startMember(0, fillRead)
	nodetest.WaitUntil(t, "the session has the answer to its first ping", func() bool {
		session.mutex.Lock()
		defer session.mutex.Unlock()
		connection := session.uplink.connection
		if connection == nil || session.drafter.draft == nil {
			return false
		}
		connection.mutex.Lock()
		defer connection.mutex.Unlock()
		return len(connection.pings) == 0
	})
	entry.clockOffset.Store(0)
	receiveRealSubmission(t, entry)
}
