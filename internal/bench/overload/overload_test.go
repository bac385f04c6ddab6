package overload

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
)

// recordRounds returns 40 rounds of 100 onions, one a second, each with a message that takes 1 s.
func recordRounds() *recording {
	recorded := newRecording(&directory.Network{RoundInterval: time.Second}, new(Bottleneck))
	for number := range uint64(40) {
		closed := time.Duration(number) * time.Second
		recorded.rounds[number] = &round{closed: closed, lastReply: closed, onionCount: 100, repliedCount: 4}
		recorded.messages[number] = &message{closed, time.Second}
	}
	return recorded
}

func TestPeakExcludesAGrowingBacklog(t *testing.T) {
	recorded := recordRounds()
	for number := uint64(30); number < 40; number++ {
		recorded.rounds[number].onionCount, recorded.rounds[number].lastReply = 300, recorded.rounds[number-1].lastReply+2*time.Second
	}
	if rate, _ := recorded.findPeak(); rate != 150 {
		t.Fatalf("peak rate is %v, expected 150", rate)
	}
}

func TestMemberSearchEndsWhenMembersCostMoreThanBoosts(t *testing.T) {
	for _, memberCount := range []int{150, 600, 1100, 2000} {
		var search memberSearch
		for rampCount := 1; ; rampCount++ {
			// One core has 1.7 s of work a second for 1,000 members, and 0.2 s for 1,000 further onions.
			baseRate := 2 * float64(min(memberCount, 588))
			peakRate := min(baseRate+(1-0.00085*baseRate)/0.0002, maxRampFactor*baseRate)
			share := 2 * float64(memberCount) / peakRate
			if 0.375 <= share && share <= maxUtilization {
				break
			} else if rampCount == maxRampCount {
				t.Fatalf("after %d ramps, %d members offer %.2f of the peak", rampCount, memberCount, share)
			}
			memberCount = search.selectNextCount(memberCount, int(peakRate/4), share < 0.375)
		}
	}
}

func TestCPUUsageCoversOnlyItsPeriod(t *testing.T) {
	bottleneck := Bottleneck{samples: []cpuSample{
		{time.Unix(1, 0), 1, 1, 0, 1},
		{time.Unix(2, 0), 1, 1, 0, 1500},
		{time.Unix(5, 0), 3, 0, 2, 500},
		{time.Unix(6, 0), 1, 1, 0, 1},
	}}
	usage := bottleneck.computeUsage(time.Unix(1, 0), time.Unix(5, 0))
	if expected := (CPUUsage{0.25, 0.5, 750}); usage != expected || usage.computeSpeed() != 375 {
		t.Fatalf("usage is %v and speed is %v, expected %v and 375", usage, usage.computeSpeed(), expected)
	}
}

func TestOverloadFigures(t *testing.T) {
	recorded := recordRounds()
	recorded.rounds[12].isAborted, recorded.rounds[13].unansweredCount, recorded.rounds[19].lastReply = true, 4, 21*time.Second
	recorded.messages[20].latency, recorded.messages[23].latency = 2*time.Second, infiniteLatency
	var result Result
	result.describeOverload(recorded, 10*time.Second, 20*time.Second)
	if result.Goodput != 75 || result.UnansweredCount != 150 || result.AbortedRoundCount != 1 || result.Latencies[0].RecoveryRoundCount != 4 {
		t.Fatalf("result is %+v, expected goodput 75, 150 unanswered onions, 1 abort and 4 recovery rounds", result)
	}
}
