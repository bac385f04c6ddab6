package transport

import (
	"context"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/base/notify"
)

// Subscription describes a resumable server stream that any replica of a group can serve.
type Subscription[T any] struct {
	// ListNodes returns the group's current replicas.
	ListNodes func() []string
	// Open starts the stream from the subscriber's current position.
	Open func(context.Context, grpc.ClientConnInterface) (grpc.ServerStreamingClient[T], error)
	// Handle processes one message. An error ends the stream, and a final one (see IsFinal) ends Follow.
	Handle func(*T) error
	// IdleTimeout is how long a stream may be silent before Follow tries another replica. It
	// covers a replica that responds but is cut off from its group.
	IdleTimeout time.Duration
}

// Follow keeps one stream open, in this node's site at first, and moves to another replica when the stream fails, is idle or is
// on a suspected or avoided node. It calls Open and Handle on its own goroutine, until ctx ends or an error is final.
func Follow[T any](ctx context.Context, pool *Pool, subscription Subscription[T]) error {
	var lastName string
	for start := rand.IntN(1 << 16); ; start++ {
		if nodeNames := subscription.ListNodes(); len(nodeNames) > 0 {
			nodeName := pool.sortByHealth(pool.PreferOwnSite(RotateNodes(nodeNames, start)))[0]
			if nodeName == lastName {
				nodeName = pool.sortByHealth(RotateNodes(nodeNames, slices.Index(nodeNames, lastName)+1+start%max(len(nodeNames)-1, 1)))[0]
			}
			if err := followNode(ctx, pool, nodeName, subscription); IsFinal(err) {
				return err
			}
			lastName = nodeName
		}
		if err := notify.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// RotateNodes returns a copy of nodeNames that begins at index start, modulo its length.
func RotateNodes(nodeNames []string, start int) []string {
	if len(nodeNames) == 0 {
		return nil
	}
	start %= len(nodeNames)
	return slices.Concat(nodeNames[start:], nodeNames[:start])
}

// PreferNode returns nodeNames rotated to begin at preferred, if it is among them. Otherwise the
// rotation is a hash of preferred, which spreads many callers over the nodes.
func PreferNode(nodeNames []string, preferred string) []string {
	if index := slices.Index(nodeNames, preferred); index >= 0 {
		return RotateNodes(nodeNames, index)
	}
	return RotateNodes(nodeNames, int(crc32.ChecksumIEEE([]byte(preferred))>>1))
}

// hasBetterSource reports whether a stream of the given age should leave link for another replica.
func (p *Pool) hasBetterSource(link *link, age time.Duration, listNodes func() []string) bool {
	isRemote := age > maxRemoteStreamAge && link.detector.Site != p.store.FindSite(p.NodeName)
	if !isRemote && !link.detector.IsAvoided() && !p.isSiteDown(link) {
		return false
	}
	return p.sortByHealth(p.PreferOwnSite(append([]string{link.nodeName}, listNodes()...)))[0] != link.nodeName
}

func followNode[T any](ctx context.Context, pool *Pool, nodeName string, subscription Subscription[T]) error {
	link, err := pool.getLink(nodeName)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Streams carry about one message in each round, so the node is probed only when the next is nearly due.
	start := time.Now()
	var probeDelay atomic.Int64
	go func() {
		for notify.Sleep(ctx, max(computePollDelay(), time.Duration(probeDelay.Load())-time.Since(start))) == nil {
			if time.Since(start) > time.Duration(probeDelay.Load()) && link.probe() || pool.hasBetterSource(link, time.Since(start), subscription.ListNodes) {
				cancel()
			}
		}
	}()
	idleTimer := time.AfterFunc(subscription.IdleTimeout, cancel)
	defer idleTimer.Stop()
	stream, err := subscription.Open(ctx, link.connection)
	if err != nil {
		return err
	}
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		idleTimer.Stop()
		pool.WatchNodes(subscription.ListNodes()...) // Otherwise the next stream could be opened on a failed replica.
		probeDelay.Store(int64(time.Since(start) + pool.store.Network.RoundInterval - health.MinSuspicionTimeout))
		if err := subscription.Handle(message); err != nil {
			return err
		}
		idleTimer.Reset(subscription.IdleTimeout)
	}
}
