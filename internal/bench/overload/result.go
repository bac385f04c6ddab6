package overload

import (
	"fmt"
	"io"
	"time"
)

// Result holds the figures of one measurement. Rates are in onions per second.
type Result struct {
	MemberCount int     `json:"member_count"`
	BaseRate    float64 `json:"base_rate"`
	PeakRate    float64 `json:"peak_rate"`
	// Goodput counts the onions whose replies arrived during the overload.
	Goodput   float64   `json:"goodput"`
	Latencies []Latency `json:"latencies"`
	// PeakCPU and OverloadCPU describe the bottleneck while PeakRate and Goodput were measured.
	PeakCPU     CPUUsage `json:"peak_cpu"`
	OverloadCPU CPUUsage `json:"overload_cpu"`
	// UnansweredCount estimates the onions that had a receipt and no reply.
	UnansweredCount   int    `json:"unanswered_count"`
	AbortedRoundCount int    `json:"aborted_round_count"`
	PeakMemory        uint64 `json:"peak_memory_bytes"`
	ViolationCount    int    `json:"violation_count"`
	// Violations describes each kind in each run.
	Violations []string `json:"violations"`
	Rounds     []Round  `json:"rounds"`
	RampRounds []Round  `json:"ramp_rounds"`
}

// Latency describes one percentile of the time from send to read.
type Latency struct {
	Percent            int     `json:"percent"`
	BaselineSeconds    float64 `json:"baseline_seconds"`
	OverloadSeconds    float64 `json:"overload_seconds"`
	RecoveryRoundCount int     `json:"recovery_round_count"`
}

// Round is one point of a time series.
type Round struct {
	// CloseSeconds counts from the start of the overload or the ramp, and ReplySeconds from the close.
	CloseSeconds float64 `json:"close_seconds"`
	ReplySeconds float64 `json:"reply_seconds"`
	OnionCount   int     `json:"onion_count"`
	// RefusedShare is a share of the submissions with real slots.
	RefusedShare float64 `json:"refused_share"`
	// MedianSeconds is the latency of the messages that were sent while the round was open.
	MedianSeconds float64 `json:"median_seconds"`
	// CPU covers one round interval from the close.
	CPU CPUUsage `json:"cpu"`
}

func (r *recording) describeRounds(start time.Duration) (rounds []Round) {
	for _, round := range r.listRounds() {
		rounds = append(rounds, Round{
			CloseSeconds:  (round.closed - start).Seconds(),
			ReplySeconds:  max(round.lastReply-round.closed, 0).Seconds(),
			OnionCount:    round.onionCount,
			RefusedShare:  float64(round.refusedCount) / float64(max(round.refusedCount+round.repliedCount+round.unansweredCount, 1)),
			MedianSeconds: r.computeLatency(50, round.closed-r.network.RoundInterval, round.closed).Seconds(),
			CPU:           r.computeCPUUsage(round.closed, round.closed+r.network.RoundInterval),
		})
	}
	return rounds
}

func (r *Result) describeOverload(recorded *recording, start, end time.Duration) {
	r.PeakMemory, r.OverloadCPU, r.Rounds = recorded.peakMemory, recorded.computeCPUUsage(start, end), recorded.describeRounds(start)
	for _, round := range recorded.listRounds() {
		repliedCount := round.estimateRepliedOnions()
		r.UnansweredCount += round.onionCount - repliedCount
		if start <= round.lastReply && round.lastReply < end {
			r.Goodput += float64(repliedCount) / (end - start).Seconds()
		}
		if round.isAborted {
			r.AbortedRoundCount++
		}
	}
	for _, percent := range []int{50, 90} {
		baseline := recorded.computeLatency(percent, 0, start-baselineMargin)
		r.Latencies = append(r.Latencies, Latency{
			Percent:            percent,
			BaselineSeconds:    baseline.Seconds(),
			OverloadSeconds:    recorded.computeLatency(percent, start, end).Seconds(),
			RecoveryRoundCount: recorded.countRecoveryRounds(percent, baseline, end),
		})
	}
}

// WriteText writes all figures but the time series.
func (r *Result) WriteText(output io.Writer) error {
	text := fmt.Sprintf("peak: %.0f onions/s; %d members offer %.0f%% of it, and %d times it during the overload\n", r.PeakRate, r.MemberCount, 100*r.BaseRate/r.PeakRate, overloadFactor)
	text += fmt.Sprintf("goodput: %.0f onions/s, %.0f%% of the peak\n", r.Goodput, 100*r.Goodput/r.PeakRate)
	text += fmt.Sprintf("bottleneck at the peak: %v\nbottleneck in the overload: %v\n", r.PeakCPU, r.OverloadCPU)
	text += fmt.Sprintf("goodput at equal CPU speed: %.0f%% of the peak\n", 100*r.Goodput/r.PeakRate*r.PeakCPU.computeSpeed()/r.OverloadCPU.computeSpeed())
	for _, latency := range r.Latencies {
		text += fmt.Sprintf("send to read p%d: %.1f s before, %.1f s during, normal after %d rounds\n",
			latency.Percent, latency.BaselineSeconds, latency.OverloadSeconds, latency.RecoveryRoundCount)
	}
	text += fmt.Sprintf("peak memory of a node: %d MB\n%d onions with a receipt and no reply, %d aborted rounds, %d violations\n",
		r.PeakMemory/1e6, r.UnansweredCount, r.AbortedRoundCount, r.ViolationCount)
	for _, violation := range r.Violations {
		text += violation + "\n"
	}
	_, err := io.WriteString(output, text)
	return err
}
