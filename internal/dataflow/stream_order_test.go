package dataflow

import (
	"runtime"
	"sync"
	"testing"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// manifestObserver records how many chunks preceded the last manifest.
type manifestObserver struct {
	blockingConsumer
	mutex               sync.Mutex
	precedingChunkCount int64
}

func (o *manifestObserver) ConsumeManifest(int, *hushpb.Manifest) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.precedingChunkCount = o.callCount.Load()
}

// The binding starts at the last manifest, and should commit while the chunks are computed.
func TestManifestsPrecedeMostChunksOnOneCore(t *testing.T) {
	const partCount, chunksPerPart = maxSliceCount, 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	observer := &manifestObserver{blockingConsumer: blockingConsumer{unblock: make(chan struct{})}}
	close(observer.unblock)
	target := newDispatcher(observer, partCount, 1, acquireChunkCore)
	var stripes sync.WaitGroup
	for part := range partCount {
		stripes.Go(func() {
			sink := dispatcherSink{target, part}
			sink.receiveManifest(&hushpb.Manifest{ElementCount: chunksPerPart * ChunkSize})
			for index := range chunksPerPart {
				sink.receiveChunk(index, &chunk{elements: [][]byte{{1}}})
			}
		})
	}
	stripes.Wait()
	if observer.precedingChunkCount > partCount {
		t.Errorf("%d of %d chunks preceded the last manifest, expected at most %d", observer.precedingChunkCount, observer.callCount.Load(), partCount)
	}
}
