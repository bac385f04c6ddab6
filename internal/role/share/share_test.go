package share

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func init() {
	if testutil.IsRaceEnabled() {
		requestTimeout *= 10 // The detector makes a request about 50 times as slow.
	}
}

type fixedKeys directory.Operator

func (k fixedKeys) GetOnionKey(context.Context, uint64, uint64) (onionKey, directoryDigest [32]byte, err error) {
	return [32]byte{1: byte(k)}, [32]byte{7}, nil
}

// chain is a network that runs only the share service. Position 0 prefers each hop's first node.
type chain struct {
	*nodetest.Cluster
	t       testing.TB
	client  *Client
	pauser  nodetest.Pauser
	rowSize int
	// oldNode starts without the service.
	oldNode  atomic.Value
	services sync.Map
}

func startChain(t testing.TB) *chain {
	c, clients := &chain{t: t}, make(chan *Client, 1)
	c.Cluster = nodetest.Start(t, nodetest.Options{NewDialer: c.pauser.NewDialer, BuildRoles: func(env *role.Environment) ([]role.Role, error) {
		if env.NodeName == "hop1-1" {
			clients <- NewClient(env)
		}
		if env.Operator < live.FirstShareHop || env.Operator > live.LastShareHop || c.oldNode.Load() == env.NodeName {
			return nil, nil
		}
		service := NewService(env, fixedKeys(env.Operator))
		c.services.Store(env.NodeName, service)
		return []role.Role{service}, nil
	}})
	c.client, c.rowSize = testutil.ReceiveValue(t, clients), live.GetRowSize(c.Network.OnionLayout)
	nodetest.WaitUntil(t, "the chain answers", func() bool {
		_, err := c.fetchShares(c.buildBatch(1, 1, 1))
		return err == nil
	})
	return c
}

func generateBytes(size int) []byte {
	output := make([]byte, size)
	rand.Read(output)
	return output
}

func (c *chain) buildSegment(rowCount int) *Segment {
	return testutil.RequireValue(NewSegment(generateBytes(rowCount*c.rowSize), c.rowSize, live.BroadcastLimits))
}

func (c *chain) buildBatch(sessionCount, bucketRowCount, broadcastRowCount int) *Batch {
	batch := &Batch{Round: c.client.env.CurrentRound(), Windows: Windows{
		[]*Segment{c.buildSegment(bucketRowCount), c.buildSegment(0)}, []*Segment{c.buildSegment(broadcastRowCount), c.buildSegment(broadcastRowCount)},
	}}
	for range live.ShareHopCount {
		batch.Encapsulations = append(batch.Encapsulations, generateBytes(sessionCount*onion.EncSize))
	}
	return batch
}

func (c *chain) fetchShares(batch *Batch) (shares []byte, err error) {
	err = c.client.FetchShares(c.t.Context(), batch, func(_ int, chunk *Chunk) error {
		shares = append(shares, chunk.Bytes...)
		chunk.Release()
		return nil
	})
	return shares, err
}

func (c *chain) computeShares(batch *Batch) []byte {
	table := batch.BuildTable(c.rowSize)
	shares := make([]byte, batch.countSessions()*table.AnswerSize())
	for index, concatenated := range batch.Encapsulations {
		var encapsulations []live.Encapsulation
		for encapsulation := range slices.Chunk(concatenated, onion.EncSize) {
			encapsulations = append(encapsulations, live.Encapsulation(encapsulation))
		}
		hop := live.FirstShareHop + directory.Operator(index)
		onionKey, digest, _ := fixedKeys(hop).GetOnionKey(c.t.Context(), 0, 0)
		table.XORShares(shares, live.OpenSeeds(c.Network, live.FindPeriod(c.Network, digest, batch.Round), hop, onionKey, encapsulations), live.NumberQuery(batch.Round, batch.IsExtra))
	}
	return shares
}

