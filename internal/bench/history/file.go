package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
)

// queueCapacity holds a few rounds of receipts, so that encoding does not delay the clients.
const queueCapacity = 1 << 17

// Writer records events. It is safe for concurrent use.
type Writer struct {
	origin time.Time
	// events is closed by Close.
	events   chan *Event
	encoding sync.WaitGroup
	err      error
}

// NewWriter starts a history on output. It sets the Version and the Origin of header.
func NewWriter(output io.Writer, header Header) (*Writer, error) {
	compressor, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return nil, err
	}
	header.Version, header.Origin = Version, time.Now()
	writer := &Writer{origin: header.Origin, events: make(chan *Event, queueCapacity)}
	writer.encoding.Go(func() {
		encoder := json.NewEncoder(compressor)
		err := encoder.Encode(header)
		for event := range writer.events {
			if err == nil {
				err = encoder.Encode(event)
			}
		}
		writer.err = errors.Join(err, compressor.Close())
	})
	return writer, nil
}

// RecordEvent appends event at the current time. It blocks while the queue is full.
func (w *Writer) RecordEvent(event Event) { w.RecordEventAt(time.Now(), event) }

// RecordEventAt appends event with the given time.
func (w *Writer) RecordEventAt(at time.Time, event Event) {
	event.Time = at.Sub(w.origin)
	w.events <- &event
}

// Close writes the remaining events and returns the first error. No event may be recorded after it.
func (w *Writer) Close() error {
	close(w.events)
	w.encoding.Wait()
	return w.err
}

// Reader reads a history in one pass.
type Reader struct {
	Header  Header
	decoder *json.Decoder
}

// NewReader reads the header from input.
func NewReader(input io.Reader) (*Reader, error) {
	// With a concurrency of 1 the decompressor starts no goroutine, and so needs no closing.
	decompressor, err := zstd.NewReader(input, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	reader := &Reader{decoder: json.NewDecoder(decompressor)}
	if err := reader.decoder.Decode(&reader.Header); err != nil {
		return nil, fmt.Errorf("not a history file: %w", err)
	}
	if reader.Header.Version != Version {
		return nil, fmt.Errorf("history has version %d, expected %d", reader.Header.Version, Version)
	}
	return reader, nil
}

// ReadEvents calls visit for each event, in order.
func (r *Reader) ReadEvents(visit func(Event)) error {
	for {
		var event Event
		if err := r.decoder.Decode(&event); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		visit(event)
	}
}
