package front

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/role/share"
)

// An exchange answers one offer's queries, or its extra queries, for one table. A query is ready once its shares have arrived or failed.
// Ready queries are multiplied in groups, because a pass over the table costs the same for one session as for four.
type exchange struct {
	front   *Front
	round   uint64
	isExtra bool
	windows share.Windows
	table   *live.Table
	// fetches counts the share requests.
	fetches sync.WaitGroup
	// released is closed once answers no longer wait for the round's outcome. They are computed meanwhile.
	released    chan struct{}
	releaseOnce sync.Once
	// hasExpired is set under mutex. Every accepted query has then been scheduled, and there are no shares.
	hasExpired atomic.Bool

	mutex sync.Mutex
	// queries has an element for each session. chunks[i] has the shares of the ith share.ChunkSessionCount of them.
	queries []query
	chunks  []shareChunk
	// ready holds the indexes of the ready queries that are not being answered.
	ready        []int
	isTimerArmed bool
	// The queries so far have arrived over arrivalSpread, from firstArrivalTime.
	firstArrivalTime time.Time
	arrivalSpread    time.Duration
}

type query struct {
	session *session
	vectors []byte
	// arrivalTime is zero until the query has arrived.
	arrivalTime time.Time
}

type shareChunk struct {
	// shares is nil unless they have arrived, and a session may still need them.
	shares *share.Chunk
	// isSettled means that shares have arrived or failed.
	isSettled bool
	usedCount int
}

// settleChunk takes ownership of shares, which is nil if they failed.
func (e *exchange) settleChunk(chunkIndex int, shares *share.Chunk) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.chunks[chunkIndex] = shareChunk{shares: shares, isSettled: true}
	for index := chunkIndex * share.ChunkSessionCount; index < min((chunkIndex+1)*share.ChunkSessionCount, len(e.queries)); index++ {
		if !e.queries[index].arrivalTime.IsZero() {
			e.ready = append(e.ready, index)
		}
	}
	e.scheduleLocked(share.ChunkSessionCount)
}

// addQuery retains vectors, and reports whether it will answer. It may be called once for each index.
func (e *exchange) addQuery(index int, vectors []byte, now time.Time) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.hasExpired.Load() {
		return false
	}
	if e.firstArrivalTime.IsZero() {
		e.firstArrivalTime = now
	}
	e.arrivalSpread = now.Sub(e.firstArrivalTime)
	if e.queries[index].vectors, e.queries[index].arrivalTime = vectors, now; e.chunks[index/share.ChunkSessionCount].isSettled {
		e.ready = append(e.ready, index)
		e.scheduleLocked(share.ChunkSessionCount)
	}
	return true
}

func (e *exchange) releaseAnswers() { e.releaseOnce.Do(func() { close(e.released) }) }

func (e *exchange) expireAfter(ctx context.Context, timeout time.Duration) {
	_ = notify.Sleep(ctx, timeout) // The exchange expires either way.
	e.fetches.Wait()
	e.expireQueries()
}

// expireQueries must follow the last settleChunk.
func (e *exchange) expireQueries() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.hasExpired.Store(true)
	e.releaseAnswers()
	e.scheduleLocked(1)
	for index := range e.chunks {
		e.chunks[index].releaseShares()
	}
}

func (c *shareChunk) releaseShares() {
	if c.shares != nil {
		c.shares.Release()
		c.shares = nil
	}
}

// scheduleLocked starts to answer each group of at least minCount ready queries, and the rest after a delay.
func (e *exchange) scheduleLocked(minCount int) {
	for len(e.ready) >= minCount {
		count := min(len(e.ready), share.ChunkSessionCount)
		go e.answerQueries(e.ready[:count:count])
		e.ready = e.ready[count:]
	}
	if len(e.ready) > 0 && !e.isTimerArmed {
		e.isTimerArmed = true
		time.AfterFunc(max(gatherDelay, e.arrivalSpread/gatherSpreadDivisor), func() {
			e.mutex.Lock()
			defer e.mutex.Unlock()
			e.isTimerArmed = false
			e.scheduleLocked(1)
		})
	}
}

func (e *exchange) answerQueries(indexes []int) {
	e.front.cores <- struct{}{}
	answers, vectors := share.AcquireChunk(len(indexes), e.table.AnswerSize()), share.AcquireChunk(len(indexes), e.table.QuerySize())
	defer answers.Release()
	complete, failed := e.gatherShares(indexes, answers.Bytes, vectors.Bytes)
	e.table.XORProducts(answers.Bytes[:len(complete)*e.table.AnswerSize()], vectors.Bytes)
	vectors.Release()
	select {
	case <-e.released:
	default:
		<-e.front.cores
		<-e.released
		e.front.cores <- struct{}{}
	}
	defer func() { <-e.front.cores }()

	frame := &hushpb.LiveServerFrame{Answer: &hushpb.LiveAnswer{Round: e.round, IsExtra: e.isExtra}}
	for _, index := range failed {
		e.queries[index].session.sendFrame(frame)
	}
	for position, index := range complete {
		frame.Answer.Rows = answers.Bytes[position*e.table.AnswerSize():][:e.table.AnswerSize()]
		e.queries[index].session.sendFrame(frame)
		e.front.metrics.answerDelay.Observe(time.Since(e.queries[index].arrivalTime).Seconds())
	}
	e.front.metrics.answers.Add(float64(len(complete)))
	e.front.metrics.emptyAnswers.Add(float64(len(failed)))
}

// gatherShares concatenates the shares and the vectors of the complete queries, which are those that have shares.
func (e *exchange) gatherShares(indexes []int, answers, vectors []byte) (complete, failed []int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	complete, answerSize := make([]int, 0, len(indexes)), e.table.AnswerSize()
	for _, index := range indexes {
		chunk := &e.chunks[index/share.ChunkSessionCount]
		if chunk.shares == nil {
			failed = append(failed, index)
			continue
		}
		copy(answers[len(complete)*answerSize:][:answerSize], chunk.shares.Bytes[index%share.ChunkSessionCount*answerSize:])
		copy(vectors[len(complete)*e.table.QuerySize():], e.queries[index].vectors)
		complete, e.queries[index].vectors = append(complete, index), nil
		if chunk.usedCount++; chunk.usedCount*answerSize == len(chunk.shares.Bytes) {
			chunk.releaseShares()
		}
	}
	return complete, failed
}
