package session

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"hushmarket.example/hush/internal/client/liverows"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
)

// recordHandlingDelay is the least time from an answer or outcome to a query, whether or not it yields a record.
// On one core, opening and storing a record would otherwise delay the query, or the read of its offer.
const recordHandlingDelay = 20 * time.Millisecond

var (
	errBucketChanged  = errors.New("the number of buckets has changed")
	errFrontFrameRate = errors.New("the front exceeds its limit of frames")
)

// frontConnection is one connection of a Live. Three kinds of goroutine share it:
//
//	poller:  readFrames ─▶ handleOffer ─▶ Tracker.MatchOffer     handleAnswer ─▶ Live.openRows, on a worker
//	timer:                      ╰─ queryDelay ─▶ sendQueries
//	timer:   checkFronts: silence, seeds and failback
//
// The timers take no lock that the Tracker or the Handler holds, and never wait for a selection. The poller's
// work depends on the member's channels, so limits on frames and offers keep a front from accumulating it ahead of a query.
type frontConnection struct {
	*connection
	live        *Live
	bucketBits  uint32
	tryFailback func()
	// The round of an offer is at most maxRound, and is ignored below minRound. checkFronts advances both.
	minRound, maxRound atomic.Uint64

	// Only the poller uses these fields.
	table        liverows.Table
	frameLimiter *rate.Limiter
	// lastQueryAt is when the newest offer's query is due, or would be if it had one.
	lastQueryAt instant
	// handledAt is recordHandlingDelay after the newest answer or outcome.
	handledAt instant

	// Only checkFronts uses these fields, after sendHello.
	failbackAt instant
	// seedLeadRounds is how long before a period its seeds are sent. It is random, which spreads the hops' work.
	seedLeadRounds uint64

	// stateMutex guards the remaining fields, and the use of seeds.
	stateMutex sync.Mutex
	// seeds is what the front holds, oldest first.
	seeds [2]periodSeeds
	// offered is the period of the newest offer.
	offered seedPeriod
	// queries holds those without an answer, oldest first.
	queries []*pendingQuery
	// successor replaces this connection, unless isFinished was set first.
	successor  *connection
	isFinished bool
}

type pendingQuery struct {
	front         *frontConnection
	round         uint64
	dueAt         instant
	isExtra       bool
	tableDigest   live.Digest
	tableRowCount int
	keys          *live.SessionKeys
	// extra is the second query of the same offer, or nil.
	extra *pendingQuery

	// These fields are guarded by stateMutex, and do not change after isSent.
	isSent    bool
	selection liverows.Selection
	query     live.Query
}

func (f *frontConnection) sendHello() {
	m, round, now := f.live.member, f.live.estimateRound(), readMonotonic()
	f.frameLimiter = rate.NewLimiter(rate.Every(m.network.RoundInterval/frontFramesPerRound), frontFrameBurst)
	hello, err := f.link.BuildHello(m.network, m.privateKey, m.certificate)
	if err != nil {
		f.close(err)
		return
	}
	f.seedLeadRounds = minSeedLeadRounds + rand.N(min(m.network.Parameters.OnionKeyRounds/4, m.network.CountRounds(maxSeedLead))+1)
	f.sendFrames(&hushpb.LiveClientFrame{
		Hello: hello, Seeds: f.renewSeeds(round),
		BucketPrefix: directory.BucketOf(m.bucketValue, f.bucketBits) << (32 - f.bucketBits),
	})
	f.failbackAt = now + m.shared.drawStandbyDelay()
	f.scheduleCheck(round, now+f.computeSilenceTimeout())
}

// readFrames gives one timestamp to all frames that are available at once.
func (f *frontConnection) readFrames() (err error) {
	receivedAt, frame, needsOpening := readArrival(), new(hushpb.LiveServerFrame), false
	// The front sees when the acknowledgement leaves, so only the first frame, which follows no processing, may flush it.
	if err = f.link.ReadFrame(frame); err == nil && frame.Offer == nil {
		f.socket.FlushAck()
	}
	for err == nil {
		if err = f.handleFrame(frame, receivedAt, &needsOpening); err == nil {
			err = f.link.ReadFrame(frame)
		}
	}
	if needsOpening {
		f.live.member.shared.handlerWorkers.StartJob(f.live.openRows)
	}
	return err
}

