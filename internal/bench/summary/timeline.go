package summary

import "time"

const (
	minWindowDuration = 10 * time.Second
	maxWindowCount    = 40
)

var windowLatencyNames = []string{SendToRead, SendToReadIsolated, OpenToCurrent, FloodVerdict, FloodWriteToVerdict, PhotoUpload, CloseToDecision}

// Window gives the latencies of the requests that were scheduled from StartSeconds until the next window.
type Window struct {
	StartSeconds float64                `json:"start_seconds"`
	Latencies    map[string]Percentiles `json:"latencies"`
}

func (t *totals) computeTimeline() (timeline []Window) {
	windowDuration := max(minWindowDuration, (t.duration-t.from)/maxWindowCount)
	for start := t.from; start < t.duration; start += windowDuration {
		latencies := t.computeLatencies(windowLatencyNames, start, min(start+windowDuration, t.duration))
		timeline = append(timeline, Window{StartSeconds: start.Seconds(), Latencies: latencies})
	}
	return timeline
}
