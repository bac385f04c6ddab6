package check

import (
	"math"
	"slices"
	"time"

	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/workload"
)

// never is the time of something that has not happened.
const never = time.Duration(math.MaxInt64)

const actionStageCount = 4

// lossNotices are the kinds of notice that tell a member of lost messages.
var lossNotices = []string{"missed_messages", "undecryptable", "restored", "outdated", "rollback", "resynchronized", "group_diverged"}

// action has the time of each history.Stage.
type action struct {
	kind                                        workload.ActionKind
	peer, group                                 int
	startedAt, appliedAt, undoingAt, finishedAt time.Duration
}

// rollback is a return of every server to an earlier state. It erases the rounds from firstRound to lastRound.
type rollback struct {
	firstRound, lastRound uint64
	startedAt, finishedAt time.Duration
}

func (c *Checker) addAction(event history.Event) {
	member := c.getMember(event.Member)
	if event.State == history.StageStarted {
		member.actions = append(member.actions, action{workload.ActionKind(event.Kind), event.Peer, event.Group, event.Time, never, never, never})
	}
	if len(member.actions) == 0 {
		c.addViolation("error", "member %d has the stage %q of an action that never started", event.Member, event.State)
		return
	}
	switch current := &member.actions[len(member.actions)-1]; event.State {
	case history.StageApplied:
		current.appliedAt = event.Time
	case history.StageUndoing:
		current.undoingAt = event.Time
	case history.StageFinished:
		current.finishedAt = event.Time
	}
}

// addRollbackEvent counts the rounds that were undecided when the servers were copied among the erased ones.
func (c *Checker) addRollbackEvent(event history.Event) {
	if event.Type == history.TypeFault {
		c.rollbacks = append(c.rollbacks, rollback{event.Round - min(event.Round, maxUndecidedRounds+1), math.MaxUint64, event.Time, never})
	} else if len(c.rollbacks) > 0 {
		current := &c.rollbacks[len(c.rollbacks)-1]
		current.lastRound, current.finishedAt = event.Round+1, event.Time
	}
}

func (r rollback) containsRound(round uint64) bool {
	return round != 0 && r.firstRound <= round && round <= r.lastRound
}

func (c *Checker) isRoundErased(round uint64) bool {
	return slices.ContainsFunc(c.rollbacks, func(r rollback) bool { return r.containsRound(round) })
}

// mayHaveErased reports whether the rollback covers a round that is known to have stored a fragment of the message.
func (r rollback) mayHaveErased(message *message) bool {
	return slices.ContainsFunc(message.fragments, func(f *fragment) bool {
		return r.containsRound(f.storedRound) || slices.ContainsFunc(f.laterRounds, r.containsRound)
	})
}

// countRollbacks returns the number of rollbacks that may have erased a copy of the message. Each explains one more copy.
func (c *Checker) countRollbacks(message *message) (count int) {
	for _, r := range c.rollbacks {
		if r.mayHaveErased(message) {
			count++
		}
	}
	return count
}

func (c *Checker) isRolledBack(message *message) bool { return c.countRollbacks(message) > 0 }

// addNotice requires a cause for a notice of loss. A run is too short for a message to expire.
func (c *Checker) addNotice(event history.Event) {
	if !slices.Contains(lossNotices, event.Kind) {
		return
	}
	isRestore := func(a action) bool { return a.kind.IsRestore() }
	member := c.getMember(event.Member)
	member.notices = append(member.notices, event)
	if len(c.rollbacks) == 0 && !slices.ContainsFunc(member.actions, isRestore) && !slices.ContainsFunc(c.getMember(event.Peer).actions, isRestore) {
		c.addViolation("false_warning", "member %d has the notice %q, but no profile or server lost data", event.Member, event.Kind)
	}
}

// findSeparation returns an action of member that separated it from the conversation while the message was on its way.
// peer is the message's author, or the recipient of a direct message if member is the author.
func (c *Checker) findSeparation(message *message, member, peer int) *action {
	for _, a := range c.getMember(member).actions {
		isAffected, endedAt := a.kind == workload.ActionBlock && a.peer == peer, a.finishedAt
		if a.kind == workload.ActionDeleteChat {
			isAffected, endedAt = a.peer == peer && message.group == 0, a.appliedAt
		} else if a.kind.IsRosterChange() {
			isAffected = a.group == message.group
		}
		if isAffected && message.sentAt <= endedAt && message.finishedAt >= a.startedAt {
			return &a
		}
	}
	return nil
}

// isForbidden reports whether the message was both sent and delivered while recipient blocked its author, or was outside its group.
func (c *Checker) isForbidden(message *message, recipient int) bool {
	a := c.findSeparation(message, recipient, message.sender)
	return a != nil && a.kind != workload.ActionDeleteChat && a.appliedAt < message.sentAt && message.finishedAt < a.undoingAt
}

// wasRestored reports whether member's profile, after at, returned to a copy that may precede at.
func (c *Checker) wasRestored(member int, at time.Duration) bool {
	return slices.ContainsFunc(c.getMember(member).actions, func(a action) bool {
		return a.kind.IsRestore() && a.undoingAt != never && a.startedAt <= at && at <= a.finishedAt
	})
}

// isRewriteImpossible reports whether, after the send, the author gave up the message or its right to write it again.
func (c *Checker) isRewriteImpossible(message *message, recipient int) bool {
	return slices.ContainsFunc(c.getMember(message.sender).actions, func(a action) bool {
		isSameConversation := a.group == message.group && (a.group != 0 || a.peer == recipient)
		return message.sentAt <= a.finishedAt && (a.kind.IsRestore() || isSameConversation)
	})
}

// findRestore returns the first restore of member whose copy may lack the message, or its keys.
func (c *Checker) findRestore(message *message, member int) *action {
	for _, a := range c.getMember(member).actions {
		// Sync precedes the copy, so that has every message that was delivered before the action.
		if a.kind.IsRestore() && message.sentAt <= a.finishedAt && message.finishedAt >= a.startedAt {
			return &a
		}
	}
	return nil
}

// isLossAnnounced reports whether the message was lost, its author cannot write it again, and a later notice told of it. The
// notice of a recipient's restore must be the recipient's, and that of a rollback may be the author's.
func (c *Checker) isLossAnnounced(message *message, recipient int) bool {
	wasTold := func(member, peer int, lostAt time.Duration) bool {
		return slices.ContainsFunc(c.getMember(member).notices, func(notice history.Event) bool {
			isGeneral, isSameConversation := notice.Group == 0 && notice.Peer == 0, notice.Group == message.group && (notice.Group != 0 || notice.Peer == peer)
			return notice.Time >= max(lostAt, message.sentAt) && (isGeneral || isSameConversation)
		})
	}
	if !c.isRewriteImpossible(message, recipient) {
		return false
	}
	if restore := c.findRestore(message, recipient); restore != nil && wasTold(recipient, message.sender, restore.undoingAt) {
		return true
	}
	return slices.ContainsFunc(c.rollbacks, func(r rollback) bool {
		return r.mayHaveErased(message) && (wasTold(recipient, message.sender, r.startedAt) || wasTold(message.sender, recipient, r.startedAt))
	})
}