func (f *frontConnection) handleFrame(frame *hushpb.LiveServerFrame, receivedAt instant, needsOpening *bool) (err error) {
	if !f.frameLimiter.AllowN(monotonicOrigin.Add(receivedAt), 1) {
		return errFrontFrameRate
	}
	if frame.Answer != nil || len(frame.Outcomes) > 0 {
		f.handledAt = receivedAt + recordHandlingDelay
	}
	var query *pendingQuery
	if frame.Offer != nil { // The query is scheduled before any work that depends on a conversation.
		if query, err = f.scheduleQuery(frame.Offer, receivedAt); err != nil {
			return err
		}
	}
	if len(frame.Outcomes) > 0 && f.live.tracker.AddOutcomes(frame.Outcomes) {
		*needsOpening = true
	}
	if frame.Answer != nil {
		if tap := f.live.member.shared.frontTap; tap != nil {
			tap.ModifyAnswer(frame.Answer)
		}
		if answered := f.takeQuery(frame.Answer); answered != nil && f.live.tracker.AddAnswer(&answered.selection, answered.query, frame.Answer, monotonicOrigin.Add(receivedAt)) {
			*needsOpening = true
		}
	}
	if frame.Offer != nil && frame.Offer.Round >= f.minRound.Load() {
		if selection := f.live.tracker.MatchOffer(&f.table, query != nil); query != nil {
			if query.setSelection(selection); query.extra != nil {
				query.extra.setSelection(f.live.tracker.SelectExtraRows(&f.table))
			}
		}
	}
	if frame.Refusal != nil {
		return refusalError{frame.Refusal}
	}
	return nil
}

// scheduleQuery returns nil if the offer gets no query.
func (f *frontConnection) scheduleQuery(offer *hushpb.LiveOffer, receivedAt instant) (*pendingQuery, error) {
	m := f.live.member
	if maxRound := f.maxRound.Load(); offer.Round > maxRound {
		return nil, fmt.Errorf("an offer has round %d, expected at most %d", offer.Round, maxRound)
	}
	if err := f.table.AddOffer(offer, monotonicOrigin.Add(receivedAt)); err != nil {
		return nil, err
	}
	f.stateMutex.Lock()
	defer f.stateMutex.Unlock()
	f.offered = seedPeriod{offer.DirectorySerial, offer.Round / m.network.Parameters.OnionKeyRounds}
	// Offers in quick succession would let the front time the processing of the earlier ones.
	keys, sendAt := f.findSeeds(f.offered), max(receivedAt+queryDelay, f.handledAt, f.lastQueryAt+m.network.RoundInterval/maxQueriesPerRound)
	f.lastQueryAt = sendAt
	if keys == nil || len(offer.TableDigest) != len(live.Digest{}) || offer.Round < f.minRound.Load() || sendAt > receivedAt+queryDelay+m.network.RoundInterval {
		return nil, nil
	}
	addQuery := func(isExtra bool) *pendingQuery {
		added := &pendingQuery{
			front: f, round: offer.Round, dueAt: sendAt, isExtra: isExtra,
			tableDigest: live.Digest(offer.TableDigest), tableRowCount: f.table.CountRows(), keys: keys,
		}
		f.queries = append(slices.Delete(f.queries, 0, max(len(f.queries)+1-maxPendingQueryCount, 0)), added)
		return added
	}
	query := addQuery(false)
	if offer.HasExtraQuery {
		query.extra = addQuery(true)
	}
	m.shared.queries.addItem(sendAt, query)
	return query, nil
}

// setSelection has no effect once cover has been sent. The Tracker then selects the rows again.
func (q *pendingQuery) setSelection(selection liverows.Selection) {
	q.front.stateMutex.Lock()
	defer q.front.stateMutex.Unlock()
	if !q.isSent {
		q.selection = selection
	}
}

func sendQueries(queries []*pendingQuery) {
	frame := &hushpb.LiveClientFrame{Query: new(hushpb.LiveQuery)}
	for _, q := range queries {
		if q.sendFrame(frame); q.extra != nil {
			q.extra.sendFrame(frame)
		}
	}
}

