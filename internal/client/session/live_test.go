package session

import (
	"bytes"
	"errors"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/client/liverows"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// testChannel has one mailbox. If release is not nil, FindMailbox waits until it is closed.
type testChannel struct{ release chan struct{} }

var testAddress = [onion.AddressSize]byte{1}

func (c testChannel) FindMailbox(uint64) liverows.Mailbox {
	if c.release != nil {
		<-c.release
	}
	return liverows.Mailbox{Address: testAddress, LastRound: 1 << 62}
}

// fakeFront serves one live connection, and computes the shares of all hops.
type fakeFront struct {
	*fakeLink
	entry    *fakeEntry
	hello    *hushpb.LiveClientFrame
	segments []*live.Segment
}

// startLiveMember returns the channel to which the member's records go. It has no capacity, so the handler blocks.
func (e *fakeEntry) startLiveMember(shared *Shared, channel liverows.Channel) (*Live, <-chan liverows.Record) {
	session, _ := runRecordedSession(e.t, e.configureMember(shared, 0), func(uint64) []Slot { return nil })
	nodetest.WaitUntil(e.t, "the session is online", func() bool { return session.Status().State == StateOnline })
	tracker, records := liverows.NewTracker(session.Store()), make(chan liverows.Record)
	tracker.AddChannel(channel, false)
	link := session.NewLive(tracker, func(opened []liverows.Record) {
		for _, record := range opened {
			select {
			case records <- record:
			case <-e.t.Context().Done():
			}
		}
	})
	link.SetEnabled(true)
	e.t.Cleanup(func() { link.SetEnabled(false) })
	return link, records
}

func (e *fakeEntry) acceptFront() *fakeFront {
	for {
		front := &fakeFront{fakeLink: testutil.ReceiveValue(e.t, e.liveLinks), entry: e, hello: new(hushpb.LiveClientFrame)}
		e.t.Cleanup(func() { front.Close() })
		if front.ReadFrame(front.hello) == nil { // The member closes the dials that it has hedged.
			testutil.RequireValue(front.VerifyHello(e.network, front.hello.Hello))
			return front
		}
	}
}

func (f *fakeFront) buildTable() *live.Table {
	segments := live.TrimWindow(f.segments, live.BucketLimits, func(segment *live.Segment) int { return segment.RowCount })
	return live.NewTable(live.NewWindow(segments), live.NewWindow(nil), live.GetRowSize(f.entry.network.OnionLayout))
}

func (f *fakeFront) offerRow(round uint64, isReal bool) {
	testutil.RequireNoError(f.entry.t, f.WriteFrame(f.buildOffer(round, isReal)))
}

// buildOffer adds a segment with one row, and returns its offer and the round's key. The row is of testAddress if isReal.
func (f *fakeFront) buildOffer(round uint64, isReal bool) *hushpb.LiveServerFrame {
	network, identityKey := f.entry.network, f.entry.identityKeys[directory.Mailbox]
	row := live.Row{RecordCount: round + 1, Record: onion.Record{Index: round}}
	if isReal {
		row.Address = testAddress
	}
	context := live.RoundContext{Network: network, Round: round, Key: live.DeriveRoundKey(network, identityKey, round), DirectoryDigest: f.entry.directoryDigest}
	f.segments = append(f.segments, testutil.RequireValue(live.NewSegment(context.SealRows(identityKey, []live.Row{row}), live.GetRowSize(network.OnionLayout), live.BucketLimits)))
	hint := live.DeriveHintKey(row.Address).ComputeHint(round, 0)
	return &hushpb.LiveServerFrame{
		Outcomes: []*hushpb.LiveOutcome{{Round: round, RoundKey: context.Key[:]}},
		Offer:    &hushpb.LiveOffer{Round: round, DirectorySerial: 1, TableDigest: f.buildTable().Digest[:], BucketSegments: []*hushpb.LiveHints{{Hints: hint[:]}}},
	}
}

// readQuery returns nil if the member has closed the connection.
func (f *fakeFront) readQuery() *hushpb.LiveQuery {
	frame := new(hushpb.LiveClientFrame)
	testutil.RequireNoError(f.entry.t, f.SetReadDeadline(time.Now().Add(testTimeout)))
	if err := f.ReadFrame(frame); errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, net.ErrClosed) {
		f.entry.t.Fatalf("the member sent no query: %v", err)
	}
	return frame.Query
}

