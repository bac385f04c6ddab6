// Package privacy measures what the operators of a local cluster can infer about its members.
//
// Real clients come and go (schedule.go, population.go). An observer fetches what each operator
// holds, with that operator's own certificate, so the nodes need no hook (observer.go). A tap in the
// clients records their live queries, and corrupts the answers (tap.go). Analyses rank each
// member's possible partners (analysis*.go), and are scored against the truth (statistics.go).
// Figures that need more rounds than a run has come from a model (model.go).
// docs/threat-model.md interprets the results.
package privacy

import (
	"context"
	"fmt"
	"io"
	"math/bits"
	"math/rand/v2"
	"time"

	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/deploy/localcluster"
)

const (
	// stepTimeout bounds the wait for one join, connection, round, message or verdict.
	stepTimeout = 2 * time.Minute
	// membersPerBucket is the number of active members for which moderation makes one bucket.
	membersPerBucket = 1000
	// minCorruptedRoundCount gives each member three samples of its reaction.
	minCorruptedRoundCount = 4 * reactionRounds
)

// Options describes an experiment.
type Options struct {
	MemberCount int `json:"member_count"`
	// PairCount pairs converse, and come and go independently. As many other pairs connect together,
	// and up to as many groups post.
	PairCount   int `json:"pair_count"`
	BucketCount int `json:"bucket_count"`
	// RoundCount is the number of committed rounds to record. A quarter as many follow, and at least
	// minCorruptedRoundCount, with corrupted live answers.
	RoundCount int `json:"round_count"`
	// SessionRounds is the mean length of a member's online periods, and of its offline periods.
	SessionRounds int           `json:"session_rounds"`
	ReportCount   int           `json:"report_count"`
	RoundInterval time.Duration `json:"round_interval_ns"`
	// Seed determines the pairs and the presence. Keys, buckets and dummies are always random.
	Seed uint64 `json:"seed"`
}

// Validate checks the ranges of the options.
func (o Options) Validate() error {
	for _, limit := range []struct {
		name                    string
		value, minimum, maximum int
	}{
		{"member count", o.MemberCount, 16, 30_000},
		{"pair count", o.PairCount, 4, o.MemberCount / 4},
		{"bucket count", o.BucketCount, 1, 1024},
		{"round count", o.RoundCount, 16, 10_000},
		{"session length", o.SessionRounds, 4, 10_000},
		{"report count", o.ReportCount, 32, 100_000},
	} {
		if limit.value < limit.minimum || limit.value > limit.maximum {
			return fmt.Errorf("the %s is %d, expected %d to %d", limit.name, limit.value, limit.minimum, limit.maximum)
		}
	}
	if bits.OnesCount(uint(o.BucketCount)) != 1 {
		return fmt.Errorf("the bucket count is %d, expected a power of two", o.BucketCount)
	}
	return nil
}

func (o Options) countAllRounds() int {
	return o.RoundCount + max(o.RoundCount/4, minCorruptedRoundCount)
}

// DescribeCluster returns the argument of bench.StartCluster for the experiment.
func (o Options) DescribeCluster() *workload.Workload {
	return &workload.Workload{
		Cluster: workload.Cluster{RoundInterval: workload.Duration(o.RoundInterval)},
		Members: workload.Members{Count: o.BucketCount * membersPerBucket},
	}
}

// Run performs the experiment on a cluster that matches options.DescribeCluster and has no other members.
func Run(ctx context.Context, cluster *localcluster.Cluster, options Options, progress io.Writer) (*Result, error) {
	random := rand.New(rand.NewPCG(options.Seed, 0))
	extended := options
	extended.RoundCount = options.countAllRounds()
	plan := drawSchedule(random, extended)
	plan.drawGroups(random)
	fmt.Fprintf(progress, "Joining %d members\n", options.MemberCount)
	members, err := joinPopulation(ctx, cluster, plan)
	defer members.close()
	if err != nil {
		return nil, err
	}
	recorded, err := members.recordRounds(ctx, cluster, random, options, progress)
	if err != nil {
		return nil, err
	}
	if bucketCount := len(recorded.rounds[0].hintCounts); bucketCount != options.BucketCount {
		return nil, fmt.Errorf("the cluster has %d buckets, expected %d", bucketCount, options.BucketCount)
	}
	members.disconnectAll()
	result := analyzeRecording(recorded, plan, options)

	fmt.Fprintf(progress, "Filing %d reports\n", options.ReportCount)
	if result.Verdicts, err = measureVerdicts(ctx, cluster, members, random, options); err != nil {
		return nil, fmt.Errorf("measure verdicts: %w", err)
	}
	fmt.Fprintln(progress, "Comparing phones with and without messages or downloads")
	if result.Phones, result.Downloads, err = comparePhones(ctx, cluster, members, random, options); err != nil {
		return nil, fmt.Errorf("compare phones: %w", err)
	}
	if result.Diagnostics, err = scanDiagnostics(ctx, cluster, buildSecretScanner(members.indexByKey, recorded.rounds)); err != nil {
		return nil, fmt.Errorf("scan logs and metrics: %w", err)
	}
	return result, nil
}

