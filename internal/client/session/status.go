package session

import (
	"cmp"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
)

// stallTimeout is how long after a submission's round no round may commit before Status.IsStalled is set.
const stallTimeout = 5 * time.Second

// statusTracker holds the Status, tells the Handler of each change, and detects stalls. Its callers hold the session's mutex.
type statusTracker struct {
	dispatcher *dispatcher

	current Status
	sync    syncTracker
	// firstUncommittedRound is 0, or the oldest round submitted since the last call of recordCommit.
	firstUncommittedRound uint64
	lastCommittedRound    uint64
}

func (t *statusTracker) isOnline() bool { return t.current.State == StateOnline }

// updateStatus applies change and tells the Handler if it had an effect.
func (t *statusTracker) updateStatus(change func(*Status)) {
	previous := t.current
	change(&t.current)
	if status := t.current; status != previous {
		t.dispatcher.enqueueCall(func() error { return t.dispatcher.handler.HandleStatus(status) })
	}
}

// setState enters a state other than StateOnline.
func (t *statusTracker) setState(state State, cause string) {
	t.firstUncommittedRound = 0
	t.updateStatus(func(status *Status) {
		status.State, status.Cause, status.IsCatchingUp, status.IsStalled = state, cause, false, false
	})
}

func (t *statusTracker) recordSubmission(round uint64) {
	t.firstUncommittedRound = cmp.Or(t.firstUncommittedRound, round)
}

// recordCommit takes a round that a signed decision or index shows as committed.
func (t *statusTracker) recordCommit(round uint64) {
	if t.lastCommittedRound = max(t.lastCommittedRound, round); round < t.firstUncommittedRound {
		return
	}
	if t.firstUncommittedRound = 0; t.current.IsStalled {
		t.updateStatus(func(status *Status) { status.IsStalled = false })
	}
}

// recordStall takes the entry's notice that no round has committed from firstRound on.
func (t *statusTracker) recordStall(firstRound uint64) {
	if t.isOnline() {
		t.firstUncommittedRound = max(firstRound, t.lastCommittedRound+1)
		t.updateStatus(func(status *Status) { status.IsStalled = true })
	}
}

// checkStall runs at the send time of each round, whether or not that round has slots.
func (t *statusTracker) checkStall(network *directory.Network, round uint64) {
	timeoutRounds := max(network.CountRoundsCeil(stallTimeout), DeadlineRounds)
	if t.firstUncommittedRound != 0 && t.firstUncommittedRound+timeoutRounds <= round && t.isOnline() && !t.current.IsStalled {
		t.updateStatus(func(status *Status) { status.IsStalled = true })
	}
}
