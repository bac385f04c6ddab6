package entry_test

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

// After the restart no node remembers the round, as after the loss of the site in which it ran.
func TestRestartedChainDoesNotMixADecidedRoundAgain(t *testing.T) {
	t.Parallel()
	var environments sync.Map
	cluster := nodetest.Start(t, nodetest.Options{IsUnreplicated: true, Parameters: directory.NewDefaultParameters(), BuildRoles: func(env *role.Environment) ([]role.Role, error) {
		environments.Store(env.Operator, env)
		return server.BuildRoles(env)
	}})
	cluster.WaitReady()
	stored, _ := environments.Load(directory.Mailbox)
	mailbox := stored.(*role.Environment)
	ctx, cancel := context.WithCancel(t.Context())
	var follower sync.WaitGroup
	defer follower.Wait()
	defer cancel()
	var plans sync.Map
	follower.Go(func() { collectPlans(ctx, mailbox, &plans) })

	member := newMember(t, cluster, 1)
	link := member.connectNode("hop1-1")
	var plan any
	nodetest.WaitUntil(t, "the plan of a committed round is known", func() (found bool) {
		plan, found = plans.Load(link.deliverWrite().Round)
		return found
	})
	runOnNodes(cluster.ListNodes(directory.Hops...), cluster.StopNode)
	time.Sleep(dataflow.ReleaseDelay) // A replica that returns sooner repeats the reply pass.
	runOnNodes(cluster.ListNodes(directory.Hops...), cluster.StartNode)
	member.connectNode("hop1-1").waitForAnyDecision()

	selector := &hushpb.Selector{AddressPartitions: bytes.Repeat([]byte{0xff}, len(dataflow.AddressPartitions{}))}
	fetchContext, cancelFetch := context.WithTimeout(ctx, time.Minute)
	defer cancelFetch()
	_, err := mailbox.Dataflow.FetchAll(fetchContext, plan.(*hushpb.RoundPlan), dataflow.ListTasks(directory.Exit, dataflow.Peel, 1), selector)
	if status.Code(err) != codes.Aborted {
		t.Errorf("got error %v, expected code Aborted", err)
	}
}

// collectPlans stores each plan under its round, until ctx ends or hop1-1 stops.
func collectPlans(ctx context.Context, env *role.Environment, plans *sync.Map) {
	stream, err := hushrpc.NewEntryRoundsClient(testutil.RequireValue(env.Pool.Dial("hop1-1"))).WatchPlans(ctx, new(hushpb.WatchPlansRequest), grpc.WaitForReady(true))
	for err == nil {
		var response *hushpb.WatchPlansResponse
		if response, err = stream.Recv(); response.GetPlan() != nil {
			plans.Store(response.Plan.Round, response.Plan)
		}
	}
}

// waitForAnyDecision returns once the link's replica has received a new decision, which settles every earlier round.
func (l *testLink) waitForAnyDecision() {
	l.t.Helper()
	l.takeOutcome(l.saveWrites(1))
}
