package dataflow

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/transport"
)

// One goroutine frames and encrypts all that a gRPC connection sends. So a large part travels as several
// stripes, each on its own connection: chunk i is in stripe i mod countStripes. Stripe 0 has the manifest,
// from which the consumer learns of the others.
const (
	// minStripeSize, in elements, is fixed by the protocol.
	minStripeSize = 16 * ChunkSize
	// stripeTimeout covers a stalled connection to a node that answers probes on another.
	stripeTimeout = time.Second
	// stripeQueueLength is the number of chunks by which a stripe may be ahead of the consumer.
	stripeQueueLength = 8
)

func countStripes(elementCount int) int {
	return min(max(elementCount/minStripeSize, 1), transport.ConnectionsPerNode)
}

// stripe receives one of the stripes after the first.
type stripe struct {
	// chunks is closed after err is set.
	chunks chan [][]byte
	err    error
}

// startStripe receives until ctx ends.
func startStripe(ctx context.Context, attempt *transport.Attempt, request *hushpb.FetchRequest, index int) *stripe {
	s := &stripe{chunks: make(chan [][]byte, stripeQueueLength)}
	request = proto.CloneOf(request)
	request.Stripe = uint32(index)
	go func() {
		defer close(s.chunks)
		s.err = s.receiveChunks(ctx, attempt, request)
	}()
	return s
}

func (s *stripe) receiveChunks(ctx context.Context, attempt *transport.Attempt, request *hushpb.FetchRequest) error {
	connection, err := attempt.GetConnection(int(request.Stripe))
	if err != nil {
		return err
	}
	stream, err := hushpb.NewDataflowClient(connection).Fetch(ctx, request)
	for err == nil {
		var received chunk
		if err = stream.RecvMsg(&received); err == nil && !received.isOverdue {
			select {
			case s.chunks <- received.elements:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return err
}

func (s *stripe) takeChunk(reportOverdue func()) ([][]byte, error) {
	defer time.AfterFunc(stripeTimeout, reportOverdue).Stop()
	if elements, isOpen := <-s.chunks; isOpen {
		return elements, nil
	}
	return nil, s.err
}