// runRound offers a row, and answers the query.
func (f *fakeFront) runRound(round uint64, isReal, isCorrupted bool) {
	f.offerRow(round, isReal)
	query, table := f.readQuery(), f.buildTable()
	if query.GetRound() != round || len(query.Vectors) != table.QuerySize() {
		f.entry.t.Fatalf("the query is %v, expected round %d and %d bytes", query, round, table.QuerySize())
	}
	answer := f.computeAnswer(query)
	if isCorrupted {
		clear(answer.Rows)
	}
	testutil.RequireNoError(f.entry.t, f.WriteFrame(&hushpb.LiveServerFrame{Answer: answer}))
}

// computeAnswer answers the first query of the last offer.
func (f *fakeFront) computeAnswer(query *hushpb.LiveQuery) *hushpb.LiveAnswer {
	table, round := f.buildTable(), query.Round
	rows, period := make([]byte, table.AnswerSize()), live.FindPeriod(f.entry.network, f.entry.directoryDigest, round)
	for index := range live.ShareHopCount {
		hop, encapsulation := live.FirstShareHop+directory.Operator(index), live.Encapsulation(f.hello.Seeds[0].Encapsulations[index*onion.EncSize:])
		table.XORShares(rows, live.OpenSeeds(f.entry.network, period, hop, f.entry.onionKeys[hop-directory.Entry], []live.Encapsulation{encapsulation}), live.NumberQuery(round, false))
	}
	table.XORProducts(rows, query.Vectors)
	return &hushpb.LiveAnswer{Round: round, Rows: rows}
}

// runUntilRecord runs rounds of dummies, from round on, until the member has a record.
func (f *fakeFront) runUntilRecord(round uint64, records <-chan liverows.Record) liverows.Record {
	for end := round + 20; round < end; round++ {
		f.runRound(round, false, false)
		select {
		case record := <-records:
			return record
		case <-time.After(f.entry.network.RoundInterval):
		}
	}
	f.entry.t.Fatal("no record arrived in 20 rounds")
	return liverows.Record{}
}

func (e *fakeEntry) getPastRound() uint64 { return e.network.RoundAt(time.Now()) - 40 }

func TestCorruptedAnswersChangeNoConnection(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	_, records := entry.startLiveMember(NewShared(), testChannel{})
	front, round := entry.acceptFront(), entry.getPastRound()
	if front.hello.BucketPrefix != 0xa0000000 {
		t.Errorf("the bucket prefix is %#x, expected 0xa0000000", front.hello.BucketPrefix)
	}
	for offset := range uint64(8) {
		front.runRound(round+offset, offset == 0, true)
	}
	if record := front.runUntilRecord(round+8, records); record.Record.Index != round {
		t.Fatalf("the record has index %d, expected %d", record.Record.Index, round)
	}
}

func TestQueriesDoNotWaitForTheHandler(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	entry.startLiveMember(NewShared(), testChannel{})
	front, round := entry.acceptFront(), entry.getPastRound()
	for offset := range uint64(10) {
		front.runRound(round+offset, true, false)
	}
}

func TestQueryDoesNotWaitForTheSelection(t *testing.T) {
	t.Parallel()
	entry, channel := startFakeEntry(t), testChannel{make(chan struct{})}
	_, records := entry.startLiveMember(NewShared(), channel)
	front, round := entry.acceptFront(), entry.getPastRound()
	front.runRound(round, true, false)
	close(channel.release)
	if record := front.runUntilRecord(round+1, records); record.Record.Index != round {
		t.Fatalf("the record has index %d, expected %d", record.Record.Index, round)
	}
}

func TestQueriesAreRateLimited(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	entry.startLiveMember(NewShared(), testChannel{})
	front, round, startTime := entry.acceptFront(), entry.getPastRound(), time.Now()
	const offerCount = 8
	for offset := range uint64(offerCount) {
		front.offerRow(round+offset, false)
	}
	for query := front.readQuery(); query.GetRound() != round+offerCount-1; query = front.readQuery() {
		if query == nil {
			t.Fatal("the member closed the connection")
		}
	}
	if elapsed, expected := time.Since(startTime), (offerCount-1)*entry.network.RoundInterval/maxQueriesPerRound; elapsed < expected {
		t.Fatalf("%d queries took %v, expected at least %v", offerCount, elapsed, expected)
	}
}