// requireShares also requires that they arrive within requestTimeout.
func (c *chain) requireShares(batch *Batch) {
	c.t.Helper()
	batch.Round = c.client.env.CurrentRound()
	shares, err := c.fetchShares(batch)
	if testutil.RequireNoError(c.t, err); !bytes.Equal(shares, c.computeShares(batch)) {
		c.t.Fatalf("the shares of %d sessions are wrong", batch.countSessions())
	}
}

func (c *chain) countRetries(hop directory.Operator, cause string) float64 {
	return c.SumMetric(hop, "hush_live_share_retries_total", cause)
}

func (c *chain) restartNode(nodeName string) {
	c.StopNode(nodeName)
	c.StartNode(nodeName)
	nodetest.WaitUntil(c.t, nodeName+" runs", func() bool { return len(testutil.RequireValue(c.GetNode(nodeName).Gather())) > 0 })
}

func TestSharesAreTheXOROfAllHops(t *testing.T) {
	c := startChain(t)
	for _, sessionCount := range []int{1, ChunkSessionCount, ChunkSessionCount + 1, MaxSessionCount} {
		batch := c.buildBatch(sessionCount, 13, 30)
		c.requireShares(batch)
		c.requireShares(batch) // From the caches.
		batch.IsExtra = true
		c.requireShares(batch)
	}
	empty := c.buildBatch(2, 0, 0)
	empty.Windows = Windows{}
	c.requireShares(empty)
}

func TestRowsAreSentOnceAndAgainAfterAMiss(t *testing.T) {
	c := startChain(t)
	batch := c.buildBatch(3, 20, 20)
	c.requireShares(batch)
	recipient := batch.Bucket[0].recipients[0]
	if request := testutil.RequireValue(batch.encodeRequest(recipient, false)); len(request) > c.rowSize {
		t.Errorf("a second request has %d bytes, expected no rows", len(request))
	}
	nodetest.WaitUntil(t, "a worker that has dropped its segments asks for them", func() bool {
		for _, service := range c.services.Range {
			service.(*Service).segments.rotateGenerations()
			service.(*Service).segments.rotateGenerations()
		}
		c.requireShares(batch)
		return c.countRetries(directory.Entry, "miss") > 0
	})
}

func TestOneFailedWorkerFailsNoRequest(t *testing.T) {
	for _, nodeName := range []string{"hop2-1", "hop3-1", "hop4-1"} {
		for fault, inject := range map[string]func(*chain){
			"stopped": func(c *chain) { c.StopNode(nodeName) },
			"old":     func(c *chain) { c.oldNode.Store(nodeName); c.restartNode(nodeName) },
			"paused": func(c *chain) {
				c.pauser.SetPausedNode(c.Store.Topology(testutil.RequireValue(directory.ParseNodeOperator(nodeName))).FindNode(nodeName))
			},
		} {
			t.Run(nodeName+" "+fault, func(t *testing.T) {
				c := startChain(t)
				defer c.pauser.SetPausedNode(nil)
				batch := c.buildBatch(2*ChunkSessionCount, 8, 8)
				c.requireShares(batch)
				inject(c)
				c.requireShares(batch)
				c.requireShares(c.buildBatch(5, 8, 8))
			})
		}
	}
}

func TestHedgedRequestContinuesAtTheNextChunk(t *testing.T) {
	c := startChain(t)
	batch := c.buildBatch(MaxSessionCount, 8, 8)
	nodetest.WaitUntil(t, "a worker is paused during its response", func() bool {
		defer c.pauser.SetPausedNode(nil)
		batch.Round = c.client.env.CurrentRound()
		var shares []byte
		hedgeCount := c.countRetries(directory.Entry, "hedge")
		testutil.RequireNoError(t, c.client.FetchShares(t.Context(), batch, func(_ int, chunk *Chunk) error {
			c.pauser.SetPausedNode(c.Store.Topology(live.FirstShareHop).FindNode("hop2-1"))
			shares = append(shares, chunk.Bytes...)
			return nil
		}))
		if !bytes.Equal(shares, c.computeShares(batch)) {
			t.Fatal("the shares are wrong")
		}
		return c.countRetries(directory.Entry, "hedge") > hedgeCount
	})
}

