package transport

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"hushmarket.example/hush/internal/testutil"
)

func TestTunedSocketHoldsABurstAndReturnsASingleByte(t *testing.T) {
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	sender := testutil.RequireValue(net.Dial("tcp", listener.Addr().String()))
	defer sender.Close()
	receiver := testutil.RequireValue(listener.Accept())
	defer receiver.Close()
	tuneSocket(receiver)

	var bufferSize int
	controlSocket(receiver, func(descriptor int) {
		bufferSize = testutil.RequireValue(unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF))
	})
	if bufferSize < receiveWindowSize {
		t.Errorf("SO_RCVBUF is %d, expected at least receiveWindowSize = %d", bufferSize, receiveWindowSize)
	}
	// The reader blocks first. With a low-water mark above 1, the byte would not wake it.
	time.AfterFunc(50*time.Millisecond, func() { _, _ = sender.Write([]byte{1}) })
	testutil.RequireNoError(t, receiver.SetReadDeadline(time.Now().Add(10*time.Second)))
	_, err := io.ReadFull(receiver, make([]byte, 1))
	testutil.RequireNoError(t, err)
}
