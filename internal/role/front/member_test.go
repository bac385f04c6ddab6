package front_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/crypto/hpkebatch"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hintcode"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// testMember speaks both of the entry's protocols directly.
type testMember struct {
	*testNetwork
	key ed25519.PrivateKey
}

func (n *testNetwork) newMember() *testMember {
	_, key, err := ed25519.GenerateKey(nil)
	testutil.PanicOnError(err)
	return &testMember{n, key}
}

// dialNode returns a connection that closes with ctx, and a Hello for it.
func (m *testMember) dialNode(ctx context.Context, nodeName string, isLive bool) (*memberlink.Conn, *hushpb.Hello, error) {
	raw, err := m.pauser.NewDialer("member")(ctx, m.Store.Topology(directory.Entry).FindNode(nodeName).PublicAddress)
	if err != nil {
		return nil, nil, err
	}
	context.AfterFunc(ctx, func() { raw.Close() })
	runHandshake := memberlink.NewClient
	if isLive {
		runHandshake = memberlink.NewLiveClient
	}
	link, err := runHandshake(ctx, raw, m.Network.IdentityKey(directory.Entry))
	if err != nil {
		return nil, nil, err
	}
	certificate := m.Network.Sign(m.IdentityKeys[directory.Moderation], &hushpb.MemberCertificate{MemberKey: m.key[ed25519.SeedSize:]})
	hello, err := link.BuildHello(m.Network, m.key, certificate)
	return link, hello, err
}

// A testMailbox is an address that gets one record in each round. The record's body is the round, repeated.
type testMailbox struct {
	address [onion.AddressSize]byte
	bucket  uint32
}

func newMailbox(bucket uint32) (mailbox testMailbox) {
	mailbox.bucket = bucket
	rand.Read(mailbox.address[:])
	return mailbox
}

func (n *testNetwork) buildBody(round uint64) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint64(nil, round), n.Network.OnionLayout.RecordBodySize/8)
}

// startWriter writes to mailbox in every round, through every replica of one member's shard. It returns
// a function that counts the rounds whose replies have acknowledged a write.
func (n *testNetwork) startWriter(mailbox testMailbox) (countAcknowledged func() int) {
	var mutex sync.Mutex
	acknowledged := map[uint64]bool{}
	submissions := map[uint64]*hushpb.Submission{}
	member := n.newMember()
	getSubmission := func(round uint64) *hushpb.Submission {
		mutex.Lock()
		defer mutex.Unlock()
		if submissions[round] == nil {
			submissions[round] = member.buildWrite(mailbox, round)
		}
		return submissions[round]
	}
	for _, nodeName := range n.Store.Topology(directory.Entry).AssignShard(member.key[ed25519.SeedSize:]).Replicas {
		n.repeatUntilCleanup(func(ctx context.Context, _ context.CancelFunc) {
			link, hello, err := member.dialNode(ctx, nodeName, false)
			if err != nil || link.WriteFrame(&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Hello{Hello: hello}}) != nil {
				return
			}
			n.workers.Go(func() {
				for frame := new(hushpb.ServerFrame); link.ReadFrame(frame) == nil; {
					mutex.Lock()
					if len(frame.Replies.GetData()) > 0 {
						acknowledged[frame.Replies.Round] = true
					}
					mutex.Unlock()
				}
				link.Close()
			})
			for round := n.Network.RoundAt(time.Now()) + 1; err == nil; round++ {
				if err = link.WriteFrame(&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Submission{Submission: getSubmission(round)}}); err == nil {
					err = notify.Sleep(ctx, time.Until(n.Network.OpenTime(round)))
				}
			}
		})
	}
	return func() int {
		mutex.Lock()
		defer mutex.Unlock()
		return len(acknowledged)
	}
}

