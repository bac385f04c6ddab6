package dataflow

import (
	"context"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// One core encrypts all that a connection sends, and networks limit the rate of one flow. So a part
// may travel as several stripes, each on its own connection: chunk i is in stripe i mod the stripe count.
const (
	// A consumer's only part has a stripe for each core, within these bounds. Several parts share that number.
	minStripeCount = 8
	maxStripeCount = 16
	// chunksPerStripe justifies another stripe, whose call costs both nodes about as much as a chunk does.
	chunksPerStripe = 8
	// stripeTimeout covers a stalled connection to a node that answers probes on another.
	stripeTimeout = health.MaxSuspicionTimeout
	// cancelDelay lets concurrent fetches fail by themselves, as they do in an aborted round.
	// Canceling a fetch closes its connection.
	cancelDelay = 250 * time.Millisecond
)

// stripeLayout is how a consumer fetches each of its parts.
type stripeLayout struct {
	count int
	// eagerCount stripes are requested at once. The others wait for the manifest, which shows whether they are empty.
	eagerCount int
}

// planStripes takes the usual size of all partCount parts together, or 0 if that is unknown.
func planStripes(partCount int, usualElementCount float64) stripeLayout {
	if 2*partCount > minStripeCount {
		return stripeLayout{1, 1} // Only such a part announces its digest.
	}
	maxCount := min(max(runtime.GOMAXPROCS(0), minStripeCount), maxStripeCount) / partCount
	chunkCount := CountChunks(int(usualElementCount) / partCount)
	if chunkCount == 0 {
		return stripeLayout{maxCount, 1}
	}
	count := min(max(chunkCount/chunksPerStripe, 2), maxCount)
	return stripeLayout{count, min(count, chunkCount)}
}

// runConcurrently calls run for each index below count, and returns the first error.
func runConcurrently(ctx context.Context, count int, run func(ctx context.Context, index int) error) error {
	if count == 1 {
		return run(ctx, 0)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group errgroup.Group
	for index := range count {
		group.Go(func() error {
			err := run(ctx, index)
			if err != nil {
				time.AfterFunc(cancelDelay, cancel)
			}
			return err
		})
	}
	return group.Wait()
}

func fetchStripes(ctx context.Context, attempt *transport.Attempt, request *hushpb.FetchRequest, eagerCount int,
	reportOverdue func(isIsolated bool), target *download,
) error {
	// A stripe is stalled if the node has begun its answer, and then no chunk arrives for stripeTimeout.
	stallTimer := time.AfterFunc(stripeTimeout, func() { reportOverdue(false) })
	stallTimer.Stop()
	defer stallTimer.Stop()
	// An announced digest is bound while the elements arrive. The whole frame is checked again.
	acceptAnnouncement := func(frameStart []byte) {
		if header, _, err := parseHeader(frameStart); err == nil && len(header.Manifest.GetDigest()) > 0 {
			stallTimer.Reset(stripeTimeout)
			_ = target.acceptManifest(header.Manifest)
		}
	}
	readChunk := func(response *transport.BulkConn, inspect func([]byte)) (*chunk, error) {
		for {
			frame, err := response.ReadUrgentFrame(target.sink.allocateFrame, inspect)
			if err != nil {
				return nil, err
			}
			received, err := parseChunk(frame)
			if err != nil || !received.isOverdue {
				stallTimer.Reset(stripeTimeout)
				return received, err
			}
			reportOverdue(received.isIsolated)
		}
	}
	// A stripe that needs a new connection also waits for the manifest.
	stripeCount, eagerCount := int(request.StripeCount), min(eagerCount, max(attempt.CountIdleConns(), 1))
	chunkCounts := make(chan int, stripeCount)
	return runConcurrently(ctx, stripeCount, func(ctx context.Context, stripe int) error {
		if stripe == 0 {
			defer close(chunkCounts)
		} else if stripe >= eagerCount && stripe >= <-chunkCounts {
			return nil
		}
		// Protobuf merges concatenated messages. A timeout from before the handshake would extend the round's deadline.
		buildRequest := func() []byte {
			suffix := hushpb.Marshal(&hushpb.FetchRequest{Stripe: uint32(stripe), TimeoutMs: getTimeoutMs(ctx)})
			return slices.Concat(getServicePrefix(GetClass(request.Plan)), hushpb.Marshal(request), suffix)
		}
		return attempt.CallBulkLazily(ctx, buildRequest, func(response *transport.BulkConn) error {
			received, err := readChunk(response, acceptAnnouncement)
			if err != nil {
				return err
			}
			if err := target.acceptManifest(received.manifest); err != nil {
				return err
			}
			chunkCount := CountChunks(int(received.manifest.ElementCount))
			for waiting := eagerCount; stripe == 0 && waiting < stripeCount; waiting++ {
				chunkCounts <- chunkCount
			}
			for index := stripe; index < chunkCount && err == nil; index += stripeCount {
				if index > stripe {
					received, err = readChunk(response, nil)
				}
				if err == nil {
					err = target.acceptChunk(index, received)
				}
			}
			return err
		})
	})
}

// writeStripe writes at least one frame, which has the manifest. It calls yield before each.
func writeStripe(response *transport.BulkConn, part Part, stripe, stripeCount int, yield func()) error {
	for index := stripe; index == stripe || index < CountChunks(part.countElements()); index += stripeCount {
		yield()
		next, err := part.getChunk(index, acquireFrame)
		if err != nil {
			return err
		}
		next.manifest, part.Manifest = part.Manifest, nil
		writeFrame := response.WriteFrame
		if len(next.manifest.GetDigest()) > 0 && len(next.elements) == ChunkSize {
			writeFrame = response.WriteUrgentFrame
		}
		body := next.elements
		if next.flat != nil {
			body = [][]byte{next.flat}
		}
		if err := writeFrame(next.encodeHeader(), body...); err != nil {
			return err
		}
		releaseFrame(next.frame)
	}
	return nil
}
