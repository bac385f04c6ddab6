package wstunnel

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"hushmarket.example/hush/internal/testutil"
)

const upgradeRequest = "GET / HTTP/1.1\r\nHost: entry\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n" +
	"Origin: https://app.example\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"

func TestMergedListenerCarriesBothKindsOfStream(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	direct, webSockets := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0")), testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	listener := MergeListeners(direct, webSockets, certified.TLS)
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() { _, _ = io.Copy(conn, conn); conn.Close() }()
		}
	}()
	options := &websocket.DialOptions{HTTPClient: certified.Client()}
	socket, _, err := websocket.Dial(t.Context(), "wss://"+webSockets.Addr().String(), options) //nolint:bodyclose // The library closes it.
	testutil.RequireNoError(t, err)
	for _, conn := range []net.Conn{
		websocket.NetConn(t.Context(), socket, websocket.MessageBinary), testutil.RequireValue(net.Dial("tcp", direct.Addr().String())),
	} {
		sent, received := make([]byte, 4*maxCredit), make([]byte, 4*maxCredit)
		rand.Read(sent)
		go func() { _, _ = conn.Write(sent) }()
		if _, err := io.ReadFull(conn, received); err != nil || !bytes.Equal(received, sent) {
			t.Errorf("the echo through %T differs, with error %v", conn, err)
		}
		conn.Close()
	}
}

// readTunnel returns the payload of the bytes that a peer sends, and the error that ends it.
func readTunnel(input []byte, timeout time.Duration) ([]byte, error) {
	peer, raw := net.Pipe()
	conn := NewServerConn(raw, nil)
	defer conn.Close()
	go func() { _, _ = io.Copy(io.Discard, peer) }()
	go func() {
		for _, part := range bytes.SplitAfterN(input, []byte("\r\n\r\n"), 2) { // A peer sends no frame before the response.
			_, _ = peer.Write(part)
		}
	}()
	_ = conn.SetReadDeadline(time.Now().Add(timeout))
	return io.ReadAll(conn)
}

func TestPeerCannotSendWithoutPayload(t *testing.T) {
	const emptyPong, emptyMessage = "\x8a\x80\x00\x00\x00\x00", "\x82\x80\x00\x00\x00\x00"
	for name, input := range map[string]string{
		"pongs":          upgradeRequest + strings.Repeat(emptyPong, initialCredit),
		"empty messages": upgradeRequest + strings.Repeat(emptyMessage, initialCredit),
		"long header":    fmt.Sprintf("GET / HTTP/1.1\r\nCookie: %s", strings.Repeat("a", maxRequestSize)),
		"no upgrade":     "GET / HTTP/1.1\r\nHost: entry\r\n\r\n",
	} {
		if _, err := readTunnel([]byte(input), time.Minute); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: the error is %v, expected a refusal", name, err)
		}
	}
}

func TestReadDeadlineCoversTheUpgrade(t *testing.T) {
	if _, err := readTunnel([]byte(http.MethodGet+" / HTTP/1.1\r\n"), 10*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the error is %v, expected %v", err, os.ErrDeadlineExceeded)
	}
}