func (m *testMember) buildWrite(mailbox testMailbox, round uint64) *hushpb.Submission {
	write := onion.Operation{Kind: onion.OperationWrite, Address: mailbox.address, Bucket: mailbox.bucket, Body: m.buildBody(round)}
	rand.Read(write.WriteID[:])
	submission, _ := m.buildSubmission(write, round)
	return submission
}

func (m *testMember) buildSubmission(operation onion.Operation, round uint64) (*hushpb.Submission, onion.ReplyKeys) {
	keys, seed := m.directories.FindNewestDirectory(round), franking.NewSeed()
	tags := []franking.SignedTag{{Round: round, Tag: seed.ComputeTag(round, nil)}}
	franking.SignTags(m.Network.ID, []ed25519.PrivateKey{m.key}, tags)
	request := onion.Request{Round: round, DirectoryDigest: keys.Digest, HopKeys: *keys.OnionKeys(round), MaskSeeds: seed.DeriveMaskSeeds(round), Operation: operation}
	packet, replyKeys := make([]byte, m.Network.OnionLayout.OnionSize(int(directory.Entry))), make([]onion.ReplyKeys, 1)
	testutil.PanicOnError(m.Network.OnionLayout.BuildOnions(m.Network.ID, []onion.Request{request}, packet, replyKeys))
	return &hushpb.Submission{Round: round, DirectorySerial: keys.Serial, FirstAttempt: true, Slots: memberlink.EncodeSlots(tags, packet)}, replyKeys[0]
}

// readThroughMix makes one attempt to read mailbox from startIndex. It returns nil if the round is refused or aborts.
func (m *testMember) readThroughMix(mailbox testMailbox, startIndex uint64) []onion.Record {
	ctx, cancel := context.WithTimeout(m.ctx, m.Network.RoundTimeout)
	defer cancel()
	link, hello, err := m.dialNode(ctx, m.Store.Topology(directory.Entry).AssignShard(m.key[ed25519.SeedSize:]).Replicas[0], false)
	if err != nil {
		return nil
	}
	read := onion.Operation{Kind: onion.OperationRead, Address: mailbox.address, StartIndex: startIndex}
	submission, replyKeys := m.buildSubmission(read, m.Network.RoundAt(time.Now())+1)
	err = link.WriteFrame(&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Hello{Hello: hello}}, &hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Submission{Submission: submission}})
	for frame := new(hushpb.ServerFrame); err == nil && link.ReadFrame(frame) == nil && frame.Refusal == nil; {
		if frame.Replies.GetRound() == submission.Round {
			result, err := m.Network.OnionLayout.OpenReply(replyKeys, frame.Replies.Data)
			if err != nil {
				return nil
			}
			return result.Records
		}
	}
	return nil
}

// A reader retrieves the rows of its mailboxes, and fails over between fronts.
type reader struct {
	*testMember
	t         testing.TB
	bucket    uint32
	mailboxes []testMailbox

	mutex     sync.Mutex
	frontName string
	rows      map[rowID]verifiedRow
	// emptyCount counts the answers without rows.
	emptyCount int
	// mayHaveGap is set by the events after which a member reads through the mix: a front left out a round's segment,
	// or, after the first row, the reader reconnected, got an empty answer or was allowed no query.
	mayHaveGap bool
}

type rowID struct {
	address [onion.AddressSize]byte
	round   uint64
}

type verifiedRow struct {
	index uint64
	time  time.Time
}

