package dataflow_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

// Hop 2 asks hop 1 late, and hop 1 never finishes. Each has one node, so that both deadlines belong to one request.
func TestRoundExpiresAtEveryStageTogether(t *testing.T) {
	const requestDelay = time.Second
	parameters := directory.NewDefaultParameters()
	parameters.RoundIntervalMs, parameters.RoundTimeoutMs = 250, 2000
	warmupPlan := &hushpb.RoundPlan{Round: testPlan.Round + 1, PartitionCount: 1, EntryShards: []uint32{1}}
	var engines sync.Map
	var deadlines [directory.Exit]atomic.Pointer[time.Time]
	cluster := nodetest.Start(t, nodetest.Options{IsUnreplicated: true, Parameters: parameters, BuildRoles: func(env *role.Environment) ([]role.Role, error) {
		engines.Store(env.NodeName, env.Dataflow)
		env.Dataflow.RegisterStage(dataflow.Shuffle, func(ctx context.Context, plan *hushpb.RoundPlan, _ uint32) (dataflow.Output, error) {
			if plan.Round == warmupPlan.Round {
				return fetchFromEntry(ctx, env, plan)
			}
			deadline, _ := ctx.Deadline()
			deadlines[env.Operator].CompareAndSwap(nil, &deadline)
			defer dataflow.StartInputWait(ctx)()
			if env.Operator == directory.Entry {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			time.Sleep(requestDelay)
			return fetchFromEntry(ctx, env, plan)
		})
		return nil, nil
	}})
	for _, name := range cluster.ListNodes(directory.Hops...) {
		nodetest.WaitUntil(t, name+" serves", cluster.GetNode(name).Clock.IsAgreed)
	}
	engine, _ := engines.Load("hop3-1")
	// This round opens the connections. While the nodes start, a handshake can take longer than a round's timeout.
	nodetest.WaitUntil(t, "a round passes hops 1 and 2", func() bool {
		_, err := engine.(*dataflow.Engine).Fetch(t.Context(), warmupPlan, testTask, nil)
		return err == nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := engine.(*dataflow.Engine).Fetch(ctx, testPlan, testTask, nil); status.Code(err) != codes.Aborted {
		t.Fatalf("got error %v, expected code Aborted", err)
	}
	if excess := deadlines[directory.Entry].Load().Sub(*deadlines[testTask.Operator].Load()); excess.Abs() >= requestDelay {
		t.Errorf("hop 1's deadline is %v after hop 2's, expected only the request's transit time", excess)
	}
}

// fetchFromEntry is a task whose output is empty. At any other hop, it first fetches the entry's.
func fetchFromEntry(ctx context.Context, env *role.Environment, plan *hushpb.RoundPlan) (_ dataflow.Output, err error) {
	if env.Operator != directory.Entry {
		_, err = env.Dataflow.Fetch(ctx, plan, dataflow.Task{Operator: directory.Entry, Stage: dataflow.Shuffle}, nil)
	}
	return dataflow.Parts{{}}, err
}

func TestSlowHandshakeDoesNotExtendTheDeadline(t *testing.T) {
	const dialDelay = time.Second
	parameters := directory.NewDefaultParameters()
	parameters.RoundTimeoutMs = 300_000
	var engines sync.Map
	var deadlines [directory.Exit]atomic.Pointer[time.Time]
	cluster := nodetest.Start(t, nodetest.Options{
		IsUnreplicated: true,
		Parameters:     parameters,
		NewDialer: func(nodeName string) transport.Dialer {
			return func(ctx context.Context, address string) (net.Conn, error) {
				if nodeName == "hop2-1" {
					time.Sleep(dialDelay)
				}
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			}
		},
		BuildRoles: func(env *role.Environment) ([]role.Role, error) {
			engines.Store(env.NodeName, env.Dataflow)
			env.Dataflow.RegisterStage(dataflow.Shuffle, func(ctx context.Context, plan *hushpb.RoundPlan, _ uint32) (dataflow.Output, error) {
				deadline, _ := ctx.Deadline()
				deadlines[env.Operator].CompareAndSwap(nil, &deadline)
				return fetchFromEntry(ctx, env, plan)
			})
			return nil, nil
		},
	})
	for _, name := range cluster.ListNodes(directory.Hops...) {
		nodetest.WaitUntil(t, name+" serves", cluster.GetNode(name).Clock.IsAgreed)
	}
	engine, _ := engines.Load("hop3-1")
	// Load lengthens a request's transit time in some attempts. A deadline that includes the dial is late in every one.
	var round uint64
	nodetest.WaitUntil(t, "hop 1's deadline excludes the dial", func() bool {
		round++
		cluster.StopNode("hop2-1") // It loses its connections.
		deadlines[directory.Entry].Store(nil)
		deadlines[testTask.Operator].Store(nil)
		cluster.StartNode("hop2-1")
		_, err := engine.(*dataflow.Engine).Fetch(t.Context(), &hushpb.RoundPlan{Round: round, PartitionCount: 1, EntryShards: []uint32{1}}, testTask, nil)
		testutil.RequireNoError(t, err)
		excess := deadlines[directory.Entry].Load().Sub(*deadlines[testTask.Operator].Load())
		t.Logf("hop 1's deadline is %v after hop 2's", excess)
		return excess.Abs() < dialDelay/2
	})
}
