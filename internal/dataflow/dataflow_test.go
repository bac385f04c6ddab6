package dataflow_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
)

// In round 0, this task prefers hop2-1, and then hop2-2.
var (
	testTask = dataflow.Task{Operator: directory.Entry + 1, Stage: dataflow.Shuffle}
	testPlan = &hushpb.RoundPlan{PartitionCount: 1, EntryShards: []uint32{1}}
)

type testNetwork struct {
	*nodetest.Cluster
	engines  sync.Map
	plan     *hushpb.RoundPlan
	runCount atomic.Int32
	expected [][]byte
}

// startNetwork calls beforeTask on hop2-1 before that node computes testTask.
func startNetwork(t *testing.T, beforeTask func(context.Context) error) *testNetwork {
	return startNetworkOfSize(t, 2*dataflow.ChunkSize+1, beforeTask)
}

func startNetworkOfSize(t *testing.T, elementCount int, beforeTask func(context.Context) error) *testNetwork {
	network := &testNetwork{plan: testPlan}
	for index := range elementCount {
		network.expected = append(network.expected, bytes.Repeat([]byte{byte(index)}, index%7))
	}
	// The handshakes of 21 starting nodes overload 2 cores, which lengthens the suspicion timeouts under test.
	network.Cluster = nodetest.Start(t, nodetest.Options{ReplicatedOperators: directory.Hops[1:3], BuildRoles: func(env *role.Environment) ([]role.Role, error) {
		network.engines.Store(env.NodeName, env.Dataflow)
		env.Dataflow.RegisterStage(testTask.Stage, func(ctx context.Context, _ *hushpb.RoundPlan, _ uint32) (output dataflow.Output, err error) {
			network.runCount.Add(1)
			if env.NodeName == "hop2-1" {
				err = beforeTask(ctx)
			}
			return dataflow.Parts{{Elements: network.expected}}, err
		})
		return nil, nil
	}})
	for _, name := range network.ListNodes(directory.Hops...) {
		nodetest.WaitUntil(t, name+" serves", network.GetNode(name).Clock.IsAgreed)
	}
	return network
}

func (n *testNetwork) fetchAs(t *testing.T, nodeName string) error {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	engine, _ := n.engines.Load(nodeName)
	part, err := engine.(*dataflow.Engine).Fetch(ctx, n.plan, testTask, nil)
	if err == nil && !slices.EqualFunc(part.Elements, n.expected, bytes.Equal) {
		t.Fatal("the fetched part differs from the task's output")
	}
	return err
}

func TestFetchStartsACopyOnlyWhenNeeded(t *testing.T) {
	for name, test := range map[string]struct {
		beforeTask       func(context.Context) error
		expectedCode     codes.Code
		expectedRunCount int32
	}{
		"failure":     {func(context.Context) error { return errors.New("no key") }, codes.OK, 2},
		"final error": {func(context.Context) error { return status.Error(codes.Aborted, "aborted") }, codes.Aborted, 1},
		"slow task":   {func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }, codes.OK, 2},
	} {
		t.Run(name, func(t *testing.T) {
			var hasRunPreferred atomic.Bool
			network := startNetwork(t, func(ctx context.Context) error {
				hasRunPreferred.Store(true)
				return test.beforeTask(ctx)
			})
			// A fetch passes over a node that has just started, or that load has silenced. Each plan has its own tasks.
			var err error
			nodetest.WaitUntil(t, "a fetch asks hop2-1", func() bool {
				network.plan = &hushpb.RoundPlan{PartitionCount: 1, EntryShards: []uint32{1}, DirectorySerial: network.plan.DirectorySerial + 1}
				network.runCount.Store(0)
				err = network.fetchAs(t, "hop3-1")
				return hasRunPreferred.Load()
			})
			// On a loaded machine, a false suspicion can add a copy.
			if status.Code(err) != test.expectedCode || network.runCount.Load() < test.expectedRunCount {
				t.Fatalf("got error %v after %d runs, expected %v after %d", err, network.runCount.Load(), test.expectedCode, test.expectedRunCount)
			}
		})
	}
}

func TestTaskWithoutAReachableSourceIsCopied(t *testing.T) {
	var network atomic.Pointer[testNetwork]
	network.Store(startNetwork(t, func(ctx context.Context) error {
		engine, _ := network.Load().engines.Load("hop2-1")
		_, err := engine.(*dataflow.Engine).Fetch(ctx, testPlan, dataflow.Task{Operator: directory.Entry, Stage: dataflow.Shuffle}, nil)
		return err
	}))
	for _, name := range network.Load().ListNodes(directory.Entry) {
		network.Load().StopNode(name)
	}
	if err := network.Load().fetchAs(t, "hop3-1"); err != nil {
		t.Fatalf("got error %v, expected the part from a copy", err)
	}
}

func TestStripesArriveInOrder(t *testing.T) {
	for _, elementCount := range []int{4096, 3*2048 + 1, 20_001} {
		t.Run(fmt.Sprint(elementCount), func(t *testing.T) {
			network := startNetworkOfSize(t, elementCount, func(context.Context) error { return nil })
			if err := network.fetchAs(t, "hop3-1"); err != nil {
				t.Fatalf("fetch %d elements: %v", elementCount, err)
			}
		})
	}
}

func TestOutputIsMemoized(t *testing.T) {
	var runCount atomic.Int32
	network := startNetwork(t, func(context.Context) error { runCount.Add(1); return nil })
	if err := errors.Join(network.fetchAs(t, "hop3-1"), network.fetchAs(t, "hop3-2")); err != nil || runCount.Load() != 1 {
		t.Fatalf("got error %v after %d runs on the preferred node, expected 1 run", err, runCount.Load())
	}
}

func TestFetchPassesOverASilentNode(t *testing.T) {
	network := startNetwork(t, nil)
	network.StopNode("hop2-1")
	// Like a paused process, this listener completes TCP handshakes and sends nothing.
	listener, err := net.Listen("tcp", network.Store.Topology(testTask.Operator).FindNode("hop2-1").Address)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	start := time.Now()
	if err := network.fetchAs(t, "hop3-1"); err != nil || time.Since(start) > 2*time.Second {
		t.Fatalf("got error %v after %v, expected the part within 2s", err, time.Since(start))
	}
}
