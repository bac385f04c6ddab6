package transport

import (
	"context"
	"crypto/tls"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/protocol/directory"
)

// Pool holds the connections and the failure detector for each node that has been dialed.
type Pool struct {
	// NodeName is this node's. Dialer, if not nil, replaces the TCP dialer. Set them before the first use.
	NodeName string
	Dialer   Dialer

	store       *directory.Store
	certificate tls.Certificate

	mutex sync.Mutex
	links map[string]*link // nil after Close
	// stopMonitor is set with the first link.
	stopMonitor context.CancelFunc
	// survey is nil until the monitor has run.
	survey atomic.Pointer[health.Survey]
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
		link.close()
	}
	p.links = nil
	if p.stopMonitor != nil {
		p.stopMonitor()
	}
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
		if existing.address == node.Address && existing.detector.Site == node.Site {
			return existing, nil
		}
		existing.close()
	}
	config := identitytls.NewClientTLSConfig(p.store.Network.IdentityKey(operator), nodeName)
	config.Certificates = []tls.Certificate{p.certificate}
	added := &link{nodeName: nodeName, address: node.Address, detector: health.Detector{Site: node.Site}, isLocal: nodeName == p.NodeName, bulkConfig: config.Clone()}
	added.dial, added.bulkConfig.NextProtos = added.monitorReads(p.Dialer), []string{bulkProtocol}
	added.connection, err = grpc.NewClient("passthrough:///"+node.Address,
		grpc.WithTransportCredentials(newCredentials(config)),
		grpc.WithNoProxy(),
		grpc.WithContextDialer(added.dial),
		grpc.WithDisableRetry(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageSize)),
		grpc.WithStaticStreamWindowSize(streamWindowSize),
		grpc.WithStaticConnWindowSize(connectionWindowSize),
		grpc.WithReadBufferSize(0), // recordConn has the buffer.
		grpc.WithWriteBufferSize(writeBufferSize),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: minRetryDelay, Multiplier: 1.5, Jitter: 0.2, MaxDelay: maxReconnectDelay},
			MinConnectTimeout: connectTimeout,
		}),
	)
	if err != nil {
		return nil, err
	}
	p.links[nodeName] = added
	if p.stopMonitor == nil {
		var ctx context.Context
		ctx, p.stopMonitor = context.WithCancel(context.Background())
		go p.monitorLinks(ctx)
	}
	return added, nil
}

func (p *Pool) listLinks() []*link {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Values(p.links))
}

// healthRank orders the candidates of a call.
type healthRank int

const (
	rankHealthy healthRank = iota
	// rankReturned is the caller's inference from a silence. A caller that was itself cut off draws it for all nodes
	// but those of its own site, which have to catch up. So it weighs less than their requests to be avoided.
	rankReturned
	rankAvoided
	rankSuspected
)

// rankNode probes the node again if it is suspected.
func (p *Pool) rankNode(nodeName string, work Work) healthRank {
	switch link, err := p.getLink(nodeName); {
	case err != nil || link.detector.IsSuspected(time.Now()) && link.probe() || p.isSiteDown(link):
		return rankSuspected
	case link.detector.IsAvoided() && !work.IsAssigned:
		return rankAvoided
	case link.detector.WasUnavailable(time.Now().Add(-work.Age)):
		return rankReturned
	default:
		return rankHealthy
	}
}

// sortByHealth returns nodeNames in the order of their ranks.
func (p *Pool) sortByHealth(nodeNames []string) []string {
	var byRank [rankSuspected + 1][]string
	for _, name := range nodeNames {
		rank := p.rankNode(name, Work{})
		byRank[rank] = append(byRank[rank], name)
	}
	return slices.Concat(byRank[:]...)
}
