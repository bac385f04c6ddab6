package proxydial

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
)

const maxResponseSize = 16 << 10

// tunnelDialer uses the CONNECT method of an HTTP proxy. It suits only protocols in which the client sends first.
type tunnelDialer struct{ proxyURL *url.URL }

func (d tunnelDialer) Dial(network, address string) (net.Conn, error) {
	return d.DialContext(context.Background(), network, address)
}

func (d tunnelDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	dial := direct.DialContext
	if d.proxyURL.Scheme == "https" {
		dial = (&tls.Dialer{NetDialer: direct}).DialContext
	}
	conn, err := dial(ctx, network, net.JoinHostPort(d.proxyURL.Hostname(), cmp.Or(d.proxyURL.Port(), d.proxyURL.Scheme)))
	if err != nil {
		return nil, err
	}
	stopClosing := context.AfterFunc(ctx, func() { conn.Close() })
	err = d.requestTunnel(conn, address)
	if isOpen := stopClosing(); err != nil || !isOpen {
		conn.Close()
		return nil, cmp.Or(ctx.Err(), err)
	}
	return conn, nil
}

func (d tunnelDialer) requestTunnel(conn net.Conn, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{"User-Agent": nil}}
	if user := d.proxyURL.User; user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxResponseSize)), request) //nolint:bodyclose // The body is the tunnel.
	if err == nil && response.StatusCode/100 != 2 {
		return fmt.Errorf("the proxy answered CONNECT with status %d", response.StatusCode)
	}
	return err
}