// A second query for one round and table would reveal the rows of both.
func TestRepeatedOrFutureOfferGetsNoQuery(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	entry.startLiveMember(NewShared(), testChannel{})
	var earlierSeeds []byte
	for _, offset := range []uint64{0, 1000} {
		front, round := entry.acceptFront(), entry.getPastRound()
		if bytes.Equal(front.hello.Seeds[0].Encapsulations, earlierSeeds) {
			t.Fatal("two connections have the same seeds")
		}
		earlierSeeds = front.hello.Seeds[0].Encapsulations
		front.runRound(round, true, false)
		if front.offerRow(round+offset, true); front.readQuery() != nil {
			t.Fatalf("an offer %d rounds after the previous one got a query", offset)
		}
	}
}

func TestSilentFrontIsReplacedAndThenPreferredAgain(t *testing.T) {
	t.Parallel()
	entry, shared := startFakeEntry(t), NewShared()
	shared.maxStandbyDelay = 200 * time.Millisecond
	link, _ := entry.startLiveMember(shared, testChannel{})
	silent, startTime := entry.acceptFront(), time.Now()
	fallback := entry.acceptFront()
	if elapsed := time.Since(startTime); fallback.replicaName == silent.replicaName || elapsed < entry.network.RoundInterval {
		t.Fatalf("the member left %s for %s after %v, expected another front after a round or more", silent.replicaName, fallback.replicaName, elapsed)
	}
	nodetest.WaitUntil(t, "the member dials again", func() bool {
		_ = fallback.WriteFrame(new(hushpb.LiveServerFrame)) // The member closes it for the failback.
		return len(entry.liveLinks) > 0
	})
	preferred := entry.acceptFront()
	if preferred.replicaName != silent.replicaName {
		t.Fatalf("the member moved to %s, expected %s", preferred.replicaName, silent.replicaName)
	}
	preferred.runRound(entry.getPastRound(), false, false)
	if link.SetEnabled(false); preferred.readQuery() != nil {
		t.Fatal("the connection is open after SetEnabled(false)")
	}
}

// The time that matching takes depends on the member's channels, so a front must not be able to add it up ahead of a query.
func TestOffersWithoutAQueryDelayTheNextQuery(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	entry.startLiveMember(NewShared(), testChannel{})
	front, round, startTime := entry.acceptFront(), entry.getPastRound(), time.Now()
	const offerCount = maxQueriesPerRound - 2
	for offset := range uint64(offerCount) {
		testutil.RequireNoError(t, front.WriteFrame(&hushpb.LiveServerFrame{Offer: &hushpb.LiveOffer{Round: round + offset, DirectorySerial: 1}}))
	}
	front.runRound(round+offerCount, false, false)
	if elapsed, expected := time.Since(startTime), offerCount*entry.network.RoundInterval/maxQueriesPerRound; elapsed < expected {
		t.Fatalf("the query after %d offers took %v, expected at least %v", offerCount, elapsed, expected)
	}
}

// Each outcome costs more for a member who has matched a row.
func TestFloodOfFramesGetsNoQuery(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	entry.startLiveMember(NewShared(), testChannel{})
	front, round := entry.acceptFront(), entry.getPastRound()
	frames := slices.Repeat([]proto.Message{&hushpb.LiveServerFrame{Outcomes: []*hushpb.LiveOutcome{{Round: round}}}}, 2*frontFrameBurst)
	frames = append(frames, &hushpb.LiveServerFrame{Offer: &hushpb.LiveOffer{Round: round, DirectorySerial: 1, TableDigest: front.buildTable().Digest[:]}})
	if testutil.RequireNoError(t, front.WriteFrame(frames...)); front.readQuery() != nil {
		t.Fatalf("an offer after %d frames got a query", len(frames)-1)
	}
}

// A front could otherwise repeat one row on any number of connections, and average the timing of each member's reaction.
func TestExpiredOfferIsNotMatched(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	_, records := entry.startLiveMember(NewShared(), testChannel{})
	front, round := entry.acceptFront(), entry.getPastRound()
	expiredRound := round - 2*liverows.MaxRowAge - entry.network.CountRoundsCeil(entry.network.RoundTimeout)
	front.offerRow(expiredRound, true)
	front.runRound(round, true, false)
	if record := front.runUntilRecord(round+1, records); record.Record.Index != round {
		t.Fatalf("the record has index %d, expected %d", record.Record.Index, round)
	}
}
