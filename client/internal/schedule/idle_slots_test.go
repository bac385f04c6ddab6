package schedule

import "testing"

func TestReadFollowsTheWritesOfItsPriority(t *testing.T) {
	flows := []Flow{
		newFlow('p', 1, Flow{Operations: OperationsRead, IsBulk: true}), newFlow('r', 1, Flow{Operations: OperationsRead, IsUrgent: true}),
		newFlow('b', 1, Flow{IsBulk: true, ReadyRound: 5}), newFlow('w', 1, Flow{ReadyRound: 5}),
	}
	var scheduler Scheduler
	var names []byte
	for round := range uint64(len(flows)) {
		offer := buildSharedOffer(10+round, 1)
		offer.PrefersWrites = true
		for _, slot := range scheduler.FillRound(offer, flows, nil)[0] {
			names = append(names, slot.Operation.Address[0])
		}
	}
	if string(names) != "wrbp" {
		t.Errorf("the write slots went to %q, expected %q", names, "wrbp")
	}
}
