package dataflow

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/hushpb"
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
	endInputWait    func()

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
		d.endInputWait()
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
		d.sink.receiveChunk(index, received)
	}
	return nil
}

// collector is the sink that retains a part.
type collector Part

func (c *collector) allocateFrame(size int) []byte { return make([]byte, size) }

func (c *collector) receiveManifest(manifest *hushpb.Manifest) {
	c.Manifest, c.Elements = manifest, make([][]byte, manifest.ElementCount)
}

func (c *collector) receiveChunk(index int, received *chunk) {
	copy(SliceChunk(c.Elements, index), received.elements)
}

// frameBuffers holds the frames that no Consumer is using. Only a dispatcher's frames enter it, and no
// Part ever refers to those, so neither a hedged copy nor a slow reader can see a recycled buffer.
var frameBuffers = sync.Pool{New: func() any { return new([]byte) }}

// dispatcher is the sink that runs a Consumer on all cores.
type dispatcher struct {
	consumer Consumer
	queue    chan func() error
	workers  errgroup.Group
}

func newDispatcher(consumer Consumer) *dispatcher {
	return &dispatcher{consumer: consumer, queue: make(chan func() error, runtime.GOMAXPROCS(0))}
}

func (d *dispatcher) allocateFrame(size int) []byte {
	return slices.Grow((*frameBuffers.Get().(*[]byte))[:0], size)[:size]
}

func (d *dispatcher) receiveManifest(manifest *hushpb.Manifest) {
	d.consumer.ConsumeManifest(manifest)
	for range min(cap(d.queue), CountChunks(int(manifest.ElementCount))) {
		d.workers.Go(func() (err error) {
			for consumeChunk := range d.queue {
				if err == nil {
					err = consumeChunk()
				}
			}
			return err
		})
	}
}

func (d *dispatcher) receiveChunk(index int, received *chunk) {
	d.queue <- func() error {
		frame, flat := received.frame, received.flat
		if frame == nil { // The part is local.
			frame = d.allocateFrame(0)
			for _, element := range received.elements {
				frame = append(frame, element...)
			}
			flat = frame
		}
		defer frameBuffers.Put(&frame)
		return d.consumer.ConsumeChunk(index, received.elements, flat)
	}
}

// waitForWorkers returns the consumer's error. No chunk may arrive after the call.
func (d *dispatcher) waitForWorkers() error {
	close(d.queue)
	return d.workers.Wait()
}
