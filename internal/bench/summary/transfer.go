package summary

import "hushmarket.example/hush/internal/bench/history"

type transferKey struct {
	kind    string
	member  int
	message uint64
}

func (s *sliceState) addTransfer(event history.Event) {
	s.Transfers[event.Kind+"/"+event.State]++
	key := transferKey{event.Kind, event.Member, event.Message}
	if event.State == history.StageStarted {
		s.transferStarts[key] = event.Time
		return
	}
	s.addSample(key.kind, s.transferStarts[key], event.Time)
	delete(s.transferStarts, key)
}
