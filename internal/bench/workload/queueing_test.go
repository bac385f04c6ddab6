package workload

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"
)

// BenchmarkSlotQueueing computes the send-to-read latency that the slot schedule alone causes: servers,
// network and cryptography take no time. It is the roofline of docs/performance.md. Use -benchtime 1x.
func BenchmarkSlotQueueing(b *testing.B) {
	for _, name := range []string{"quarter-burst", "full-rate"} {
		text, err := os.ReadFile("../../../workloads/" + name + ".toml")
		if err != nil {
			b.Fatal(err)
		}
		for _, skew := range []string{"0.5", "0.0"} {
			load, err := Parse(string(text), "members.sender_skew="+skew, "members.recipient_skew="+skew)
			if err != nil {
				b.Fatal(err)
			}
			plan, err := load.BuildPlan(Slice{Count: 2})
			if err != nil {
				b.Fatal(err)
			}
			for _, schedule := range []struct {
				slotCount int
				interval  time.Duration
			}{{1, time.Second}, {2, time.Second}, {3, time.Second}, {4, time.Second}, {1, time.Second / 2}, {4, 2 * time.Second}} {
				b.Run(fmt.Sprintf("%s/skew=%s/%d_per_%v", name, skew, schedule.slotCount, schedule.interval), func(b *testing.B) {
					var latencies []time.Duration
					for b.Loop() {
						latencies = simulateSlots(plan, schedule.slotCount, schedule.interval)
					}
					b.ReportMetric(latencies[len(latencies)/2].Seconds(), "p50-s")
					b.ReportMetric(latencies[len(latencies)*99/100].Seconds(), "p99-s")
					unqueuedCount, _ := slices.BinarySearch(latencies, 2*schedule.interval+1)
					b.ReportMetric(100-100*float64(unqueuedCount)/float64(len(latencies)), "queued-%")
				})
			}
		}
	}
}

// simulateSlots returns the sorted latencies between members within their slot rate. Each member has one
// FIFO queue of writes and reads, and a write can be read in the next round.
func simulateSlots(plan *Plan, slotCount int, interval time.Duration) (latencies []time.Duration) {
	offeredCounts := make([]int, len(plan.Members))
	for _, send := range plan.Sends {
		offeredCounts[send.Sender]++
		offeredCounts[send.Recipient]++
	}
	capacity := slotCount * int((plan.Workload.Warmup+plan.Workload.SumDurations())/interval)
	queues, unsent := make([][]Send, len(plan.Members)), plan.Sends
	for now, readCount := -plan.Workload.Warmup, 0; readCount < len(plan.Sends); now += interval {
		for ; len(unsent) > 0 && unsent[0].At <= now; unsent = unsent[1:] {
			queues[unsent[0].Sender] = append(queues[unsent[0].Sender], unsent[0])
		}
		var written []Send
		for member, queue := range queues {
			servedCount := min(len(queue), slotCount)
			for _, send := range queue[:servedCount] {
				if send.Sender == member {
					written = append(written, send)
				} else if readCount++; send.At >= 0 && max(offeredCounts[send.Sender], offeredCounts[member]) <= capacity {
					latencies = append(latencies, now-send.At)
				}
			}
			queues[member] = queue[servedCount:]
		}
		for _, send := range written {
			queues[send.Recipient] = append(queues[send.Recipient], send)
		}
	}
	slices.Sort(latencies)
	return latencies
}
