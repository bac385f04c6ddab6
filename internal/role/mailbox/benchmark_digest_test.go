package mailbox_test

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/digest"
	"hushmarket.example/hush/onion"
)

// BenchmarkDigestIssue builds the largest issue of 400,000 daily members: that of a day's last round. The day has 3.5 million
// posts in 140,000 mailboxes, in fewer and larger rounds than a real one.
// Its last 10 minutes have 1.2 writes a second to each of 256 buckets.
func BenchmarkDigestIssue(b *testing.B) {
	spans := digest.Spans{ShortRounds: 60, LongRounds: 1200, DayRounds: 172_800}
	h, groups := newDigestHistory(b, spans, 1), make([]onion.Operation, 140_000)
	h.bucketBits = 8
	for index := range groups {
		groups[index] = h.drawWrite(0, true)
	}
	runRound := func(postCount, textCount int) time.Duration {
		var writes []onion.Operation
		for range postCount {
			writes = append(writes, groups[h.random.IntN(len(groups))])
		}
		for range textCount {
			writes = append(writes, h.drawWrite(byte(h.random.Uint32()), false))
		}
		start := time.Now()
		h.decideRound(true, writes...)
		clear(h.committed)
		return time.Since(start)
	}
	for h.round < spans.DayRounds-spans.LongRounds-100 {
		h.round += 99
		runRound(2000, 0)
	}
	var roundTime time.Duration
	for h.round = spans.DayRounds - spans.LongRounds - 1; h.round < spans.DayRounds-1; {
		roundTime += runRound(20, 154) / time.Duration(spans.LongRounds)
	}
	var groupTime time.Duration
	for b.Loop() {
		start := time.Now()
		h.listGroupSpans(h.round)
		groupTime += time.Since(start)
		h.listIssue(h.round)
	}
	b.ReportMetric(groupTime.Seconds()*1000/float64(b.N), "group-ms/op")
	b.ReportMetric(roundTime.Seconds()*1000, "round-ms")
	b.ReportMetric(runRound(20, 154).Seconds()*1000, "round-with-slice-ms")
}
