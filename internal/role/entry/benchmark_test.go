package entry_test

import (
	"slices"
	"sync"
	"testing"
	"time"
)

// BenchmarkReceiptLatency runs one round for each iteration. Members submit two slots each, at
// evenly spaced times, and a refusal counts as a latency of one hour.
func BenchmarkReceiptLatency(b *testing.B) {
	const memberCount = 1000
	cluster := startCluster(b, 1, time.Second)
	links := make([]*testLink, memberCount)
	for index := range links {
		links[index] = newMember(b, cluster, 1).connectNode(firstShard[index%len(firstShard)])
	}
	round := links[0].deliverWrite().Round + 1
	var latencies []time.Duration
	for b.Loop() {
		round++
		samples := make([]time.Duration, memberCount)
		var running sync.WaitGroup
		for index, link := range links {
			running.Go(func() {
				scheduled := cluster.Network.OpenTime(round).Add(400*time.Millisecond + time.Duration(index)*500*time.Millisecond/memberCount)
				submission := link.buildSubmission(round, 2)
				time.Sleep(time.Until(scheduled))
				link.sendSubmission(submission)
				samples[index] = time.Hour
				if link.takeAnswer(round).Receipt != nil {
					samples[index] = time.Since(scheduled)
				}
				link.unread = nil
			})
		}
		running.Wait()
		latencies = append(latencies, samples...)
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
}
