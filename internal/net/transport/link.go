package transport

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/netpoll"
)

// link is the connections to one node, and its failure detector.
type link struct {
	nodeName, address string
	// isLocal is true for a node's link to itself, which is never probed or suspected.
	isLocal    bool
	dial       Dialer
	bulkConfig *tls.Config
	connection *grpc.ClientConn
	detector   health.Detector
	// unresponsive is broadcast repeatedly while the node is unresponsive, or its site is down.
	unresponsive    notify.Signal
	hasStatusStream atomic.Bool
	// isWarming is true while WarmNodes dials.
	isWarming atomic.Bool
	// needsPaddedProbe is true while the last padded probe has no answer.
	needsPaddedProbe atomic.Bool

	mutex         sync.Mutex
	isClosed      bool
	idleConns     []*BulkConn
	pathProbeTime time.Time
}

func (l *link) close() {
	l.mutex.Lock()
	l.isClosed = true
	l.mutex.Unlock()
	l.connection.Close()
	l.closeIdleConns()
}

// monitorReads returns a dialer whose connections report their reads to the link. dial may be nil.
func (l *link) monitorReads(dial Dialer) Dialer {
	if dial == nil {
		dial = dialTCP
	}
	return func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := dialHedged(ctx, dial, address)
		if err != nil {
			return nil, err
		}
		tuneSocket(socket)
		setUserTimeout(socket)
		return monitoredSocket{netpoll.BypassScheduler(socket), l}, nil
	}
}

type monitoredSocket struct {
	net.Conn
	link *link
}

func (s monitoredSocket) Read(buffer []byte) (int, error) {
	size, err := s.Conn.Read(buffer)
	if size > 0 {
		s.link.detector.RecordRead(time.Now())
	}
	return size, err
}

// probe starts a health check if one is due, and reports whether the node is suspected now.
func (l *link) probe() bool {
	now := time.Now()
	if !l.isLocal && l.detector.StartProbe(now) {
		go l.checkHealth()
	}
	isSuspected := l.detector.IsSuspected(now)
	if !isSuspected {
		l.startStatusStream()
	}
	return isSuspected
}

// probePath sends a padded probe. A path that drops only large packets passes all other probes, until this one blocks the connection.
func (l *link) probePath() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isLocal && time.Since(l.pathProbeTime) >= paddedProbeInterval {
		l.pathProbeTime = time.Now()
		go l.sendProbe(true)
	}
}

// padProbeMessage adds an unknown field, which every release ignores.
func padProbeMessage(message proto.Message) {
	field := protowire.AppendTag(nil, protowire.MaxValidNumber, protowire.BytesType)
	message.ProtoReflect().SetUnknown(protowire.AppendBytes(field, make([]byte, probePaddingSize)))
}

func (l *link) sendProbe(isPadded bool) (isAnswered bool) {
	ctx, cancel := context.WithTimeout(context.Background(), health.ProbeTimeout)
	defer cancel()
	request := new(grpc_health_v1.HealthCheckRequest)
	if isPadded {
		padProbeMessage(request)
	}
	_, err := grpc_health_v1.NewHealthClient(l.connection).Check(ctx, request)
	if isPadded {
		l.needsPaddedProbe.Store(err != nil)
	}
	return err == nil
}

func (l *link) checkHealth() {
	isAnswered := l.sendProbe(l.needsPaddedProbe.Load())
	if l.detector.FinishProbe(time.Now(), isAnswered) {
		// They have no HTTP/2 keepalive. If they stayed stalled after gRPC reconnected, no call on them would be hedged.
		l.closeIdleConns()
	} else {
		l.startStatusStream() // A node that returns from an outage asks to be avoided.
	}
}
