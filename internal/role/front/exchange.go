package front

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/role/share"
	"hushmarket.example/hush/onion"
)

// An exchange answers one round's queries for one table. A query is ready once its shares have arrived or failed.
// Ready queries are multiplied in groups, because a pass over the table costs the same for one session as for four.
type exchange struct {
	front *Front
	round uint64
	table *live.Table
	// hasExpired is set under mutex. Every accepted query has then been scheduled, and there are no shares.
	hasExpired atomic.Bool

	mutex sync.Mutex
	// queries has an element for each session. chunks[i] has the shares of the ith share.ChunkSessionCount of them.
	queries []query
	chunks  []shareChunk
	// ready holds the indexes of the ready queries that are not being answered.
	ready []int
	// isReleased is false while answers wait for the round's outcome.
	isReleased   bool
	isTimerArmed bool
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

// startExchanges gives a ticket to each session that has seeds for the view's round, and requests their shares, evenly over
// pacingDuration. Unless sessions is empty, it later passes the requests' durations to onFinished.
func (f *Front) startExchanges(ctx context.Context, current *view, sessions []*session, pacingDuration time.Duration, onFinished func([]time.Duration)) (exchanges []*exchange) {
	if len(sessions) == 0 {
		return nil
	}
	byBucket, encapsulations := map[uint32]*exchange{}, map[uint32][][]byte{}
	period, totalCount := current.round/f.env.Network.Parameters.OnionKeyRounds, 0
	for _, session := range sessions {
		found := session.findEncapsulations(current.directorySerial, period)
		if found == nil || current.buckets[session.bucket] == nil {
			continue
		}
		bucket := session.bucket.bucket
		if byBucket[bucket] == nil {
			byBucket[bucket] = &exchange{front: f, round: current.round, table: current.buckets[session.bucket]().table}
		}
		byBucket[bucket].queries, encapsulations[bucket] = append(byBucket[bucket].queries, query{session: session}), append(encapsulations[bucket], found)
		totalCount++
	}

	// The sessions divide this front's range of positions, so that each hop's workers get equal loads and few callers.
	ring, startedCount := live.NewRing(f.env.Topology()), 0
	frontIndex := max(slices.Index(ring, f.env.NodeName), 0)
	requestSize := min((totalCount/(pacedRequestCount*share.ChunkSessionCount)+1)*share.ChunkSessionCount, share.MaxSessionCount)
	var allFetches sync.WaitGroup
	var durations []*time.Duration
	for _, bucket := range slices.Sorted(maps.Keys(byBucket)) {
		started := byBucket[bucket]
		started.chunks = make([]shareChunk, (len(started.queries)+share.ChunkSessionCount-1)/share.ChunkSessionCount)
		var fetches sync.WaitGroup
		for first := 0; first < len(started.queries); first += requestSize {
			group := encapsulations[bucket][first:min(first+requestSize, len(started.queries))]
			middle := (float64(frontIndex) + (float64(startedCount)+float64(len(group))/2)/float64(totalCount)) / float64(len(ring))
			batch := &share.Batch{
				Round: current.round, DirectorySerial: current.directorySerial, Position: uint32(middle * (1 << 32)),
				Windows: current.buckets[started.queries[0].session.bucket]().Windows,
			}
			startTime, duration := current.createTime.Add(pacingDuration*time.Duration(startedCount)/time.Duration(totalCount)), new(time.Duration)
			startedCount, durations = startedCount+len(group), append(durations, duration)
			fetches.Go(func() {
				_ = notify.Sleep(ctx, time.Until(startTime)) // fetchShares then fails at once.
				batch.Encapsulations = groupByHop(group)
				*duration = started.fetchShares(ctx, batch, first, len(group))
				f.metrics.shareDelay.Observe(time.Since(current.createTime).Seconds())
			})
		}
		allFetches.Go(fetches.Wait)
		f.workers.Go(func() {
			_ = notify.Sleep(ctx, f.env.Network.RoundInterval+queryTimeout) // The exchange expires either way.
			fetches.Wait()
			started.expireQueries()
		})
		exchanges = append(exchanges, started)
	}
	f.workers.Go(func() {
		allFetches.Wait()
		values := make([]time.Duration, len(durations))
		for index, duration := range durations {
			values[index] = *duration
		}
		onFinished(values)
	})
	for _, started := range exchanges {
		for index := range started.queries {
			started.queries[index].session.addTicket(ticket{started, index})
		}
	}
	return exchanges
}

// groupByHop transposes the sessions' encapsulations.
func groupByHop(sessions [][]byte) [][]byte {
	hops := make([][]byte, live.ShareHopCount)
	for hop := range hops {
		hops[hop] = make([]byte, 0, len(sessions)*onion.EncSize)
		for _, encapsulations := range sessions {
			hops[hop] = append(hops[hop], encapsulations[hop*onion.EncSize:][:onion.EncSize]...)
		}
	}
	return hops
}

// fetchShares settles the chunks of batch, which has the queries from firstIndex on. It returns the request's
// duration, or queryTimeout if it failed.
func (e *exchange) fetchShares(ctx context.Context, batch *share.Batch, firstIndex, sessionCount int) time.Duration {
	nextChunk, start := firstIndex/share.ChunkSessionCount, time.Now()
	err := e.front.shares.FetchShares(ctx, batch, func(_ int, shares *share.Chunk) error {
		e.settleChunk(nextChunk, shares)
		nextChunk++
		return nil
	})
	if err == nil {
		return time.Since(start)
	}
	for ; nextChunk*share.ChunkSessionCount < firstIndex+sessionCount; nextChunk++ {
		e.settleChunk(nextChunk, nil)
	}
	return queryTimeout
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
	if e.queries[index].vectors, e.queries[index].arrivalTime = vectors, now; e.chunks[index/share.ChunkSessionCount].isSettled {
		e.ready = append(e.ready, index)
		e.scheduleLocked(share.ChunkSessionCount)
	}
	return true
}

func (e *exchange) releaseAnswers() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isReleased = true
	e.scheduleLocked(1)
}

// expireQueries must follow the last settleChunk.
func (e *exchange) expireQueries() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.hasExpired.Store(true)
	e.isReleased = true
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

// scheduleLocked starts to answer each group of at least minCount ready queries, and the rest after gatherDelay.
func (e *exchange) scheduleLocked(minCount int) {
	for e.isReleased && len(e.ready) >= minCount {
		count := min(len(e.ready), share.ChunkSessionCount)
		go e.answerQueries(e.ready[:count:count])
		e.ready = e.ready[count:]
	}
	if e.isReleased && len(e.ready) > 0 && !e.isTimerArmed {
		e.isTimerArmed = true
		time.AfterFunc(gatherDelay, func() {
			e.mutex.Lock()
			defer e.mutex.Unlock()
			e.isTimerArmed = false
			e.scheduleLocked(1)
		})
	}
}

func (e *exchange) answerQueries(indexes []int) {
	e.front.cores <- struct{}{}
	defer func() { <-e.front.cores }()
	answers, vectors := share.AcquireChunk(len(indexes), e.table.AnswerSize()), share.AcquireChunk(len(indexes), e.table.QuerySize())
	defer answers.Release()
	defer vectors.Release()
	complete, failed := e.gatherShares(indexes, answers.Bytes, vectors.Bytes)
	e.table.XORProducts(answers.Bytes[:len(complete)*e.table.AnswerSize()], vectors.Bytes)

	frame := &hushpb.LiveServerFrame{Answer: &hushpb.LiveAnswer{Round: e.round}}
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
