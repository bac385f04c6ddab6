// Package liverows tracks the rows of live reads that belong to one member: it matches the hints of offers
// (match.go), chooses the rows of each query (select.go), opens the answers (answer.go), and tells which
// records the mix need not read (coverage.go). docs/live-reads.md describes the protocol.
//
// The package does no I/O and reads no clock. Only a row's signature is trusted: a front that lies about anything
// else can delay a record by a few rounds, after which the mix reads it.
package liverows

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/onion"
)

// MaxRowAge is the number of rounds for which a row is accepted.
const MaxRowAge = 64

// Local tuning choices. journal/live-reads-client.md has the reasons.
const (
	// answerTimeoutRounds is the number of rounds after which an unanswered row is selected again.
	answerTimeoutRounds = 2
	// graceRounds is how far the decided rounds may be past a row's first query, or past the newest answer,
	// before the mix takes over.
	graceRounds = 3
	// maxQueueLength is the number of rows that wait for a slot before the mix shares the work.
	maxQueueLength = live.SlotCount
	// maxChannelQueueLength is the number of one channel's waiting rows above which it has a backlog.
	maxChannelQueueLength = 4 * live.SlotCount
)

// A Channel is a sequence of mailboxes, of which one is written in each round. Its dynamic type must be comparable.
type Channel interface {
	// FindMailbox must be a pure function, and take no lock.
	FindMailbox(round uint64) Mailbox
}

// Mailbox is the address to which a Channel's records go from FirstRound to LastRound.
type Mailbox struct {
	Address               [onion.AddressSize]byte
	FirstRound, LastRound uint64
}

// Tracker follows a member's channels across connections. It is safe for concurrent use.
type Tracker struct {
	store *directory.Store
	// answeredRound is the newest round whose answer was not empty, whatever its slots held.
	answeredRound atomic.Uint64
	// outcomeRound is the newest round that has an outcome.
	outcomeRound atomic.Uint64
	cadence      cadence

	// mutex is never held during a signature check or a callback, other than Channel.FindMailbox.
	mutex sync.Mutex
	// watches holds values, so that an idle round reads adjacent memory.
	watches []watch
	// queues holds the queue of each watch that has one.
	queues []*queue
	// turnCount numbers the slots that have been given to queues.
	turnCount uint64
	isOpening bool
	// outcomes is indexed by round modulo its length.
	outcomes [MaxRowAge]outcome
}

type watch struct {
	channel     Channel
	isBroadcast bool
	// hintKey is that of the mailbox of the rounds from firstRound to lastRound.
	hintKey               live.HintKey
	firstRound, lastRound uint64
	// matchedRound is the round of the newest segment that was searched, or 0. The rows before resumeRound are ignored.
	matchedRound, resumeRound uint64
	// queue is nil while the channel has no row.
	queue *queue
}

// queue holds one channel's rows, ascending by round and ordinal. Finished rows stay while they are
// in the window, so that they are not matched again, and so that the others can be numbered.
type queue struct {
	channel     Channel
	isBroadcast bool
	rows        []*row
	lastTurn    uint64
}

type rowState uint8

const (
	rowQueued rowState = iota
	rowQueried
	// rowAnswered waits for its round's key.
	rowAnswered
	rowOpening
	rowFinished
)

type row struct {
	round, directorySerial uint64
	ordinal                int
	hint                   uint32
	state                  rowState
	// These are 0 until the row is first selected.
	firstQueryRound, lastQueryRound uint64
	offerTime                       time.Time
	// answer is set in rowAnswered.
	answer *answer
}

type outcome struct {
	round       uint64
	isCommitted bool
	key         live.RoundKey
}

// NewTracker returns a Tracker without channels.
func NewTracker(store *directory.Store) *Tracker { return &Tracker{store: store} }

// AddChannel makes the next offer search its whole window for the channel's rows.
func (t *Tracker) AddChannel(channel Channel, isBroadcast bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.watches = append(t.watches, watch{channel: channel, isBroadcast: isBroadcast, firstRound: 1})
}

// RemoveChannel discards the channel's rows. A call of OpenRows in progress may still return some.
func (t *Tracker) RemoveChannel(channel Channel) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.watches = slices.DeleteFunc(t.watches, func(w watch) bool { return w.channel == channel })
	t.queues = slices.DeleteFunc(t.queues, func(q *queue) bool { return q.channel == channel })
}

// PauseChannel gives no slot to the channel's rows of the rounds before resumeRound.
func (t *Tracker) PauseChannel(channel Channel, resumeRound uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if w := t.findWatch(channel); w != nil {
		if w.resumeRound = resumeRound; w.queue != nil {
			w.queue.rows = slices.DeleteFunc(w.queue.rows, func(r *row) bool { return r.round < resumeRound })
		}
	}
}

// IsHealthy reports whether answers keep pace with decidedRound, the newest round that a signed index covers.
// An offer without a query needs no answer. The result does not depend on the member's channels.
func (t *Tracker) IsHealthy(decidedRound uint64) bool {
	answeredRound := t.answeredRound.Load()
	return answeredRound != 0 && max(answeredRound, t.cadence.skippedRound.Load())+graceRounds >= decidedRound
}

// IsWorking is IsHealthy, and also requires the outcomes, without whose keys no row opens, to keep pace.
func (t *Tracker) IsWorking(decidedRound uint64) bool {
	return t.IsHealthy(decidedRound) && t.outcomeRound.Load()+graceRounds >= decidedRound
}

func (t *Tracker) findWatch(channel Channel) *watch {
	for index := range t.watches {
		if t.watches[index].channel == channel {
			return &t.watches[index]
		}
	}
	return nil
}

// findOutcome returns nil if the round is not known to be decided.
func (t *Tracker) findOutcome(round uint64) *outcome {
	if held := &t.outcomes[round%MaxRowAge]; held.round == round {
		return held
	}
	return nil
}
