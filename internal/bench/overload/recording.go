package overload

import (
	"maps"
	"math"
	"slices"
	"time"

	"hushmarket.example/hush/internal/bench/check"
	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
)

const (
	// peakWindow is how long a goodput must last to count as the peak.
	peakWindow = 6 * time.Second
	// Latency is normal from the first of normalRoundCount rounds that are within normalFactor of the baseline.
	normalFactor     = 1.25
	normalRoundCount = 10
	// baselineMargin excludes from the baseline the messages that are still in flight when the overload starts.
	baselineMargin  = 3 * time.Second
	infiniteLatency = time.Duration(math.MaxInt64)
)

// recording is a history.Visitor for one file. Its times count from the start of the first phase.
type recording struct {
	network    *directory.Network
	bottleneck *Bottleneck
	origin     time.Time
	start      time.Duration
	rounds     map[uint64]*round
	// messages is keyed by message number.
	messages map[uint64]*message
	// peakMemory is the largest resident size of any node, in bytes.
	peakMemory uint64
}

type round struct {
	closed, lastReply time.Duration
	// onionCount counts the slots with a receipt.
	onionCount int
	isAborted  bool
	// A history has outcomes only for the submissions with real slots, so these counts are a sample.
	repliedCount, unansweredCount, refusedCount int
}

type message struct{ sent, latency time.Duration }

func readRecording(network *directory.Network, bottleneck *Bottleneck, historyPath string) (recorded *recording, checked *check.Result, err error) {
	recorded, checker := newRecording(network, bottleneck), check.New()
	if err := history.VisitFiles([]string{historyPath}, recorded, checker); err != nil {
		return nil, nil, err
	}
	return recorded, checker.FinishRun(), nil
}

func newRecording(network *directory.Network, bottleneck *Bottleneck) *recording {
	return &recording{network: network, bottleneck: bottleneck, rounds: map[uint64]*round{}, messages: map[uint64]*message{}}
}

// StartFile implements history.Visitor.
func (r *recording) StartFile(header history.Header) error {
	r.origin = header.Origin
	return nil
}

// FinishFile implements history.Visitor.
func (r *recording) FinishFile() {
	for number, round := range r.rounds {
		round.closed, round.lastReply = r.network.CloseTime(number).Sub(r.origin)-r.start, round.lastReply-r.start
	}
}

// AddEvent implements history.Visitor.
func (r *recording) AddEvent(event history.Event) {
	switch event.Type {
	case history.TypeStart:
		r.start = event.Time
	case history.TypeSend:
		r.messages[event.Message] = &message{event.Time - r.start, infiniteLatency}
	case history.TypeRead:
		if read := r.messages[event.Message]; read != nil {
			read.latency = event.Time - r.start - read.sent
		}
	case history.TypeReceipt:
		r.getRound(event.Round).onionCount += event.SlotCount
	case history.TypeDecision:
		r.getRound(event.Round).isAborted = !event.IsCommitted
	case history.TypeOutcome:
		switch round := r.getRound(event.Round); event.State {
		case session.OutcomeReplied.String():
			round.repliedCount, round.lastReply = round.repliedCount+1, event.Time
		case session.OutcomeRefused.String():
			round.refusedCount++
		default:
			round.unansweredCount++
		}
	case history.TypeUsage:
		if event.Kind != history.GeneratorRole {
			r.peakMemory = max(r.peakMemory, event.Size)
		}
	default:
	}
}

func (r *recording) getRound(number uint64) *round {
	if r.rounds[number] == nil {
		r.rounds[number] = new(round)
	}
	return r.rounds[number]
}

func (r *recording) listRounds() (rounds []*round) {
	for _, number := range slices.Sorted(maps.Keys(r.rounds)) {
		rounds = append(rounds, r.rounds[number])
	}
	return rounds
}

func (r *round) estimateRepliedOnions() int {
	if r.isAborted {
		return 0
	}
	return r.onionCount - r.onionCount*r.unansweredCount/max(r.repliedCount+r.unansweredCount, 1)
}

func (r *recording) computeCPUUsage(from, to time.Duration) CPUUsage {
	return r.bottleneck.computeUsage(r.origin.Add(r.start+from), r.origin.Add(r.start+to))
}

// findPeak returns the highest goodput of consecutive rounds that span peakWindow. It divides by
// the longer of the spans of their closes and of their replies, so a change of the backlog adds nothing.
func (r *recording) findPeak() (peakRate float64, usage CPUUsage) {
	rounds := slices.DeleteFunc(r.listRounds(), func(round *round) bool { return round.repliedCount == 0 })
	for index, previous := range rounds {
		onionCount := 0
		for _, last := range rounds[index+1:] {
			onionCount += last.estimateRepliedOnions()
			if span := last.closed - previous.closed; span >= peakWindow {
				if rate := float64(onionCount) / max(span, last.lastReply-previous.lastReply).Seconds(); rate > peakRate {
					peakRate, usage = rate, r.computeCPUUsage(previous.closed, last.lastReply)
				}
				break
			}
		}
	}
	return peakRate, usage
}

// computeLatency returns a percentile of the messages that were sent in [from, to), or 0 if there are none.
func (r *recording) computeLatency(percent int, from, to time.Duration) time.Duration {
	var latencies []time.Duration
	for _, message := range r.messages {
		if from <= message.sent && message.sent < to {
			latencies = append(latencies, message.latency)
		}
	}
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[(len(latencies)*percent+99)/100-1]
}

// countRecoveryRounds returns the number of rounds from end until that percentile of the latency is normal.
func (r *recording) countRecoveryRounds(percent int, baseline, end time.Duration) (roundCount int) {
	for index := 0; index < roundCount+normalRoundCount; index++ {
		from := end + time.Duration(index)*r.network.RoundInterval
		if r.computeLatency(percent, from, from+r.network.RoundInterval).Seconds() > normalFactor*baseline.Seconds() {
			roundCount = index + 1
		}
	}
	return roundCount
}
