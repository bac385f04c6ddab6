package privacy

import (
	"encoding/binary"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
)

// The indexes of a query's measurements.
const (
	querySize = iota
	// queryTime is on one clock for all members, as at a front. The delay after a member's own read of the offer would
	// not do: the members share a poller, so one member's work postpones the next one's read. See journal/send-timing.md.
	queryTime
	// queryWeight is the share of set bits, and queryDistance that of the bits that differ from the previous query's.
	queryWeight
	queryDistance
	queryMeasurementCount
)

var queryMeasurementNames = [queryMeasurementCount]string{
	querySize: "query size", queryTime: "query time", queryWeight: "share of set bits", queryDistance: "distance from the previous query",
}

// queryView is what a front sees of one query.
type queryView struct {
	measurements [queryMeasurementCount]float64
	// newestRows is the XOR of the slots' bits for the last 64 rows of the table, which are the newest broadcast rows.
	newestRows uint64
}

// The indexes of recordedQuery.views.
const (
	actualView = iota
	// leakingView is that of a faulty client. It does not mask its vectors, omits those of cover, and sends a real query leakingDelay late.
	leakingView
	viewCount
)

const leakingDelay = 20 * time.Millisecond

type recordedQuery struct {
	views  [viewCount]queryView
	isReal bool
}

// queryLog holds one member's queries.
type queryLog struct {
	mutex           sync.Mutex
	byRound         map[uint64]*recordedQuery
	previousVectors [viewCount][]byte
}

// frontTap records the members' live queries, and corrupts their answers as the entry or any of hops 2 to 4 can.
type frontTap struct {
	startTime time.Time
	// logs does not change while a member is connected.
	logs map[[32]byte]*queryLog
	// isCorrupting makes every slot of every answer invalid.
	isCorrupting atomic.Bool
}

// ModifyAnswer implements session.FrontTap.
func (t *frontTap) ModifyAnswer(answer *hushpb.LiveAnswer) {
	if t.isCorrupting.Load() {
		clear(answer.Rows)
	}
}

// RecordQuery implements session.FrontTap.
func (t *frontTap) RecordQuery(query session.TappedQuery) {
	sentAt, log, vectors := time.Since(t.startTime), t.logs[query.MemberKey], query.Frame.Query.Vectors
	if log == nil || len(vectors) == 0 || query.Frame.Query.IsExtra { // The analysis takes one query of each round.
		return
	}
	unmasked, vectorSize, realCount := make([]byte, len(vectors)), len(vectors)/live.SlotCount, 0
	for slot, position := range query.Positions {
		if position != live.NoRow {
			unmasked[slot*vectorSize+position/8], realCount = 1<<(position%8), realCount+1
		}
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	size := proto.Size(query.Frame)
	log.byRound[query.Frame.Query.Round] = &recordedQuery{isReal: realCount > 0, views: [viewCount]queryView{
		log.measureQuery(actualView, vectors, size, sentAt),
		log.measureQuery(leakingView, unmasked, size-(live.SlotCount-realCount)*vectorSize, sentAt+leakingDelay*time.Duration(min(realCount, 1))),
	}}
}

func (l *queryLog) measureQuery(viewIndex int, vectors []byte, size int, sentAt time.Duration) (view queryView) {
	var setCount, changedCount int
	for index, value := range vectors {
		if setCount += bits.OnesCount8(value); index < len(l.previousVectors[viewIndex]) {
			value ^= l.previousVectors[viewIndex][index]
		}
		changedCount += bits.OnesCount8(value)
	}
	l.previousVectors[viewIndex] = append(l.previousVectors[viewIndex][:0], vectors...)
	bitCount, vectorSize := float64(8*len(vectors)), len(vectors)/live.SlotCount
	view.measurements = [queryMeasurementCount]float64{float64(size), sentAt.Seconds(), float64(setCount) / bitCount, float64(changedCount) / bitCount}
	for slot := range live.SlotCount {
		var word [8]byte
		copy(word[:], vectors[slot*vectorSize:][max(vectorSize-len(word), 0):vectorSize])
		view.newestRows ^= binary.LittleEndian.Uint64(word[:])
	}
	return view
}

// listQueries returns the query of each of rounds, or nil.
func (l *queryLog) listQueries(rounds []recordedRound) []*recordedQuery {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queries := make([]*recordedQuery, len(rounds))
	for roundIndex, round := range rounds {
		queries[roundIndex] = l.byRound[round.number]
	}
	return queries
}
