package session

import (
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// receiveBoostedRound returns both submissions of a round whose first slot is real.
func receiveBoostedRound(t *testing.T, entry *fakeEntry) (base, boost received[*hushpb.Submission]) {
	for {
		if base = receiveRealSubmission(t, entry); base.message.BoostSlotCount > 0 {
			return base, testutil.ReceiveValue(t, entry.submissions)
		}
	}
}

func TestBoostAndMessageAreAnsweredSeparately(t *testing.T) {
	const none, records = onion.ResultNone, onion.ResultRecords
	for name, test := range map[string]struct {
		isBaseRefused, isBoostRefused bool
		expectedKinds                 []onion.ResultKind
	}{
		"BothAreSaved":   {false, false, []onion.ResultKind{records, records}},
		"BoostIsRefused": {false, true, []onion.ResultKind{records, none}},
		"BaseIsRefused":  {true, false, []onion.ResultKind{none, records}},
		"BothAreRefused": {true, true, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			entry := startFakeEntry(t)
			handler := newRecordingHandler(func(round uint64) []Slot { return slices.Concat(fillRead(round), fillRead(0)) })
			config := entry.configureMember(NewShared(), 0)
			config.Handler = handler
			session := testutil.RequireValue(New(config))
			session.Boost(time.Hour)
			stopped := make(chan struct{})
			go func() { _ = session.Run(t.Context()); close(stopped) }()
			t.Cleanup(func() { <-stopped })

			base, boost := receiveBoostedRound(t, entry)
			round := base.message.Round
			if !boost.message.IsBoost || boost.message.Round != round || entry.countSlots(base.message) != entry.network.Schedule.ForegroundSlots {
				t.Fatalf("the submission of round %d has %d slots, and is not followed by its boost", round, entry.countSlots(base.message))
			}
			answerSubmission := func(next received[*hushpb.Submission], isRefused bool) {
				isBoost := next.message.IsBoost
				if isRefused {
					next.link.sendFrame(&hushpb.ServerFrame{Refusal: &hushpb.Refusal{Round: round, Reason: hushpb.Refusal_REASON_OVERLOADED, IsBoost: isBoost}})
					return
				}
				receipt := entry.signReceipt(next.link.memberKey, next.message)
				_, replies := entry.mixSubmission(next.message, onion.Result{Kind: records})
				receipt.IsBoost, replies.IsBoost = isBoost, isBoost
				next.link.sendFrame(&hushpb.ServerFrame{Receipt: receipt, Replies: replies})
			}
			answerSubmission(base, test.isBaseRefused)
			answerSubmission(boost, test.isBoostRefused)

			outcome := receiveOutcome(t, handler, round)
			var kinds []onion.ResultKind
			for _, result := range outcome.Results {
				kinds = append(kinds, result.Kind)
			}
			if !slices.Equal(kinds, test.expectedKinds) || (outcome.Kind == OutcomeRefused) != (kinds == nil) {
				t.Fatalf("the outcome is %v with results %v, expected results %v", outcome.Kind, kinds, test.expectedKinds)
			}
			if test.isBaseRefused {
				return
			}
			if receipt := testutil.ReceiveValue(t, handler.Receipts); receipt.IsPartial != test.isBoostRefused || (receipt.SlotCount == 1) != test.isBoostRefused {
				t.Errorf("the receipt is %+v, expected IsPartial=%v", receipt, test.isBoostRefused)
			}
		})
	}
}
