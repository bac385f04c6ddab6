package session

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"hushmarket.example/hush/internal/client/liverows"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/live"
)

// frontBackoff is the state of retries after a connection that worked.
var frontBackoff = backoff{maxLimit: maxFrontBackoff}

// Live keeps a member's connection for live reads, to the front of its bucket. It holds a goroutine only
// while it dials or opens rows. Its methods do not block, and are safe for concurrent use.
//
// It changes fronts only on a connection's failure and on timers, and never on the content of an answer.
type Live struct {
	member        *member
	clock         clockReader
	tracker       *liverows.Tracker
	handleRecords func([]liverows.Record)
	// position chooses among the fronts of the member's bucket.
	position uint32

	mutex sync.Mutex
	// cancel is nil while live reads are disabled.
	cancel context.CancelFunc
}

// NewLive returns a disabled Live, which gives tracker's records to handleRecords. Those calls are serial, may
// block, and may run concurrently with the Handler's, and shortly after live reads are disabled.
func (s *Session) NewLive(tracker *liverows.Tracker, handleRecords func([]liverows.Record)) *Live {
	return &Live{member: &s.member, clock: clockReader{&s.mutex, &s.clock}, tracker: tracker, handleRecords: handleRecords, position: rand.Uint32()}
}

// SetEnabled opens or closes the connection. The entry sees it, so it must not depend on any conversation (I10).
// Enable it only while the session is online.
func (l *Live) SetEnabled(isEnabled bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isEnabled && l.cancel == nil {
		var ctx context.Context
		ctx, l.cancel = context.WithCancel(context.Background())
		go l.connectFront(ctx, "", frontBackoff)
	} else if !isEnabled && l.cancel != nil {
		l.cancel()
		l.cancel = nil
	}
}

// frontChoice is what a member's fronts are in one round.
type frontChoice struct {
	// addresses starts with the preferred front.
	addresses  []string
	bucketBits uint32
}

func (l *Live) chooseFronts() (choice frontChoice) {
	keys, topology := l.member.store.FindNewestDirectory(l.estimateRound()), l.member.store.Topology(directory.Entry)
	if keys == nil {
		return choice
	}
	bucket := directory.BucketOf(l.member.bucketValue, keys.BucketBits)
	for _, name := range live.NewRing(topology).ListFronts(keys.BucketBits, bucket, l.position) {
		choice.addresses = append(choice.addresses, topology.FindNode(name).PublicAddress)
	}
	choice.bucketBits = keys.BucketBits
	return choice
}

// estimateRound returns the round that is open by the entry's clock.
func (l *Live) estimateRound() uint64 {
	now, _ := l.clock.readTime()
	return l.member.network.RoundAt(now)
}

func (l *Live) measureRoundTrip() time.Duration {
	l.clock.mutex.Lock()
	defer l.clock.mutex.Unlock()
	return l.clock.clock.estimateRoundTrip()
}

// dialFront tries failedAddress last.
func (l *Live) dialFront(ctx context.Context, addresses []string, failedAddress string) (*connection, error) {
	if len(addresses) == 0 {
		return nil, errors.New("no front is known")
	}
	d := l.member.newDialer()
	d.homeAddress, d.lastAddress, d.isLive = addresses[0], failedAddress, true
	return d.dialAny(ctx, addresses)
}

// connectFront returns once it has a connection, whose failure calls it again, or ctx ends.
func (l *Live) connectFront(ctx context.Context, failedAddress string, retries backoff) {
	for retries.waitForRetry(ctx) == nil {
		if l.measureRoundTrip() >= l.member.network.RoundInterval+live.QueryTimeout {
			continue // Every query would arrive after its offer has expired. The mix reads instead.
		}
		choice := l.chooseFronts()
		if opened, err := l.dialFront(ctx, choice.addresses, failedAddress); err == nil {
			l.serveFront(ctx, opened, choice.bucketBits, retries)
			return
		}
	}
}

func (l *Live) serveFront(ctx context.Context, opened *connection, bucketBits uint32, retries backoff) {
	startedAt, closeLink := readMonotonic(), opened.closeWithContext(ctx)
	front := &frontConnection{connection: opened, live: l, bucketBits: bucketBits}
	front.tryFailback = func() { l.returnToPreferredFront(ctx, front) }
	front.sendHello()
	l.member.frontCount.Add(1)
	l.member.shared.poller.StartServing(opened.socket.Socket, front.readFrames, func(error) {
		closeLink()
		l.member.frontCount.Add(-1)
		if successor := front.takeSuccessor(); successor != nil {
			l.serveFront(ctx, successor, l.chooseFronts().bucketBits, frontBackoff)
			return
		}
		if readMonotonic()-startedAt > 2*front.computeSilenceTimeout() {
			retries = frontBackoff
		}
		l.connectFront(ctx, opened.address, retries)
	})
}

// returnToPreferredFront replaces current, unless it is the preferred front or that is unreachable.
// Otherwise a recovered or added front would stay empty.
func (l *Live) returnToPreferredFront(ctx context.Context, current *frontConnection) {
	if addresses := l.chooseFronts().addresses; len(addresses) > 0 && addresses[0] != current.address {
		go func() {
			if opened, err := l.dialFront(ctx, addresses[:1], ""); err == nil {
				current.waitForAnswers(l.member.network.RoundInterval)
				current.closeForSuccessor(opened)
			}
		}()
	}
}

// openRows runs off the poller, so that no real row delays the timestamp of an offer.
func (l *Live) openRows() { l.tracker.OpenRows(l.handleRecords) }