func (n *testNetwork) startReader(t testing.TB, bucket, random uint32, mailboxes ...testMailbox) *reader {
	r := &reader{testMember: n.newMember(), t: t, bucket: bucket, mailboxes: mailboxes, rows: map[rowID]verifiedRow{}}
	fronts, attemptCount := live.NewRing(n.Store.Topology(directory.Entry)).ListFronts(bucketBits, bucket, random), 0
	n.repeatUntilCleanup(func(ctx context.Context, cancel context.CancelFunc) {
		silenceTimeout := n.Network.RoundInterval + 700*time.Millisecond
		watchdog := time.AfterFunc(silenceTimeout, cancel)
		defer watchdog.Stop()
		nodeName := fronts[attemptCount%len(fronts)]
		attemptCount++
		r.mutex.Lock()
		r.recordInterruptionLocked()
		r.mutex.Unlock()
		link, hello, err := r.dialNode(ctx, nodeName, true)
		if err != nil {
			return
		}
		connection := newLiveConnection(r, link)
		err = link.WriteFrame(&hushpb.LiveClientFrame{Hello: hello, BucketPrefix: bucket << (32 - bucketBits), Seeds: connection.takeSeeds()})
		for frame := new(hushpb.LiveServerFrame); err == nil && link.ReadFrame(frame) == nil && frame.Refusal == nil; {
			watchdog.Reset(silenceTimeout)
			r.mutex.Lock()
			r.frontName = nodeName
			replies, violation := connection.handleFrame(frame)
			r.mutex.Unlock()
			if violation != nil {
				t.Errorf("%s: %v", nodeName, violation)
				return
			}
			if replies != nil {
				err = link.WriteFrame(replies...)
			}
		}
	})
	return r
}

func (r *reader) recordInterruptionLocked() { r.mayHaveGap = r.mayHaveGap || len(r.rows) > 0 }

// isGapAllowed reports whether the front has interrupted r, and r's own clock confirms a stall: some row up to lastRound came over a round
// and lateTimeout after its round had closed. So a front that drops the rows of a timely network has no excuse.
func (r *reader) isGapAllowed(lastRound uint64) bool {
	const lateTimeout = 150 * time.Millisecond // A front waits at least this long before it skips a segment.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	first := slices.MinFunc(slices.Collect(maps.Values(r.rows)), func(a, b verifiedRow) int { return a.time.Compare(b.time) })
	var maxDelay time.Duration
	for id, row := range r.rows {
		if id.round > lastRound {
			continue
		}
		maxDelay = max(maxDelay, min(row.time.Sub(r.Network.CloseTime(id.round)), row.time.Sub(first.time)))
		// The first offer has older rounds, whose delay counts only if the front has skipped them.
		if _, hasNext := r.rows[rowID{id.address, id.round + 1}]; !hasNext {
			maxDelay = max(maxDelay, first.time.Sub(r.Network.CloseTime(id.round+1)))
		}
	}
	return r.mayHaveGap && maxDelay > r.Network.RoundInterval+lateTimeout
}

// listRows returns the verified rows of mailbox, by index.
func (r *reader) listRows(mailbox testMailbox) (rows []verifiedRow) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for id, row := range r.rows {
		if id.address == mailbox.address {
			rows = append(rows, row)
		}
	}
	slices.SortFunc(rows, func(a, b verifiedRow) int { return int(a.index) - int(b.index) })
	return rows
}

// waitForRows returns once each mailbox has count more rows.
func (r *reader) waitForRows(count int) {
	r.t.Helper()
	var initialCounts []int
	for _, mailbox := range r.mailboxes {
		initialCounts = append(initialCounts, len(r.listRows(mailbox)))
	}
	for index, mailbox := range r.mailboxes {
		nodetest.WaitUntil(r.t, "the reader has more rows", func() bool { return len(r.listRows(mailbox)) >= initialCounts[index]+count })
	}
}

func (r *reader) getState() (frontName string, emptyCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.frontName, r.emptyCount
}

type hintedSegment struct {
	round, directorySerial uint64
	hints                  []byte
	droppedBits            uint8
}

type requestedRow struct {
	rowID
	directorySerial uint64
	// sealed is nil until the answer has arrived.
	sealed []byte
}

type sentQuery struct {
	live.Query
	rows []*requestedRow
}

