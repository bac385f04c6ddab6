package dataflow_test

import (
	"context"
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

// Hop 2 asks hop 1 late, and hop 1 never finishes.
func TestRoundExpiresAtEveryStageTogether(t *testing.T) {
	const requestDelay = time.Second
	parameters := directory.NewDefaultParameters()
	parameters.RoundIntervalMs, parameters.RoundTimeoutMs = 250, 2000
	var engines sync.Map
	var deadlines [directory.Exit]atomic.Pointer[time.Time]
	cluster := nodetest.Start(t, nodetest.Options{Parameters: parameters, BuildRoles: func(env *role.Environment) ([]role.Role, error) {
		engines.Store(env.NodeName, env.Dataflow)
		env.Dataflow.RegisterStage(dataflow.Shuffle, func(ctx context.Context, plan *hushpb.RoundPlan, _ uint32) (dataflow.Output, error) {
			deadline, _ := ctx.Deadline()
			deadlines[env.Operator].CompareAndSwap(nil, &deadline)
			defer dataflow.StartInputWait(ctx)()
			if env.Operator == directory.Entry {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			time.Sleep(requestDelay)
			_, err := env.Dataflow.Fetch(ctx, plan, dataflow.Task{Operator: directory.Entry, Stage: dataflow.Shuffle}, nil)
			return nil, err
		})
		return nil, nil
	}})
	for _, name := range cluster.ListNodes(directory.Hops...) {
		nodetest.WaitUntil(t, name+" serves", cluster.GetNode(name).Clock.IsAgreed)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	engine, _ := engines.Load("hop3-1")
	if _, err := engine.(*dataflow.Engine).Fetch(ctx, testPlan, testTask, nil); status.Code(err) != codes.Aborted {
		t.Fatalf("got error %v, expected code Aborted", err)
	}
	if excess := deadlines[directory.Entry].Load().Sub(*deadlines[testTask.Operator].Load()); excess.Abs() >= requestDelay {
		t.Errorf("hop 1's deadline is %v after hop 2's, expected only the request's transit time", excess)
	}
}
