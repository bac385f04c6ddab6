package schedule

import (
	"strings"
	"testing"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/onion"
)

// listFrames returns the names of the flows that get the page, if there is one, and the write slot of each frame. Cover is a dot.
func listFrames(frameCount int, flows, deferred []Flow) string {
	var scheduler Scheduler
	var frames []string
	for index := range frameCount {
		offer := buildSharedOffer(uint64(10+index), 1)
		offer.PrefersWrites, offer.OverlaysReply = true, index%2 == 0
		offer.SlotCounts[onion.ClassRead] = 1 - index%2
		pages, writes, frame := &Plan{Class: onion.ClassRead, AcceptsReads: true}, &Plan{Class: onion.ClassWrite}, ""
		scheduler.fillFrame(offer, 3, pages, writes, flows, deferred)
		for _, plan := range []*Plan{pages, writes} {
			for _, task := range plan.tasks {
				frame += string(task.Slot.Operation.Address[:1])
			}
			frame += strings.Repeat(".", offer.SlotCounts[plan.Class]-len(plan.tasks))
		}
		frames = append(frames, frame)
	}
	return strings.Join(frames, " ")
}

func TestUseOfFrames(t *testing.T) {
	direct := Flow{Operations: OperationsRead, RecordCount: 1, IsPartialPage: true}
	post, posts := direct, Flow{Operations: OperationsRead, IsBulk: true, RecordCount: 3}
	post.IsBulk = true
	file := Flow{Operations: OperationsRead, IsBulk: true, IsIdle: true, IsDownload: true, NeedsPage: true}
	flood := posts
	flood.IsCongested = true
	for name, test := range map[string]struct {
		flows, deferred []Flow
		expected        string
	}{
		"WriteGoesBesideAFullPage": {[]Flow{newFlow('d', 1, direct), newFlow('p', 1, posts), newFlow('w', 1, Flow{})}, nil, "pw d"},
		"SingleRecordsShareAFrame": {[]Flow{newFlow('d', 1, direct), newFlow('p', 1, post)}, nil, "dp ."},
		"TextPrecedesBulkWrite":    {[]Flow{newFlow('b', 1, Flow{IsBulk: true}), newFlow('w', 1, Flow{})}, nil, ".w b"},
		"ProbeTakesTheWriteSlot":   {[]Flow{newFlow('v', 1, Flow{Operations: OperationsMixed})}, nil, ".v"},
		"WriteFlowWithoutWork":     {[]Flow{newFlow('w', 0, Flow{}), newFlow('d', 1, direct), newFlow('p', 1, post)}, nil, "dp"},
		"FloodYieldsToAPost":       {[]Flow{newFlow('p', 1, post)}, []Flow{newFlow('f', 9, flood)}, "pf f f."},
		"FileIsNotStarved":         {[]Flow{newFlow('d', 99, direct)}, []Flow{newFlow('f', 9, file)}, "dd d dd d dd d dd d f. d"},
	} {
		if actual := listFrames(len(strings.Fields(test.expected)), test.flows, test.deferred); actual != test.expected {
			t.Errorf("%s: the frames are %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestReservedPageIsLeftToTheSession(t *testing.T) {
	reservation := Flow{Operations: OperationsRead, ServedRound: new(uint64), StartTask: ReservePage}
	flows := []Flow{reservation, newFlow('r', 9, Flow{Operations: OperationsRead})}
	offer := session.Offer{Round: 5, SlotCounts: [onion.ClassCount]int{onion.ClassRead: 4}}
	if slotCount := len(new(Scheduler).FillRound(offer, flows, nil)[onion.ClassRead]); slotCount != 2 {
		t.Errorf("FillRound returned %d of 4 read slots, expected 2", slotCount)
	}
}

func TestDeferredFlowsTakeTurnsInFullRounds(t *testing.T) {
	flows := []Flow{newFlow('a', 999, Flow{})}
	deferred := []Flow{newFlow('d', 999, Flow{IsBulk: true}), newFlow('i', 999, Flow{IsBulk: true, IsIdle: true})}
	var scheduler Scheduler
	var names []byte
	for round := range uint64(3 * (maxDeferredRounds + 1)) {
		names = append(names, scheduler.FillRound(buildSharedOffer(10+round, 1), flows, deferred)[onion.ClassWrite][0].Operation.Address[0])
	}
	if actual := strings.ReplaceAll(string(names), "a", ""); actual != "did" {
		t.Errorf("the deferred flows' slots are %q, expected %q", actual, "did")
	}
}
