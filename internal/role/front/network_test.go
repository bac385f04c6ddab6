package front_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mix"
	"hushmarket.example/hush/internal/role/share"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

const bucketBits = 3

type testNetwork struct {
	*nodetest.Cluster
	ctx     context.Context
	pauser  nodetest.Pauser
	workers sync.WaitGroup
	// directories belongs to a node that no test stops.
	directories *directory.Store
	// oldHop is the operator whose nodes start without the share service.
	oldHop atomic.Int32
	// moderation replaces the real one on the nodes that start while it has a list.
	moderation fakeModeration
	// mixReads holds the recordID of each record that a reader has requested through the mix.
	mixReads sync.Map
}

type recordID struct {
	address [onion.AddressSize]byte
	index   uint64
}

// startNetwork changes the onion keys every 12 rounds, so that every test crosses periods.
func startNetwork(t *testing.T, shardCount int) *testNetwork {
	return startNetworkWithOptions(t, nodetest.Options{ShardCount: shardCount}, nil)
}

func startNetworkWithDialer(t *testing.T, shardCount int, wrapDialer func(nodeName string, dial transport.Dialer) transport.Dialer) *testNetwork {
	return startNetworkWithOptions(t, nodetest.Options{ShardCount: shardCount}, wrapDialer)
}

// startNetworkWithOptions takes the numbers of nodes from options. wrapDialer may be nil.
func startNetworkWithOptions(t *testing.T, options nodetest.Options, wrapDialer func(nodeName string, dial transport.Dialer) transport.Dialer) *testNetwork {
	n, parameters := &testNetwork{ctx: t.Context()}, directory.NewDefaultParameters()
	parameters.RoundIntervalMs, parameters.OnionKeyRounds, parameters.EpochRounds = 250, 12, 12*128
	options.Parameters, options.ActiveMemberCount, options.NewDialer = parameters, 1000<<bucketBits, n.pauser.NewDialer
	if wrapDialer != nil {
		options.NewDialer = func(nodeName string) transport.Dialer { return wrapDialer(nodeName, n.pauser.NewDialer(nodeName)) }
	}
	options.BuildRoles = func(env *role.Environment) ([]role.Role, error) {
		if env.Operator == directory.Moderation && n.moderation.list.Load() != nil {
			hushrpc.RegisterModerationMembersServer(env.Server.AllowCallers(directory.Entry), &n.moderation)
			return nil, nil
		}
		if env.Operator != directory.Operator(n.oldHop.Load()) {
			return server.BuildRoles(env)
		}
		control, err := mix.NewControl(env)
		return []role.Role{mix.NewWorker(env), control}, err
	}
	options.ReplicatedOperators = nodetest.ReplicateUnderRace(directory.Entry)
	n.Cluster = nodetest.Start(t, options)
	t.Cleanup(func() {
		n.pauser.SetPausedNode(nil)
		n.workers.Wait()
	})
	n.WaitReady()
	n.directories = n.GetNodeStore(n.ListNodes(directory.Moderation)[0])
	nodetest.WaitUntil(t, "there is a directory", func() bool { return n.directories.FindNewestDirectory(1) != nil })
	return n
}

// repeatUntilCleanup calls attempt repeatedly, each time under a context that ends with the call.
func (n *testNetwork) repeatUntilCleanup(attempt func(context.Context, context.CancelFunc)) {
	n.workers.Go(func() {
		for notify.Sleep(n.ctx, 20*time.Millisecond) == nil {
			ctx, cancel := context.WithCancel(n.ctx)
			attempt(ctx, cancel)
			cancel()
		}
	})
}

// startConversation returns a reader of a direct mailbox and a group's.
func (n *testNetwork) startConversation(t *testing.T, bucket uint32) (_ *reader, countAcknowledged func() int) {
	direct, group := newMailbox(bucket), newMailbox(onion.BucketBroadcast)
	n.startWriter(group)
	return n.startReader(t, bucket, 1<<31, direct, group), n.startWriter(direct)
}

