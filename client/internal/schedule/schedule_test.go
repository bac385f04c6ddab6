package schedule

import (
	"slices"
	"strings"
	"testing"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/onion"
)

// newFlow returns a flow with taskCount reads, whose addresses start with name.
func newFlow(name byte, taskCount int, template Flow) Flow {
	template.ServedRound, template.StartTask = new(uint64), func(*Plan) *Task {
		if taskCount--; taskCount < 0 {
			return nil
		}
		task := NewReadTask([onion.AddressSize]byte{name}, 0, nil)
		task.IsPartialPage = template.IsPartialPage
		return task
	}
	return template
}

// buildSharedOffer returns an offer of write slots that accept reads.
func buildSharedOffer(round uint64, slotCount int) session.Offer {
	return session.Offer{Round: round, SlotCounts: [onion.ClassCount]int{onion.ClassWrite: slotCount}, AcceptsReads: true}
}

func TestReadsUseWriteSlotsOnlyIfThoseAcceptThem(t *testing.T) {
	for acceptsReads, expected := range map[bool]string{false: "w rr", true: "wrr rr"} {
		flows := []Flow{newFlow('r', 9, Flow{Operations: OperationsRead, ReadyRound: 1}), newFlow('w', 1, Flow{})}
		offer := session.Offer{Round: 5, SlotCounts: [onion.ClassCount]int{onion.ClassWrite: 3, onion.ClassRead: 2}, AcceptsReads: acceptsReads}
		var classes []string
		filled := new(Scheduler).FillRound(offer, flows, nil)
		for _, slots := range filled[:onion.ClassUpload] {
			var names []byte
			for _, slot := range slots {
				names = append(names, slot.Operation.Address[0])
			}
			classes = append(classes, string(names))
		}
		if actual := strings.Join(classes, " "); actual != expected {
			t.Errorf("with AcceptsReads %t, the write and read slots are %q, expected %q", acceptsReads, actual, expected)
		}
	}
}

func TestPageOlderThanAnEarlierResultIsMissing(t *testing.T) {
	var scheduler Scheduler
	var handledRounds []uint64
	flow := Flow{Operations: OperationsRead, ServedRound: new(uint64), StartTask: func(*Plan) *Task {
		return &Task{HandleResult: func(result *onion.Result) { handledRounds = append(handledRounds, result.AsOf) }}
	}}
	for index, asOf := range []uint64{8, 7, 8} {
		offer := session.Offer{Round: uint64(10 + index), SlotCounts: [onion.ClassCount]int{onion.ClassRead: 1}}
		scheduler.FillRound(offer, []Flow{flow}, nil)
		pages := []onion.Result{{Kind: onion.ResultRecords, AsOf: asOf}}
		scheduler.FinishRound(session.Outcome{Class: onion.ClassRead, Round: offer.Round, Results: pages}, func(uint64) {})
	}
	if expected := []uint64{8, 0, 8}; !slices.Equal(handledRounds, expected) {
		t.Errorf("the results are as of %v, expected %v", handledRounds, expected)
	}
}

func TestOrderOfSlots(t *testing.T) {
	bulk, urgent := Flow{IsBulk: true}, Flow{IsUrgent: true, ReadyRound: 9}
	spare := Flow{IsBulk: true, IsSpare: true}
	for name, test := range map[string]struct {
		flows, deferred []Flow
		// expected names the flow of each of 4 slots, for consecutive rounds. The spare task is s.
		expected string
	}{
		"LongestWaitFirst":     {[]Flow{newFlow('a', 9, Flow{ReadyRound: 5}), newFlow('b', 1, Flow{})}, nil, "baaa"},
		"UrgentHasFirstHalf":   {[]Flow{newFlow('a', 9, Flow{}), newFlow('u', 9, urgent)}, nil, "uuau"},
		"BulkIsNotStarved":     {[]Flow{newFlow('b', 9, bulk), newFlow('a', 99, Flow{})}, nil, "aaaa aaaa aaaa baaa aaaa"},
		"DeferredGetsLeftover": {[]Flow{newFlow('b', 18, bulk)}, []Flow{newFlow('d', 9, bulk)}, "bbbb bbbb bbbb bbbb bbdd"},
		"SpareFollowsDeferred": {[]Flow{newFlow('a', 5, Flow{})}, []Flow{newFlow('s', 9, spare), newFlow('d', 2, bulk)}, "aaaa adds"},
	} {
		var scheduler Scheduler
		var rounds []string
		for index := range strings.Fields(test.expected) {
			var names []byte
			for _, slot := range scheduler.FillRound(buildSharedOffer(uint64(10+index), 4), test.flows, test.deferred)[onion.ClassWrite] {
				names = append(names, slot.Operation.Address[0])
			}
			rounds = append(rounds, string(names))
		}
		if actual := strings.Join(rounds, " "); actual != test.expected {
			t.Errorf("%s: the slots are %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestEachTaskGetsOneResult(t *testing.T) {
	var scheduler Scheduler
	var kinds []onion.ResultKind
	var replyRounds []uint64
	flow := Flow{ServedRound: new(uint64), StartTask: func(*Plan) *Task {
		return &Task{HandleResult: func(result *onion.Result) { kinds = append(kinds, result.Kind) }}
	}}
	scheduler.FillRound(buildSharedOffer(1, 1), []Flow{flow}, nil)
	scheduler.FillRound(buildSharedOffer(2, 2), []Flow{flow}, nil)
	for range 2 {
		outcome := session.Outcome{Round: 2, Results: []onion.Result{{Kind: onion.ResultStored}}}
		scheduler.FinishRound(outcome, func(round uint64) { replyRounds = append(replyRounds, round) })
		scheduler.AbandonRounds()
	}
	if expected := []onion.ResultKind{
		onion.ResultStored, onion.ResultNone, onion.ResultNone,
	}; !slices.Equal(kinds, expected) || !slices.Equal(replyRounds, []uint64{2}) {
		t.Fatalf("the results are %v with replies in %v, expected %v with a reply in round 2", kinds, replyRounds, expected)
	}
}
