package privacy

import (
	"os"
	"testing"
	"time"

	"hushmarket.example/hush/internal/app/cli/operatorcli"
	"hushmarket.example/hush/internal/bench"
	"hushmarket.example/hush/internal/testutil"
)

// TestMain lets the local cluster run this binary as its nodes.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != "node" {
		os.Exit(m.Run())
	}
	command := operatorcli.NewNodeCommand()
	if command.SetArgs(os.Args[2:]); command.Execute() != nil {
		os.Exit(1)
	}
}

func TestNoSingleOperatorFindsThePairs(t *testing.T) {
	testutil.ReserveCluster(t, testutil.ClusterLarge)
	// With a shorter RoundInterval, these members overload two cores, and the rounds have no onions to analyze.
	options := Options{MemberCount: 128, PairCount: 32, BucketCount: 16, RoundCount: 56, SessionRounds: 20, ReportCount: 60, RoundInterval: time.Second, Seed: 1}
	testutil.RequireNoError(t, options.Validate())
	cluster, err := bench.StartCluster(t.Context(), t.TempDir(), options.DescribeCluster())
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, cluster.Stop()) }()
	result, err := Run(t.Context(), cluster, options, t.Output())
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, result.WriteText(t.Output()))
	for _, violation := range result.ListViolations() {
		t.Error(violation)
	}
	if coalition := result.EntryAndExit[len(result.EntryAndExit)-1]; !coalition.IsAboveChance {
		t.Errorf("the entry and the exit together achieve %+v, expected more than chance", coalition)
	}
}
