package netpoll

import (
	"errors"
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"hushmarket.example/hush/internal/testutil"
)

func TestShardCountFollowsSocketsUpToHalfOfTheCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	var poller Poller
	for step, expected := range []int{1, 2, 2, 2} {
		for range socketsPerShard {
			poller.assignShard()
		}
		if len(poller.shards) != expected {
			t.Fatalf("%d sockets have %d shards, expected %d", (step+1)*socketsPerShard, len(poller.shards), expected)
		}
	}
	for index, shard := range poller.shards {
		if serveCount := shard.serveCount.Load(); serveCount != 2*socketsPerShard {
			t.Errorf("shard %d has serveCount %d, expected %d", index, serveCount, 2*socketsPerShard)
		}
	}
}

// Each peer finishes while another socket's reader blocks the pass, so the kernel reports one event for all of its input.
func TestOneEventSufficesForAllQueuedInput(t *testing.T) {
	for name, test := range map[string]struct {
		sendInput    func(peer *net.TCPConn) error
		expectedSize int64
		expectsEOF   bool
	}{
		"more than the read budget": {func(peer *net.TCPConn) error { return writeZeros(peer, maxPassReadSize+10_000) }, maxPassReadSize + 10_000, false},
		"FIN after data":            {func(peer *net.TCPConn) error { return errors.Join(writeZeros(peer, 10), peer.CloseWrite()) }, 10, true},
		"data after an urgent byte": {func(peer *net.TCPConn) error {
			return errors.Join(writeZeros(peer, 10), unix.Send(findDescriptor(peer), []byte{1}, unix.MSG_OOB), writeZeros(peer, 10))
		}, 20, false},
	} {
		t.Run(name, func(t *testing.T) {
			var poller Poller
			var readSize atomic.Int64
			var hasEOF atomic.Bool
			socket, peer := transportMode{}.connectPair(t, 1<<20, time.Minute)
			poller.StartServing(socket, func() error {
				size, err := io.Copy(io.Discard, socket)
				if readSize.Add(size); err == nil {
					return io.EOF
				}
				return err
			}, func(err error) { hasEOF.Store(errors.Is(err, io.EOF)) })
			resume := blockPoller(t, &poller)
			testutil.RequireNoError(t, test.sendInput(peer))
			resume()
			if !testutil.PollUntil(20*time.Second, time.Millisecond, func() bool { return readSize.Load() == test.expectedSize && hasEOF.Load() == test.expectsEOF }) {
				t.Errorf("readSize is %d and hasEOF %t, expected %d and %t", readSize.Load(), hasEOF.Load(), test.expectedSize, test.expectsEOF)
			}
		})
	}
}

// Each round has a request that the socket answers, and then a message that it does not answer, as on a live connection.
func TestFlushAckLetsTheNextAnswerCarryItsAcknowledgement(t *testing.T) {
	const roundCount, idleTime = 8, 100 * time.Millisecond // Linux delays an acknowledgement by 40 ms.
	socket, peer := transportMode{}.connectPair(t, 1<<20, time.Minute)
	transferByte := func(writer, reader net.Conn) {
		testutil.RequireNoError(t, writeZeros(writer, 1))
		testutil.RequireValue(reader.Read(make([]byte, 1)))
	}
	countBareAcks := func() uint32 {
		info := testutil.RequireValue(unix.GetsockoptTCPInfo(socket.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO))
		return info.Segs_out - info.Data_segs_out
	}
	initialCount := countBareAcks()
	for range roundCount {
		transferByte(peer, socket)
		transferByte(socket, peer)
		transferByte(peer, socket)
		socket.FlushAck()
		time.Sleep(idleTime)
	}
	// Without FlushAck, each round has two.
	if ackCount := countBareAcks() - initialCount; ackCount > roundCount*3/2 {
		t.Errorf("%d rounds took %d bare acknowledgements, expected about one each", roundCount, ackCount)
	}
}

func writeZeros(peer net.Conn, size int) error {
	_, err := peer.Write(make([]byte, size))
	return err
}

// blockPoller keeps the only shard of poller in one pass until resume is called.
func blockPoller(t *testing.T, poller *Poller) (resume func()) {
	socket, peer := transportMode{}.connectPair(t, 1<<20, time.Minute)
	blocked, resumed := make(chan struct{}), make(chan struct{})
	poller.StartServing(socket, func() error {
		size, err := io.Copy(io.Discard, socket)
		if size > 0 {
			close(blocked)
			<-resumed
		}
		return err
	}, func(error) {})
	testutil.RequireNoError(t, writeZeros(peer, 1))
	testutil.ReceiveValue(t, blocked)
	return func() { close(resumed) }
}
