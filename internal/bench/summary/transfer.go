package summary

import (
	"time"

	"hushmarket.example/hush/internal/bench/history"
)

// Uploads describes the uploads that were scheduled in the measured period.
type Uploads struct {
	Count int `json:"count"`
	// FinishedShare had ended after the drain, and FinishedInPeriodShare by the end of the period.
	FinishedShare         float64 `json:"finished_share"`
	FinishedInPeriodShare float64 `json:"finished_in_period_share"`
	// LastEnd is measured from the start of the first phase.
	LastEnd Latency `json:"last_end_ms"`
}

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

func (t *totals) summarizeUploads() *Uploads {
	var uploads Uploads
	var finishedCount, finishedInPeriodCount float64
	for _, upload := range t.samples[PhotoUpload] {
		if !t.isMeasured(upload.start) {
			continue
		}
		uploads.Count++
		end := upload.computeEnd()
		if uploads.LastEnd = max(uploads.LastEnd, Latency(end)); end != never {
			finishedCount++
		}
		if end < t.duration {
			finishedInPeriodCount++
		}
	}
	if uploads.Count == 0 {
		return nil
	}
	uploads.FinishedShare, uploads.FinishedInPeriodShare = finishedCount/float64(uploads.Count), finishedInPeriodCount/float64(uploads.Count)
	return &uploads
}

// measureQueuedUploads describes the time from at until the end of each upload that was unfinished then.
func (t *totals) measureQueuedUploads(at time.Duration) Percentiles {
	var remainders []sample
	for _, upload := range t.samples[PhotoUpload] {
		if end := upload.computeEnd(); upload.start <= at && at < end {
			remainders = append(remainders, newSample(at, end))
		}
	}
	return computePercentiles(remainders, at, never)
}
