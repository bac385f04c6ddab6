package session

import (
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func fillNothing(uint64) []Slot { return nil }

// fillRead returns one read, whose start index is its round.
func fillRead(round uint64) []Slot {
	return []Slot{{Operation: onion.Operation{Kind: onion.OperationRead, StartIndex: round}}}
}

// receiveRealSubmission skips the rounds that a loaded machine made the Handler miss.
func receiveRealSubmission(t *testing.T, entry *fakeEntry) received[*hushpb.Submission] {
	for {
		next := testutil.ReceiveValue(t, entry.submissions)
		if operations, _ := entry.mixSubmission(next.message, onion.Result{}); operations[0].StartIndex == next.message.Round {
			return next
		}
	}
}

func receiveResubmission(t *testing.T, entry *fakeEntry, first received[*hushpb.Submission]) received[*hushpb.Submission] {
	for {
		if next := testutil.ReceiveValue(t, entry.submissions); next.link != first.link && next.message.Round == first.message.Round {
			return next
		}
	}
}

func receiveOutcome(t *testing.T, handler *recordingHandler, round uint64) Outcome {
	for {
		if outcome := testutil.ReceiveValue(t, handler.Outcomes); outcome.Round == round {
			return outcome
		}
	}
}

func waitForState(t *testing.T, handler *recordingHandler, expected State) {
	for testutil.ReceiveValue(t, handler.Statuses).State != expected {
	}
}

func TestOutcomes(t *testing.T) {
	t.Parallel()
	result := onion.Result{Kind: onion.ResultRecords, RecordCount: 7}
	buildDecision := func(e *fakeEntry, previousRound, round uint64, isCommitted bool) []*hushpb.Signed {
		return []*hushpb.Signed{e.signDocument(directory.Mailbox, &hushpb.Decision{Round: round, PreviousRound: previousRound, Committed: isCommitted})}
	}
	for name, test := range map[string]struct {
		buildAnswer         func(*fakeEntry, *hushpb.Replies) *hushpb.ServerFrame
		expectedKind        OutcomeKind
		expectedRecordCount uint64
	}{
		"replies": {func(e *fakeEntry, r *hushpb.Replies) *hushpb.ServerFrame {
			return &hushpb.ServerFrame{Decisions: buildDecision(e, r.Round-1, r.Round, true), Replies: r}
		}, OutcomeReplied, 7},
		"next round aborted": {func(e *fakeEntry, r *hushpb.Replies) *hushpb.ServerFrame {
			return &hushpb.ServerFrame{Decisions: buildDecision(e, r.Round, r.Round+1, false), Replies: r}
		}, OutcomeReplied, 7},
		"altered reply": {func(_ *fakeEntry, r *hushpb.Replies) *hushpb.ServerFrame {
			r.Data[0] ^= 1
			return &hushpb.ServerFrame{Replies: r}
		}, OutcomeReplied, 0},
		"empty replies": {func(_ *fakeEntry, r *hushpb.Replies) *hushpb.ServerFrame {
			return &hushpb.ServerFrame{Replies: &hushpb.Replies{Round: r.Round}}
		}, OutcomeUnknown, 0},
		"aborted": {func(e *fakeEntry, r *hushpb.Replies) *hushpb.ServerFrame {
			return &hushpb.ServerFrame{Decisions: buildDecision(e, r.Round-1, r.Round, false), Replies: &hushpb.Replies{Round: r.Round}}
		}, OutcomeAborted, 0},
		"never opened": {func(e *fakeEntry, r *hushpb.Replies) *hushpb.ServerFrame {
			return &hushpb.ServerFrame{Decisions: buildDecision(e, r.Round-1, r.Round+1, true)}
		}, OutcomeAborted, 0},
		"refused": {func(_ *fakeEntry, r *hushpb.Replies) *hushpb.ServerFrame {
			return &hushpb.ServerFrame{Refusal: &hushpb.Refusal{Round: r.Round, Reason: hushpb.Refusal_REASON_ROUND_CLOSED}}
		}, OutcomeRefused, 0},
	} {
		t.Run(name, func(t *testing.T) {
			entry := startFakeEntry(t)
			_, handler := entry.startMember(0, fillRead)
			submitted := receiveRealSubmission(t, entry)
			_, replies := entry.mixSubmission(submitted.message, result)
			submitted.link.sendFrame(test.buildAnswer(entry, replies))
			outcome := receiveOutcome(t, handler, replies.Round)
			if outcome.Kind != test.expectedKind || (outcome.Kind == OutcomeReplied && (len(outcome.Results) != 1 || outcome.Results[0].RecordCount != test.expectedRecordCount)) {
				t.Fatalf("outcome is %+v, expected %v with record count %d", outcome, test.expectedKind, test.expectedRecordCount)
			}
		})
	}
}

func TestFailoverResubmitsTheSameBytes(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*fakeEntry, received[*hushpb.Submission]){
		"killed": func(_ *fakeEntry, first received[*hushpb.Submission]) { first.link.Close() },
		"paused": func(_ *fakeEntry, first received[*hushpb.Submission]) { first.link.isPaused.Store(true) },
		"unavailable": func(_ *fakeEntry, first received[*hushpb.Submission]) {
			first.link.sendFrame(&hushpb.ServerFrame{Refusal: &hushpb.Refusal{Round: first.message.Round, Reason: hushpb.Refusal_REASON_UNAVAILABLE}})
		},
		"receipt of another member": func(e *fakeEntry, first received[*hushpb.Submission]) {
			first.link.sendFrame(&hushpb.ServerFrame{Receipt: e.signReceipt([32]byte{}, first.message)})
		},
		"decision signed by the entry": func(e *fakeEntry, first received[*hushpb.Submission]) {
			forged := e.signDocument(directory.Entry, &hushpb.Decision{Round: first.message.Round})
			first.link.sendFrame(&hushpb.ServerFrame{Decisions: []*hushpb.Signed{forged}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			entry := startFakeEntry(t)
			session, handler := entry.startMember(0, fillRead)
			waitForState(t, handler, StateOnline)
			first := receiveRealSubmission(t, entry)
			injectFault(entry, first)
			second := receiveResubmission(t, entry, first)
			if !first.message.FirstAttempt {
				t.Error("the first attempt is not marked")
			}
			first.message.FirstAttempt = false
			if second.link.replicaName == first.link.replicaName || !proto.Equal(first.message, second.message) {
				t.Fatal("expected the same submission at another replica")
			}
			receiptCounts := make(chan int, 1)
			session.dispatcher.enqueueCall(func() error { receiptCounts <- len(handler.Receipts); return nil })
			if count := testutil.ReceiveValue(t, receiptCounts); count != 0 {
				t.Fatalf("the Handler has %d receipts before a valid proof, expected 0", count)
			}
			_, replies := entry.mixSubmission(second.message, onion.Result{Kind: onion.ResultRecords, RecordCount: 3})
			proof := entry.signReceipt(second.link.memberKey, second.message)
			second.link.sendFrame(&hushpb.ServerFrame{Receipt: proof, Replies: replies})
			if receipt := testutil.ReceiveValue(t, handler.Receipts); receipt.Round != proof.Round {
				t.Errorf("receipt is for round %d, expected %d", receipt.Round, proof.Round)
			}
			if outcome := receiveOutcome(t, handler, replies.Round); outcome.Kind != OutcomeReplied || outcome.Results[0].RecordCount != 3 {
				t.Errorf("outcome is %+v, expected a reply with 3 records", outcome)
			}
			for len(handler.Statuses) > 0 {
				if state := (<-handler.Statuses).State; state != StateOnline {
					t.Errorf("state became %v during the failover", state)
				}
			}
		})
	}
}

func TestUnavailableResubmissionKeepsTheConnection(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	_, handler := entry.startMember(0, fillRead)
	first := receiveRealSubmission(t, entry)
	first.link.Close()
	second := receiveResubmission(t, entry, first)
	second.link.sendFrame(&hushpb.ServerFrame{Refusal: &hushpb.Refusal{Round: first.message.Round, Reason: hushpb.Refusal_REASON_UNAVAILABLE}})
	if outcome := receiveOutcome(t, handler, first.message.Round); outcome.Kind != OutcomeUnknown {
		t.Errorf("outcome is %v, expected unknown", outcome.Kind)
	}
	for range 3 {
		if testutil.ReceiveValue(t, entry.submissions).link != second.link {
			t.Fatal("the session failed over again")
		}
	}
}

// The Handler blocks throughout and the connection is cut after the catch-up. Neither may change the schedule.
func TestScheduleIgnoresBlockedHandlerAndFailover(t *testing.T) {
	t.Parallel()
	entry, unblocked, blockedRounds := startFakeEntry(t), make(chan struct{}), make(chan uint64, 4096)
	unblockHandler := sync.OnceFunc(func() { close(unblocked) })
	defer unblockHandler()
	_, handler := entry.startMember(0, func(round uint64) []Slot {
		blockedRounds <- round
		<-unblocked
		return fillRead(round)
	})
	expected := slices.Repeat([]int{1}, 66) // The catch-up is 12 s of 200 ms rounds, and has no write slots.
	var slotCounts []int
	for lastRound := uint64(0); len(slotCounts) < len(expected); {
		if next := testutil.ReceiveValue(t, entry.submissions); next.message.Round > lastRound {
			lastRound, slotCounts = next.message.Round, append(slotCounts, entry.countSlots(next.message))
			if len(slotCounts) == 62 {
				next.link.Close()
			}
		}
	}
	if !slices.Equal(slotCounts, expected) {
		t.Errorf("slot counts are %v, expected %v", slotCounts, expected)
	}
	unblockHandler()
	if outcome := receiveOutcome(t, handler, testutil.ReceiveValue(t, blockedRounds)); outcome.Kind != OutcomeRefused {
		t.Errorf("outcome of the late slots is %v, expected refused", outcome.Kind)
	}
}

func TestRoundsFollowTheEntryClock(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	entry.startMember(0, fillRead)
	for _, offset := range []time.Duration{31 * 24 * time.Hour, -time.Hour, 0} {
		entry.clockOffset.Store(int64(offset))
		for {
			next := testutil.ReceiveValue(t, entry.submissions)
			next.link.sendFrame(&hushpb.ServerFrame{Refusal: &hushpb.Refusal{Round: next.message.Round, Reason: hushpb.Refusal_REASON_ROUND_CLOSED}})
			if entry.readClock().Sub(entry.network.CloseTime(next.message.Round)).Abs() > time.Minute {
				continue
			}
			if operations, _ := entry.mixSubmission(next.message, onion.Result{}); offset > 0 && operations[0].Kind != onion.OperationNoop {
				t.Fatal("a round 31 days after the last decision holds a real slot")
			}
			break
		}
	}
	receiveRealSubmission(t, entry)
}

func TestClockIsSampledWhileItsRoundHasNoDirectory(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	session, _ := entry.startMember(0, fillNothing)
	var last received[*hushpb.Submission]
	for range initialClockSampleCount + 1 {
		last = testutil.ReceiveValue(t, entry.submissions)
	}
	entry.clockOffset.Store(int64(entry.network.Parameters.EpochRounds) * int64(entry.network.RoundInterval))
	last.link.sendFrame(&hushpb.ServerFrame{Refusal: &hushpb.Refusal{Round: last.message.Round, Reason: hushpb.Refusal_REASON_ROUND_CLOSED}})
	quietRound := entry.network.RoundAt(entry.readClock()) + 5 // By then, every earlier Ping has its Pong.
	lacksDirectory := func() bool {
		session.mutex.Lock()
		defer session.mutex.Unlock()
		return session.drafter.draft != nil && session.drafter.draft.keys == nil && session.drafter.draft.round >= quietRound
	}
	for deadline := time.Now().Add(testTimeout); !lacksDirectory(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the session did not follow the entry's clock within %v", testTimeout)
		}
	}
	entry.clockOffset.Store(0)
	correctionTime := time.Now()
	for last.message.Round <= entry.network.RoundAt(correctionTime)+directory.MaxUndecidedRounds {
		last = testutil.ReceiveValue(t, entry.submissions)
	}
	if delay := time.Since(correctionTime); delay > clockSampleInterval/2 {
		t.Errorf("submissions resumed %v after the clock was corrected, expected at most %v", delay, clockSampleInterval/2)
	}
}

