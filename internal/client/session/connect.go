package session

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// refusalError is a Refusal that ends a connection.
type refusalError struct{ *hushpb.Refusal }

func (e refusalError) Error() string {
	reason := strings.ToLower(strings.TrimPrefix(e.Reason.String(), "REASON_"))
	return fmt.Sprintf("the entry refused the connection (%s): %q", reason, e.Detail)
}

// maintainConnections keeps a connection to some replica of the member's shard, and a standby, until ctx ends.
func (s *Session) maintainConnections(ctx context.Context) {
	firstDelay := s.drawStandbyDelay()
	if s.config.Shared.skipsCatchUp.Load() {
		firstDelay = 0
	}
	newDialer := func() *dialer {
		return &dialer{shared: s.config.Shared, entryKey: s.network.IdentityKey(directory.Entry), traffic: &s.traffic}
	}
	alternateRoles := func(dialer *dialer, cause error) {
		for ctx.Err() == nil {
			s.replaceConnection(ctx, dialer, cause)
			cause = s.maintainStandby(ctx, dialer, s.drawStandbyDelay())
		}
	}
	var second sync.WaitGroup
	defer second.Wait()
	attached := s.attached.Changed()
	second.Go(func() {
		select {
		case <-attached:
			dialer := newDialer()
			alternateRoles(dialer, s.maintainStandby(ctx, dialer, firstDelay))
		case <-ctx.Done():
		}
	})
	dialer := newDialer()
	alternateRoles(dialer, s.dialAndServe(ctx, dialer))
}

// replaceConnection reconnects after the failure cause and each later one, until the standby takes over or ctx ends.
func (s *Session) replaceConnection(ctx context.Context, dialer *dialer, cause error) {
	var retries backoff
	for startedAt, lostAt := readMonotonic(), instant(0); ctx.Err() == nil; {
		wasAttached, isReplaced := s.detachConnection(cause)
		if isReplaced {
			return
		}
		if wasAttached {
			if lostAt = readMonotonic(); lostAt-startedAt > s.network.RoundInterval {
				retries = backoff{}
			}
		}
		if refusal, ok := errors.AsType[refusalError](cause); ok && refusal.Reason == hushpb.Refusal_REASON_SUSPENDED {
			s.setSuspension(refusal.Suspension)
			s.setState(StateSuspended, "")
		} else if isOnline := s.Status().State == StateOnline; (isOnline && readMonotonic()-lostAt > failoverTimeout) || (!isOnline && retries.limit > minBackoff) {
			s.setState(StateOffline, cause.Error())
		}
		if retries.waitForRetry(ctx) == nil {
			startedAt = readMonotonic()
			cause = s.dialAndServe(ctx, dialer)
		}
	}
}

func (s *Session) dialAndServe(ctx context.Context, dialer *dialer) error {
	connection, err := s.dialShard(ctx, dialer, func(string) bool { return false })
	if err != nil {
		return err
	}
	return s.serveConnection(ctx, connection)
}

// dialShard connects to a replica of the member's shard whose address is not excluded.
func (s *Session) dialShard(ctx context.Context, dialer *dialer, isExcluded func(address string) bool) (*connection, error) {
	shardNumber, addresses := s.selectShard(dialer)
	connection, err := dialer.dialAny(ctx, slices.DeleteFunc(addresses, isExcluded))
	if err == nil {
		connection.shardNumber = shardNumber
	}
	return connection, err
}

// selectShard returns the member's shard, and sets dialer's home replica. While offline, it sometimes
// returns another shard, which can send a newer topology if the member's shard has been removed.
func (s *Session) selectShard(dialer *dialer) (shardNumber uint32, addresses []string) {
	topology := s.store.Topology(directory.Entry)
	shard := topology.AssignShard(s.memberKey[:])
	if shard != nil && s.Status().State == StateOffline && rand.N(4) == 0 {
		shard = topology.Shards[rand.N(len(topology.Shards))]
	}
	for _, name := range shard.GetReplicas() {
		addresses = append(addresses, topology.FindNode(name).PublicAddress)
	}
	dialer.homeAddress = s.findHomeAddress(shard.GetNumber())
	return shard.GetNumber(), addresses
}

// findHomeAddress returns the address of the shard's replica that the session prefers, or "" if the shard does not exist.
func (s *Session) findHomeAddress(shardNumber uint32) string {
	topology := s.store.Topology(directory.Entry)
	replicas := topology.FindShard(shardNumber).GetReplicas()
	if len(replicas) == 0 {
		return ""
	}
	return topology.FindNode(replicas[s.homeIndex%len(replicas)]).PublicAddress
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
		Standby:          connection.isStandby,
		TopologyVersion:  s.store.Topology(directory.Entry).Version,
		DirectorySerials: s.store.Summarize().DirectorySerials,
	}}})
	return nil
}

func (s *Session) attachConnection(connection *connection, welcome *hushpb.Welcome, helloSentAt instant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if connection.isStandby {
		s.attachStandby(connection)
		return
	}
	s.clock.addSample(welcome.UnixNs, helloSentAt, readMonotonic())
	s.attachPrimary(connection)
	s.attached.Broadcast()
}

// attachPrimary makes connection the session's, and resubmits the same bytes for every round that
// has no outcome. The shard returns the same receipts, and the replies. The caller holds mutex.
func (s *Session) attachPrimary(connection *connection) {
	s.connection, connection.clockSamplesLeft = connection, initialClockSampleCount
	s.expireSubmissions()
	for _, pending := range slices.Clone(s.pending) {
		if pending.isDelayedByFailover = true; pending.shardNumber != 0 && pending.shardNumber != connection.shardNumber {
			s.finishSubmissions(OutcomeUnknown, func(round uint64) bool { return round == pending.round })
		}
	}
	s.sendSubmissions(s.pending...)
}

// detachConnection reports whether the session had a connection, and whether the standby has replaced it.
func (s *Session) detachConnection(cause error) (wasAttached, isReplaced bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if errors.Is(cause, errUnresponsive) {
		s.suspicionTimeout.Value = min(2*s.suspicionTimeout.Value, ioTimeout)
	}
	s.expireSubmissions()
	wasAttached, s.connection = s.connection != nil, nil
	return wasAttached, s.promoteStandby()
}

// updateFailureDetector tells connection which answers are outstanding. The caller holds mutex.
func (s *Session) updateFailureDetector(connection *connection) {
	var probeDelay time.Duration
	if count := len(s.pending); count > 0 && s.pending[count-1].hasReceipt {
		probeDelay = receiptProbeDelay + s.network.RoundInterval
	} else if count > 0 {
		// A ping costs the replica as much I/O as a submission, so pings back off while receipts are slow.
		lateness := max(s.timing.answerDelay.Value, readMonotonic()-s.pending[count-1].sentAt)
		probeDelay = min(max(lateness+min(lateness, receiptProbeDelay), receiptProbeDelay), maxReceiptProbeDelay) + 2*s.clock.estimateRoundTrip()
	}
	connection.expectAnswer(probeDelay, s.computeSuspicionTimeout())
}

func (s *Session) computeSuspicionTimeout() time.Duration {
	return s.suspicionTimeout.Value + 2*s.clock.estimateRoundTrip()
}
