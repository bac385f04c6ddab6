package session

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/hushpb"
)

// refusalError is a Refusal that ends a connection.
type refusalError struct{ *hushpb.Refusal }

func (e refusalError) Error() string {
	reason := strings.ToLower(strings.TrimPrefix(e.Reason.String(), "REASON_"))
	return fmt.Sprintf("the entry refused the connection (%s): %q", reason, e.Detail)
}

// maintainConnection keeps a connection to some replica of the member's shard until ctx ends.
func (s *Session) maintainConnection(ctx context.Context) {
	dialer := &dialer{shared: s.config.Shared, entryKey: s.network.IdentityKey(directory.Entry), traffic: &s.traffic}
	var retries backoff
	var lostAt instant
	for {
		startedAt := readMonotonic()
		shardNumber, addresses := s.selectShard()
		if len(addresses) > 0 {
			dialer.homeAddress = addresses[s.homeIndex%len(addresses)]
		}
		connection, err := dialer.dialAny(ctx, addresses)
		if err == nil {
			connection.shardNumber = shardNumber
			stopFailback := s.startFailback(ctx, dialer, connection)
			err = s.serveConnection(ctx, connection)
			stopFailback()
		}
		if s.detachConnection(err) {
			if lostAt = readMonotonic(); lostAt-startedAt > s.network.RoundInterval {
				retries = backoff{}
			}
		}
		if ctx.Err() != nil {
			return
		}
		if refusal, ok := errors.AsType[refusalError](err); ok && refusal.Reason == hushpb.Refusal_REASON_SUSPENDED {
			s.setState(StateSuspended, "")
		} else if isOnline := s.Status().State == StateOnline; (isOnline && readMonotonic()-lostAt > failoverTimeout) || (!isOnline && retries.limit > minBackoff) {
			s.setState(StateOffline, err.Error())
		}
		if retries.waitForRetry(ctx) != nil {
			return
		}
	}
}

// selectShard returns the member's shard. While offline, it sometimes returns another shard, which
// can send a newer topology if the member's shard has been removed.
func (s *Session) selectShard() (shardNumber uint32, addresses []string) {
	topology := s.store.Topology(directory.Entry)
	shard := topology.AssignShard(s.memberKey[:])
	if shard != nil && s.Status().State == StateOffline && rand.N(4) == 0 {
		shard = topology.Shards[rand.N(len(topology.Shards))]
	}
	for _, name := range shard.GetReplicas() {
		addresses = append(addresses, topology.FindNode(name).PublicAddress)
	}
	return shard.GetNumber(), addresses
}

// serveConnection authenticates the member, and handles frames until the connection fails.
func (s *Session) serveConnection(ctx context.Context, connection *connection) error {
	defer connection.closeWithContext(ctx)()
	s.mutex.Lock()
	connection.expectAnswer(receiptProbeDelay, s.computeSuspicionTimeout())
	s.mutex.Unlock()
	helloSentAt := readMonotonic()
	if err := s.sendHello(connection); err != nil {
		return err
	}

	isAttached := false
	return connection.serveFrames(ctx, &s.config.Shared.poller, &s.dispatcher, func(frame *hushpb.ServerFrame) error {
		if frame.PublicState != nil {
			if err := s.config.Shared.mergeDocuments(frame.PublicState); err != nil {
				return err
			}
		}
		if frame.Refusal != nil && frame.Refusal.Round == 0 {
			return refusalError{frame.Refusal}
		}
		if isAttached == (frame.Welcome != nil) {
			return errors.New("the entry must send a Welcome in its first frame, and in no other")
		}
		if !isAttached {
			isAttached = true
			s.attachConnection(connection, frame.Welcome, helloSentAt)
		}
		return s.handleFrame(connection, frame)
	})
}

func (s *Session) sendHello(connection *connection) error {
	signature, err := connection.link.SignHello(s.network, s.config.MemberKey)
	if err != nil {
		return err
	}
	connection.sendFrames(&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Hello{Hello: &hushpb.Hello{
		Certificate:      s.certificate,
		Signature:        signature,
		TopologyVersion:  s.store.Topology(directory.Entry).Version,
		DirectorySerials: s.store.Summarize().DirectorySerials,
	}}})
	return nil
}

// attachConnection makes connection the session's, and resubmits the same bytes for every round that
// has no outcome. The shard returns the same receipts, and the replies.
func (s *Session) attachConnection(connection *connection, welcome *hushpb.Welcome, helloSentAt instant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connection = connection
	s.clock.addSample(welcome.UnixNs, helloSentAt, readMonotonic())
	connection.clockSamplesLeft = initialClockSampleCount
	s.expireSubmissions()
	for _, pending := range slices.Clone(s.pending) {
		if pending.isDelayedByFailover = true; pending.shardNumber != 0 && pending.shardNumber != connection.shardNumber {
			s.finishSubmissions(OutcomeUnknown, func(round uint64) bool { return round == pending.round })
		}
	}
	s.sendSubmissions(s.pending...)
}

// detachConnection reports whether the session had a connection.
func (s *Session) detachConnection(cause error) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if errors.Is(cause, errUnresponsive) {
		s.suspicionTimeout = min(2*s.suspicionTimeout, ioTimeout)
	}
	s.expireSubmissions()
	wasAttached := s.connection != nil
	s.connection = nil
	return wasAttached
}

// updateFailureDetector tells connection which answers are outstanding. The caller holds mutex.
func (s *Session) updateFailureDetector(connection *connection) {
	var probeDelay time.Duration
	if count := len(s.pending); count > 0 && s.pending[count-1].hasReceipt {
		probeDelay = receiptProbeDelay + s.network.RoundInterval
	} else if count > 0 {
		// A ping costs the replica as much I/O as a submission, so pings back off while receipts are slow.
		lateness := max(time.Duration(s.timing.answerDelay), readMonotonic()-s.pending[count-1].sentAt)
		probeDelay = min(max(lateness+min(lateness, receiptProbeDelay), receiptProbeDelay), maxReceiptProbeDelay) + 2*s.clock.estimateRoundTrip()
	}
	connection.expectAnswer(probeDelay, s.computeSuspicionTimeout())
}

func (s *Session) computeSuspicionTimeout() time.Duration {
	return s.suspicionTimeout + 2*s.clock.estimateRoundTrip()
}