// liveConnection is a reader's state for one connection. It checks the front's side of the protocol.
type liveConnection struct {
	*reader
	link      *memberlink.Conn
	keys      map[live.Period]*live.SessionKeys
	windows   [2][]hintedSegment
	lastRound uint64
	queries   map[live.QueryNumber]*sentQuery
	requested map[rowID]*requestedRow
	roundKeys map[uint64][]byte
}

func newLiveConnection(r *reader, link *memberlink.Conn) *liveConnection {
	return &liveConnection{
		reader: r, link: link, keys: map[live.Period]*live.SessionKeys{},
		queries: map[live.QueryNumber]*sentQuery{}, requested: map[rowID]*requestedRow{}, roundKeys: map[uint64][]byte{},
	}
}

// takeSeeds returns the unsent seeds of the last offer's period and the next round's.
func (c *liveConnection) takeSeeds() (unsent []*hushpb.LiveSeeds) {
	current := c.Network.RoundAt(time.Now())
	for _, round := range []uint64{max(current, 3) - 2, current + 1} {
		keys := c.directories.FindNewestDirectory(round)
		if period := live.FindPeriod(c.Network, keys.Digest, round); c.keys[period] == nil {
			c.keys[period] = testutil.RequireValue(live.NewSessionKeys(c.Network, keys, round, hpkebatch.NewPublicKey))
			seeds := &hushpb.LiveSeeds{DirectorySerial: keys.Serial, Period: period.Number}
			for _, encapsulation := range c.keys[period].Encapsulations {
				seeds.Encapsulations = append(seeds.Encapsulations, encapsulation[:]...)
			}
			unsent = append(unsent, seeds)
		}
	}
	return unsent
}

func (c *liveConnection) handleFrame(frame *hushpb.LiveServerFrame) (replies []proto.Message, err error) {
	for _, outcome := range frame.Outcomes {
		if _, found := c.roundKeys[outcome.Round]; found {
			return nil, fmt.Errorf("round %d has a second outcome", outcome.Round)
		}
		c.roundKeys[outcome.Round] = outcome.RoundKey
	}
	if frame.Answer != nil {
		err = c.handleAnswer(frame.Answer)
	}
	if err = errors.Join(err, c.openRows()); err != nil || frame.Offer == nil {
		return nil, err
	}
	return c.handleOffer(frame.Offer)
}

func (c *liveConnection) handleAnswer(answer *hushpb.LiveAnswer) error {
	query, rowSize := c.queries[live.NumberQuery(answer.Round, answer.IsExtra)], live.GetRowSize(c.Network.OnionLayout)
	if delete(c.queries, live.NumberQuery(answer.Round, answer.IsExtra)); query == nil {
		return fmt.Errorf("round %d has an answer without a query", answer.Round)
	}
	if len(answer.Rows) == 0 {
		c.emptyCount++
		c.recordInterruptionLocked()
		for _, row := range query.rows {
			delete(c.requested, row.rowID)
		}
		return nil
	}
	for slot, row := range slices.Collect(slices.Chunk(answer.Rows, rowSize)) {
		if query.UnmaskRow(slot, row); slot < len(query.rows) {
			query.rows[slot].sealed = row
		} else if !bytes.Equal(row, make([]byte, rowSize)) {
			return fmt.Errorf("cover slot %d of round %d is not zero", slot, answer.Round)
		}
	}
	return nil
}

func (c *liveConnection) openRows() error {
	for id, requested := range maps.Clone(c.requested) {
		if requested.sealed == nil || len(c.roundKeys[id.round]) == 0 {
			continue
		}
		delete(c.requested, id)
		context := live.RoundContext{
			Network: c.Network, Round: id.round, Key: live.RoundKey(c.roundKeys[id.round]), DirectoryDigest: c.directories.FindDirectory(requested.directorySerial).Digest,
		}
		row, isValid := context.OpenRow(id.address, 0, requested.sealed)
		if !isValid || !bytes.Equal(row.Record.Body, c.buildBody(id.round)) {
			return fmt.Errorf("a row of round %d is wrong", id.round)
		}
		c.rows[id] = verifiedRow{row.Record.Index, time.Now()}
	}
	return nil
}