// requireNoGap waits until r holds every record of its mailboxes between the first and the last that it holds now.
// Live reads are a cache, so a stall under the race detector can leave a gap. Only a reader that has observed
// such a stall may have one, and it must then hold more consecutive records than a key period has rounds.
// Like a real client, it then reads every missing record through the mix.
func (r *reader) requireNoGap() {
	r.t.Helper()
	lastRound := r.Network.RoundAt(time.Now()) + r.Network.Parameters.OnionKeyRounds // A later stall explains no gap.
	for _, mailbox := range r.mailboxes {
		rows := r.listRows(mailbox)
		count := int(rows[len(rows)-1].index-rows[0].index) + 1
		nodetest.WaitUntil(r.t, "the reader has every record", func() bool {
			held := r.listRows(mailbox)
			first := slices.Index(held, rows[0])
			return len(held) >= first+count && held[first+count-1] == rows[len(rows)-1] ||
				testutil.IsRaceEnabled() && r.isGapAllowed(lastRound) && hasConsecutiveRows(held, int(r.Network.Parameters.OnionKeyRounds)+1)
		})
		r.requireMissingRecordsInMix(mailbox, rows[0].index, rows[len(rows)-1].index)
	}
}

// requireMissingRecordsInMix reads and verifies each record from firstIndex to lastIndex that r has not read live.
func (r *reader) requireMissingRecordsInMix(mailbox testMailbox, firstIndex, lastIndex uint64) {
	r.t.Helper()
	var missingCount atomic.Int32
	held := r.listRows(mailbox)
	for index := firstIndex; index <= lastIndex; index++ {
		if slices.ContainsFunc(held, func(row verifiedRow) bool { return row.index == index }) {
			continue
		}
		// Most readers share a mailbox and its gaps, and a read takes a round.
		if _, isRead := r.mixReads.LoadOrStore(recordID{mailbox.address, index}, true); isRead {
			continue
		}
		missingCount.Add(1)
		r.workers.Go(func() {
			for notify.Sleep(r.ctx, r.Network.RoundInterval) == nil {
				if records := r.newMember().readThroughMix(mailbox, index); len(records) > 0 {
					if record := records[0]; record.Index != index || !bytes.Equal(record.Body, r.buildBody(record.Round)) {
						r.t.Errorf("a read of index %d returned a wrong record, with index %d and round %d", index, record.Index, record.Round)
					}
					missingCount.Add(-1)
					return
				}
			}
		})
	}
	nodetest.WaitUntil(r.t, "the mix has returned every missing record", func() bool { return missingCount.Load() == 0 })
}

// hasConsecutiveRows reports whether count of rows, which are sorted, have consecutive indexes.
func hasConsecutiveRows(rows []verifiedRow, count int) bool {
	for last := count - 1; last < len(rows); last++ {
		if rows[last].index-rows[last+1-count].index == uint64(count-1) {
			return true
		}
	}
	return false
}

func TestEveryBucketReadsItsRowsAndTheBroadcastRows(t *testing.T) {
	n := startNetworkWithOptions(t, nodetest.Options{ShardCount: 2, IsExclusive: true}, nil)
	group := newMailbox(onion.BucketBroadcast)
	countAcknowledged := n.startWriter(group)
	nodetest.WaitUntil(t, "rounds commit", func() bool { return countAcknowledged() >= 4 })
	if count := n.SumMetric(directory.Entry, "hush_live_frames_total", "") + n.SumMetric(directory.Entry, "hush_live_failed_fetches_total", "") +
		n.SumMetric(live.FirstShareHop, "hush_live_shares_total", ""); count != 0 {
		t.Errorf("a network without sessions has counted %v frames, fetches and shares", count)
	}

	var readers []*reader
	for bucket := range uint32(1 << bucketBits) {
		direct := newMailbox(bucket)
		n.startWriter(direct)
		readers = append(readers, n.startReader(t, bucket, bucket<<29, direct, group))
		if bucket == 0 && testutil.IsRaceEnabled() {
			// The other instrumented readers always cause a stall, which would excuse this one's gaps.
			readers[0].waitForRows(2 * int(n.Network.Parameters.OnionKeyRounds))
			readers[0].requireNoGap()
		}
	}
	// One table's sessions fill more than one request.
	requestSessionCount := share.MaxSessionCount
	if testutil.IsRaceEnabled() {
		// More instrumented readers stall rounds, and fronts then skip segments. A front with so few sessions requests one chunk at a time.
		requestSessionCount = share.ChunkSessionCount
	}
	for range requestSessionCount + 10 {
		readers = append(readers, n.startReader(t, 0, 0, group))
	}
	for _, r := range readers {
		nodetest.WaitUntil(t, "every reader has rows", func() bool { return len(r.listRows(r.mailboxes[0])) > 0 })
	}
	readers[0].waitForRows(int(n.Network.Parameters.OnionKeyRounds) + 1)
	for _, r := range readers {
		r.requireNoGap()
	}
}