// analyzeRecording gives each adversary only its own part of the recording.
func analyzeRecording(recorded *recording, plan *schedule, options Options) *Result {
	result := &Result{Options: options, GroupCount: len(plan.groups), Traffic: recorded.Traffic, Identifiers: recorded.identifiers[:]}
	passive, corrupted := recorded.selectRounds(0, options.RoundCount), recorded.selectRounds(options.RoundCount, len(recorded.rounds))
	entry, control := passive.buildEntryView(), passive.buildViewWithoutCover()
	queries := passive.buildLiveView(entry)
	hop := queries.buildHopView()
	correlateSizes := func(view *entryView) scorer {
		return correlateIndexes(view.listSessions(), view.buckets, view.hintCounts)
	}
	correlateArrivals := correlateSeries(entry.computeArrivalResiduals(), entry.lagWeights)

	result.Entry = rankWithControls(plan.pairs,
		analysis{"slot timing", correlateSlots(entry), correlateSlots(control)},
		analysis{"arrival timing", correlateArrivals, nil},
		analysis{"intersection", intersectPresence(entry), intersectPresence(control)},
		analysis{"index sizes", correlateSizes(entry), correlateSizes(control)},
		analysis{"query timing", queries.correlateQueries(actualView, queryTime), queries.correlateQueries(leakingView, queryTime)},
		analysis{"query bits", queries.correlateQueries(actualView, queryWeight), queries.correlateQueries(leakingView, queryWeight)})
	result.EntryOnGroups = rankWithControls(plan.groups,
		analysis{"intersection", intersectPresence(entry), intersectPresence(control)},
		analysis{"shared rows", queries.matchRows(actualView), queries.matchRows(leakingView)})
	result.Coordinated = rankPartners("intersection", intersectPresence(entry), plan.coordinatedPairs)
	result.MiddleHops = ControlledRankings{
		Actual: []Ranking{
			rankPartners("session lifetimes", intersectPresence(hop), plan.pairs),
			rankPartners("session lifetimes, groups", intersectPresence(hop), plan.groups),
			rankPartners("segment sizes", correlateSizes(hop), plan.pairs),
		},
		Controls: []Ranking{rankPartners("session lifetimes, pairs connect together", intersectPresence(hop), plan.coordinatedPairs)},
	}
	result.Arrivals = compareArrivals(entry, control)

	corruptedEntry, corruptedControl := corrupted.buildEntryView(), corrupted.buildViewWithoutCover()
	reactions, mixReads := corrupted.buildLiveView(corruptedEntry).compareReactions(corruptedControl)
	result.Queries, result.MixReads = append(queries.compareQueryMeasurements(), reactions), mixReads

	for _, divisor := range []int{8, 4, 2, 1} {
		prefix := passive.selectRounds(0, options.RoundCount/divisor)
		score := intersectMailboxes(prefix.buildEntryView(), listMailboxActivity(prefix.rounds), (*memberHistory).scoreLiveReader)
		result.EntryAndExit = append(result.EntryAndExit, rankPartners(fmt.Sprintf("%d rounds", len(prefix.rounds)), score, plan.pairs))
	}
	result.EntryAndExitOnGroups = rankPartners(fmt.Sprintf("%d rounds, groups", options.RoundCount), intersectGroupMailboxes(entry, listMailboxActivity(passive.rounds)), plan.groups)
	result.CorruptingEntryAndExit = rankPartners(fmt.Sprintf("%d rounds, corrupted answers", len(corrupted.rounds)),
		intersectMailboxes(corruptedEntry, listMailboxActivity(corrupted.rounds), (*memberHistory).scoreMixReader), plan.pairs)
	return result
}

// An analysis has a scorer of what an operator sees, and optionally one of a view that leaks.
type analysis struct {
	name            string
	actual, control scorer
}

func rankWithControls[P pair | group](pairs []P, analyses ...analysis) (rankings ControlledRankings) {
	for _, next := range analyses {
		if rankings.Actual = append(rankings.Actual, rankPartners(next.name, next.actual, pairs)); next.control != nil {
			rankings.Controls = append(rankings.Controls, rankPartners(next.name, next.control, pairs))
		}
	}
	return rankings
}
