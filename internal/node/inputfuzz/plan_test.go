package inputfuzz

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// A hop's tasks make P² fetches, each with a copy of the plan, so one request could exhaust a worker's memory.
func TestHopRefusesAPlanBeyondItsSize(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	for name, test := range map[string]struct {
		caller, callee directory.Operator
		stage          hushpb.Stage
		edit           func(*hushpb.RoundPlan)
		expected       codes.Code
	}{
		"partitions": {directory.Entry, directory.Entry + 1, dataflow.Wrap,
			func(plan *hushpb.RoundPlan) { plan.PartitionCount = directory.MaxPartitionCount }, codes.ResourceExhausted},
		"lanes": {directory.Entry + 1, directory.Entry, dataflow.Shuffle,
			func(plan *hushpb.RoundPlan) { plan.Lanes = slices.Repeat(plan.Lanes, dataflow.MaxLaneCount) }, codes.ResourceExhausted},
		"bytes": {directory.Entry, directory.Entry + 1, dataflow.Wrap,
			func(plan *hushpb.RoundPlan) { plan.SlowWorkers = []string{strings.Repeat("a", 1<<20)} }, codes.InvalidArgument},
	} {
		round := n.getCurrentRound()
		plan := &hushpb.RoundPlan{
			Round: round, AsOf: round - 2, DirectorySerial: n.getDirectory().Serial, PartitionCount: 1,
			TrafficClass: uint32(onion.ClassRead), Lanes: []*hushpb.RoundPlan_Lane{{NodeName: "hop1-1"}},
		}
		test.edit(plan)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		request := &hushpb.FetchRequest{Plan: plan, Stage: test.stage, StripeCount: 1}
		err := n.callBulk(ctx, test.caller, test.callee, getFetchService(onion.ClassRead), request)
		if cancel(); status.Code(err) != test.expected {
			t.Errorf("a plan with too many %s got %v, expected %v", name, err, test.expected)
		}
	}
}