// findActiveWorker returns the worker of hop that computes the shares of r, which must be the only reader.
func (n *testNetwork) findActiveWorker(hop directory.Operator, r *reader) string {
	counts := map[string]float64{}
	for _, nodeName := range n.ListNodes(hop) {
		counts[nodeName] = n.GetMetric(nodeName, "hush_live_shares_total", "")
	}
	r.waitForRows(3)
	for nodeName := range counts {
		counts[nodeName] = n.GetMetric(nodeName, "hush_live_shares_total", "") - counts[nodeName]
	}
	return slices.MaxFunc(n.ListNodes(hop), func(a, b string) int { return cmp.Compare(counts[a], counts[b]) })
}

func TestLosingOneNodeDelaysRowsByAtMostTwoSeconds(t *testing.T) {
	n := startNetworkWithOptions(t, nodetest.Options{IsExclusive: true}, nil)
	r, _ := n.startConversation(t, 0)
	for hop := directory.Entry; hop <= live.LastShareHop && len(n.ListNodes(hop)) > 1; hop++ {
		for _, isPause := range []bool{false, true} {
			// A node that has been down is asked last for 2 s.
			r.waitForRows(12)
			nodeName, _ := r.getState()
			if hop != directory.Entry {
				nodeName = n.findActiveWorker(hop, r)
			}
			start := time.Now()
			if isPause {
				n.pauser.SetPausedNode(n.Store.Topology(hop).FindNode(nodeName))
			} else {
				n.StopNode(nodeName)
			}
			r.waitForRows(10)
			times := []time.Time{start}
			for _, row := range r.listRows(r.mailboxes[0]) {
				if row.time.After(start) {
					times = append(times, row.time)
				}
			}
			slices.SortFunc(times, time.Time.Compare)
			var longestGap time.Duration
			for index := range times[1:] {
				longestGap = max(longestGap, times[index+1].Sub(times[index]))
			}
			cost := longestGap - n.Network.RoundInterval
			if t.Logf("%s, paused %t: %v", nodeName, isPause, cost); cost > testutil.ScaleDeadline(2*time.Second) {
				t.Errorf("losing %s delayed rows by %v, expected at most 2 s", nodeName, cost)
			}
			if n.pauser.SetPausedNode(nil); !isPause {
				n.StartNode(nodeName)
			}
			n.WaitReady()
		}
	}
}

func TestHopWithoutTheServiceHarmsNoRound(t *testing.T) {
	n := startNetwork(t, 1)
	r, countAcknowledged := n.startConversation(t, 0)
	r.waitForRows(2)
	const hop = live.FirstShareHop + 1
	upgradeHop := func(oldHop directory.Operator) {
		n.oldHop.Store(int32(oldHop))
		for _, nodeName := range n.ListNodes(hop) {
			n.StopNode(nodeName)
			n.StartNode(nodeName)
			n.WaitReady()
		}
	}
	upgradeHop(hop)
	_, initialEmptyCount := r.getState()
	nodetest.WaitUntil(t, "queries get empty answers", func() bool { _, count := r.getState(); return count > initialEmptyCount+4 })
	nodetest.WaitUntil(t, "12 consecutive rounds commit", func() bool {
		initialCount := countAcknowledged()
		time.Sleep(13 * n.Network.RoundInterval)
		return countAcknowledged() >= initialCount+12
	})
	upgradeHop(0)
	r.waitForRows(4)
}

// readRefusal returns the refusal that ends a connection, which must then close.
func readRefusal(t *testing.T, link *memberlink.Conn, handleOffer func(*hushpb.LiveOffer)) hushpb.Refusal_Reason {
	t.Helper()
	testutil.RequireNoError(t, link.SetReadDeadline(time.Now().Add(time.Minute)))
	for frame := new(hushpb.LiveServerFrame); ; {
		if testutil.RequireNoError(t, link.ReadFrame(frame)); frame.Refusal != nil {
			if link.ReadFrame(new(hushpb.LiveServerFrame)) == nil {
				t.Error("a frame follows the refusal")
			}
			return frame.Refusal.Reason
		}
		if len(frame.Offer.GetTableDigest()) > 0 && handleOffer != nil {
			handleOffer(frame.Offer)
		}
	}
}

