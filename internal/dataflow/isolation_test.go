package dataflow_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestIsolatedTaskIsCopiedWhileSlowTasksAreNot(t *testing.T) {
	for name, computeTime := range map[string]time.Duration{"isolated at once": 0, "overdue first": 1500 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			var network atomic.Pointer[testNetwork]
			var hasRunPreferred atomic.Bool
			getEngine := func(nodeName string) *dataflow.Engine {
				engine, _ := network.Load().engines.Load(nodeName)
				return engine.(*dataflow.Engine)
			}
			network.Store(startNetwork(t, func(ctx context.Context) error {
				hasRunPreferred.Store(true)
				time.Sleep(computeTime)
				_, err := getEngine("hop2-1").Fetch(ctx, testPlan, dataflow.Task{Operator: directory.Entry, Stage: dataflow.Shuffle}, nil)
				return err
			}))
			n := network.Load()
			for _, name := range n.ListNodes(directory.Entry) {
				n.StopNode(name)
			}
			getEngine("hop3-1").SuspendSlowCopies()
			nodetest.WaitUntil(t, "a fetch asks hop2-1", func() bool {
				n.plan = &hushpb.RoundPlan{PartitionCount: 1, EntryShards: []uint32{1}, DirectorySerial: n.plan.DirectorySerial + 1}
				testutil.RequireNoError(t, n.fetchAs(t, "hop3-1"))
				return hasRunPreferred.Load()
			})
		})
	}
}
