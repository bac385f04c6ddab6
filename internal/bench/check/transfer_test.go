package check

import (
	"maps"
	"slices"
	"testing"

	"hushmarket.example/hush/internal/bench/history"
)

func TestPlantedTransferBugsAreCaught(t *testing.T) {
	const uploadEnd, previewEnd, photoEnd = 1, 3, 5
	type events = []history.Event
	for name, test := range map[string]struct {
		expected        []string
		awaitsDownloads bool
		plantBug        func(events)
	}{
		"none":                                 {nil, true, func(events) {}},
		"an earlier generator ends a download": {nil, false, func(e events) { removeEvents(e, photoEnd) }},
		"a download never ends":                {[]string{"unfinished_transfer"}, true, func(e events) { removeEvents(e, photoEnd) }},
		"another member's download ends":       {[]string{"unfinished_transfer"}, true, func(e events) { e[previewEnd].Member = 3 }},
		"an upload never ends":                 {[]string{"unfinished_transfer"}, false, func(e events) { clear(e[uploadEnd : photoEnd+1]) }},
		"the file has other bytes":             {[]string{"wrong_file"}, true, func(e events) { e[photoEnd].Hash = "other" }},
		"the file replaces the preview":        {[]string{"wrong_file"}, true, func(e events) { e[previewEnd].Hash = "file" }},
	} {
		t.Run(name, func(t *testing.T) {
			var recorded events
			for _, finished := range (events{
				{Member: 1, Kind: history.TransferUpload, Hash: "file", PreviewHash: "preview"},
				{Member: 2, Kind: history.TransferPreview, Hash: "preview"},
				{Member: 2, Kind: history.TransferPhoto, Hash: "file"},
			}) {
				finished.Type, finished.Message, finished.State = history.TypeTransfer, 1, history.StageFinished
				started := finished
				started.State = history.StageStarted
				recorded = append(recorded, started, finished)
			}
			test.plantBug(recorded)
			checker := New()
			startFile(checker, testWorkload)
			checker.transfers.awaitsDownloads = test.awaitsDownloads
			for _, event := range append(recorded, history.Event{Type: history.TypeEnd}) {
				checker.AddEvent(event)
			}
			checker.FinishFile()
			if kinds := slices.Sorted(maps.Keys(checker.FinishRun().Violations)); !slices.Equal(kinds, test.expected) {
				t.Errorf("violations are %v, expected %v", kinds, test.expected)
			}
		})
	}
}
