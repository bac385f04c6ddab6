package dataflow

import (
	"context"
	"crypto/tls"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// newLocalEngines returns a node's two engines, whose Shuffle stages count their runs.
func newLocalEngines(t testing.TB) (write, read *Engine, runCounts *[onion.ClassCount]int) {
	store := directory.NewStore(&directory.Network{RoundInterval: 600 * time.Millisecond, RoundTimeout: 10 * time.Second})
	write = NewEngine("hop2-1", directory.Entry+1, store, transport.NewServer(store, tls.Certificate{}), nil, prometheus.NewRegistry())
	runCounts = new([onion.ClassCount]int)
	for _, engine := range write.engines {
		engine.RegisterStage(Shuffle, func(context.Context, *hushpb.RoundPlan, uint32) (Output, error) {
			runCounts[engine.class]++
			return Parts{}, nil
		})
	}
	return write, write.GetClassEngine(onion.ClassRead), runCounts
}

func newReadPlan(round uint64) *hushpb.RoundPlan {
	lanes := []*hushpb.RoundPlan_Lane{{NodeName: "hop1-1"}}
	return &hushpb.RoundPlan{Round: round, PartitionCount: 1, TrafficClass: uint32(onion.ClassRead), AsOf: 2, Lanes: lanes}
}

func TestReadRoundsDisplaceNoWriteRound(t *testing.T) {
	write, read, runCounts := newLocalEngines(t)
	writePlan := &hushpb.RoundPlan{Round: 2, PartitionCount: 1, EntryShards: []uint32{1}}
	testutil.RequireValue(write.Compute(t.Context(), writePlan, Shuffle, 0))
	for round := range uint64(2 * maxRoundCount) {
		testutil.RequireValue(read.Compute(t.Context(), newReadPlan(round+2), Shuffle, 0))
	}
	testutil.RequireValue(write.Compute(t.Context(), writePlan, Shuffle, 0))
	if *runCounts != [onion.ClassCount]int{1, 2 * maxRoundCount} {
		t.Errorf("the classes ran %v tasks, expected each task once", *runCounts)
	}
	for engine, plan := range map[*Engine]*hushpb.RoundPlan{write: newReadPlan(2), read: writePlan} {
		if _, err := engine.Compute(t.Context(), plan, Shuffle, 0); status.Code(err) != codes.InvalidArgument {
			t.Errorf("the %v engine got %v for a plan of the other class, expected InvalidArgument", engine.class, err)
		}
	}
}

func TestOnlyTheLowerClassYields(t *testing.T) {
	write, read, _ := newLocalEngines(t)
	synctest.Test(t, func(t *testing.T) {
		const taskDuration = 50 * time.Millisecond
		for _, test := range []struct {
			busy, yielding *Engine
			expected       time.Duration
		}{{write, read, taskDuration}, {read, write, 0}, {read, read, 0}} {
			time.AfterFunc(taskDuration, test.busy.forwardCores.beginTask(time.Second))
			start := time.Now()
			if test.yielding.yieldCores(t.Context()); time.Since(start) != test.expected {
				t.Errorf("%v waited %v for %v, expected %v", test.yielding.class, time.Since(start), test.busy.class, test.expected)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestTheShorterPeelGoesFirst(t *testing.T) {
	write, read, _ := newLocalEngines(t)
	write.usualElementCounts[Peel] = health.Estimator[float64]{Value: 1000}
	synctest.Test(t, func(t *testing.T) {
		const duration = 20 * time.Millisecond
		for readCount, expected := range map[int][2]time.Duration{1400: {duration, 0}, 1600: {0, duration}} {
			var contexts [2]context.Context
			for class, engine := range []*Engine{write, read} {
				task := newExecution()
				task.stage, contexts[class] = Peel, context.WithValue(t.Context(), executionKey{}, task)
				engine.choosePeelOrder(contexts[class], readCount)
				engine.choosePeelOrder(contexts[class], 3000-readCount)
				time.AfterFunc(duration, engine.beginTransfer(contexts[class]))
			}
			var waits [2]time.Duration
			var tasks sync.WaitGroup
			for class, engine := range []*Engine{write, read} {
				tasks.Go(func() {
					start := time.Now()
					engine.yieldCores(contexts[class])
					waits[class] = time.Since(start)
				})
			}
			if tasks.Wait(); waits != expected {
				t.Errorf("with %d reads, the write's and the read's Peel waited %v, expected %v", readCount, waits, expected)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestOnlyLargeWriteRoundsDelayUploads(t *testing.T) {
	write, _, _ := newLocalEngines(t)
	upload := write.engines[onion.ClassUpload]
	synctest.Test(t, func(t *testing.T) {
		for _, test := range []struct {
			engine     *Engine
			operator   directory.Operator
			writeCount float64
			expected   time.Duration
		}{
			{upload, directory.Entry, 0, 0}, {upload, directory.Entry, 1000, 1000 * uploadDelayPerWrite},
			{upload, directory.Entry, 1e6, write.getMaxReplyDelay()}, {upload, directory.Entry + 1, 1000, 0}, {write, directory.Entry, 1000, 0},
		} {
			write.usualElementCounts[Shuffle] = health.Estimator[float64]{Value: test.writeCount}
			start := time.Now()
			if test.engine.delayUploads(t.Context(), Task{Operator: test.operator, Stage: Shuffle}); time.Since(start) != test.expected {
				t.Errorf("%v at %v with %v writes waited %v, expected %v", test.engine.class, test.operator, test.writeCount, time.Since(start), test.expected)
			}
		}
	})
}

func TestReadsYieldLinksOnlyWhileAWriteTaskUsesThem(t *testing.T) {
	write, read, _ := newLocalEngines(t)
	synctest.Test(t, func(t *testing.T) {
		const duration = 21 * time.Millisecond
		expectWait := func(description string, expected time.Duration, yield func()) {
			start := time.Now()
			if yield(); time.Since(start) != expected {
				t.Errorf("%s waited %v, expected %v", description, time.Since(start), expected)
			}
		}
		shuffle := newExecution()
		shuffle.stage = Shuffle
		time.AfterFunc(duration, write.beginTransfer(context.WithValue(t.Context(), executionKey{}, shuffle)))
		expectWait("a chunk's computation", 0, func() { read.yieldCores(t.Context()) })
		expectWait("a forward chunk", 0, func() { read.yieldLinks(t.Context(), Peel) })
		expectWait("a page during the transfer", duration, func() { read.yieldLinks(t.Context(), Wrap) })
		expectWait("a page while the shuffle awaits a late part", 0, func() { read.yieldLinks(t.Context(), Wrap) })
		write.reserveLinks(int64(duration / sendTimePerElement))
		expectWait("a page while the output is sent", duration, func() { read.yieldLinks(t.Context(), Wrap) })
	})
}

// Another operator sends the plan, so an accepted one must give every task a node, and a binding key of its own class.
func FuzzPlan(f *testing.F) {
	f.Add(hushpb.Marshal(newReadPlan(5)), uint32(0))
	f.Add(hushpb.Marshal(newReadPlan(5)), uint32(1))
	f.Add(hushpb.Marshal(newReadPlan(1<<RoundBits)), uint32(0))
	f.Add(hushpb.Marshal(&hushpb.RoundPlan{Round: 1<<RoundBits | 5, PartitionCount: 1, EntryShards: []uint32{1}}), uint32(2))
	f.Fuzz(func(t *testing.T, encoded []byte, partition uint32) {
		plan, err := hushpb.Unmarshal[hushpb.RoundPlan](encoded)
		task := Task{directory.Entry, Peel, partition}
		if err != nil || !task.existsIn(plan) {
			return
		}
		if plan.Round>>RoundBits != 0 || GetResultRound(plan) > plan.Round {
			t.Fatalf("accepted round %d as of round %d", plan.Round, plan.AsOf)
		}
		if task.runsInLane(plan) && len(task.listNodes(placement{plan: plan}, "")) != 1 {
			t.Fatal("a lane's task must have exactly one node")
		}
	})
}
