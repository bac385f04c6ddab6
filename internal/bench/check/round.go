package check

import (
	"maps"
	"math"
	"slices"
	"time"

	"hushmarket.example/hush/internal/bench/history"
)

const (
	// maxUndecidedRounds is the promised number. It is not imported, so that a change to the system's shows.
	maxUndecidedRounds = 3
	// propagationTimeout is how long an entry replica may keep serving without its peers' decisions.
	propagationTimeout = 3 * time.Second
)

// round collects what all members learned of one round.
type round struct {
	// The first three fields come from a signed decision.
	isDecided, isCommitted bool
	previousRound          uint64
	// commitEvidence holds the observations that are wrong unless the round committed, and
	// abortEvidence those that are wrong if it did.
	commitEvidence, abortEvidence Violation
}

func (c *Checker) getRound(number uint64) *round {
	if c.rounds[number] == nil {
		c.rounds[number] = new(round)
	}
	return c.rounds[number]
}

func (c *Checker) addDecision(event history.Event) {
	if event.IsCommitted {
		c.lastCommitAt = event.Time
	}
	round := c.getRound(event.Round)
	if !round.isDecided {
		round.isDecided, round.isCommitted, round.previousRound = true, event.IsCommitted, event.PreviousRound
	} else if (round.isCommitted != event.IsCommitted || round.previousRound != event.PreviousRound) && !c.isRoundErased(event.Round) {
		c.addViolation("conflicting_decisions", "round %d has two different signed decisions", event.Round)
	}
}

// finishRounds requires that the decisions form one chain, and that each round was all or nothing.
func (c *Checker) finishRounds() {
	// successor is the nearest later round with a decision. It says that no round above lastOpened precedes it.
	successor, lastOpened := uint64(0), uint64(math.MaxUint64)
	for _, number := range slices.Backward(slices.Sorted(maps.Keys(c.rounds))) {
		if c.isRoundErased(number) {
			continue
		}
		round := c.rounds[number]
		wasSkipped, commit, abort := number > lastOpened, round.commitEvidence, round.abortEvidence
		if round.isDecided {
			if wasSkipped {
				c.addViolation("conflicting_decisions", "round %d has a decision, but that of round %d follows round %d", number, successor, lastOpened)
			}
			successor, lastOpened = number, round.previousRound
		}
		switch {
		case round.isCommitted:
			c.addViolations("partial_round", abort.Count, "round %d committed, but %s", number, abort.Example)
		case round.isDecided || wasSkipped:
			c.addViolations("partial_round", commit.Count, "round %d did not commit, but %s", number, commit.Example)
		default:
			c.addViolations("partial_round", min(commit.Count, abort.Count), "round %d: %s, but %s", number, commit.Example, abort.Example)
		}
	}
	for _, message := range c.failedMessages {
		c.checkFailure(message)
	}
}

// timeline follows the rounds that one process knows to be opened, and does not know to be decided.
type timeline struct {
	decidedRound uint64
	// firstReceipts is ascending by round, and above decidedRound.
	firstReceipts []history.Event
}

func (t *timeline) markDecided(round uint64) {
	t.decidedRound = max(t.decidedRound, round)
	t.firstReceipts = slices.DeleteFunc(t.firstReceipts, func(receipt history.Event) bool { return receipt.Round <= round })
}

// checkUndecidedRounds requires that a round is decided before the third round after it opens. Members
// see a decision after a delay, so only receipts that continue for propagationTimeout prove otherwise.
func (c *Checker) checkUndecidedRounds(receipt history.Event) {
	receipts := c.timeline.firstReceipts
	if receipt.Round <= c.timeline.decidedRound || len(receipts) > 0 && receipt.Round <= receipts[len(receipts)-1].Round {
		return
	}
	if len(receipts) > maxUndecidedRounds && !c.isRoundErased(receipts[0].Round) && receipt.Time-receipts[maxUndecidedRounds].Time > propagationTimeout {
		c.addViolation("late_decision", "round %d was undecided after %d later rounds had opened", receipts[0].Round, len(receipts))
	}
	c.timeline.firstReceipts = append(c.timeline.firstReceipts, receipt)
}
