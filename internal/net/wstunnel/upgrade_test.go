package wstunnel

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/coder/websocket"

	"hushmarket.example/hush/internal/testutil"
)

// Each test's peer is an independent implementation, which no program links.

func TestUpgradedRequestSendsOneMessageForEachWrite(t *testing.T) {
	readError := make(chan error, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		conn := testutil.RequireValue(UpgradeRequest(writer, request))
		defer conn.Close()
		_, _ = io.WriteString(conn, "first")
		_, _ = conn.Write(longPayload)
		_, err := io.ReadAll(conn)
		readError <- err
	}))
	defer server.Close()
	options := &websocket.DialOptions{Subprotocols: []string{"bearer.TOKEN"}}
	socket, _, err := websocket.Dial(t.Context(), server.URL, options) //nolint:bodyclose // The library closes it.
	testutil.RequireNoError(t, err)
	if socket.Subprotocol() != "bearer.TOKEN" {
		t.Errorf("the subprotocol is %q, expected the offered one", socket.Subprotocol())
	}
	for _, expected := range []string{"first", string(longPayload)} {
		if _, message, err := socket.Read(t.Context()); string(message) != expected {
			t.Errorf("the message is %q with error %v, expected %q", message, err, expected)
		}
	}
	_ = socket.Close(websocket.StatusNormalClosure, "")
	testutil.RequireNoError(t, testutil.ReceiveValue(t, readError))
}

func TestClientConnExchangesMessages(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		conn := websocket.NetConn(request.Context(), testutil.RequireValue(websocket.Accept(writer, request, nil)), websocket.MessageBinary)
		defer conn.Close()
		_, _ = io.WriteString(conn, "first")
		_, _ = io.CopyN(conn, conn, int64(len(longPayload)))
	}))
	defer server.Close()
	address := server.Listener.Addr().String()
	conn := testutil.RequireValue(NewClientConn(testutil.RequireValue(net.Dial("tcp", address)), address))
	defer conn.Close()
	testutil.RequireValue(conn.Write(longPayload))
	if received, err := io.ReadAll(conn); err != nil || string(received) != "first"+string(longPayload) {
		t.Errorf("the connection carried %q with error %v, expected the greeting and the echo", received, err)
	}
}
