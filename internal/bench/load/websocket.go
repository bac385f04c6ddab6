package load

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync"

	"hushmarket.example/hush/internal/bench/wan"
	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/net/wstunnel"
)

// With phones.websocket, a phone's emulated link carries what the web app's does: a WebSocket in TLS, around the member link.
// A relay at the servers' site ends the tunnel with the entry's own code, so its CPU time counts as the generator's.

// webChainSize is about the size of a public certificate chain.
const webChainSize = 3000

// webSocketRelays holds one relay for each replica that a phone has dialed.
type webSocketRelays struct {
	lifetime context.Context
	// addresses maps a replica's address to a func() (string, error) that returns its relay's.
	addresses sync.Map
}

// dialMember implements session.Shared.Dial. Members other than phones connect directly.
func (r *webSocketRelays) dialMember(ctx context.Context, address string) (net.Conn, error) {
	if ctx.Value(sourceAddressKey{}) == nil {
		return dialFromSource(ctx, address)
	}
	getRelay, _ := r.addresses.LoadOrStore(address, sync.OnceValues(func() (string, error) { return startRelay(r.lifetime, address) }))
	relayAddress, err := getRelay.(func() (string, error))()
	if err != nil {
		return nil, err
	}
	raw, err := dialFromSource(ctx, relayAddress)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	config := &tls.Config{InsecureSkipVerify: true} //nolint:gosec // The relay is in this process, and the inner TLS is pinned.
	tunnel, err := wstunnel.NewClientConn(tls.Client(raw, config), relayAddress)
	if err != nil {
		raw.Close()
		return nil, err
	}
	return tunnelConn{tunnel, raw}, nil
}

// tunnelConn closes without the outer TLS alert, for which a phone without its address would wait.
type tunnelConn struct {
	net.Conn
	raw net.Conn
}

func (c tunnelConn) Close() error { return c.raw.Close() }

// startRelay forwards WebSockets to replicaAddress until ctx ends, and returns its own address.
func startRelay(ctx context.Context, replicaAddress string) (string, error) {
	certificate, err := identitytls.IssueCertificate(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), "relay")
	if err != nil {
		return "", err
	}
	certificate.Certificate = slices.Repeat(certificate.Certificate[:1], webChainSize/len(certificate.Certificate[0]))
	listener, err := net.Listen("tcp", net.JoinHostPort(wan.Config{SiteCount: 1}.ListHosts()[0].Name, "0"))
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		config := &tls.Config{Certificates: []tls.Certificate{certificate}}
		for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
			go relayConnection(wstunnel.NewServerConn(raw, config), listener.Addr().(*net.TCPAddr).IP, replicaAddress)
		}
	}()
	return listener.Addr().String(), nil
}

// relayConnection returns when either side ends. The phone reports that.
func relayConnection(tunnel net.Conn, siteAddress net.IP, replicaAddress string) {
	defer tunnel.Close()
	replica, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: siteAddress}}).Dial("tcp", replicaAddress)
	if err != nil {
		return
	}
	go func() {
		defer replica.Close()
		_, _ = io.Copy(replica, tunnel)
	}()
	_, _ = io.Copy(tunnel, replica)
}