func TestLostHopFailsRequestsWithoutComputingShares(t *testing.T) {
	c := startChain(t)
	for _, nodeName := range c.ListNodes(live.LastShareHop) {
		c.StopNode(nodeName)
	}
	shareCount, start := c.SumMetric(live.FirstShareHop, "hush_live_shares_total", ""), time.Now()
	if _, err := c.fetchShares(c.buildBatch(10, 8, 8)); err == nil || time.Since(start) > 2*requestTimeout {
		t.Errorf("the request ended after %v with error %v, expected a failure within %v", time.Since(start), err, requestTimeout)
	}
	if added := c.SumMetric(live.FirstShareHop, "hush_live_shares_total", "") - shareCount; added != 0 {
		t.Errorf("hop 2 computed %v shares, expected none", added)
	}
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	c := startChain(t)
	callNode := func(nodeName string, request []byte) (code codes.Code) {
		_, _ = transport.Hedge(t.Context(), c.client.env.Pool, []string{nodeName}, nil, func(ctx context.Context, attempt *transport.Attempt) (any, error) {
			code = status.Code(attempt.CallBulk(ctx, request, func(response *transport.BulkConn) error {
				_, err := readChunk(response, 1, c.client.shareSize)
				return err
			}))
			return nil, nil
		})
		return code
	}
	for name, check := range map[string]struct {
		alter    func(*hushpb.ShareRequest)
		expected codes.Code
	}{
		"valid":           {func(*hushpb.ShareRequest) {}, codes.OK},
		"future round":    {func(r *hushpb.ShareRequest) { r.Round = 1<<64 - 1 }, codes.OutOfRange},
		"missing hop":     {func(r *hushpb.ShareRequest) { r.Encapsulations = r.Encapsulations[1:] }, codes.InvalidArgument},
		"unequal hops":    {func(r *hushpb.ShareRequest) { r.Encapsulations[2] = generateBytes(2 * onion.EncSize) }, codes.InvalidArgument},
		"too many":        {func(r *hushpb.ShareRequest) { r.Encapsulations = c.buildBatch(MaxSessionCount+1, 0, 0).Encapsulations }, codes.InvalidArgument},
		"short digest":    {func(r *hushpb.ShareRequest) { r.BucketSegments[0].Digest = []byte{1} }, codes.InvalidArgument},
		"other rows":      {func(r *hushpb.ShareRequest) { r.BucketSegments[0].Rows[0] ^= 1 }, codes.InvalidArgument},
		"partial row":     {func(r *hushpb.ShareRequest) { r.BucketSegments[0].Rows = []byte{1} }, codes.InvalidArgument},
		"no rows":         {func(r *hushpb.ShareRequest) { r.BucketSegments[0].Rows = nil }, codes.NotFound},
		"many segments":   {func(r *hushpb.ShareRequest) { r.BucketSegments = slices.Repeat(r.BucketSegments[1:], 33) }, codes.InvalidArgument},
		"too large table": {func(r *hushpb.ShareRequest) { r.BucketSegments = slices.Repeat(r.BucketSegments[:1], 9) }, codes.InvalidArgument},
	} {
		encoded := testutil.RequireValue(c.buildBatch(1, 64, 1).encodeRequest("hop2-1", true))
		request := testutil.RequireValue(hushpb.Unmarshal[hushpb.ShareRequest](encoded[1:]))
		check.alter(request)
		if code := callNode("hop2-1", testutil.RequireValue(transport.ShareService.EncodeRequest(request))); code != check.expected {
			t.Errorf("%s: code is %v, expected %v", name, code, check.expected)
		}
	}

	// Hop 3 would give the entry the last two hops' shares, and so hop 2's alone.
	skipping := c.buildBatch(1, 1, 1)
	skipping.Encapsulations = skipping.Encapsulations[1:]
	if code := callNode("hop3-1", testutil.RequireValue(skipping.encodeRequest("hop3-1", true))); code != codes.PermissionDenied {
		t.Errorf("hop 3 answered the entry with code %v, expected PermissionDenied", code)
	}
	old := c.buildBatch(1, 1, 1)
	c.SetClockOffset(time.Minute)
	nodetest.WaitUntil(t, "an old round is refused", func() bool {
		return callNode("hop2-1", testutil.RequireValue(old.encodeRequest("hop2-1", true))) == codes.OutOfRange
	})
}

