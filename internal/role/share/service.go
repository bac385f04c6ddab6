package share

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/onion"
)

// KeySource holds a hop's onion keys.
type KeySource interface {
	// GetOnionKey returns the private key for round, and the digest of the directory that publishes it.
	GetOnionKey(ctx context.Context, directorySerial, round uint64) (onionKey, directoryDigest [32]byte, err error)
}

// Service computes one hop's shares on one node.
type Service struct {
	env  *role.Environment
	keys KeySource
	// next is nil at the last hop.
	next         *Client
	rowSize      int
	requestSlots *semaphore.Weighted
	cores        *semaphore.Weighted

	seeds         cache[seedKey, live.Seed]
	segments      cache[live.Digest, *Segment]
	segmentSignal notify.Signal

	shareCount      prometheus.Counter
	requestDuration *prometheus.HistogramVec
}

type seedKey struct {
	live.Period
	live.Encapsulation
}

// NewService registers the service, for the previous hop's nodes.
func NewService(env *role.Environment, keys KeySource) *Service {
	s := &Service{
		env:          env,
		keys:         keys,
		rowSize:      live.GetRowSize(env.Network.OnionLayout),
		requestSlots: semaphore.NewWeighted(maxRequestCount),
		cores:        semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0) + 1)),
		seeds:        cache[seedKey, live.Seed]{maxWeight: maxCachedSeedCount, getWeight: func(live.Seed) int { return 1 }},
		segments: cache[live.Digest, *Segment]{maxWeight: maxCachedRowCount, getWeight: func(segment *Segment) int {
			return live.CountTableRows(segment.RowCount)
		}},
		shareCount: promauto.With(env.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "hush_live_shares_total", Help: "Shares that this node has computed: one for each session and round.",
		}),
		requestDuration: promauto.With(env.Metrics).NewHistogramVec(prometheus.HistogramOpts{
			Name: "hush_live_share_request_seconds", Help: "Time from a share request to its last chunk, including the later hops.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 12),
		}, []string{"code"}),
	}
	if env.Operator < live.LastShareHop {
		s.next = NewClient(env)
	}
	env.Server.RegisterBulkService(transport.ShareService, s.serveRequest, env.Operator-1)
	return s
}

// Run implements role.Role. It drops unused cache entries. Old rounds are refused, so that erases a period's seeds too.
func (s *Service) Run(ctx context.Context) error {
	for notify.Sleep(ctx, sweepInterval) == nil {
		s.seeds.rotateGenerations()
		s.segments.rotateGenerations()
	}
	return nil
}

