package dataflow

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

func TestUndecidedRoundsAreComputedBeforeDecidedOnes(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		engine := &Engine{store: &directory.Store{Network: &directory.Network{RoundInterval: time.Second}}}
		engine.engines = []*Engine{engine}
		for _, round := range []uint64{11, 9, 1 << 50} {
			engine.ObserveDecidedRound(round)
		}
		type chunk struct {
			round uint64
			stage hushpb.Stage
		}
		var queue coreQueue
		var computed []chunk
		var tasks sync.WaitGroup
		release := queue.acquireCore(0)
		for _, next := range []chunk{{11, Peel}, {10, Peel}, {14, Peel}, {12, Peel}, {13, Peel}, {9, Unshuffle}} {
			ctx := context.WithValue(t.Context(), executionKey{}, &execution{round: next.round, stage: next.stage})
			tasks.Go(func() {
				defer queue.acquireCore(engine.rankChunk(ctx))()
				computed = append(computed, next)
			})
			synctest.Wait()
		}
		release()
		tasks.Wait()
		if expected := []chunk{{12, Peel}, {13, Peel}, {14, Peel}, {9, Unshuffle}, {10, Peel}, {11, Peel}}; !slices.Equal(computed, expected) {
			t.Errorf("the order is %v, expected %v", computed, expected)
		}
	})
}
