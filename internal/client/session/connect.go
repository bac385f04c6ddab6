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

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
)

// refusalError is a Refusal that ends a connection.
type refusalError struct{ *hushpb.Refusal }

func (e refusalError) Error() string {
	reason := strings.ToLower(strings.TrimPrefix(e.Reason.String(), "REASON_"))
	return fmt.Sprintf("the entry refused the connection (%s): %q", reason, e.Detail)
}

// backgroundFailbackDivisor makes a background member try its home replica about every 5 minutes.
const backgroundFailbackDivisor = 10

// connector dials and authenticates connections, and reads their frames. It has two goroutines. One is responsible
// for the primary connection and the other for the standby, and they exchange those roles whenever the standby is promoted.
type connector struct {
	mutex      *sync.Mutex
	member     *member
	dispatcher *dispatcher
	status     *statusTracker
	clock      *entryClock
	uplink     *uplink
	standby    *standbyKeeper
	receiver   *receiver

	// attached is broadcast when a dial has given the uplink a connection.
	attached notify.Signal
}

// maintainConnections keeps a connection to some replica of the member's shard, and a standby, until ctx ends.
func (c *connector) maintainConnections(ctx context.Context) {
	firstDelay := c.member.shared.drawStandbyDelay()
	if c.member.shared.skipsCatchUp.Load() {
		firstDelay = 0
	}
	alternateRoles := func(dialer *dialer, cause error) {
		for ctx.Err() == nil {
			c.replaceConnection(ctx, dialer, cause)
			cause = c.maintainStandby(ctx, dialer, c.member.shared.drawStandbyDelay())
		}
	}
	var second sync.WaitGroup
	defer second.Wait()
	attached := c.attached.Changed()
	second.Go(func() {
		select {
		case <-attached:
			dialer := c.member.newDialer()
			alternateRoles(dialer, c.maintainStandby(ctx, dialer, firstDelay))
		case <-ctx.Done():
		}
	})
	dialer := c.member.newDialer()
	alternateRoles(dialer, c.dialAndServe(ctx, dialer))
}

// replaceConnection reconnects after the failure cause and each later one, until the standby takes over or ctx ends.
func (c *connector) replaceConnection(ctx context.Context, dialer *dialer, cause error) {
	var retries backoff
	for startedAt, lostAt := readMonotonic(), instant(0); ctx.Err() == nil; {
		wasAttached, isReplaced := c.detachConnection(cause)
		if isReplaced {
			return
		}
		if wasAttached {
			if lostAt = readMonotonic(); lostAt-startedAt > c.member.network.RoundInterval {
				retries = backoff{}
			}
		}
		c.reportFailure(cause, readMonotonic()-lostAt > failoverTimeout, retries.limit > minBackoff)
		if retries.waitForRetry(ctx) == nil {
			startedAt = readMonotonic()
			cause = c.dialAndServe(ctx, dialer)
		}
	}
}

// reportFailure leaves StateOnline only if isFailoverOver, and StateConnecting only if hasRetried.
func (c *connector) reportFailure(cause error, isFailoverOver, hasRetried bool) {
	refusal, isRefusal := errors.AsType[refusalError](cause)
	suspension := parseSanction(c.member.network, refusal.GetSuspension())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isRefusal && refusal.Reason == hushpb.Refusal_REASON_SUSPENDED {
		c.status.updateStatus(func(status *Status) { status.Suspension = suspension })
		c.status.setState(StateSuspended, "")
	} else if isOnline := c.status.isOnline(); (isOnline && isFailoverOver) || (!isOnline && hasRetried) {
		c.status.setState(StateOffline, cause.Error())
	}
}

func (c *connector) isOffline() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.status.current.State == StateOffline
}

// maintainStandby returns once ctx ends, or a standby has been promoted and has then failed.
func (c *connector) maintainStandby(ctx context.Context, dialer *dialer, delay time.Duration) error {
	for dialer.lastAddress = ""; notify.Sleep(ctx, delay) == nil; delay = c.member.shared.drawStandbyDelay() {
		c.mutex.Lock()
		primary, isNeeded := c.uplink.connection, c.standby.needsStandby()
		c.mutex.Unlock()
		// A member that needs no standby opens one only to return to its home replica, and rarely, to save data.
		if primary == nil || !isNeeded && (c.member.isHomeConnection(primary) || rand.N(backgroundFailbackDivisor) != 0) {
			continue
		}
		connection, err := c.dialShard(ctx, dialer, func(address string) bool {
			return address == primary.address || !isNeeded && address != dialer.homeAddress
		})
		if err != nil {
			continue
		}
		connection.isStandby = true
		err = c.serveConnection(ctx, connection)
		if wasPromoted := c.standby.detachStandby(connection); wasPromoted {
			return err
		}
	}
	return ctx.Err()
}