func (s *Service) serveRequest(ctx context.Context, encoded []byte, response *transport.BulkConn) (err error) {
	defer func(start time.Time) {
		s.requestDuration.WithLabelValues(status.Code(err).String()).Observe(time.Since(start).Seconds())
	}(time.Now())
	if !s.requestSlots.TryAcquire(1) {
		return status.Errorf(codes.ResourceExhausted, "this worker is serving %d share requests", maxRequestCount)
	}
	defer s.requestSlots.Release(1)
	request, err := parseRequest(encoded, int(live.LastShareHop-s.env.Operator)+1)
	if err != nil {
		return err
	}
	network, current := s.env.Network, s.env.CurrentRound()
	if request.Round > current+1 || request.Round+network.CountRoundsCeil(network.RoundTimeout+requestTimeout) < current {
		return status.Errorf(codes.OutOfRange, "round %d is not in progress: the current round is %d", request.Round, current)
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	batch := &Batch{Round: request.Round, DirectorySerial: request.DirectorySerial, IsExtra: request.IsExtra, Position: request.Position, Encapsulations: request.Encapsulations}
	if batch.Windows, err = s.resolveWindows(ctx, request); err != nil {
		return err
	}
	return s.streamShares(ctx, batch, func(chunk []byte) error {
		return errors.Join(response.WriteFrame(chunk), response.Flush())
	})
}

// maxRequestSegmentCount is live.MaxWindowSegmentCount of the second and third releases, whose fronts are upgraded after this worker.
const maxRequestSegmentCount = 32

// parseRequest validates the sizes of a request to the first of hopCount remaining hops.
func parseRequest(encoded []byte, hopCount int) (*hushpb.ShareRequest, error) {
	request, err := hushpb.Unmarshal[hushpb.ShareRequest](encoded)
	if err != nil || len(request.Encapsulations) != hopCount {
		return nil, status.Errorf(codes.InvalidArgument, "expected a ShareRequest with encapsulations for %d hops", hopCount)
	}
	for _, encapsulations := range request.Encapsulations {
		if size := len(encapsulations); size != len(request.Encapsulations[0]) || size == 0 || size%onion.EncSize != 0 || size > MaxSessionCount*onion.EncSize {
			return nil, status.Errorf(codes.InvalidArgument, "a hop has %d bytes of encapsulations, expected those of the same 1 to %d sessions", size, MaxSessionCount)
		}
	}
	for _, window := range [][]*hushpb.SegmentReference{request.BucketSegments, request.BroadcastSegments} {
		for _, reference := range window {
			if len(window) > maxRequestSegmentCount || len(reference.Digest) != len(live.Digest{}) {
				return nil, status.Errorf(codes.InvalidArgument, "expected windows of at most %d segments, each with a digest", maxRequestSegmentCount)
			}
		}
	}
	return request, nil
}

// resolveWindows caches the rows that request carries, and then waits for the others, which a concurrent request may carry.
func (s *Service) resolveWindows(ctx context.Context, request *hushpb.ShareRequest) (Windows, error) {
	windows := Windows{make([]*Segment, len(request.BucketSegments)), make([]*Segment, len(request.BroadcastSegments))}
	ctx, cancel := context.WithTimeout(ctx, segmentWait)
	defer cancel()
	var invalid error
	err := s.segmentSignal.WaitUntil(ctx, func() bool {
		hasBucket, bucketError := s.fillWindow(windows.Bucket, request.BucketSegments, live.BucketLimits)
		hasBroadcast, broadcastError := s.fillWindow(windows.Broadcast, request.BroadcastSegments, live.BroadcastLimits)
		invalid = errors.Join(bucketError, broadcastError)
		return hasBucket && hasBroadcast || invalid != nil
	})
	if invalid != nil {
		return Windows{}, status.Error(codes.InvalidArgument, invalid.Error())
	}
	if err != nil {
		return Windows{}, status.Error(codes.NotFound, "this worker lacks the rows of a segment")
	}
	return windows, nil
}

// fillWindow sets the nil elements of window that are available. A segment is cached only under the digest of its bytes.
func (s *Service) fillWindow(window []*Segment, references []*hushpb.SegmentReference, limits live.Limits) (isComplete bool, err error) {
	isComplete = true
	rowCount := 0
	for index, reference := range references {
		if window[index] == nil {
			window[index], _ = s.segments.findValue(live.Digest(reference.Digest))
		}
		if window[index] == nil {
			segment, err := NewSegment(reference.Rows, s.rowSize, limits)
			switch {
			case err != nil:
				return false, err
			case segment.Digest == live.Digest(reference.Digest):
				window[index] = segment
				s.segments.addValue(segment.Digest, segment)
				s.segmentSignal.Broadcast()
			case len(reference.Rows) > 0:
				return false, errors.New("a segment's rows do not match its digest")
			default:
				isComplete = false
				continue
			}
		}
		if rowCount += live.CountTableRows(window[index].RowCount); limits.IsExceeded(len(window), rowCount) {
			return false, errors.New("a window exceeds its row limit")
		}
	}
	return isComplete, nil
}

// streamShares passes each chunk of this and the later hops' shares to write, which must not retain it.
func (s *Service) streamShares(ctx context.Context, batch *Batch, write func([]byte) error) error {
	getSeeds := sync.OnceValues(func() ([]live.Seed, error) { return s.openSeeds(ctx, batch) })
	table := batch.BuildTable(s.rowSize)
	// The product is accumulated in the received chunk, which costs neither a buffer nor a pass of its own.
	addShares := func(chunkIndex int, chunk *Chunk) error {
		defer chunk.Release()
		seeds, err := getSeeds()
		if err != nil {
			return err
		}
		seeds = seeds[chunkIndex*ChunkSessionCount:][:batch.countChunkSessions(chunkIndex)]
		if err := s.runOnCore(ctx, func() { table.XORShares(chunk.Bytes, seeds, live.NumberQuery(batch.Round, batch.IsExtra)) }); err != nil {
			return err
		}
		s.shareCount.Add(float64(len(seeds)))
		return write(chunk.Bytes)
	}
	if s.next != nil {
		go getSeeds() //nolint:errcheck // addShares reports the error.
		forwarded := *batch
		forwarded.Encapsulations = batch.Encapsulations[1:]
		if err := s.next.FetchShares(ctx, &forwarded, addShares); errors.Is(err, errOverloaded) {
			return errOverloaded
		} else if err != nil {
			return status.Error(codes.Unavailable, err.Error())
		}
		return nil
	}
	for chunkIndex := 0; batch.countChunkSessions(chunkIndex) > 0; chunkIndex++ {
		chunk := AcquireChunk(batch.countChunkSessions(chunkIndex), table.AnswerSize())
		clear(chunk.Bytes)
		if err := addShares(chunkIndex, chunk); err != nil {
			return err
		}
	}
	return nil
}

// runOnCore drops a request that has waited for a quarter of requestTimeout. The next round replaces it.
func (s *Service) runOnCore(ctx context.Context, compute func()) error {
	weight := int64(1)
	if s.env.Topology().CarriesRounds(s.env.NodeName) {
		weight = 2 // Half of the cores are left to rounds.
	}
	waitContext, cancel := context.WithTimeoutCause(ctx, requestTimeout/4, errOverloaded)
	defer cancel()
	if s.cores.Acquire(waitContext, weight) != nil {
		return context.Cause(waitContext)
	}
	defer s.cores.Release(weight)
	compute()
	return nil
}

// openSeeds returns this hop's seed of each session.
func (s *Service) openSeeds(ctx context.Context, batch *Batch) ([]live.Seed, error) {
	onionKey, directoryDigest, err := s.keys.GetOnionKey(ctx, batch.DirectorySerial, batch.Round)
	if err != nil {
		return nil, err
	}
	period, seeds := live.FindPeriod(s.env.Network, directoryDigest, batch.Round), make([]live.Seed, batch.countSessions())
	var missing []live.Encapsulation
	var missingIndexes []int
	for index := range seeds {
		encapsulation := live.Encapsulation(batch.Encapsulations[0][index*onion.EncSize:])
		seed, found := s.seeds.findValue(seedKey{period, encapsulation})
		if seeds[index] = seed; !found {
			missing, missingIndexes = append(missing, encapsulation), append(missingIndexes, index)
		}
	}
	if len(missing) == 0 {
		return seeds, nil
	}
	return seeds, s.runOnCore(ctx, func() {
		for index, seed := range live.OpenSeeds(s.env.Network, period, s.env.Operator, onionKey, missing) {
			seeds[missingIndexes[index]] = seed
			s.seeds.addValue(seedKey{period, missing[index]}, seed)
		}
	})
}
