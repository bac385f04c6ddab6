// Package session is the lower half of a member's client. It joins a network, keeps a connection to
// the member's entry shard, submits the slots of every round and verifies what comes back. It knows
// nothing about conversations: a [Handler] supplies the real slots.
//
// A session promises that:
//
//   - The number of slots in a round, and the time at which they are sent, do not depend on what the
//     Handler returns, on how long it takes, or on the content of any reply (I10).
//   - The Handler sees only receipts, decisions, indexes and directories with valid signatures, and
//     is told of every gap in an index.
//   - The local wall clock is never used.
//
// Run keeps a connection (connect.go) and a standby (standby.go). Frames are read (receive.go) and
// slots are sent (drafter.go) on goroutines that all sessions of a process share. The Handler runs on
// other goroutines, where it may block (dispatcher.go).
package session

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
)

// Config describes a session.
type Config struct {
	Shared     *Shared
	Membership Membership
	MemberKey  ed25519.PrivateKey
	Handler    Handler
	// BucketValue is the member's 32-bit value. Only its top bucket_bits bits leave the session.
	BucketValue uint32
	// NextIndexRound is the first round whose hints the member has not processed.
	NextIndexRound uint64
	// LastFilledRound is the last round for which an earlier session's FillSlots returned slots.
	LastFilledRound uint64
	// IsBackground is the initial mode.
	IsBackground bool
	// CatchUpCredit is the last result of an earlier session's GetCatchUpCredit.
	CatchUpCredit int
	// TimesDecisions asks the entry for each round's index without delay, so that a benchmark sees when each round is decided.
	TimesDecisions bool
}

// Session is one member's connection. Its methods, except Run, do not block, and all are safe for
// concurrent use.
//
// It only assembles its parts. Each part owns its state, and refers only to parts that are declared above it.
type Session struct {
	member     member
	dispatcher dispatcher

	// mutex guards the state of the parts below. It is never held during blocking I/O or a Handler call. Under it, a
	// goroutine may take the mutex of the dispatcher, a connection, a batcher or Shared, and never the reverse.
	mutex       sync.Mutex
	status      statusTracker
	clock       entryClock
	schedule    schedule
	timing      timing
	reads       readTable
	submissions submissionTable
	feed        roundFeed
	uplink      uplink
	standby     standbyKeeper
	drafter     drafter
	receiver    receiver
	connector   connector

	// These have their own locks.
	uploader  uploader
	downloads downloadTable
}

// New validates config. It does no I/O.
func New(config Config) (*Session, error) {
	if config.Shared == nil || config.Handler == nil || len(config.MemberKey) != ed25519.PrivateKeySize {
		return nil, errors.New("session: Shared, Handler and MemberKey are required")
	}
	store, certificate, err := config.Membership.loadDocuments(config.Shared)
	if err != nil {
		return nil, err
	}
	s := &Session{
		member: member{
			shared: config.Shared, store: store, network: store.Network, certificate: certificate, bucketValue: config.BucketValue,
			timesDecisions: config.TimesDecisions,
			privateKey:     config.MemberKey, publicKey: [32]byte(config.MemberKey.Public().(ed25519.PublicKey)), homeIndex: rand.Int(),
		},
		dispatcher: dispatcher{workers: config.Shared.handlerWorkers},
		schedule:   newSchedule(store.Network.Schedule, store.Network.RoundInterval, config.IsBackground),
		timing:     newTiming(store.Network.RoundInterval, &config.Shared.fillDuration),
	}
	s.schedule.catchUp.pageCount = config.CatchUpCredit
	s.dispatcher.handler = downloadHandler{config.Handler, &s.downloads}
	s.uploader = newUploader(&s.member, &s.connector)
	s.status = statusTracker{dispatcher: &s.dispatcher}
	s.reads = readTable{dispatcher: &s.dispatcher, schedule: &s.schedule}
	s.submissions = submissionTable{member: &s.member, dispatcher: &s.dispatcher, clock: &s.clock, timing: &s.timing, reads: &s.reads}
	s.feed = roundFeed{
		member: &s.member, dispatcher: &s.dispatcher, status: &s.status, schedule: &s.schedule,
		nextIndexRound: max(config.NextIndexRound, config.Membership.JoinRound, 1),
	}
	s.feed.nextBroadcastRound = s.feed.nextIndexRound
	s.uplink = uplink{
		member: &s.member, status: &s.status, clock: &s.clock, schedule: &s.schedule, timing: &s.timing,
		submissions: &s.submissions, feed: &s.feed, suspicionTimeout: delayEstimate{Value: minSuspicionTimeout},
	}
	s.standby = standbyKeeper{mutex: &s.mutex, member: &s.member, schedule: &s.schedule, uplink: &s.uplink}
	s.drafter = drafter{
		mutex: &s.mutex, member: &s.member, dispatcher: &s.dispatcher, status: &s.status, clock: &s.clock, schedule: &s.schedule,
		timing: &s.timing, submissions: &s.submissions, feed: &s.feed, uplink: &s.uplink, lastFilledRound: config.LastFilledRound,
	}
	s.receiver = receiver{
		mutex: &s.mutex, member: &s.member, dispatcher: &s.dispatcher, status: &s.status, clock: &s.clock, schedule: &s.schedule,
		submissions: &s.submissions, feed: &s.feed, uplink: &s.uplink, drafter: &s.drafter, membership: config.Membership,
	}
	s.connector = connector{
		mutex: &s.mutex, member: &s.member, dispatcher: &s.dispatcher, status: &s.status, clock: &s.clock,
		uplink: &s.uplink, standby: &s.standby, receiver: &s.receiver,
	}
	return s, nil
}

