package summary

import (
	"slices"
	"time"

	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/protocol/directory"
)

const (
	faultWindow         = 30 * time.Second
	maxListedFaultCount = 32
)

// totals accumulates what is common to all slices. Its times are measured from the start of the first phase.
type totals struct {
	Summary
	header   history.Header
	workload *workload.Workload
	network  *directory.Network
	// The measured period is [from, duration).
	from, duration time.Duration

	// sliceStarts holds the wall time at which each slice started its first phase.
	sliceStarts                            []time.Time
	foregroundReceiptCount, lateIndexCount int
	onlineReadCount, liveReadCount         int

	outcomeCount, refusedCount int

	isSliceIncluded map[int]bool
	samples         map[string][]sample
	references      []sample
	decisions       map[uint64]history.Event
	faults          []history.Event
	trafficBytes    map[string]uint64
	openTraffic     []history.Event
	absenceSize     uint64
	uploadSize      uint64
	absenceDuration time.Duration
}

func newTotals() *totals {
	return &totals{
		Summary: Summary{
			Version:              Version,
			Members:              map[string]int{},
			Messages:             map[string]int{"sent": 0, "delivered": 0, "failed": 0, "read": 0},
			Verdicts:             map[string]int{},
			Transfers:            map[string]int{},
			Rounds:               map[string]int{"committed": 0, "aborted": 0, "skipped": 0},
			Outcomes:             map[string]int{},
			ReadOutcomes:         map[string]int{},
			Faults:               []Fault{},
			Roles:                map[string]Usage{},
			ClientBytesPerSecond: map[string]float64{},
			FaultCounts:          map[string]int{},
		},
		isSliceIncluded: map[int]bool{},
		samples:         map[string][]sample{},
		decisions:       map[uint64]history.Event{},
		trafficBytes:    map[string]uint64{},
	}
}

func (t *totals) addHeader(header history.Header) (err error) {
	if t.workload == nil {
		if t.workload, err = workload.Parse(header.Workload); err != nil {
			return err
		}
		if t.network, err = directory.ParseNetwork(header.Genesis); err != nil {
			return err
		}
		t.header, t.duration = header, min(t.duration, t.workload.SumDurations())
	}
	t.isSliceIncluded[header.Slice.Index] = true
	return nil
}

// addSample takes never as the end of an unanswered request.
func (t *totals) addSample(name string, start, end time.Duration) {
	t.samples[name] = append(t.samples[name], newSample(start, end))
}

// computeRate returns what an amount at the given time contributes to a rate per second over the phases.
func (t *totals) computeRate(at time.Duration, amount float64) float64 {
	if !t.isMeasured(at) {
		return 0
	}
	return amount / (t.duration - t.from).Seconds()
}

func (t *totals) isMeasured(at time.Duration) bool { return t.from <= at && at < t.duration }

func (t *totals) computeLatencies(names []string, from, to time.Duration) map[string]Percentiles {
	latencies := map[string]Percentiles{}
	for _, name := range names {
		if percentiles := computePercentiles(t.samples[name], from, to); percentiles.Count > 0 {
			latencies[name] = percentiles
		}
	}
	return latencies
}

func (t *totals) finishSummary() *Summary {
	t.Workload, t.Seed = t.workload.Name, t.workload.Seed
	t.FromSeconds, t.DurationSeconds = t.from.Seconds(), (t.duration - t.from).Seconds()
	t.IncludedSlices, t.TotalSlices = len(t.isSliceIncluded), t.header.Slice.Count
	if len(t.sliceStarts) > 0 {
		t.StartSkewSeconds = slices.MaxFunc(t.sliceStarts, time.Time.Compare).Sub(slices.MinFunc(t.sliceStarts, time.Time.Compare)).Round(100 * time.Millisecond).Seconds()
	}
	t.RefusedShare = float64(t.refusedCount) / float64(max(t.outcomeCount, 1))
	t.LateIndexShare = float64(t.lateIndexCount) / float64(max(t.foregroundReceiptCount, 1))
	t.LiveShare = float64(t.liveReadCount) / float64(max(t.onlineReadCount, 1))
	t.Latencies = t.computeLatencies(latencyNames, t.from, t.duration)
	if offline := computePercentiles(t.samples[ConnectToRead], 0, never); offline.Count > 0 {
		t.Latencies[ConnectToRead] = offline
	}
	for _, fault := range t.faults {
		if t.FaultCounts[fault.Kind]++; len(t.faults) > maxListedFaultCount {
			continue
		}
		latencies := t.computeLatencies([]string{SendToRead, SendToReadIsolated, Receipt, Verdict}, max(fault.Time-faultWindow/2, 0), fault.Time+faultWindow/2)
		t.Faults = append(t.Faults, Fault{
			AtSeconds: fault.Time.Seconds(), Kind: fault.Kind, Nodes: fault.Nodes, Latencies: latencies, QueuedUploads: t.measureQueuedUploads(fault.Time),
		})
	}
	t.Timeline = t.computeTimeline()
	t.Uploads = t.summarizeUploads()
	t.countRounds()
	t.PhoneData = t.computePhoneData()
	for presence, size := range t.trafficBytes {
		t.ClientBytesPerSecond[presence] = float64(size) / float64(t.Members[presence]) / t.workload.SumDurations().Seconds()
	}

	t.XMicroseconds = float64(computePercentiles(t.references, t.from, t.duration).P50) / float64(time.Microsecond)
	if t.IncludedSlices == t.TotalSlices && t.OnionsPerSecond > 0 && t.XMicroseconds > 0 {
		for role, usage := range t.Roles {
			if role != history.GeneratorRole {
				t.ServerMicrosecondsPerOnion += usage.Cores * 1e6 / t.OnionsPerSecond
			}
		}
		t.ServerXPerOnion = t.ServerMicrosecondsPerOnion / t.XMicroseconds
	}
	if t.OnionsPerSecond > 0 {
		t.GeneratorMicrosecondsPerOnion = t.Roles[history.GeneratorRole].Cores * 1e6 / t.OnionsPerSecond
	}
	t.discountStartSkew()
	summary := t.Summary
	return &summary
}

// discountStartSkew keeps the rates of slices that did not run together from adding up. A late slice's warm-up
// loads the network as its first phase does, so only the skew beyond it lengthens the measured period.
func (t *totals) discountStartSkew() {
	excessSeconds := max(t.StartSkewSeconds-time.Duration(t.workload.Warmup).Seconds(), 0)
	for _, rate := range []*float64{&t.MessagesPerSecond, &t.OnionsPerSecond, &t.VerdictsPerSecond, &t.OpensPerSecond} {
		*rate *= t.DurationSeconds / (t.DurationSeconds + excessSeconds)
	}
}

func (t *totals) countRounds() {
	epochs := map[uint64]bool{}
	for round, decision := range t.decisions {
		if decision.IsCommitted {
			t.Rounds["committed"]++
			epochs[t.network.EpochOf(round)] = true
		} else {
			t.Rounds["aborted"]++
		}
		if _, isKnown := t.decisions[decision.PreviousRound]; isKnown {
			t.Rounds["skipped"] += int(round - decision.PreviousRound - 1)
		}
	}
	t.Rounds["epochs"] = len(epochs)
}
