package session

import (
	"context"
	"errors"
	"testing"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// The delays end Run during the fill, between the fill and the send, and after the send.
func TestEachFillHasOneOutcomeWhenRunEnds(t *testing.T) {
	t.Parallel()
	config, handler := startFakeEntry(t).configureMember(NewShared(), 0), newRecordingHandler(nil)
	config.Handler = handler
	session := testutil.RequireValue(New(config))
	for _, delay := range []time.Duration{0, minFillAllowance / 2, 100 * time.Millisecond} {
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		openRounds := map[uint64]int{}
		handler.Fill = func(round uint64) []Slot {
			openRounds[round]++
			time.AfterFunc(delay, cancel)
			return fillRead(round)
		}
		if err := session.Run(ctx); !errors.Is(err, context.Canceled) {
			t.Fatalf("Run returned %v, expected context.Canceled", err)
		}
		for len(handler.Outcomes) > 0 {
			openRounds[(<-handler.Outcomes).Round]--
		}
		for round, count := range openRounds {
			if count != 0 {
				t.Errorf("with delay %v, round %d has %d more fills than outcomes", delay, round, count)
			}
		}
	}
}

// The first member's Handler blocks. Each of the others must get its own content under its own signature.
func TestSessionsOfOneProcessAreIndependent(t *testing.T) {
	t.Parallel()
	entry, shared, expectedIndexes := startFakeEntry(t), NewShared(), map[[32]byte]uint64{}
	shared.SkipCatchUp(true)
	for index := range uint64(32) {
		session, _ := runRecordedSession(t, entry.configureMember(shared, 0), func(uint64) []Slot {
			if index == 0 {
				<-t.Context().Done()
			}
			return fillRead(index)
		})
		expectedIndexes[session.member.publicKey] = index
	}
	deadline, seenIndexes := time.Now().Add(testTimeout), map[uint64]bool{0: true}
	for len(seenIndexes) < len(expectedIndexes) {
		next := testutil.ReceiveValue(t, entry.submissions)
		operations, replies := entry.mixSubmission(next.message, onion.Result{})
		next.link.sendFrame(&hushpb.ServerFrame{Replies: replies})
		slot, index := next.message.Slots, operations[0].StartIndex
		tag := franking.SignedTag{
			Round: next.message.Round, MemberKey: next.link.memberKey,
			Tag: [franking.TagSize]byte(slot), Signature: [franking.SignatureSize]byte(slot[franking.TagSize:]),
		}
		if expected := expectedIndexes[next.link.memberKey]; !tag.Verify(entry.network.ID) || (index != 0 && index != expected) {
			t.Fatalf("the slot of member %d has the content of member %d, or an invalid signature", expected, index)
		}
		if seenIndexes[index] = true; time.Now().After(deadline) {
			t.Fatalf("only %d members sent a real slot within %v", len(seenIndexes)-1, testTimeout)
		}
	}
}

func TestFullDispatcherStopsOnlyItsOwnReads(t *testing.T) {
	t.Parallel()
	entry, shared := startFakeEntry(t), NewShared()
	blockedContext, unblock := context.WithCancel(t.Context())
	defer unblock()
	blocked, _ := runRecordedSession(t, entry.configureMember(shared, 0), fillNothing)
	blockedLink, hasStarted := testutil.ReceiveValue(t, entry.subscriptions).link, make(chan struct{})
	blocked.dispatcher.enqueueCall(func() error { close(hasStarted); <-blockedContext.Done(); return nil })
	testutil.ReceiveValue(t, hasStarted)
	for blocked.dispatcher.hasCapacity() {
		blocked.dispatcher.enqueueCall(func() error { return nil })
	}
	warning := &hushpb.ServerFrame{WarnedUnixMs: 1}
	blockedLink.sendFrame(warning)

	waitForWarning := func(name string, session *Session) {
		for deadline := time.Now().Add(testTimeout); session.Status().WarnedUnixMs == 0; {
			if testutil.ReceiveValue(t, entry.submissions).link.sendFrame(warning); time.Now().After(deadline) {
				t.Fatalf("the %s session read no frame within %v", name, testTimeout)
			}
		}
	}
	other, _ := runRecordedSession(t, entry.configureMember(shared, 0), fillNothing)
	if waitForWarning("other", other); blocked.Status().WarnedUnixMs != 0 {
		t.Error("a session with a full dispatcher handled a frame")
	}
	unblock()
	waitForWarning("unblocked", blocked)
}
