package dataflow

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// blockingConsumer counts the calls of ConsumeChunk, and blocks them until unblock is closed.
type blockingConsumer struct {
	callCount atomic.Int64
	unblock   chan struct{}
}

func (*blockingConsumer) ConsumePartCount(int) {}

func (*blockingConsumer) ConsumeManifest(int, *hushpb.Manifest) {}

func (c *blockingConsumer) ConsumeChunk(InputChunk) error {
	c.callCount.Add(1)
	<-c.unblock
	return nil
}

func TestAllTasksTogetherComputeOneChunkPerCore(t *testing.T) {
	const taskCount = 8
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, coreCount := range []int64{3, 1} {
		runtime.GOMAXPROCS(int(coreCount))
		consumer := &blockingConsumer{unblock: make(chan struct{})}
		var tasks sync.WaitGroup
		for range taskCount {
			tasks.Go(func() {
				target := dispatcherSink{dispatcher: &dispatcher{acquireCore: acquireChunkCore, consumer: consumer, chunkErrors: make([][]error, 1)}}
				target.receiveManifest(&hushpb.Manifest{ElementCount: 1})
				target.receiveChunk(0, &chunk{elements: [][]byte{{1}}})
				testutil.PanicOnError(target.extraWorkers.Wait())
			})
		}
		testutil.PollUntil(20*time.Second, time.Millisecond, func() bool { return consumer.callCount.Load() >= coreCount })
		if testutil.PollUntil(200*time.Millisecond, time.Millisecond, func() bool { return consumer.callCount.Load() != coreCount }) {
			t.Errorf("%d chunks are in computation, expected GOMAXPROCS = %d", consumer.callCount.Load(), coreCount)
		}
		close(consumer.unblock)
		tasks.Wait()
		if callCount := consumer.callCount.Load(); callCount != taskCount {
			t.Errorf("callCount is %d, expected %d", callCount, taskCount)
		}
	}
}

func TestChunkDoesNotWaitForOtherParts(t *testing.T) {
	consumer := &blockingConsumer{unblock: make(chan struct{})}
	close(consumer.unblock)
	target := dispatcherSink{dispatcher: &dispatcher{acquireCore: acquireChunkCore, consumer: consumer, chunkErrors: make([][]error, 2)}, part: 1}
	target.receiveManifest(&hushpb.Manifest{ElementCount: 1})
	target.receiveChunk(0, &chunk{elements: [][]byte{{1}}})
	testutil.RequireNoError(t, target.extraWorkers.Wait())
	if callCount := consumer.callCount.Load(); callCount != 1 {
		t.Errorf("callCount is %d before the manifest of part 0, expected 1", callCount)
	}
}

func acquireChunkCore() (release func()) { return chunkCores.acquireCore(0) }
