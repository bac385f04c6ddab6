package front

import (
	"bytes"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/role/share"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

type frameRecorder chan *hushpb.LiveServerFrame

func (r frameRecorder) WriteFrame(messages ...proto.Message) error {
	r <- proto.CloneOf(messages[0].(*hushpb.LiveServerFrame))
	return nil
}

func (frameRecorder) Close() error { return nil }

// newTestSession returns a session with a ticket for round 1, and the view of that round. Its table has one row of ones.
func newTestSession() (*session, *exchange, *view, frameRecorder) {
	f, frames := newTestFeed(1), make(frameRecorder, 2*maxUnansweredOfferCount)
	f.addSegment(1, bucketFetch, 1, nil)
	f.addSegment(1, broadcastFetch, 0, nil)
	update, _ := f.takeUpdate(f.now, time.Time{})
	current := new(view).applyUpdate(update, []uint32{0}, testRowSize)
	s := &session{front: &Front{metrics: newMetrics(prometheus.NewRegistry()), cores: make(chan struct{}, 1)}, link: frames}
	e := &exchange{front: s.front, round: 1, table: current.buckets[windowKey{}]().table, queries: []query{{session: s}}, chunks: make([]shareChunk, 1)}
	e.released = make(chan struct{})
	s.addTicket(ticket{e, 0})
	return s, e, current, frames
}

func settleWithZeros(e *exchange) {
	shares := share.AcquireChunk(1, e.table.AnswerSize())
	clear(shares.Bytes)
	e.settleChunk(0, shares)
}

// The events are the query (q), the shares (s) or their failure (f), the release (r) and the expiry (x).
func TestEachQueryGetsOneAnswerInAnyOrderOfEvents(t *testing.T) {
	for order, hasRows := range map[string]bool{"qsr": true, "sqr": true, "rqs": true, "rsq": true, "qrs": true, "rqf": false, "frq": false, "srxq": false} {
		s, e, _, frames := newTestSession()
		frame := &hushpb.LiveClientFrame{Query: &hushpb.LiveQuery{Round: 1, Vectors: []byte{1, 1, 1, 1}}}
		for _, event := range order {
			if len(frames) > 0 {
				t.Fatalf("%s: an answer precedes event %c", order, event)
			}
			map[rune]func(){
				'q': func() { testutil.RequireNoError(t, s.handleFrame(frame, time.Now())) },
				's': func() { settleWithZeros(e) },
				'f': func() { e.settleChunk(0, nil) },
				'r': e.releaseAnswers,
				'x': e.expireQueries,
			}[event]()
			time.Sleep(2 * gatherDelay)
		}
		var expected []byte
		if hasRows {
			expected = bytes.Repeat([]byte{1}, e.table.AnswerSize())
		}
		if answer := testutil.ReceiveValue(t, frames).Answer; answer.GetRound() != 1 || !bytes.Equal(answer.Rows, expected) {
			t.Errorf("%s: the answer is %v, expected rows: %t", order, answer, hasRows)
		}
		if testutil.RequireNoError(t, s.handleFrame(frame, time.Now())); len(testutil.ReceiveValue(t, frames).Answer.Rows) > 0 {
			t.Errorf("%s: a repeated query got rows", order)
		}
	}
}

func TestSessionEndsWithoutQueriesOrWithOtherBucketBits(t *testing.T) {
	s, _, current, frames := newTestSession()
	for count := range maxUnansweredOfferCount + 1 {
		s.sendOffer(current)
		if frame := <-frames; (frame.Refusal != nil) != (count == maxUnansweredOfferCount) {
			t.Fatalf("frame %d is %v", count, frame)
		}
	}
	s, _, current, frames = newTestSession()
	s.bucket.bucketBits++
	if s.sendOffer(current); (<-frames).Refusal.GetReason() != hushpb.Refusal_REASON_WRONG_SHARD {
		t.Error("a session with other bucket_bits was not refused")
	}
}

func TestReserveAdmitsOnlyWhileANeighbourIsDown(t *testing.T) {
	table, nextMember := newSessionTable(9), byte(0)
	fillTable := func(isNeighbourDown bool) int {
		for isAdded := true; isAdded; nextMember++ {
			table.updateReserve(func() bool { return isNeighbourDown })
			_, _, isAdded = table.addSession(&session{member: [32]byte{nextMember}})
		}
		return table.countSessions()
	}
	if usual, extended := fillTable(false), fillTable(true); usual != 6 || extended != 9 {
		t.Errorf("the table holds %d sessions, and %d during a failover, expected 6 and 9", usual, extended)
	}
	second := new(session)
	first, _, isAdded := table.addSession(second)
	if table.removeSession(first); !isAdded || table.listSessions()[0] != second {
		t.Error("a member's second session did not replace its first in a full table")
	}
	for _, held := range table.listSessions() {
		table.removeSession(held)
	}
	if len(table.indexes)+table.countSessions() != 0 {
		t.Error("the table is not empty after the removal of every session")
	}
}

func FuzzHandleFrame(f *testing.F) {
	f.Add(hushpb.Marshal(&hushpb.LiveClientFrame{
		Seeds: []*hushpb.LiveSeeds{{Encapsulations: make([]byte, live.ShareHopCount*onion.EncSize)}},
		Query: &hushpb.LiveQuery{Round: 1, Vectors: make([]byte, live.SlotCount)},
	}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		frame, err := hushpb.Unmarshal[hushpb.LiveClientFrame](encoded)
		if err != nil {
			return
		}
		s, e, _, frames := newTestSession()
		settleWithZeros(e)
		if s.handleFrame(frame, time.Now()) != nil {
			return
		}
		for _, seeds := range frame.Seeds {
			groupByHop([][]byte{s.findEncapsulations(seeds.DirectorySerial, seeds.Period)})
		}
		if e.releaseAnswers(); frame.Query != nil && testutil.ReceiveValue(t, frames).Answer.GetRound() != frame.Query.Round {
			t.Error("the answer is not for the query's round")
		}
	})
}
