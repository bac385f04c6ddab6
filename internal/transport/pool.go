package transport

import (
	"context"
	"crypto/tls"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/directory"
)

// Pool holds one connection and one failure detector for each node that has been dialed.
type Pool struct {
	// NodeName is this node's. Dialer, if not nil, replaces the TCP dialer. Set them before the first use.
	NodeName string
	Dialer   Dialer

	store       *directory.Store
	certificate tls.Certificate

	mutex sync.Mutex
	links map[string]*link // nil after Close
}

// NewPool returns a pool that presents certificate and finds nodes' addresses in store.
func NewPool(store *directory.Store, certificate tls.Certificate) *Pool {
	return &Pool{store: store, certificate: certificate, links: map[string]*link{}}
}

// Dial returns the connection to the named node. It does not wait for the network.
func (p *Pool) Dial(nodeName string) (grpc.ClientConnInterface, error) {
	link, err := p.getLink(nodeName)
	if err != nil {
		return nil, err
	}
	return link.connection, nil
}

// Close closes every connection.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, link := range p.links {
		link.connection.Close()
	}
	p.links = nil
}

func (p *Pool) getLink(nodeName string) (*link, error) {
	operator, err := directory.ParseNodeOperator(nodeName)
	if err != nil {
		return nil, err
	}
	node := p.store.Topology(operator).FindNode(nodeName)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if node == nil || p.links == nil {
		return nil, status.Errorf(codes.Unavailable, "node %s is not in the topology, or the pool is closed", nodeName)
	}
	if existing := p.links[nodeName]; existing != nil {
		if existing.address == node.Address {
			return existing, nil
		}
		existing.connection.Close()
	}
	config := NewClientTLSConfig(p.store.Network.IdentityKey(operator), nodeName)
	config.Certificates = []tls.Certificate{p.certificate}
	connection, err := grpc.NewClient("passthrough:///"+node.Address,
		grpc.WithTransportCredentials(credentials.NewTLS(config)),
		grpc.WithNoProxy(),
		grpc.WithContextDialer(p.Dialer),
		grpc.WithDisableRetry(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageSize), grpc.ForceCodecV2(newCodec())),
		grpc.WithStaticStreamWindowSize(streamWindowSize),
		grpc.WithStaticConnWindowSize(connectionWindowSize),
		grpc.WithWriteBufferSize(writeBufferSize),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: retryDelay, Multiplier: 1.5, Jitter: 0.2, MaxDelay: maxReconnectDelay},
			MinConnectTimeout: connectTimeout,
		}),
	)
	if err != nil {
		return nil, err
	}
	p.links[nodeName] = &link{address: node.Address, connection: connection}
	return p.links[nodeName], nil
}

// sortByHealth returns nodeNames with the suspected nodes last, and probes those again.
func (p *Pool) sortByHealth(nodeNames []string) []string {
	var healthy, suspected []string
	for _, name := range nodeNames {
		if link, err := p.getLink(name); err != nil || link.isSuspected() && link.probe() {
			suspected = append(suspected, name)
		} else {
			healthy = append(healthy, name)
		}
	}
	return append(healthy, suspected...)
}

// link is a connection and its failure detector. Suspicion affects only which replica is asked.
type link struct {
	address    string
	connection *grpc.ClientConn

	mutex       sync.Mutex
	probeStart  time.Time
	isProbing   bool
	probeFailed bool
}

func (l *link) isSuspected() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.probeFailed || l.isProbing && time.Since(l.probeStart) >= suspicionTimeout
}

// probe starts a health check if one is due, and reports whether the node is suspected now.
func (l *link) probe() bool {
	l.mutex.Lock()
	if !l.isProbing && time.Since(l.probeStart) >= probeInterval {
		l.isProbing, l.probeStart = true, time.Now()
		go l.checkHealth()
	}
	l.mutex.Unlock()
	return l.isSuspected()
}

func (l *link) checkHealth() {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	_, err := grpc_health_v1.NewHealthClient(l.connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isProbing, l.probeFailed = false, err != nil
}