func TestIndexesAreContiguous(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	session, handler := entry.startMember(10, fillNothing)
	var subscription received[*hushpb.IndexRequest]
	expectSubscription := func(firstRound uint64, isForeground bool) {
		t.Helper()
		expected := &hushpb.IndexRequest{BucketPrefix: 0xa0000000, PrefixBits: proto.Uint32(4), FirstRound: firstRound, Foreground: isForeground}
		if subscription = testutil.ReceiveValue(t, entry.subscriptions); !proto.Equal(subscription.message, expected) {
			t.Fatalf("subscription is %v, expected %v", subscription.message, expected)
		}
	}
	hints, directoryDigest := []byte("1234"), entry.directoryDigest
	sendIndex := func(signer directory.Operator, bucket uint32, firstRound, lastRound uint64) {
		index := &hushpb.Index{Bucket: bucket, BucketBits: 4, DirectoryDigest: directoryDigest[:], FirstRound: firstRound, LastRound: lastRound,
			HintCounts: []uint32{1, 1}, Hints: slices.Concat(hints, hints)}
		subscription.link.sendFrame(&hushpb.ServerFrame{Indexes: []*hushpb.Signed{entry.signDocument(signer, index)}})
	}
	expectIndex := func(expected Index) {
		t.Helper()
		if index := testutil.ReceiveValue(t, handler.Indexes); !reflect.DeepEqual(index, expected) {
			t.Fatalf("index is %+v, expected %+v", index, expected)
		}
	}

	expectSubscription(10, true)
	sendIndex(directory.Mailbox, onion.BucketBroadcast, 8, 10)
	expectIndex(Index{IsBroadcast: true, FirstRound: 10, LastRound: 10, Rounds: []RoundHints{{Round: 10, Hints: hints}}})
	sendIndex(directory.Mailbox, 0xa, 8, 10)
	sendIndex(directory.Mailbox, 0xa, 8, 10)
	expectIndex(Index{FirstRound: 10, LastRound: 10, Rounds: []RoundHints{{Round: 10, Hints: hints}}})

	oldest := entry.network.RoundAt(time.Now().Add(-directory.MessageLifetime))
	recent := entry.network.RoundAt(time.Now().Add(-time.Hour))
	sendIndex(directory.Mailbox, onion.BucketBroadcast, oldest, recent)
	expectIndex(Index{
		IsBroadcast: true, FirstRound: oldest, LastRound: recent, FollowsGap: true,
		Rounds: []RoundHints{{Round: recent - 1, Hints: hints}, {Round: recent, Hints: hints}},
	})
	sendIndex(directory.Mailbox, 0xa, oldest, recent)
	expectIndex(Index{FirstRound: oldest, LastRound: recent, FollowsGap: true, Rounds: []RoundHints{{Round: recent - 1, Hints: hints}, {Round: recent, Hints: hints}}})

	// A withheld round, another bucket, a forgery and a withheld directory each end the connection, although the broadcast hints precede them.
	sendIndex(directory.Mailbox, onion.BucketBroadcast, recent+1, recent+3)
	testutil.ReceiveValue(t, handler.Indexes)
	sendIndex(directory.Mailbox, 0xa, recent+2, recent+3)
	expectSubscription(recent+1, true)
	sendIndex(directory.Mailbox, 0xb, recent+1, recent+3)
	expectSubscription(recent+1, true)
	sendIndex(directory.Entry, 0xa, recent+1, recent+3)
	expectSubscription(recent+1, true)
	directoryDigest[0] ^= 1
	sendIndex(directory.Mailbox, 0xa, recent+1, recent+3)
	expectSubscription(recent+1, true)

	// So does a withheld round of the broadcast index, which would make the member probe its groups.
	sendIndex(directory.Mailbox, onion.BucketBroadcast, recent+5, recent+6)
	expectSubscription(recent+1, true)
	session.SetBackground(true)
	// A return to the home replica during the catch-up repeats the foreground subscription.
	for subscription.message.Foreground {
		subscription = testutil.ReceiveValue(t, entry.subscriptions)
	}
	if subscription.message.FirstRound != recent+1 {
		t.Errorf("the background subscription is %v, expected first_round %d", subscription.message, recent+1)
	}
}

func TestSuspensionAndReinstatement(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	entry.isSuspending.Store(true)
	_, handler := entry.startMember(0, fillNothing)
	waitForState(t, handler, StateSuspended)
	entry.isSuspending.Store(false)
	waitForState(t, handler, StateOnline)
}