// Run connects and reconnects until ctx ends or the Handler fails, and returns the cause. No Handler
// call outlives it. Unless the Handler failed, it may be called again after it returns.
func (s *Session) Run(ctx context.Context) error {
	// With one thread, a send would wait up to 20 ms for the runtime to preempt a handler, and so show that it had work (I10).
	if runtime.GOMAXPROCS(0) == 1 {
		runtime.GOMAXPROCS(2)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.mutex.Lock()
	s.drafter.isRunning, s.dispatcher.cancelRun, s.standby.modeChangedAt = true, cancel, readMonotonic()
	s.status.setState(StateConnecting, "")
	s.mutex.Unlock()
	s.connector.maintainConnections(ctx)

	s.mutex.Lock()
	s.drafter.isRunning, s.uplink.connection = false, nil
	s.drafter.discardDraft()
	s.submissions.finishSubmissions(OutcomeUnknown, func(uint64) bool { return true })
	s.reads.finishReads(OutcomeUnknown, func(uint64) bool { return true })
	s.status.setState(StateOffline, "")
	s.mutex.Unlock()
	return cmp.Or(s.dispatcher.drainCalls(), ctx.Err())
}

// Store returns the network and its directories. It works offline too.
func (s *Session) Store() *directory.Store { return s.member.store }

// Status returns the current status.
func (s *Session) Status() Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.status.current
}

// Now returns the entry's time, and false if it has no sample since the last sleep, or is ahead of the signed rounds.
func (s *Session) Now() (time.Time, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now := s.clock.estimateTime(readMonotonic()); s.clock.isCurrent(readWallSkew()) && !now.After(s.feed.findMaxPlausibleTime()) {
		return now, true
	}
	return time.Time{}, false
}

// SetBackground selects the background or the foreground schedule, from the next round on.
func (s *Session) SetBackground(isBackground bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.schedule.isBackground != isBackground {
		s.standby.modeChangedAt, s.schedule.hasRamp = readMonotonic(), false
	}
	if s.schedule.isBackground = isBackground; s.uplink.connection != nil {
		s.uplink.connection.subscriptionEpoch = 0
	}
}

// SetLowData selects whether the foreground schedule is one frame a second, on one connection, from the next round on.
func (s *Session) SetLowData(isLowData bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.schedule.isLowData = isLowData
}

// Boost uses Schedule.SlotLimit for duration, or until the slot budget is spent, and returns the shorter
// of the two. Only a user's request may cause it (I10).
func (s *Session) Boost(duration time.Duration) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.schedule.boostEnd = readMonotonic() + duration
	extraCount := s.schedule.SlotLimit - s.schedule.ForegroundSlots
	if extraCount == 0 || s.drafter.lastScheduledRound == 0 {
		return duration
	}
	budgetCount := max(s.schedule.CountBudgetSlots(s.schedule.budget, s.drafter.lastScheduledRound)-s.schedule.SlotLimit, 0)
	return min(duration, time.Duration(budgetCount/extraCount)*s.member.network.RoundInterval)
}

// SetAbsence makes the next catch-up at least as large as that after absence. A load generator's runs are too short for real ones.
func (s *Session) SetAbsence(absence time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.schedule.minAbsence = absence
}

// Traffic returns the totals since New.
func (s *Session) Traffic() Traffic {
	return Traffic{SentBytes: s.member.traffic.sentBytes.Load(), ReceivedBytes: s.member.traffic.receivedBytes.Load()}
}

// GetNextIndexRound returns the first round that the session's next IndexRequest would ask for.
func (s *Session) GetNextIndexRound() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.feed.nextIndexRound
}

// GetCatchUpCredit returns the pages that remain of the catch-up, for Config.CatchUpCredit of the member's next session.
func (s *Session) GetCatchUpCredit() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.schedule.catchUp.pageCount
}
