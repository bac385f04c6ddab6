package dataflow

import (
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/base/bytepool"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// sink receives a part: the manifest, and then each chunk once, concurrently and in any order.
type sink interface {
	allocateFrame(size int) []byte
	receiveManifest(manifest *hushpb.Manifest)
	receiveChunk(index int, received *chunk)
}

// download merges the identical streams of concurrent attempts into one sink.
type download struct {
	sink            sink
	maxElementCount uint32
	reportSize      func(elementCount uint32)
	// receivedSize counts the elements' bytes, unless a task of this node stores them.
	receivedSize atomic.Int64

	// The first call of acceptManifest sets these.
	once       sync.Once
	manifest   *hushpb.Manifest
	isReceived []atomic.Bool
}

func (d *download) acceptManifest(manifest *hushpb.Manifest) error {
	if manifest == nil || manifest.ElementCount > d.maxElementCount {
		return errMalformedPart
	}
	d.once.Do(func() {
		d.manifest, d.isReceived = manifest, make([]atomic.Bool, CountChunks(int(manifest.ElementCount)))
		d.reportSize(manifest.ElementCount)
		d.sink.receiveManifest(manifest)
	})
	if !proto.Equal(d.manifest, manifest) {
		return errMalformedPart
	}
	return nil
}

// acceptChunk may be called only by an attempt whose manifest was accepted.
func (d *download) acceptChunk(index int, received *chunk) error {
	if len(received.elements) != min(ChunkSize, int(d.manifest.ElementCount)-index*ChunkSize) {
		return errMalformedPart
	}
	if !d.isReceived[index].Swap(true) {
		d.receivedSize.Add(int64(len(received.flat)))
		d.sink.receiveChunk(index, received)
	}
	return nil
}

// collector is the sink that retains a part.
type collector struct {
	Part
	// localElements, if set, is the whole part as a task on this node stores it.
	localElements [][]byte
}

func (c *collector) allocateFrame(size int) []byte { return make([]byte, size) }

func (c *collector) receiveManifest(manifest *hushpb.Manifest) {
	c.Manifest, c.Elements = manifest, make([][]byte, manifest.ElementCount)
}

func (c *collector) receiveChunk(index int, received *chunk) {
	copy(SliceChunk(c.Elements, index), received.elements)
}

// frameBuffers holds buffers that one fetch fills, processes and releases. No task's output ever refers to
// them, so neither a hedged copy nor a slow reader can see a recycled buffer.
var frameBuffers bytepool.Pool

func acquireFrame(size int) []byte {
	return (*frameBuffers.AcquireBuffer(size))[:size]
}

func releaseFrame(frame []byte) {
	if frame != nil {
		frameBuffers.ReleaseBuffer(&frame)
	}
}
