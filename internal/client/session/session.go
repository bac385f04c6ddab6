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
// slots are sent (draft.go) on goroutines that all sessions of a process share. The Handler runs on
// other goroutines, where it may block (dispatcher.go).
package session

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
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
}

// Session is one member's connection. Its methods, except Run, do not block, and all are safe for
// concurrent use.
type Session struct {
	config      Config
	store       *directory.Store
	network     *directory.Network
	memberKey   [32]byte
	certificate *hushpb.Signed
	traffic     trafficCounter
	dispatcher  dispatcher
	// homeIndex, modulo the number of the shard's replicas, selects the one that the session prefers.
	homeIndex int
	// attached is broadcast when a dial has set connection.
	attached notify.Signal

	// mutex guards the fields below. It is never held during blocking I/O or a Handler call.
	mutex     sync.Mutex
	isRunning bool
	status    Status
	// connection is nil until a Welcome, and again after a failure.
	connection *connection
	// standby is nil while connection is. standbyTimer calls refreshStandby for it.
	standby      *connection
	standbyTimer *time.Timer
	// modeChangedAt is when Run started, or SetBackground last had an effect.
	modeChangedAt instant
	clock         entryClock
	schedule      schedule
	timing        timing
	// suspicionTimeout is at least minSuspicionTimeout.
	suspicionTimeout delayEstimate
	// draft is not nil while the session is online.
	draft *draft
	// pending holds the submissions without an outcome, ascending by round.
	pending []*submission
	// spareSubmission is nil or has had its outcome. The next draft reuses its memory.
	spareSubmission    *submission
	lastScheduledRound uint64
	// lastFilledRound never decreases, even if the entry's clock does: a seed that was used twice in
	// one round would repeat its tag, and so show the entry that the slot is real.
	lastFilledRound  uint64
	lastDecidedRound uint64
	// firstUncommittedRound is 0, or the oldest round submitted since the last call of recordCommit.
	firstUncommittedRound uint64
	// nextIndexRound and nextBroadcastRound are the first rounds not yet given to the Handler.
	nextIndexRound, nextBroadcastRound uint64
	// publicState is the Membership.PublicState that the Handler holds.
	publicState []byte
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
	session := &Session{
		config:           config,
		store:            store,
		network:          store.Network,
		memberKey:        [32]byte(config.MemberKey.Public().(ed25519.PublicKey)),
		certificate:      certificate,
		dispatcher:       dispatcher{workers: config.Shared.handlerWorkers},
		homeIndex:        rand.Int(),
		schedule:         newSchedule(store.Network.Schedule, config.IsBackground),
		timing:           newTiming(store.Network.RoundInterval, &config.Shared.fillDuration),
		suspicionTimeout: delayEstimate{Value: minSuspicionTimeout},
		lastFilledRound:  config.LastFilledRound,
		nextIndexRound:   max(config.NextIndexRound, config.Membership.JoinRound, 1),
		publicState:      config.Membership.PublicState,
	}
	session.config.Membership.PublicState, session.schedule.credit.slotCount = nil, config.CatchUpCredit
	return session, nil
}

// Run connects and reconnects until ctx ends or the Handler fails, and returns the cause. No Handler
// call outlives it. Unless the Handler failed, it may be called again after it returns.
func (s *Session) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.mutex.Lock()
	s.isRunning, s.dispatcher.cancelRun, s.modeChangedAt = true, cancel, readMonotonic()
	s.mutex.Unlock()
	s.setState(StateConnecting, "")
	s.maintainConnections(ctx)

	s.mutex.Lock()
	s.isRunning, s.connection = false, nil
	s.discardDraft()
	s.finishSubmissions(OutcomeUnknown, func(uint64) bool { return true })
	s.mutex.Unlock()
	s.setState(StateOffline, "")
	return cmp.Or(s.dispatcher.drainCalls(), ctx.Err())
}

// Store returns the network and its directories. It works offline too.
func (s *Session) Store() *directory.Store { return s.store }

// Status returns the current status.
func (s *Session) Status() Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.status
}

// Now returns the entry's time, and false if the session has never connected.
func (s *Session) Now() (time.Time, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.clock.isKnown {
		return time.Time{}, false
	}
	return s.clock.estimateTime(readMonotonic()), true
}

// SetBackground selects the background or the foreground schedule, from the next round on.
func (s *Session) SetBackground(isBackground bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.schedule.isBackground != isBackground {
		s.modeChangedAt = readMonotonic()
	}
	if s.schedule.isBackground = isBackground; s.connection != nil {
		s.connection.subscriptionEpoch = 0
	}
}

// SetLowData selects whether time offline earns only the slots that the member would have used online.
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
	if extraCount == 0 || s.lastScheduledRound == 0 {
		return duration
	}
	budgetCount := max(s.schedule.CountBudgetSlots(s.schedule.budget, s.lastScheduledRound)-s.schedule.SlotLimit, 0)
	return min(duration, time.Duration(budgetCount/extraCount)*s.network.RoundInterval)
}

// Traffic returns the totals since New.
func (s *Session) Traffic() Traffic {
	return Traffic{SentBytes: s.traffic.sentBytes.Load(), ReceivedBytes: s.traffic.receivedBytes.Load()}
}

// setState enters a state other than StateOnline.
func (s *Session) setState(state State, cause string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.firstUncommittedRound = 0
	s.updateStatus(func(status *Status) {
		status.State, status.Cause, status.IsCatchingUp, status.IsStalled = state, cause, false, false
	})
}

// updateStatus applies change and tells the Handler if it had an effect. The caller holds mutex.
func (s *Session) updateStatus(change func(*Status)) {
	previous := s.status
	change(&s.status)
	if status := s.status; status != previous {
		s.dispatcher.enqueueCall(func() error { return s.config.Handler.HandleStatus(status) })
	}
}
