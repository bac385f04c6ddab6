package wstunnel

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/gobwas/ws"

	"hushmarket.example/hush/internal/net/netpoll"
	"hushmarket.example/hush/internal/testutil"
)

// stutteringCarrier returns at most stepSize bytes, and then netpoll.ErrWouldBlock once. A stepSize of 0 means neither.
type stutteringCarrier struct {
	input     *bytes.Reader
	output    bytes.Buffer
	stepSize  int
	isBlocked bool
}

func (c *stutteringCarrier) Read(buffer []byte) (int, error) {
	if c.stepSize == 0 {
		return c.input.Read(buffer)
	}
	if c.isBlocked = !c.isBlocked; c.isBlocked {
		return 0, netpoll.ErrWouldBlock
	}
	return c.input.Read(buffer[:min(len(buffer), c.stepSize)])
}

func (c *stutteringCarrier) Write(data []byte) (int, error) { return c.output.Write(data) }

// readFrames returns the payload of input, and what the server has answered.
func readFrames(input []byte, stepSize int) (payload, answers []byte, err error) {
	carrier := &stutteringCarrier{input: bytes.NewReader(input), stepSize: stepSize}
	stream := newFrameStream(carrier, ws.StateServerSide)
	for err = netpoll.ErrWouldBlock; errors.Is(err, netpoll.ErrWouldBlock); {
		var part []byte
		part, err = io.ReadAll(stream)
		payload = append(payload, part...)
	}
	return payload, carrier.output.Bytes(), err
}

func encodeMasked(frames ...ws.Frame) (encoded []byte) {
	for _, frame := range frames {
		encoded = append(encoded, ws.MustCompileFrame(ws.MaskFrame(frame))...)
	}
	return encoded
}

var (
	longPayload = bytes.Repeat([]byte("long"), 40)
	validFrames = encodeMasked(ws.NewFrame(ws.OpBinary, false, []byte("first")), ws.NewPingFrame([]byte("ping")),
		ws.NewFrame(ws.OpContinuation, true, longPayload), ws.NewPongFrame(nil), ws.NewBinaryFrame(nil), ws.NewBinaryFrame([]byte("last")),
		ws.NewCloseFrame(nil), ws.NewBinaryFrame([]byte("ignored")))
)

func TestFramesAreReadAcrossInterruptions(t *testing.T) {
	expectedAnswers := append(ws.MustCompileFrame(ws.NewPongFrame([]byte("ping"))), ws.CompiledClose...)
	for stepSize := range 8 {
		payload, answers, err := readFrames(validFrames, stepSize)
		if err != nil || string(payload) != "first"+string(longPayload)+"last" || !bytes.Equal(answers, expectedAnswers) {
			t.Errorf("step size %d: the payload is %q, the answers are %q, and the error is %v", stepSize, payload, answers, err)
		}
	}
}

func TestInvalidFramesAreRefused(t *testing.T) {
	for name, input := range map[string][]byte{
		"text":               encodeMasked(ws.NewTextFrame([]byte("text"))),
		"no mask":            ws.MustCompileFrame(ws.NewBinaryFrame([]byte("data"))),
		"long ping":          encodeMasked(ws.NewPingFrame(longPayload)),
		"stray continuation": encodeMasked(ws.NewFrame(ws.OpContinuation, true, []byte("data"))),
	} {
		if payload, _, err := readFrames(input, 1); err == nil || len(payload) > 0 {
			t.Errorf("%s: the payload is %q and the error %v, expected a refusal", name, payload, err)
		}
	}
}

func FuzzInterruptionsChangeNoResult(f *testing.F) {
	f.Add(validFrames, uint8(3))
	f.Fuzz(func(t *testing.T, input []byte, stepSize uint8) {
		expectedPayload, expectedAnswers, expectedError := readFrames(input, 0)
		payload, answers, err := readFrames(input, int(stepSize))
		if !bytes.Equal(payload, expectedPayload) || !bytes.Equal(answers, expectedAnswers) || !errors.Is(err, expectedError) {
			t.Errorf("got %q, %q and %v, expected %q, %q and %v", payload, answers, err, expectedPayload, expectedAnswers, expectedError)
		}
	})
}

func TestPollerServesATunnel(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	sent, result := bytes.Repeat([]byte("0123456789"), 100_000), make(chan error, 1)
	go func() {
		socket := netpoll.NewSocket(NewServerConn(testutil.RequireValue(listener.Accept()), certified.TLS), 2*len(sent), time.Minute)
		defer socket.Close()
		stream := socket.GetStream()
		_, _ = io.CopyN(stream, stream, 1) // The upgrade blocks.
		result <- new(netpoll.Poller).Serve(socket, func() error {
			if _, err := io.Copy(stream, stream); err != nil {
				return err
			}
			return io.EOF
		})
	}()
	options := &websocket.DialOptions{HTTPClient: certified.Client()}
	socket, _, err := websocket.Dial(t.Context(), "wss://"+listener.Addr().String(), options) //nolint:bodyclose // The library closes it.
	testutil.RequireNoError(t, err)
	conn, received := websocket.NetConn(t.Context(), socket, websocket.MessageBinary), make([]byte, len(sent))
	testutil.RequireValue(conn.Write(sent))
	if _, err := io.ReadFull(conn, received); err != nil || !bytes.Equal(received, sent) {
		t.Errorf("the echo differs, with error %v", err)
	}
	conn.Close()
	if err := testutil.ReceiveValue(t, result); !errors.Is(err, io.EOF) {
		t.Errorf("serving ended with %v, expected io.EOF", err)
	}
}

// The inner TLS connection writes an alert when it closes. A browser logs an error for any frame after the close frame.
func TestNoFrameFollowsTheCloseFrame(t *testing.T) {
	carrier := &stutteringCarrier{input: bytes.NewReader(encodeMasked(ws.NewCloseFrame(nil)))}
	stream := newFrameStream(carrier, ws.StateServerSide)
	testutil.RequireValue(io.ReadAll(stream))
	if _, err := stream.Write([]byte("alert")); !errors.Is(err, net.ErrClosed) || !bytes.Equal(carrier.output.Bytes(), ws.CompiledClose) {
		t.Errorf("the error is %v and the output %q, expected net.ErrClosed and only a close frame", err, carrier.output.Bytes())
	}
}
