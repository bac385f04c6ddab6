package history

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
)

const (
	// Events pass to the encoder in batches. The queue holds a few rounds of receipts, so that
	// encoding does not delay the clients.
	batchSize     = 256
	queueCapacity = 512
	// chunkSize is about the number of bytes that one goroutine decodes.
	chunkSize = 128 << 10
)

var batchPool = sync.Pool{New: func() any { return new(make([]Event, 0, batchSize)) }}

// Writer records events. It is safe for concurrent use.
type Writer struct {
	origin time.Time
	// mutex guards openBatch, and is held while sending on batches, which keeps them in order.
	mutex     sync.Mutex
	openBatch *[]Event
	// batches is closed by Close.
	batches  chan *[]Event
	encoding sync.WaitGroup
	err      error
}

func takeBatch() *[]Event {
	batch := batchPool.Get().(*[]Event)
	*batch = (*batch)[:0]
	return batch
}

// NewWriter starts a history on output. It sets the Version and the Origin of header.
func NewWriter(output io.Writer, header Header) (*Writer, error) {
	compressor, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	header.Version, header.Origin = Version, time.Now()
	writer := &Writer{origin: header.Origin, openBatch: takeBatch(), batches: make(chan *[]Event, queueCapacity)}
	writer.encoding.Go(func() {
		encoder := json.NewEncoder(compressor)
		err := encoder.Encode(header)
		for batch := range writer.batches {
			for index := 0; index < len(*batch) && err == nil; index++ {
				err = encoder.Encode(&(*batch)[index])
			}
			batchPool.Put(batch)
		}
		writer.err = errors.Join(err, compressor.Close())
	})
	return writer, nil
}

// ReadClock returns the current time as an Event.Time.
func (w *Writer) ReadClock() time.Duration { return time.Since(w.origin) }

// RecordEvent appends event at the current time. It blocks while the queue is full.
func (w *Writer) RecordEvent(event Event) { w.RecordEventAt(time.Now(), event) }

// RecordEventAt appends event with the given time.
func (w *Writer) RecordEventAt(at time.Time, event Event) {
	event.Time = at.Sub(w.origin)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if *w.openBatch = append(*w.openBatch, event); len(*w.openBatch) == batchSize {
		w.batches <- w.openBatch
		w.openBatch = takeBatch()
	}
}

// Close writes the remaining events and returns the first error. No event may be recorded after it.
func (w *Writer) Close() error {
	w.batches <- w.openBatch
	close(w.batches)
	w.encoding.Wait()
	return w.err
}

// Reader reads a history in one pass.
type Reader struct {
	Header Header
	lines  *bufio.Reader
}

// NewReader reads the header from input.
func NewReader(input io.Reader) (*Reader, error) {
	// With a concurrency of 1 the decompressor starts no goroutine, and so needs no closing.
	decompressor, err := zstd.NewReader(input, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	reader := &Reader{lines: bufio.NewReader(decompressor)}
	line, err := reader.lines.ReadBytes('\n')
	if err := cmp.Or(err, json.Unmarshal(line, &reader.Header)); err != nil {
		return nil, fmt.Errorf("not a history file: %w", err)
	}
	if reader.Header.Version != Version {
		return nil, fmt.Errorf("history has version %d, expected %d", reader.Header.Version, Version)
	}
	return reader, nil
}

// ReadEvents calls visit for each event, in order. It decodes on all cores.
func (r *Reader) ReadEvents(visit func(Event)) error {
	var decoding []func() (*[]Event, error)
	var readErr error
	for readErr == nil || len(decoding) > 0 {
		if readErr == nil && len(decoding) < 2*runtime.GOMAXPROCS(0) {
			var chunk []byte
			if chunk, readErr = r.readChunk(); readErr != nil && !errors.Is(readErr, io.EOF) {
				return readErr
			}
			decode := sync.OnceValues(func() (*[]Event, error) { return decodeEvents(chunk) })
			go decode() //nolint:errcheck // The second call returns the error.
			decoding = append(decoding, decode)
			continue
		}
		batch, err := decoding[0]()
		if err != nil {
			return err
		}
		for _, event := range *batch {
			visit(event)
		}
		batchPool.Put(batch)
		decoding = decoding[1:]
	}
	return nil
}

// readChunk returns whole lines. It returns the last ones with io.EOF.
func (r *Reader) readChunk() (chunk []byte, err error) {
	chunk = make([]byte, 0, chunkSize+r.lines.Size())
	for (err == nil && len(chunk) < chunkSize) || errors.Is(err, bufio.ErrBufferFull) {
		var line []byte
		line, err = r.lines.ReadSlice('\n')
		chunk = append(chunk, line...)
	}
	return chunk, err
}

func decodeEvents(chunk []byte) (*[]Event, error) {
	batch := takeBatch()
	for line := range bytes.Lines(chunk) {
		*batch = append(*batch, Event{})
		if err := json.Unmarshal(line, &(*batch)[len(*batch)-1]); err != nil {
			return nil, err
		}
	}
	return batch, nil
}
