package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	"hushmarket.example/hush/internal/base/notify"
)

// link is the connections to one node, and its failure detector. Suspicion affects only which replica is asked.
//
// A false suspicion repeats a task, which adds load and so causes more of them. The detector therefore
// takes any received byte as a sign of life, because a probe can queue behind bulk data, and it
// lengthens its timeout after silences that ended.
type link struct {
	nodeName, address, site string
	// isLocal is true for a node's link to itself, which is never probed or suspected.
	isLocal    bool
	dial       Dialer
	bulkConfig *tls.Config
	connection *grpc.ClientConn
	// unresponsive is broadcast repeatedly once a suspicion has lasted for gatedSuspicionMargin, or a probe has failed.
	unresponsive notify.Signal
	// isAvoided is the node's last argument of Server.SetAvoided, and false without a status stream.
	isAvoided, hasStatusStream atomic.Bool

	mutex       sync.Mutex
	isClosed    bool
	idleConns   []*BulkConn
	lastRead    time.Time
	watchEnd    time.Time
	probeStart  time.Time
	isProbing   bool
	probeFailed bool
	// unansweredSince is the start of the first probe after lastRead, if it is later than that.
	unansweredSince time.Time
	// minRoundTrip is the duration of the shortest probe, or 0.
	minRoundTrip time.Duration
	// longestSilence follows the longest that the node has kept a probe waiting, as of longestSilenceEnd.
	longestSilence    time.Duration
	longestSilenceEnd time.Time
	// slowSilence is the last silence of probeInterval or more, and lastSlowAnswer its end.
	slowSilence    time.Duration
	lastSlowAnswer time.Time
	// overloadMargin is the last result of computeOverloadMargin.
	overloadMargin time.Duration
	// warmupEnd is warmupDuration after the end of the node's last outage.
	warmupEnd time.Time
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
		setUserTimeout(socket)
		return monitoredSocket{socket, l}, nil
	}
}

type monitoredSocket struct {
	net.Conn
	link *link
}

func (s monitoredSocket) Read(buffer []byte) (int, error) {
	size, err := s.Conn.Read(buffer)
	if size > 0 {
		s.link.recordRead(time.Now())
	}
	return size, err
}

func (l *link) recordRead(now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if silence, recalled := l.measureSilence(now), l.recallSilence(now); silence >= maxSuspicionTimeout+l.overloadMargin || l.probeFailed {
		// That was a pause, a partition or a restart, and says nothing about the node's load.
		l.warmupEnd = now.Add(warmupDuration)
	} else if silence > recalled {
		// Load causes many silences. One short pause must not delay the detection of the next failure.
		l.longestSilence, l.longestSilenceEnd = min(silence, recalled+silenceStep), now
	}
	if silence := l.measureSilence(now); silence >= probeInterval && !l.probeFailed {
		l.slowSilence, l.lastSlowAnswer = silence, now
	}
	l.lastRead = now
}

// measureSilence returns how long the node has owed an answer and sent nothing. No answer is owed before a round trip.
func (l *link) measureSilence(now time.Time) time.Duration {
	if !l.isProbing {
		return 0
	}
	return min(now.Sub(l.probeStart)-l.minRoundTrip, now.Sub(l.lastRead))
}

// recallSilence returns longestSilence, halved for each silenceHalfLife of its age.
func (l *link) recallSilence(now time.Time) time.Duration {
	return l.longestSilence >> max(now.Sub(l.longestSilenceEnd)/silenceHalfLife, 0)
}

// isDeprioritized reports whether the node has asked to be avoided, or may still be catching up after an outage.
func (l *link) isDeprioritized(now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.isAvoided.Load() || now.Before(l.warmupEnd)
}

func (l *link) isSuspected() bool { return l.isSuspectedAt(time.Now()) }

func (l *link) isSuspectedAt(now time.Time) bool { return l.isUnresponsiveAt(now, 0) }

// isUnresponsiveAt adds margin to the suspicion timeout.
func (l *link) isUnresponsiveAt(now time.Time, margin time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.probeFailed || l.measureSilence(now) >= margin+l.overloadMargin+min(minSuspicionTimeout+2*l.recallSilence(now), maxSuspicionTimeout)
}

// probe starts a health check if one is due, and reports whether the node is suspected now.
func (l *link) probe() bool {
	l.mutex.Lock()
	if !l.isLocal && !l.isProbing && time.Since(l.probeStart) >= probeInterval && (l.probeFailed || time.Since(l.lastRead) >= probeInterval) {
		l.isProbing, l.probeStart = true, time.Now()
		if !l.unansweredSince.After(l.lastRead) {
			l.unansweredSince = l.probeStart
		}
		go l.checkHealth()
	}
	if !l.probeFailed {
		l.startStatusStream()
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
	if roundTrip := time.Since(l.probeStart); err == nil {
		l.minRoundTrip = min(cmp.Or(l.minRoundTrip, roundTrip), roundTrip)
	}
	isBusy := ctx.Err() != nil && time.Since(l.lastRead) < minSuspicionTimeout
	if l.isProbing, l.probeFailed = false, err != nil && !isBusy; l.probeFailed {
		// They have no HTTP/2 keepalive. If they stayed stalled after gRPC reconnected, no call on them would be hedged.
		l.closeIdleConnsLocked()
	} else if !l.isClosed {
		l.startStatusStream() // A node that returns from an outage asks to be avoided.
	}
}
