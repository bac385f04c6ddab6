package browsersocket

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall/js"
)

const (
	// maxQueuedSize bounds the bytes that wait in each direction. A browser's WebSocket has no flow control, so the connection closes instead.
	maxQueuedSize = 16 << 20
	maxWriteSize  = 32 << 10
)

var uint8Array = js.Global().Get("Uint8Array")

// socket relays between a WebSocket and a net.Pipe, which implements the deadlines.
type socket struct {
	webSocket js.Value
	handlers  map[string]js.Func
	opened    chan struct{}
	// changed has capacity 1, and signals a change of received or isClosed.
	changed chan struct{}

	mutex    sync.Mutex
	received []byte
	isClosed bool
}

// Dial opens a WebSocket. Closing the result never waits for the peer.
func Dial(ctx context.Context, url string) (net.Conn, error) {
	s := &socket{opened: make(chan struct{}), changed: make(chan struct{}, 1)}
	if err := s.openWebSocket(url); err != nil {
		return nil, err
	}
	select {
	case <-s.opened:
	case <-s.changed:
	case <-ctx.Done():
	}
	select {
	case <-s.opened:
	default:
		s.closeWebSocket()
		return nil, errors.Join(fmt.Errorf("cannot open a WebSocket to %s", url), ctx.Err())
	}
	local, remote := net.Pipe()
	go s.copyToWebSocket(remote)
	go s.copyFromWebSocket(remote)
	return local, nil
}

func (s *socket) openWebSocket(url string) (err error) {
	defer func() { // The constructor throws for a URL that the browser forbids.
		if thrown := recover(); thrown != nil {
			err = fmt.Errorf("the browser refused a WebSocket to %s: %v", url, thrown)
		}
	}()
	s.webSocket = js.Global().Get("WebSocket").New(url)
	s.webSocket.Set("binaryType", "arraybuffer")
	// A handler must not block, because it holds the event loop.
	s.handlers = map[string]js.Func{
		"onopen":    js.FuncOf(func(js.Value, []js.Value) any { close(s.opened); return nil }),
		"onclose":   js.FuncOf(func(js.Value, []js.Value) any { s.markClosed(); return nil }),
		"onmessage": js.FuncOf(func(_ js.Value, events []js.Value) any { s.receiveMessage(events[0].Get("data")); return nil }),
	}
	for name, handler := range s.handlers {
		s.webSocket.Set(name, handler)
	}
	return nil
}

func (s *socket) closeWebSocket() {
	for name, handler := range s.handlers {
		s.webSocket.Set(name, nil)
		handler.Release()
	}
	s.webSocket.Call("close")
	s.markClosed()
}

func (s *socket) markClosed() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.signalChange()
}

func (s *socket) signalChange() {
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

func (s *socket) receiveMessage(data js.Value) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.signalChange()
	if s.isClosed || data.Type() != js.TypeObject || len(s.received)+data.Get("byteLength").Int() > maxQueuedSize {
		s.isClosed = true
		return
	}
	array, offset := uint8Array.New(data), len(s.received)
	s.received = append(s.received, make([]byte, array.Length())...)
	js.CopyBytesToGo(s.received[offset:], array)
}

// copyFromWebSocket passes on what arrived before a close, such as a refusal.
func (s *socket) copyFromWebSocket(pipe net.Conn) {
	defer pipe.Close()
	for {
		s.mutex.Lock()
		data, isClosed := s.received, s.isClosed
		s.received = nil
		s.mutex.Unlock()
		switch {
		case len(data) > 0:
			if _, err := pipe.Write(data); err != nil {
				return
			}
		case isClosed:
			return
		default:
			<-s.changed
		}
	}
}

func (s *socket) copyToWebSocket(pipe net.Conn) {
	defer s.closeWebSocket()
	for buffer := make([]byte, maxWriteSize); ; {
		size, err := pipe.Read(buffer)
		if err != nil || s.webSocket.Get("bufferedAmount").Int() > maxQueuedSize {
			return
		}
		// Sending on a closed WebSocket only logs an error.
		if array := uint8Array.New(size); s.webSocket.Get("readyState").Equal(s.webSocket.Get("OPEN")) {
			js.CopyBytesToJS(array, buffer[:size])
			s.webSocket.Call("send", array)
		}
	}
}