func (c *connector) dialAndServe(ctx context.Context, dialer *dialer) error {
	connection, err := c.dialShard(ctx, dialer, func(string) bool { return false })
	if err != nil {
		return err
	}
	return c.serveConnection(ctx, connection)
}

// dialShard connects to a replica of the member's shard whose address is not excluded.
func (c *connector) dialShard(ctx context.Context, dialer *dialer, isExcluded func(address string) bool) (*connection, error) {
	shardNumber, addresses := c.selectShard(dialer)
	connection, err := dialer.dialAny(ctx, slices.DeleteFunc(addresses, isExcluded))
	if err == nil {
		connection.shardNumber = shardNumber
	}
	return connection, err
}

// selectShard returns the member's shard, and sets dialer's home replica. While offline, it sometimes
// returns another shard, which can send a newer topology if the member's shard has been removed.
func (c *connector) selectShard(dialer *dialer) (shardNumber uint32, addresses []string) {
	topology := c.member.store.Topology(directory.Entry)
	shard := topology.AssignShard(c.member.publicKey[:])
	if shard != nil && c.isOffline() && rand.N(4) == 0 {
		shard = topology.Shards[rand.N(len(topology.Shards))]
	}
	for _, name := range shard.GetReplicas() {
		addresses = append(addresses, topology.FindNode(name).PublicAddress)
	}
	dialer.homeAddress = c.member.findHomeAddress(shard.GetNumber())
	return shard.GetNumber(), addresses
}

// serveConnection authenticates the member, and handles frames until the connection fails.
func (c *connector) serveConnection(ctx context.Context, connection *connection) error {
	defer connection.closeWithContext(ctx)()
	c.mutex.Lock()
	connection.expectAnswer(receiptProbeDelay, c.uplink.computeSuspicionTimeout(connection))
	c.mutex.Unlock()
	helloSentAt := readMonotonic()
	if err := c.sendHello(connection); err != nil {
		return err
	}

	isAttached := false
	return connection.serveFrames(ctx, &c.member.shared.poller, c.dispatcher, func(frame *hushpb.ServerFrame) error {
		if frame.PublicState != nil {
			if err := c.member.shared.mergeDocuments(frame.PublicState); err != nil {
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
			if err := memberlink.CheckWelcome(frame.Welcome); err != nil {
				return err
			}
			isAttached = true
			c.sendDirectories(connection, frame.Welcome.MissingDirectorySerials)
			c.attachConnection(connection, frame.Welcome, helloSentAt)
		}
		return c.receiver.handleFrame(connection, frame)
	})
}

func (c *connector) buildHelloFrame(connection *connection) (*hushpb.ClientFrame, error) {
	hello, err := connection.link.BuildHello(c.member.network, c.member.privateKey, c.member.certificate)
	if err != nil {
		return nil, err
	}
	hello.Standby = connection.isStandby
	hello.TopologyVersion = c.member.store.Topology(directory.Entry).Version
	hello.DirectorySerials = c.member.store.Summarize().DirectorySerials
	return &hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Hello{Hello: hello}}, nil
}

func (c *connector) sendHello(connection *connection) error {
	hello, err := c.buildHelloFrame(connection)
	if err != nil {
		return err
	}
	frames := []proto.Message{hello}
	if !connection.isStandby { // The digests then come with the Welcome.
		c.mutex.Lock()
		request := c.uplink.feed.updateSubscription(connection)
		c.mutex.Unlock()
		frames = append(frames, &hushpb.ClientFrame{Frame: &hushpb.ClientFrame_IndexRequest{IndexRequest: request}})
	}
	connection.sendFrames(frames...)
	return nil
}

func (c *connector) attachConnection(connection *connection, welcome *hushpb.Welcome, helloSentAt instant) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	connection.minRoundTrip = min(connection.minRoundTrip, readMonotonic()-helloSentAt)
	if connection.isStandby {
		c.standby.attachStandby(connection)
		return
	}
	c.clock.addSample(welcome.UnixNs, helloSentAt, readMonotonic())
	c.uplink.attachPrimary(connection)
	c.attached.Broadcast()
}

// detachConnection reports whether the session had a connection, and whether the standby has replaced it.
func (c *connector) detachConnection(cause error) (wasAttached, isReplaced bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.uplink.detachPrimary(cause), c.standby.promoteStandby()
}

func (c *connector) sendDirectories(connection *connection, serials []uint64) {
	for _, serial := range serials[:min(len(serials), memberlink.MaxMissingDirectoryCount)] {
		if found := c.member.store.FindDirectory(serial); found != nil {
			connection.sendFrames(&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Directory{Directory: found.Signed}})
		}
	}
}