func TestInvalidSessionsAreRefused(t *testing.T) {
	const nodeName = "hop1-2"
	n := startNetwork(t, 2)
	r, _ := n.startConversation(t, 1)
	r.waitForRows(1)
	connect := func(member *testMember, alter func(*hushpb.LiveClientFrame)) *liveConnection {
		link, hello, err := member.dialNode(t.Context(), nodeName, true)
		testutil.RequireNoError(t, err)
		connection := newLiveConnection(&reader{testMember: member}, link)
		frame := &hushpb.LiveClientFrame{Hello: hello, Seeds: connection.takeSeeds()}
		alter(frame)
		testutil.RequireNoError(t, link.WriteFrame(frame))
		return connection
	}
	keep := func(*hushpb.LiveClientFrame) {}
	sendFrames := func(count int, frame *hushpb.LiveClientFrame) func() hushpb.Refusal_Reason {
		return func() hushpb.Refusal_Reason {
			link := connect(n.newMember(), keep).link
			for range count {
				_ = link.WriteFrame(frame) // The refusal may come first.
			}
			return readRefusal(t, link, nil)
		}
	}
	alterHello := func(alter func(*hushpb.LiveClientFrame)) func() hushpb.Refusal_Reason {
		return func() hushpb.Refusal_Reason { return readRefusal(t, connect(n.newMember(), alter).link, nil) }
	}
	var checks sync.WaitGroup
	defer checks.Wait()
	for name, check := range map[string]struct {
		run      func() hushpb.Refusal_Reason
		expected hushpb.Refusal_Reason
	}{
		"no Hello":     {alterHello(func(f *hushpb.LiveClientFrame) { f.Hello = nil }), hushpb.Refusal_REASON_INVALID},
		"signature":    {alterHello(func(f *hushpb.LiveClientFrame) { f.Hello.Signature[0] ^= 1 }), hushpb.Refusal_REASON_INVALID},
		"other bucket": {alterHello(func(f *hushpb.LiveClientFrame) { f.BucketPrefix = 6 << 29 }), hushpb.Refusal_REASON_WRONG_SHARD},
		"short seeds":  {alterHello(func(f *hushpb.LiveClientFrame) { f.Seeds[0].Encapsulations = []byte{1} }), hushpb.Refusal_REASON_INVALID},
		"second Hello": {sendFrames(1, &hushpb.LiveClientFrame{Hello: new(hushpb.Hello)}), hushpb.Refusal_REASON_INVALID},
		"large frame":  {sendFrames(1, &hushpb.LiveClientFrame{Query: &hushpb.LiveQuery{Vectors: make([]byte, 5000)}}), hushpb.Refusal_REASON_INVALID},
		"frame rate":   {sendFrames(1000, &hushpb.LiveClientFrame{Query: &hushpb.LiveQuery{Round: 1}}), hushpb.Refusal_REASON_OVERLOADED},
		"vector size": {func() hushpb.Refusal_Reason {
			connection := connect(n.newMember(), keep)
			return readRefusal(t, connection.link, func(offer *hushpb.LiveOffer) {
				_ = connection.link.WriteFrame(&hushpb.LiveClientFrame{Query: &hushpb.LiveQuery{Round: offer.Round, Vectors: []byte{1}}})
			})
		}, hushpb.Refusal_REASON_INVALID},
		"second connection": {func() hushpb.Refusal_Reason {
			member := n.newMember()
			first := connect(member, keep).link
			var frame hushpb.LiveServerFrame
			if testutil.RequireNoError(t, first.ReadFrame(&frame)); frame.Refusal != nil {
				return frame.Refusal.Reason
			}
			connect(member, keep)
			return readRefusal(t, first, nil)
		}, hushpb.Refusal_REASON_OVERLOADED},
	} {
		checks.Go(func() {
			reason := hushpb.Refusal_REASON_UNAVAILABLE
			nodetest.WaitUntil(t, nodeName+" serves", func() bool { reason = check.run(); return reason != hushpb.Refusal_REASON_UNAVAILABLE })
			if reason != check.expected {
				t.Errorf("%s: the reason is %v, expected %v", name, reason, check.expected)
			}
		})
	}
	r.waitForRows(4)
}

