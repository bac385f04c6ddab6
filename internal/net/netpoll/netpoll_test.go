package netpoll

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/internal/testutil"
)

// transportMode selects the implementation under test.
type transportMode struct{ hidesDescriptor bool }

// A Socket without a descriptor runs the same code on Linux as every Socket does on other systems.
func TestSocket(t *testing.T) {
	for name, mode := range map[string]transportMode{"native": {}, "portable": {hidesDescriptor: true}} {
		t.Run(name, func(t *testing.T) {
			t.Run("bytes keep their order through the backlog", mode.testByteOrder)
			t.Run("a peer that does not read is disconnected", mode.testPeerThatDoesNotRead)
			t.Run("closed sockets do not disturb others", mode.testDescriptorReuse)
			t.Run("readAvailable returns after each arrival", mode.testReaderReturnsAfterEachArrival)
			t.Run("a socket stays usable after Serve", mode.testUseAfterServe)
		})
	}
}

// connectPair returns the ends of a TCP connection whose kernel buffers are small.
func (m transportMode) connectPair(t *testing.T, maxBacklogSize int, writeTimeout time.Duration) (*Socket, *net.TCPConn) {
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	peer := testutil.RequireValue(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
	raw := testutil.RequireValue(listener.Accept()).(*net.TCPConn)
	testutil.RequireNoError(t, errors.Join(raw.SetWriteBuffer(128<<10), peer.SetReadBuffer(128<<10), peer.SetDeadline(time.Now().Add(time.Minute))))
	var conn net.Conn = raw
	if m.hidesDescriptor {
		conn = struct{ net.Conn }{raw}
	}
	socket := NewSocket(conn, maxBacklogSize, writeTimeout)
	t.Cleanup(func() { socket.Close(); peer.Close() })
	return socket, peer
}

// startEcho returns once poller has echoed one byte. The result receives that of Serve.
func startEcho(t *testing.T, poller *Poller, socket *Socket, peer net.Conn) <-chan error {
	result := make(chan error, 1)
	go func() {
		buffer := make([]byte, 5000)
		result <- poller.Serve(socket, func() error {
			for {
				size, err := socket.Read(buffer)
				if err == nil {
					_, err = socket.Write(buffer[:size])
				}
				if err != nil {
					return err
				}
			}
		})
	}()
	testutil.RequireValue(peer.Write([]byte{1}))
	testutil.RequireValue(peer.Read(make([]byte, 1)))
	return result
}

// Each peer reads only after it has written everything, so its socket must use the backlog.
func (m transportMode) testByteOrder(t *testing.T) {
	var poller Poller
	var peers errgroup.Group
	for index := range 8 {
		socket, peer := m.connectPair(t, 4<<20, time.Minute)
		result, random := startEcho(t, &poller, socket, peer), rand.NewChaCha8([32]byte{byte(index)})
		peers.Go(func() error {
			for _, size := range []int{2 << 20, 100, 1 << 20} {
				expected, actual := make([]byte, size), make([]byte, size)
				_, _ = random.Read(expected)
				_, writeErr := peer.Write(expected)
				if _, err := io.ReadFull(peer, actual); !bytes.Equal(actual, expected) {
					return fmt.Errorf("the echo of %d bytes differs: %w", size, errors.Join(writeErr, err))
				}
			}
			if err := errors.Join(peer.CloseWrite(), <-result); !errors.Is(err, io.EOF) {
				return fmt.Errorf("expected io.EOF from Serve: %w", err)
			}
			return nil
		})
	}
	testutil.RequireNoError(t, peers.Wait())
}

func (m transportMode) testPeerThatDoesNotRead(t *testing.T) {
	var poller Poller
	t.Run("backlog limit", func(t *testing.T) {
		socket, peer := m.connectPair(t, 1<<20, time.Hour)
		result := startEcho(t, &poller, socket, peer)
		var err error
		for count := 0; err == nil && count < 64; count++ {
			_, err = socket.Write(make([]byte, 64<<10))
		}
		if serveErr := testutil.ReceiveValue(t, result); !errors.Is(err, ErrBacklogFull) || !errors.Is(serveErr, net.ErrClosed) {
			t.Errorf("Write gives error %v and Serve %v, expected ErrBacklogFull and net.ErrClosed", err, serveErr)
		}
	})
	t.Run("write timeout", func(t *testing.T) {
		socket, peer := m.connectPair(t, 8<<20, time.Second)
		startEcho(t, &poller, socket, peer)
		testutil.RequireValue(socket.Write(make([]byte, 8<<20)))
		testutil.ReceiveValue(t, socket.Closed())
	})
	t.Run("close during a blocked write", func(t *testing.T) {
		socket, peer := m.connectPair(t, 8<<20, time.Hour)
		startEcho(t, &poller, socket, peer)
		testutil.RequireValue(socket.Write(make([]byte, 8<<20)))
		testutil.RequireValue(io.CopyN(io.Discard, peer, 1<<20))
		socket.Close()
		socket.WaitUntilDrained()
		if size, err := io.Copy(io.Discard, peer); err != nil || size >= 7<<20 {
			t.Errorf("the peer read %d more bytes with error %v, expected the end of a truncated stream", size, err)
		}
	})
}

// Each new socket reuses the descriptor number of a closed one that may still have an event.
func (m transportMode) testDescriptorReuse(t *testing.T) {
	var poller Poller
	for index := range 2 * 64 {
		socket, peer := m.connectPair(t, 1<<20, time.Minute)
		result := startEcho(t, &poller, socket, peer)
		expected, actual := slices.Repeat([]byte{byte(index)}, 10), make([]byte, 10)
		testutil.RequireValue(peer.Write(expected))
		if testutil.RequireValue(io.ReadFull(peer, actual)); !bytes.Equal(actual, expected) {
			t.Fatalf("echo is %x, expected %x", actual, expected)
		}
		testutil.RequireValue(peer.Write(expected))
		socket.Close()
		if err := testutil.ReceiveValue(t, result); !errors.Is(err, net.ErrClosed) {
			t.Fatalf("Serve gives error %v, expected net.ErrClosed", err)
		}
	}
}

// A reader may take one timestamp for each call, and start work when the call ends.
func (m transportMode) testReaderReturnsAfterEachArrival(t *testing.T) {
	socket, peer := m.connectPair(t, 1<<20, time.Minute)
	var poller Poller
	sizes := make(chan int64, 2)
	poller.StartServing(socket, func() error {
		size, err := io.Copy(io.Discard, socket)
		if size > 0 {
			sizes <- size
		}
		return cmp.Or(err, io.EOF)
	}, func(error) {})
	for _, expected := range []int64{10, 20} {
		testutil.RequireValue(peer.Write(make([]byte, expected)))
		if actual := testutil.ReceiveValue(t, sizes); actual != expected {
			t.Errorf("a call read %d bytes, expected %d", actual, expected)
		}
	}
}

func (m transportMode) testUseAfterServe(t *testing.T) {
	socket, peer := m.connectPair(t, 1<<20, time.Minute)
	var poller Poller
	if err := poller.Serve(socket, func() error { return io.ErrNoProgress }); !errors.Is(err, io.ErrNoProgress) {
		t.Fatalf("Serve gives error %v, expected that of readAvailable", err)
	}
	startEcho(t, &poller, socket, peer)
	testutil.RequireValue(socket.Write([]byte("refusal")))
	socket.WaitUntilDrained()
	socket.Close()
	if actual := string(testutil.RequireValue(io.ReadAll(peer))); actual != "refusal" {
		t.Errorf("the peer read %q, expected %q", actual, "refusal")
	}
}
