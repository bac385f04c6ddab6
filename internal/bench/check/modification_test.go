package check

import (
	"slices"
	"testing"

	"hushmarket.example/hush/internal/bench/history"
)

func TestPlantedModificationBugsAreCaught(t *testing.T) {
	const readIndex, viewIndex = 2, 8
	for name, test := range map[string]struct {
		expected []string
		plantBug func(eventList)
	}{
		"none":                          {nil, func(eventList) {}},
		"an edit overtakes its message": {nil, func(e eventList) { e[readIndex].Hash = "first edit" }},
		"the original stays":            {[]string{"wrong_edit"}, func(e eventList) { e[viewIndex].Hash = "" }},
		"an earlier edit wins":          {[]string{"wrong_edit"}, func(e eventList) { e[viewIndex].Hash = "first edit" }},
		"a text changes unedited":       {[]string{"wrong_text"}, func(e eventList) { removeEvents(e, 0, 1) }},
		"a response is lost":            {[]string{"wrong_total"}, func(e eventList) { e[viewIndex].Totals = []int{0, 0, 0} }},
		"a replaced response counts":    {[]string{"wrong_total"}, func(e eventList) { e[viewIndex].Totals = []int{1, 1, 0} }},
		"a withdrawn response counts":   {[]string{"wrong_total"}, func(e eventList) { e[viewIndex].Totals = []int{0, 1, 1} }},
		"an unknown reaction appears":   {[]string{"wrong_total"}, func(e eventList) { e[viewIndex].Totals = []int{0, 1, 0, 1} }},
	} {
		t.Run(name, func(t *testing.T) {
			events := eventList{
				{Type: history.TypeEdit, Member: 1, Message: 1, Hash: "first edit"},
				{Type: history.TypeEdit, Member: 1, Message: 1, Hash: "last edit"},
				readIndex: buildRead(1, 5, 6)[0],
				{Type: history.TypeResponse, Member: 2, Message: 1, Option: 1},
				{Type: history.TypeResponse, Member: 2, Message: 1, Option: 2},
				{Type: history.TypeResponse, Member: 3, Message: 1, Option: 3},
				{Type: history.TypeResponse, Member: 3, Message: 1},
				buildListing(1)[0],
				viewIndex: {Type: history.TypeView, Member: 2, Message: 1, Hash: "last edit", Totals: []int{0, 1, 0}},
				{Type: history.TypeEnd},
			}
			test.plantBug(events)
			requireWorkloadViolations(t, "keep_histories = true\n"+testWorkload, test.expected, slices.Concat(buildMessage(1, 0, 5), events))
		})
	}
}
