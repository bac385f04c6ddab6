package session

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"hushmarket.example/hush/internal/net/netpoll"
	"hushmarket.example/hush/internal/protocol/memberlink"
)

// handshakeTimeout covers two round trips of 5 s, because a local tunnel accepts a connection before it has reached the replica.
const handshakeTimeout = 15 * time.Second

// dialer opens links to the replicas of the entry.
type dialer struct {
	shared   *Shared
	entryKey ed25519.PublicKey
	traffic  *trafficCounter
	// lastAddress is that of the previous link, which has presumably failed.
	lastAddress string
	// homeAddress, if not empty, is the replica that this dialer prefers.
	homeAddress string
	// isLive selects the protocol of live reads.
	isLive bool
	// extraHedgeDelay postpones the attempt at each further address.
	extraHedgeDelay time.Duration
}

// orderAddresses returns addresses in random order, with homeAddress first, and above all lastAddress last.
func (d *dialer) orderAddresses(addresses []string) []string {
	addresses = slices.Clone(addresses)
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	if index := slices.Index(addresses, d.homeAddress); index >= 0 {
		addresses[0], addresses[index] = addresses[index], addresses[0]
	}
	if index := slices.Index(addresses, d.lastAddress); index >= 0 {
		addresses = append(slices.Delete(addresses, index, index+1), d.lastAddress)
	}
	return addresses
}

// dialAny starts the next attempt as soon as one fails or its replica stays silent, and returns the
// first link that completes its handshake.
func (d *dialer) dialAny(ctx context.Context, addresses []string) (*connection, error) {
	addresses = d.orderAddresses(addresses)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	opened, failed := make(chan *connection), make(chan error, len(addresses))
	startedCount := 0
	hedge := time.NewTimer(minSuspicionTimeout)
	startNext := func() {
		if startedCount < len(addresses) {
			go d.offerConnection(ctx, addresses[startedCount], opened, failed)
			startedCount++
			hedge.Reset(minSuspicionTimeout + d.extraHedgeDelay)
		}
	}
	startNext()
	err := errors.New("no address is known")
	for failedCount := 0; failedCount < len(addresses); {
		select {
		case connection := <-opened:
			d.lastAddress = connection.address
			return connection, nil
		case err = <-failed:
			failedCount++
			startNext()
		case <-hedge.C:
			silence := readMonotonic() - instant(d.shared.getReplicaActivity(addresses[startedCount-1]).Load())
			if silence >= minSuspicionTimeout {
				startNext()
			} else {
				hedge.Reset(minSuspicionTimeout - silence)
			}
		}
	}
	return nil, fmt.Errorf("cannot reach the entry: %w", err)
}

// offerConnection sends exactly one value, on opened or on failed.
func (d *dialer) offerConnection(ctx context.Context, address string, opened chan<- *connection, failed chan<- error) {
	connection, err := d.dialAddress(ctx, address)
	if err != nil {
		failed <- err
		return
	}
	select {
	case opened <- connection:
	case <-ctx.Done():
		connection.close(ctx.Err())
		failed <- ctx.Err()
	}
}

func (d *dialer) dialAddress(ctx context.Context, address string) (*connection, error) {
	target, err := d.shared.resolveAddress(address)
	if err != nil {
		return nil, err
	}
	dialContext, cancelDial := context.WithTimeout(ctx, time.Duration(countDialRoundTrips())*ioTimeout)
	defer cancelDial()
	raw, err := d.shared.Dial(dialContext, target)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	startedAt := readMonotonic()
	opened := &connection{
		address: address, suspicionTimeout: ioTimeout,
		socket: socket{Socket: netpoll.NewSocket(raw, maxBacklogSize, ioTimeout), traffic: d.traffic, replicaActivity: d.shared.getReplicaActivity(address)},
	}
	runHandshake := memberlink.NewClient
	if d.isLive {
		runHandshake = memberlink.NewLiveClient
	}
	if opened.link, err = runHandshake(ctx, &opened.socket, d.entryKey); err != nil {
		return nil, fmt.Errorf("handshake with %s: %w", address, err)
	}
	opened.minRoundTrip = readMonotonic() - startedAt
	opened.watchdog = time.AfterFunc(math.MaxInt64, opened.checkSilence)
	return opened, nil
}

// backoff spaces out connection attempts. The first retry is immediate, which makes it a failover.
type backoff struct {
	limit time.Duration
	// maxLimit replaces maxBackoff unless it is 0.
	maxLimit time.Duration
	// resumed is closed if the device has woken, or changed its network, since the first wait or the last such event.
	resumed <-chan struct{}
}

func (b *backoff) waitForRetry(ctx context.Context) error {
	delay := b.limit/2 + rand.N(b.limit/2+1)
	b.limit = min(max(2*b.limit, minBackoff), cmp.Or(b.maxLimit, maxBackoff))
	if b.resumed == nil {
		b.resumed = watchResumption()
	}
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	case <-b.resumed:
		b.limit, b.resumed = minBackoff, watchResumption()
	}
	return ctx.Err()
}
