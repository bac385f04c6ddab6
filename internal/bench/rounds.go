package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/bench/round"
	"hushmarket.example/hush/internal/deploy/localcluster"
)

const roundUsageInterval = 100 * time.Millisecond

// RoundResult describes one round of prebuilt onions.
type RoundResult struct {
	SealToCommitSeconds float64 `json:"seal_to_commit_seconds"`
	SealToReplySeconds  float64 `json:"seal_to_reply_seconds"`
	// MicrosecondsPerOnion is each operator's CPU time from the first submission to the last reply.
	MicrosecondsPerOnion map[string]float64 `json:"microseconds_per_onion"`
	XMicroseconds        float64            `json:"x_microseconds"`
	// PeakBytes is the largest sampled resident size of one node of each operator.
	PeakBytes map[string]uint64 `json:"peak_bytes"`
}

// RoundResults lists rounds in the order in which they ran.
type RoundResults []RoundResult

// MeasureRounds runs roundCount rounds of prebuilt onions, one at a time, on a cluster of this host.
func MeasureRounds(ctx context.Context, cluster *localcluster.Cluster, size round.Size, roundCount int) (RoundResults, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	inviteCode, err := cluster.CreateInvite(ctx, uint64(size.CountMembers()))
	if err != nil {
		return nil, err
	}
	driver, err := round.Connect(ctx, cluster.Store, inviteCode, size)
	if err != nil {
		return nil, err
	}
	results := make(RoundResults, roundCount)
	for index := range results {
		if err := driver.BuildRound(ctx); err != nil {
			return nil, err
		}
		if results[index], err = measureRound(ctx, driver, listNodeProcesses(cluster), size); err != nil {
			return nil, err
		}
		if err := driver.CheckRound(); err != nil {
			return nil, err
		}
	}
	return results, nil
}

func measureRound(ctx context.Context, driver *round.Driver, processes []sampledProcess, size round.Size) (RoundResult, error) {
	result := RoundResult{MicrosecondsPerOnion: map[string]float64{}, PeakBytes: map[string]uint64{}}
	previousCPU := map[sampledProcess]time.Duration{}
	var references []time.Duration
	sampleUsage := func() error {
		for _, sampled := range processes {
			cpu, residentSize, err := readUsage(ctx, sampled.pid)
			if err != nil {
				return fmt.Errorf("node %s: %w", sampled.name, err)
			}
			if previous, found := previousCPU[sampled]; found {
				result.MicrosecondsPerOnion[sampled.role] += float64((cpu - previous).Microseconds()) / float64(size.OnionCount)
			}
			previousCPU[sampled], result.PeakBytes[sampled.role] = cpu, max(result.PeakBytes[sampled.role], residentSize)
		}
		reference, err := measureReference()
		references = append(references, reference)
		return err
	}
	err := sampleUsage()
	running, stop := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() error {
		defer stop()
		timing, err := driver.RunRound()
		result.SealToCommitSeconds, result.SealToReplySeconds = timing.Commit.Seconds(), timing.Reply.Seconds()
		return err
	})
	for isRunning := true; isRunning && err == nil; err = sampleUsage() {
		isRunning = notify.Sleep(running, roundUsageInterval) == nil
	}
	if err := errors.Join(err, group.Wait()); err != nil {
		return RoundResult{}, err
	}
	slices.Sort(references)
	result.XMicroseconds = references[len(references)/2].Seconds() * 1e6
	return result, nil
}

// WriteText writes one row for each round, and the last round's usage by operator.
func (results RoundResults) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SEAL TO COMMIT\tSEAL TO LAST REPLY\tSERVER CPU PER ONION")
	var last RoundResult
	for _, last = range results {
		var microseconds float64
		for _, share := range last.MicrosecondsPerOnion {
			microseconds += share
		}
		fmt.Fprintf(table, "%.3f s\t%.3f s\t%.2f X (%.0f µs; X is %.1f µs)\n",
			last.SealToCommitSeconds, last.SealToReplySeconds, microseconds/last.XMicroseconds, microseconds, last.XMicroseconds)
	}
	fmt.Fprintln(table, "\nROLE\tCPU µs PER ONION\tPEAK MB PER PROCESS")
	for _, role := range slices.Sorted(maps.Keys(last.PeakBytes)) {
		fmt.Fprintf(table, "%s\t%.1f\t%d\n", role, last.MicrosecondsPerOnion[role], last.PeakBytes[role]/1e6)
	}
	return table.Flush()
}
