package proxydial

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

// startServer serves one connection on loopback.
func startServer(t *testing.T, serve func(net.Conn)) (address string) {
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	go func() {
		if conn, err := listener.Accept(); err == nil {
			defer conn.Close()
			serve(conn)
		}
	}()
	return listener.Addr().String()
}

func setVariables(t *testing.T, values map[string]string) {
	for _, name := range []string{"ALL_PROXY", "all_proxy", "HTTPS_PROXY", "https_proxy", "NO_PROXY", "no_proxy"} {
		t.Setenv(name, values[name])
	}
}

func readBytes(conn net.Conn, size int) []byte {
	data := make([]byte, size)
	_, _ = io.ReadFull(conn, data)
	return data
}

// The mock proxies connect to nothing. They answer the first byte in the tunnel with the requested address.
func serveSOCKS(conn net.Conn) {
	readBytes(conn, int(readBytes(conn, 2)[1]))
	fmt.Fprint(conn, "\x05\x00")
	host := readBytes(conn, int(readBytes(conn, 5)[4]))
	port := readBytes(conn, 2)
	fmt.Fprint(conn, "\x05\x00\x00\x01\x00\x00\x00\x00\x00\x00")
	readBytes(conn, 1)
	fmt.Fprintf(conn, "%s:%d", host, int(port[0])<<8|int(port[1]))
}

func serveCONNECT(conn net.Conn) {
	request, err := http.ReadRequest(bufio.NewReader(conn))
	if err != nil || request.Header.Get("Proxy-Authorization") != "Basic dXNlcjpzZWNyZXQ=" {
		fmt.Fprint(conn, "HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")
		return
	}
	fmt.Fprint(conn, "HTTP/1.1 200 OK\r\n\r\n")
	readBytes(conn, 1)
	fmt.Fprint(conn, request.Host)
}

func TestTheProxyResolvesTheHostName(t *testing.T) {
	const address = "localhost.invalid:7401"
	for _, test := range []struct {
		variable, prefix string
		serve            func(net.Conn)
	}{
		{"ALL_PROXY", "socks5h://", serveSOCKS}, {"all_proxy", " SOCKS5://", serveSOCKS},
		{"HTTPS_PROXY", "http://user:secret@", serveCONNECT}, {"https_proxy", "user:secret@", serveCONNECT},
	} {
		setVariables(t, map[string]string{test.variable: test.prefix + startServer(t, test.serve)})
		conn := testutil.RequireValue(DialContext(t.Context(), address))
		fmt.Fprint(conn, "x")
		if requested := string(testutil.RequireValue(io.ReadAll(conn))); requested != address {
			t.Errorf("the proxy in %s was asked for %q, expected %q", test.variable, requested, address)
		}
		conn.Close()
	}
}

func TestOnlyAnExemptHostIsDialedDirectly(t *testing.T) {
	for _, test := range []struct {
		prefix, exemptHosts string
		isDirect            bool
	}{
		{"socks5h://user:secret@", "", false}, {"socks4://user:secret@", "", false}, {"socks5h://user:secret%zz@", "", false},
		{"socks5h://", "example.invalid, 127.0.0.1", true}, {"socks5h://", "*", true}, {"http://", "", true},
	} {
		failingProxy := startServer(t, func(net.Conn) {})
		setVariables(t, map[string]string{"ALL_PROXY": test.prefix + failingProxy, "no_proxy": test.exemptHosts})
		conn, err := DialContext(t.Context(), startServer(t, func(net.Conn) {}))
		if (err == nil) != test.isDirect {
			t.Errorf("%+v: the error is %v", test, err)
		}
		if err == nil {
			conn.Close()
		} else if !strings.Contains(err.Error(), "ALL_PROXY") || strings.Contains(err.Error(), "secret") {
			t.Errorf("%+v: the error is %q, expected the variable's name and no password", test, err)
		}
	}
}
