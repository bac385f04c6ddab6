package transport

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/notify"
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

// Follow keeps one stream open, and moves to another replica when the stream fails, is idle or is
// on a suspected node. It calls Open and Handle on its own goroutine, until ctx ends or an error is final.
func Follow[T any](ctx context.Context, pool *Pool, subscription Subscription[T]) error {
	for start := rand.IntN(1 << 16); ; start++ {
		if nodeNames := subscription.ListNodes(); len(nodeNames) > 0 {
			nodeName := pool.sortByHealth(RotateNodes(nodeNames, start))[0]
			if err := followNode(ctx, pool, nodeName, subscription); IsFinal(err) {
				return err
			}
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

// PreferNode returns nodeNames rotated to begin at preferred, if it is among them.
func PreferNode(nodeNames []string, preferred string) []string {
	return RotateNodes(nodeNames, max(slices.Index(nodeNames, preferred), 0))
}

func followNode[T any](ctx context.Context, pool *Pool, nodeName string, subscription Subscription[T]) error {
	link, err := pool.getLink(nodeName)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for notify.Sleep(ctx, pollInterval) == nil {
			if link.probe() {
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
		if err := subscription.Handle(message); err != nil {
			return err
		}
		idleTimer.Reset(subscription.IdleTimeout)
	}
}
