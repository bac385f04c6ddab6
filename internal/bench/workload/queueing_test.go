package workload

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

// These benchmarks compute the send-to-read latency that the slot schedule alone causes: servers,
// network and cryptography take no time. It is the roofline of docs/performance.md. Use -benchtime 1x.

// queuedOperation is a write or a read that waits for one of a member's slots.
type queuedOperation struct {
	Send
	isWrite bool
	// readyAt is the first round that could hold the write, or the round that stored the record to read.
	readyAt time.Duration
	// servedAt is the last round in which the member wrote, or read, this conversation.
	servedAt *time.Duration
}

// slotSchedule gives each slot to the member's operation with the least computeRank.
type slotSchedule struct {
	slotCount   int
	interval    time.Duration
	computeRank func(queuedOperation) time.Duration
}

// rankByTurns is the client's order.
func rankByTurns(o queuedOperation) time.Duration {
	if o.isWrite {
		return max(o.readyAt, *o.servedAt) + 1
	}
	return max(o.readyAt, *o.servedAt)
}

func BenchmarkSlotQueueing(b *testing.B) {
	for _, name := range []string{"quarter-burst", "full-rate", "burst"} {
		for _, skew := range []string{"0.5", "0.0"} {
			plan := loadPlan(name, "members.sender_skew="+skew, "members.recipient_skew="+skew)
			for _, schedule := range []slotSchedule{
				{2, time.Second, rankByTurns}, {3, time.Second, rankByTurns}, {1, time.Second / 2, rankByTurns}, {2, time.Second / 2, rankByTurns},
			} {
				b.Run(fmt.Sprintf("%s/skew=%s/%d_per_%v", name, skew, schedule.slotCount, schedule.interval), func(b *testing.B) { schedule.reportLatencies(b, plan) })
			}
		}
	}
}

func BenchmarkSlotOrder(b *testing.B) {
	for _, name := range []string{"quarter-burst", "full-rate", "burst"} {
		plan := loadPlan(name)
		for order, computeRank := range map[string]func(queuedOperation) time.Duration{
			"turns":     rankByTurns,
			"arrival":   func(queuedOperation) time.Duration { return 0 },
			"send_time": func(o queuedOperation) time.Duration { return o.At }, // A reader cannot know it.
			"group_reads_last": func(o queuedOperation) time.Duration {
				if !o.isWrite && o.Group != NoGroup {
					return rankByTurns(o) + time.Hour
				}
				return rankByTurns(o)
			},
		} {
			b.Run(name+"/"+order, func(b *testing.B) { slotSchedule{1, time.Second / 2, computeRank}.reportLatencies(b, plan) })
		}
	}
}

func loadPlan(name string, overrides ...string) *Plan {
	text := testutil.RequireValue(os.ReadFile("../../../workloads/" + name + ".toml"))
	return testutil.RequireValue(testutil.RequireValue(Parse(string(text), overrides...)).BuildPlan(Slice{Count: 1}))
}

func (s slotSchedule) reportLatencies(b *testing.B, plan *Plan) {
	var latencies []time.Duration
	for b.Loop() {
		latencies = s.simulateSlots(plan)
	}
	for name, permille := range map[string]int{"p50-s": 500, "p99-s": 990, "p99.9-s": 999} {
		b.ReportMetric(latencies[len(latencies)*permille/1000].Seconds(), name)
	}
	unqueuedCount, _ := slices.BinarySearch(latencies, 2*s.interval+1)
	b.ReportMetric(100-100*float64(unqueuedCount)/float64(len(latencies)), "queued-%")
}

// listReaders includes the author of a post.
func listReaders(plan *Plan, send Send) []int {
	if send.Group == NoGroup {
		return []int{send.Recipient}
	}
	return plan.Groups[send.Group]
}

// simulateSlots returns the sorted latencies of all deliveries. A write can be read in the next round.
func (s slotSchedule) simulateSlots(plan *Plan) (latencies []time.Duration) {
	remainingCount := 0
	for _, send := range plan.Sends {
		remainingCount += 1 + len(listReaders(plan, send))
	}
	start := -time.Duration(plan.Workload.Warmup)
	type flow struct {
		member, peer, group int
		isWrite             bool
	}
	queues, servedAt := make([][]queuedOperation, len(plan.Members)), map[flow]*time.Duration{}
	enqueueOperation := func(member int, send Send, isWrite bool, now time.Duration) {
		key := flow{member, 0, send.Group, isWrite}
		if send.Group == NoGroup {
			key.peer = send.Sender + send.Recipient - member
		}
		if servedAt[key] == nil {
			servedAt[key] = new(start)
		}
		queues[member] = append(queues[member], queuedOperation{send, isWrite, now, servedAt[key]})
	}
	for now, unsent := start, plan.Sends; remainingCount > 0; now += s.interval {
		for ; len(unsent) > 0 && unsent[0].At <= now; unsent = unsent[1:] {
			enqueueOperation(unsent[0].Sender, unsent[0], true, now)
		}
		var written []Send
		for member := range queues {
			for range min(len(queues[member]), s.slotCount) {
				next := s.takeOperation(&queues[member])
				if *next.servedAt, remainingCount = now, remainingCount-1; next.isWrite {
					written = append(written, next.Send)
				} else if next.At >= 0 && next.Sender != member {
					latencies = append(latencies, now-next.At)
				}
			}
		}
		for _, send := range written {
			for _, reader := range listReaders(plan, send) {
				enqueueOperation(reader, send, false, now)
			}
		}
	}
	slices.Sort(latencies)
	return latencies
}

// takeOperation removes the first operation with the least rank.
func (s slotSchedule) takeOperation(queue *[]queuedOperation) queuedOperation {
	next := slices.MinFunc(*queue, func(a, b queuedOperation) int { return cmp.Compare(s.computeRank(a), s.computeRank(b)) })
	index := slices.Index(*queue, next)
	*queue = slices.Delete(*queue, index, index+1)
	return next
}
