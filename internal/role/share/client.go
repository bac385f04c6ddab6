package share

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/onion"
)

// A Batch is the sessions of one request. They read the same table.
type Batch struct {
	Round, DirectorySerial uint64
	IsExtra                bool
	// Position selects the preferred worker of each hop. A steady value keeps their caches useful.
	Position uint32
	Windows
	// Encapsulations holds, for each hop that is still to be asked, those of 1 to MaxSessionCount sessions.
	Encapsulations [][]byte
}

func (b *Batch) countSessions() int { return len(b.Encapsulations[0]) / onion.EncSize }

// countChunkSessions returns 0 for the chunks after the last.
func (b *Batch) countChunkSessions(chunkIndex int) int {
	return min(max(b.countSessions()-chunkIndex*ChunkSessionCount, 0), ChunkSessionCount)
}

// encodeRequest includes the rows that nodeName has not been sent, or all of them.
func (b *Batch) encodeRequest(nodeName string, hasAllRows bool) ([]byte, error) {
	encodeWindow := func(segments []*Segment) []*hushpb.SegmentReference {
		references := make([]*hushpb.SegmentReference, len(segments))
		for index, segment := range segments {
			references[index] = &hushpb.SegmentReference{Digest: segment.Digest[:]}
			if segment.addRecipient(nodeName) || hasAllRows {
				references[index].Rows = segment.Rows
			}
		}
		return references
	}
	return transport.ShareService.EncodeRequest(&hushpb.ShareRequest{
		Round: b.Round, DirectorySerial: b.DirectorySerial, IsExtra: b.IsExtra, Position: b.Position, Encapsulations: b.Encapsulations,
		BucketSegments: encodeWindow(b.Bucket), BroadcastSegments: encodeWindow(b.Broadcast),
	})
}

// errIsolated is not final, because another worker of this hop may reach the next one.
var errIsolated = status.Error(codes.Unavailable, "no worker of the next hop answers this node")

// errOverloaded ends a request at every hop, because a copy on another worker would add to the overload.
var errOverloaded = status.Error(codes.ResourceExhausted, "a worker has no capacity for this share request")

// A Client fetches shares from the next hop.
type Client struct {
	env        *role.Environment
	shareSize  int
	retryCount *prometheus.CounterVec
	// unreachable holds the candidates of a request that ended with errIsolated, or nil.
	unreachable atomic.Pointer[[]string]
}

// NewClient may be called once for each node.
func NewClient(env *role.Environment) *Client {
	return &Client{env: env, shareSize: getShareSize(env), retryCount: promauto.With(env.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "hush_live_share_retries_total", Help: "Share requests sent again: to another worker (hedge), or with all rows (miss).",
	}, []string{"cause"})}
}

func getShareSize(env *role.Environment) int {
	return live.SlotCount * live.GetRowSize(env.Network.OnionLayout)
}

// IsIsolated reports whether a request has found every candidate unreachable, and none has answered a probe since.
func (c *Client) IsIsolated() bool {
	candidates := c.unreachable.Load()
	if candidates == nil || c.env.Pool.IsIsolatedFrom(*candidates) {
		return candidates != nil
	}
	c.unreachable.CompareAndSwap(candidates, nil)
	return false
}

// FetchShares passes each chunk of the later hops' XORed shares to consume, once and in order. consume must
// release the chunk, and an error from it ends the call. The call succeeds if consume has accepted every chunk.
//
// Only silence of the called worker itself starts a hedge, so a failure further down the chain is repaired there alone.
func (c *Client) FetchShares(ctx context.Context, batch *Batch, consume func(chunkIndex int, chunk *Chunk) error) error {
	ctx, cancelTimeout := context.WithTimeout(ctx, requestTimeout)
	defer cancelTimeout()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)

	// Shares are deterministic, so an attempt continues where the furthest one stopped.
	var mutex sync.Mutex
	nextIndex := 0
	consumeOnce := func(chunkIndex int, chunk *Chunk) error {
		mutex.Lock()
		defer mutex.Unlock()
		if chunkIndex != nextIndex {
			chunk.Release()
		} else if err := consume(chunkIndex, chunk); err != nil {
			cancel(err)
			return err
		} else {
			nextIndex++
		}
		return nil
	}

	var attemptCount atomic.Int32
	candidates := listCandidates(c.env.Store.Topology(c.env.Operator+1), c.env.Store.FindSite(c.env.NodeName), batch.Position)
	handleIsolation := func() {
		c.unreachable.Store(&candidates)
		cancel(errIsolated)
	}
	_, err := transport.Hedge(transport.WithIsolationHandler(ctx, handleIsolation), c.env.Pool, candidates, nil,
		func(ctx context.Context, attempt *transport.Attempt) (struct{}, error) {
			switch count := attemptCount.Add(1); {
			case count > maxAttemptCount:
				<-ctx.Done() // An earlier attempt may still finish.
				return struct{}{}, ctx.Err()
			case count > 1:
				c.retryCount.WithLabelValues("hedge").Inc()
			}
			err := c.callWorker(ctx, attempt, batch, false, consumeOnce)
			if status.Code(err) == codes.NotFound {
				c.retryCount.WithLabelValues("miss").Inc()
				err = c.callWorker(ctx, attempt, batch, true, consumeOnce)
			}
			if status.Code(err) == codes.ResourceExhausted {
				cancel(errOverloaded)
			}
			if err != nil {
				// No other refusal is final: it may come from a worker of an older version.
				err = errors.New(err.Error())
			}
			return struct{}{}, err
		})
	if batch.countChunkSessions(nextIndex) == 0 {
		return nil // Hedge has waited for every attempt, and may have been canceled during the last chunk.
	}
	if err != nil && ctx.Err() != nil && !errors.Is(context.Cause(ctx), ctx.Err()) {
		return context.Cause(ctx)
	}
	return err
}

func (c *Client) callWorker(ctx context.Context, attempt *transport.Attempt, batch *Batch, hasAllRows bool, consume func(int, *Chunk) error) error {
	request, err := batch.encodeRequest(attempt.NodeName, hasAllRows)
	if err != nil {
		return err
	}
	return attempt.CallBulk(ctx, request, func(response *transport.BulkConn) error {
		for chunkIndex := 0; batch.countChunkSessions(chunkIndex) > 0; chunkIndex++ {
			chunk, err := readChunk(response, batch.countChunkSessions(chunkIndex), c.shareSize)
			if err == nil {
				err = consume(chunkIndex, chunk)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func readChunk(response *transport.BulkConn, sessionCount, shareSize int) (chunk *Chunk, err error) {
	body, err := response.ReadFrame(func(size int) []byte {
		if size != sessionCount*shareSize {
			return make([]byte, size) // An error message.
		}
		chunk = AcquireChunk(sessionCount, shareSize)
		return chunk.Bytes
	})
	if err == nil && chunk == nil {
		err = fmt.Errorf("a chunk has %d bytes, expected %d shares of %d", len(body), sessionCount, shareSize)
	}
	return chunk, err
}