// sendFrame overwrites frame, whose memory it reuses.
func (q *pendingQuery) sendFrame(frame *hushpb.LiveClientFrame) {
	var err error
	q.front.stateMutex.Lock()
	q.query, frame.Query.Vectors, err = q.keys.BuildQuery(frame.Query.Vectors[:0], live.NumberQuery(q.round, q.isExtra), q.tableDigest, q.tableRowCount, q.selection.ListPositions())
	q.isSent = true
	q.front.stateMutex.Unlock()
	if frame.Query.Round, frame.Query.IsExtra = q.round, q.isExtra; err != nil {
		return // A later query has overtaken it.
	}
	q.front.holdFrames(q.dueAt)
	q.front.sendFrames(frame)
	if m := q.front.live.member; m.shared.frontTap != nil {
		m.shared.frontTap.RecordQuery(TappedQuery{m.publicKey, frame, q.selection.ListPositions()})
	}
}

// takeQuery returns nil unless the answer's query was sent and is unanswered.
func (f *frontConnection) takeQuery(answer *hushpb.LiveAnswer) *pendingQuery {
	f.stateMutex.Lock()
	defer f.stateMutex.Unlock()
	for index, query := range f.queries {
		if query.round == answer.Round && query.isExtra == answer.IsExtra && query.isSent {
			f.queries = slices.Delete(f.queries, index, index+1)
			return query
		}
	}
	return nil
}

func (f *frontConnection) computeSilenceTimeout() time.Duration {
	return f.live.member.network.RoundInterval + frontSilenceMargin + f.minRoundTrip
}

func (f *frontConnection) scheduleCheck(round uint64, dueAt instant) {
	m := f.live.member
	f.minRound.Store(round - min(round, liverows.MaxRowAge+m.network.CountRoundsCeil(m.network.RoundTimeout)))
	f.maxRound.Store(round + m.network.CountRoundsCeil(f.computeSilenceTimeout()+maxOfferLead))
	m.shared.frontChecks.addItem(dueAt+frontCheckTick, f)
}

func checkFronts(fronts []*frontConnection) {
	for _, f := range fronts {
		f.checkFront()
	}
}

// checkFront runs about once in each silence timeout, until the connection is closed.
func (f *frontConnection) checkFront() {
	select {
	case <-f.socket.Closed():
		return
	default:
	}
	// As in connection.computeDeadline, a replica that answers other sessions of this process is slow, not paused.
	now, timeout := readMonotonic(), f.computeSilenceTimeout()
	deadline := min(instant(f.socket.replicaActivity.Load())+timeout, instant(f.socket.activity.Load())+max(timeout, ioTimeout/2))
	if now >= deadline {
		f.close(errUnresponsive)
		return
	}
	round := f.live.estimateRound()
	if keys := f.live.member.store.FindNewestDirectory(round); keys != nil && keys.BucketBits != f.bucketBits {
		f.close(errBucketChanged)
		return
	}
	if seeds := f.renewSeeds(round); len(seeds) > 0 {
		f.sendFrames(&hushpb.LiveClientFrame{Seeds: seeds})
	}
	if now >= f.failbackAt {
		f.failbackAt = now + f.live.member.shared.drawStandbyDelay()
		f.tryFailback()
	}
	f.scheduleCheck(round, deadline)
}

// waitForAnswers returns once no query awaits its answer, or after two round intervals. Every offer has a query, so that time is
// independent of the member's conversations. It polls, so that the next Hello does not follow the handling of an answer closely.
func (f *frontConnection) waitForAnswers(roundInterval time.Duration) {
	hasQuery := func() bool {
		f.stateMutex.Lock()
		defer f.stateMutex.Unlock()
		return len(f.queries) > 0
	}
	for deadline := time.Now().Add(2 * roundInterval); time.Now().Before(deadline); time.Sleep(roundInterval / 8) {
		if !hasQuery() {
			if time.Sleep(recordHandlingDelay); !hasQuery() {
				return
			}
		}
	}
}

func (f *frontConnection) closeForSuccessor(successor *connection) {
	f.stateMutex.Lock()
	defer f.stateMutex.Unlock()
	if f.isFinished || f.successor != nil {
		successor.close(errFailback)
		return
	}
	f.successor = successor
	f.close(errFailback)
}

func (f *frontConnection) takeSuccessor() *connection {
	f.stateMutex.Lock()
	defer f.stateMutex.Unlock()
	f.isFinished = true
	return f.successor
}
