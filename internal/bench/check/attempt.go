package check

import (
	"slices"
	"time"

	"hushmarket.example/hush/internal/bench/history"
)

const (
	// maxFragmentCount bounds what a damaged history can make the checker allocate.
	maxFragmentCount = 1024
	maxFragmentDelay = 24 * time.Hour
)

type fragment struct {
	attempts []*attempt
	// storedRound is 0 until an acknowledgement or a read gives it.
	storedRound uint64
	// laterRounds holds the other stored rounds, which only a rollback explains.
	laterRounds                    []uint64
	firstReceiptAt, acknowledgedAt time.Duration
}

func newFragment() *fragment { return &fragment{firstReceiptAt: never, acknowledgedAt: never} }

func (f *fragment) isAcknowledged() bool { return f.acknowledgedAt != never }

func (f *fragment) hasReceipt() bool { return f.firstReceiptAt != never }

// attempt is one write of a fragment.
type attempt struct {
	fragment              *fragment
	round                 uint64
	slotIndex             int
	hasReceipt, isRefused bool
}

type submissionKey struct {
	member int
	round  uint64
}

func (c *Checker) addFragmentEvent(message *message, event history.Event) {
	if event.Fragment < 0 || event.Fragment >= event.FragmentCount || event.FragmentCount > maxFragmentCount {
		c.addViolation("error", "message %d has fragment %d of %d", message.number, event.Fragment, event.FragmentCount)
		return
	}
	for len(message.fragments) < event.FragmentCount {
		message.fragments = append(message.fragments, newFragment())
	}
	fragment := message.fragments[event.Fragment]
	if event.Type == history.TypeStored {
		c.lastCommitAt = max(c.lastCommitAt, event.Time) // With low data, the entry omits most decisions.
		fragment.acknowledgedAt = min(fragment.acknowledgedAt, event.Time)
		c.setStoredRound(message, event.Fragment, event.Round)
		return
	}
	key, started := submissionKey{event.Member, event.Round}, &attempt{fragment: fragment, round: event.Round, slotIndex: event.SlotIndex}
	fragment.attempts, c.submissions[key] = append(fragment.attempts, started), append(c.submissions[key], started)
}

// isRenewal reports whether round may replace the stored round of fragment. Readers refuse a message whose fragments are
// over maxFragmentDelay apart, so its author writes the old ones again: after it has stored a fragment that is too late
// for them, or before it writes a head that would be.
func (c *Checker) isRenewal(message *message, renewed *fragment, round uint64) bool {
	delayRounds := uint64(maxFragmentDelay / c.roundInterval)
	if len(message.tags) > 0 || round <= renewed.storedRound+delayRounds {
		return false
	}
	isStale := func(old *fragment) bool {
		return slices.ContainsFunc(message.fragments, func(other *fragment) bool {
			return other != old && slices.Max(append([]uint64{other.storedRound}, other.laterRounds...)) > old.storedRound+delayRounds
		})
	}
	head := message.fragments[0]
	return isStale(renewed) || renewed != head && (head.storedRound == 0 || isStale(head))
}

func (c *Checker) setStoredRound(message *message, index int, round uint64) {
	fragment := message.fragments[index]
	if fragment.storedRound == 0 {
		fragment.storedRound = round
	}
	if c.isRenewal(message, fragment, round) {
		fragment.attempts = slices.DeleteFunc(fragment.attempts, func(a *attempt) bool { return a.round <= fragment.storedRound })
		fragment.storedRound = round
	}
	if round != fragment.storedRound && !slices.Contains(fragment.laterRounds, round) {
		fragment.laterRounds = append(fragment.laterRounds, round)
	}
	if round == 0 || len(fragment.laterRounds) > c.countRollbacks(message) {
		c.addViolation("second_copy", "fragment %d of message %d was stored in rounds %d and %d", index, message.number, fragment.storedRound, round)
	}
}

// addReceipt ignores a receipt that follows the outcome: the client filled its slots too late, and sent cover.
func (c *Checker) addReceipt(event history.Event) {
	for _, attempt := range c.submissions[submissionKey{event.Member, event.Round}] {
		if attempt.slotIndex < max(event.SlotCount, 1) { // The entry may have refused the later slots, which are a boost's.
			attempt.hasReceipt, attempt.fragment.firstReceiptAt = true, min(attempt.fragment.firstReceiptAt, event.Time)
		}
	}
}

func (c *Checker) addOutcome(event history.Event) {
	key := submissionKey{event.Member, event.Round}
	switch event.State {
	case "replied":
		c.getRound(event.Round).commitEvidence.addOccurrences(1, "member %d got replies", event.Member)
	case "aborted":
		c.getRound(event.Round).abortEvidence.addOccurrences(1, "member %d was told that it aborted", event.Member)
	case "refused":
		for _, attempt := range c.submissions[key] {
			if attempt.isRefused = true; attempt.hasReceipt {
				c.addViolation("false_refusal", "member %d has a receipt and a refusal for round %d", event.Member, event.Round)
			}
		}
	}
	delete(c.submissions, key)
}

// checkAttempts requires that a fragment was stored by one of its attempts, in a committed round, and
// that no earlier round with a receipt for it committed. A mailbox that stored a retry as a second
// copy breaks the last condition too, even though the recipient's client would hide that copy.
func (c *Checker) checkAttempts(message *message, index int) {
	fragment := message.fragments[index]
	if fragment.storedRound == 0 {
		return
	}
	c.getRound(fragment.storedRound).commitEvidence.addOccurrences(1, "it stored fragment %d of message %d", index, message.number)
	var storing *attempt
	for _, attempt := range fragment.attempts {
		if attempt.round == fragment.storedRound {
			storing = attempt
		} else if attempt.round < fragment.storedRound && attempt.hasReceipt {
			c.getRound(attempt.round).abortEvidence.addOccurrences(1, "fragment %d of message %d has a receipt for it, and was stored in round %d", index, message.number, fragment.storedRound)
		}
	}
	if storing == nil {
		c.addViolation("wrong_round", "fragment %d of message %d was stored in round %d, to which it was not submitted", index, message.number, fragment.storedRound)
	} else if storing.isRefused && !storing.hasReceipt {
		c.addViolation("false_refusal", "fragment %d of message %d was stored in round %d, which refused it", index, message.number, fragment.storedRound)
	}
}

// checkFailure requires that some fragment of a failed message had no receipt for a committed round.
func (c *Checker) checkFailure(message *message) {
	for _, fragment := range message.fragments {
		if !fragment.isAcknowledged() && !slices.ContainsFunc(fragment.attempts, func(a *attempt) bool { return a.hasReceipt && c.getRound(a.round).isCommitted }) {
			return
		}
	}
	c.addViolation("false_failure", "message %d failed, but each fragment was acknowledged or has a receipt for a committed round", message.number)
}