func TestCacheIsBoundedAndDropsUnusedEntries(t *testing.T) {
	values := cache[int, int]{maxWeight: 10, getWeight: func(int) int { return 2 }}
	for key := range 100 {
		values.addValue(key, key)
		if _, found := values.findValue(0); !found || len(values.newer)+len(values.older) > 10 {
			t.Fatalf("after key %d, key 0 is cached: %t, among %d entries", key, found, len(values.newer)+len(values.older))
		}
	}
	values.rotateGenerations()
	values.rotateGenerations()
	if _, found := values.findValue(0); found {
		t.Error("an entry survived two rotations without use")
	}
}

func FuzzParseRequest(f *testing.F) {
	const rowSize = 64
	segment := testutil.RequireValue(NewSegment(make([]byte, rowSize), rowSize, live.BucketLimits))
	batch := &Batch{Windows: Windows{Bucket: []*Segment{segment}}, Encapsulations: [][]byte{make([]byte, onion.EncSize)}}
	f.Add(testutil.RequireValue(batch.encodeRequest("", true))[1:])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		request, err := parseRequest(encoded, 1)
		if err != nil {
			return
		}
		service := &Service{rowSize: rowSize, segments: cache[live.Digest, *Segment]{maxWeight: 1 << 10, getWeight: func(*Segment) int { return 1 }}}
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		parsed := &Batch{Encapsulations: request.Encapsulations}
		if parsed.Windows, err = service.resolveWindows(ctx, request); err != nil {
			return
		}
		table, sessionCount := parsed.BuildTable(rowSize), parsed.countSessions()
		if sessionCount < 1 || sessionCount > MaxSessionCount {
			t.Fatalf("accepted %d sessions", sessionCount)
		}
		table.XORShares(make([]byte, sessionCount*table.AnswerSize()), make([]live.Seed, sessionCount), live.NumberQuery(request.Round, request.IsExtra))
	})
}

// BenchmarkChain measures a front's concurrent requests through three hops on loopback, with a full table.
func BenchmarkChain(b *testing.B) {
	for _, requestCount := range []int{1, 5, 32} {
		b.Run(fmt.Sprintf("sessions=%d", requestCount*MaxSessionCount), func(b *testing.B) {
			c := startChain(b)
			batches, problems := make([]*Batch, requestCount), make([]error, requestCount)
			for index := range batches {
				batches[index] = c.buildBatch(MaxSessionCount, live.BucketLimits.SegmentRowCount, live.BroadcastLimits.SegmentRowCount)
				batches[index].Bucket = append(batches[index].Bucket, c.buildSegment(live.BucketLimits.SegmentRowCount))
				batches[index].Windows = batches[0].Windows
				c.requireShares(batches[index])
			}
			b.ReportAllocs()
			for b.Loop() {
				var requests sync.WaitGroup
				for index, batch := range batches {
					batch.Round = c.client.env.CurrentRound()
					requests.Go(func() {
						problems[index] = c.client.FetchShares(b.Context(), batch, func(_ int, chunk *Chunk) error { chunk.Release(); return nil })
					})
				}
				requests.Wait()
				testutil.RequireNoError(b, errors.Join(problems...))
			}
		})
	}
}