func (c *liveConnection) handleOffer(offer *hushpb.LiveOffer) ([]proto.Message, error) {
	if offer.Round <= c.lastRound {
		return nil, fmt.Errorf("an offer of round %d follows one of round %d", offer.Round, c.lastRound)
	}
	c.lastRound = offer.Round
	for index, added := range [][]*hushpb.LiveHints{offer.BucketSegments, offer.BroadcastSegments} {
		for _, hints := range added {
			segment := hintedSegment{offer.Round - hints.Age, offer.DirectorySerial, hints.Hints, 0}
			if index == 1 {
				var err error
				if segment.hints, segment.droppedBits, err = hintcode.Decode(nil, hints.CodedHints); err != nil {
					return nil, err
				}
			}
			if hints.DirectorySerial != 0 {
				segment.directorySerial = hints.DirectorySerial
			}
			if window := c.windows[index]; len(window) > 0 && window[len(window)-1].round >= segment.round {
				return nil, fmt.Errorf("the segment of round %d is out of order", segment.round)
			} else if len(window) > 0 && window[len(window)-1].round+1 < segment.round {
				c.mayHaveGap = true
			}
			c.windows[index] = live.TrimWindow(append(c.windows[index], segment), []live.Limits{live.BucketLimits, live.BroadcastLimits}[index],
				func(segment hintedSegment) int { return len(segment.hints) / live.HintSize })
		}
	}
	reply := &hushpb.LiveClientFrame{Seeds: c.takeSeeds()}
	if len(offer.TableDigest) == 0 {
		c.recordInterruptionLocked()
		return []proto.Message{reply}, nil
	}
	if reply.Query = c.buildQuery(offer, false); offer.HasExtraQuery {
		return []proto.Message{reply, &hushpb.LiveClientFrame{Query: c.buildQuery(offer, true)}}, nil
	}
	return []proto.Message{reply}, nil
}

func (c *liveConnection) buildQuery(offer *hushpb.LiveOffer, isExtra bool) *hushpb.LiveQuery {
	query, rowCount := new(sentQuery), 0
	selected := [live.SlotCount]int(slices.Repeat([]int{live.NoRow}, live.SlotCount))
	for _, segment := range slices.Concat(c.windows[0], c.windows[1]) {
		hints := slices.Collect(slices.Chunk(segment.hints, live.HintSize))
		for _, mailbox := range c.mailboxes {
			id, expected := rowID{mailbox.address, segment.round}, live.DeriveHintKey(mailbox.address).ComputeHint(segment.round, 0)
			index := slices.IndexFunc(hints, func(hint []byte) bool {
				return (binary.BigEndian.Uint32(hint)^binary.BigEndian.Uint32(expected[:]))>>segment.droppedBits == 0
			})
			if _, isVerified := c.rows[id]; index >= 0 && !isVerified && c.requested[id] == nil && len(query.rows) < live.SlotCount {
				c.requested[id], selected[len(query.rows)] = &requestedRow{rowID: id, directorySerial: segment.directorySerial}, rowCount+index
				query.rows = append(query.rows, c.requested[id])
			}
		}
		rowCount += live.CountTableRows(len(hints))
	}
	keys := c.keys[live.FindPeriod(c.Network, c.directories.FindDirectory(offer.DirectorySerial).Digest, offer.Round)]
	number, built := live.NumberQuery(offer.Round, isExtra), &hushpb.LiveQuery{Round: offer.Round, IsExtra: isExtra}
	var err error
	query.Query, built.Vectors, err = keys.BuildQuery(nil, number, live.Digest(offer.TableDigest), rowCount, selected)
	testutil.PanicOnError(err)
	c.queries[number] = query
	return built
}
