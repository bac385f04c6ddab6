package schedule

import (
	"slices"
	"strings"
	"testing"

	"hushmarket.example/hush/onion"
)

// newFlow returns a flow with taskCount reads, whose addresses start with name.
func newFlow(name byte, taskCount int, template Flow) Flow {
	template.ServedRound, template.StartTask = new(uint64), func(*Plan) *Task {
		if taskCount--; taskCount < 0 {
			return nil
		}
		return NewReadTask([onion.AddressSize]byte{name}, 0, nil)
	}
	return template
}

func TestOrderOfSlots(t *testing.T) {
	bulk, urgent := Flow{IsBulk: true}, Flow{IsUrgent: true, ReadyRound: 9}
	for name, test := range map[string]struct {
		flows, deferred []Flow
		// expected names the flow of each of 4 slots, for consecutive rounds. The spare task is s.
		expected string
	}{
		"LongestWaitFirst":     {[]Flow{newFlow('a', 9, Flow{ReadyRound: 5}), newFlow('b', 1, Flow{})}, nil, "baaa"},
		"UrgentHasFirstHalf":   {[]Flow{newFlow('a', 9, Flow{}), newFlow('u', 9, urgent)}, nil, "uuau"},
		"BulkIsNotStarved":     {[]Flow{newFlow('b', 9, bulk), newFlow('a', 99, Flow{})}, nil, "aaaa aaaa aaaa baaa aaaa"},
		"DeferredGetsLeftover": {[]Flow{newFlow('b', 18, bulk)}, []Flow{newFlow('d', 9, bulk)}, "bbbb bbbb bbbb bbbb bbdd"},
		"OneSpareTask":         {[]Flow{newFlow('a', 5, Flow{})}, nil, "aaaa as s"},
	} {
		var scheduler Scheduler
		var rounds []string
		startSpareTask := func(uint64) *Task { return NewReadTask([onion.AddressSize]byte{'s'}, 0, nil) }
		for index := range strings.Fields(test.expected) {
			var names []byte
			for _, slot := range scheduler.FillRound(uint64(10+index), nil, 4, test.flows, test.deferred, startSpareTask) {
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
	scheduler.FillRound(1, nil, 1, []Flow{flow}, nil, nil)
	scheduler.FillRound(2, nil, 2, []Flow{flow}, nil, nil)
	for range 2 {
		scheduler.FinishRound(2, []onion.Result{{Kind: onion.ResultStored}}, func(round uint64) { replyRounds = append(replyRounds, round) })
		scheduler.AbandonRounds()
	}
	if expected := []onion.ResultKind{onion.ResultStored, onion.ResultNone, onion.ResultNone}; !slices.Equal(kinds, expected) || !slices.Equal(replyRounds, []uint64{2}) {
		t.Fatalf("the results are %v with replies in %v, expected %v with a reply in round 2", kinds, replyRounds, expected)
	}
}