// fakeModeration sends its list and ends the stream, so the entry polls it.
type fakeModeration struct {
	hushrpc.UnimplementedModerationMembersServer
	list atomic.Pointer[hushpb.Signed]
	// soleSubscriber, if set, names the only node that gets the list.
	soleSubscriber atomic.Pointer[string]
}

func (m *fakeModeration) WatchSuspensions(_ *hushpb.WatchSuspensionsRequest, stream grpc.ServerStreamingServer[hushpb.WatchSuspensionsResponse]) error {
	_, nodeName := transport.GetCaller(stream.Context())
	if subscriber := m.soleSubscriber.Load(); subscriber != nil && *subscriber != nodeName {
		return nil
	}
	return stream.Send(&hushpb.WatchSuspensionsResponse{List: m.list.Load()})
}

func TestSessionGetsHeartbeatsWithoutRoundsUntilItIsSuspended(t *testing.T) {
	t.Run("shard replica", func(t *testing.T) { checkSuspension(t, nodetest.Options{}, false) })
	t.Run("dedicated front", func(t *testing.T) { checkSuspension(t, nodetest.Options{FrontCount: 1}, false) })
	t.Run("dedicated front before the shard", func(t *testing.T) { checkSuspension(t, nodetest.Options{FrontCount: 1}, true) })
}

func checkSuspension(t *testing.T, options nodetest.Options, isFrontSoleSubscriber bool) {
	n := startNetworkWithOptions(t, options, nil)
	frontName := n.Store.Topology(directory.Entry).ListLiveNodes()[0]
	member := n.newMember()
	connect := func() (link *memberlink.Conn, first *hushpb.LiveServerFrame) {
		nodetest.WaitUntil(t, "the front serves", func() bool {
			var hello *hushpb.Hello
			var err error
			link, hello, err = member.dialNode(t.Context(), frontName, true)
			first = new(hushpb.LiveServerFrame)
			return err == nil && link.WriteFrame(&hushpb.LiveClientFrame{Hello: hello}) == nil && link.ReadFrame(first) == nil &&
				first.Refusal.GetReason() != hushpb.Refusal_REASON_UNAVAILABLE
		})
		return link, first
	}
	for _, nodeName := range n.ListNodes(directory.Mailbox, directory.Moderation) {
		n.StopNode(nodeName)
	}
	link, _ := connect()
	testutil.RequireNoError(t, link.SetReadDeadline(time.Now().Add(time.Minute)))
	for heartbeatCount, frame := 0, new(hushpb.LiveServerFrame); heartbeatCount < 3; {
		if testutil.RequireNoError(t, link.ReadFrame(frame)); len(hushpb.Marshal(frame)) == 0 {
			heartbeatCount++
		}
	}

	if isFrontSoleSubscriber {
		n.moderation.soleSubscriber.Store(&frontName)
	}
	standings := []*hushpb.MemberStanding{{MemberKey: member.key[ed25519.SeedSize:], Suspended: true}}
	n.moderation.list.Store(n.Network.Sign(n.IdentityKeys[directory.Moderation], &hushpb.SuspensionList{Version: 1 << 62, Standings: standings}))
	n.StartNode(n.ListNodes(directory.Moderation)[0])
	if reason := readRefusal(t, link, nil); reason != hushpb.Refusal_REASON_SUSPENDED {
		t.Errorf("the session ended with %v, expected SUSPENDED", reason)
	}
	if _, first := connect(); first.Refusal.GetReason() != hushpb.Refusal_REASON_SUSPENDED {
		t.Errorf("a new session got %v, expected SUSPENDED", first)
	}

	n.StopNode(n.ListNodes(directory.Moderation)[0])
	n.StopNode(frontName)
	n.StartNode(frontName)
	if _, first := connect(); first.Refusal.GetReason() != hushpb.Refusal_REASON_SUSPENDED {
		t.Errorf("after a restart without moderation, a new session got %v, expected SUSPENDED", first)
	}
}
