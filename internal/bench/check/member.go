package check

import (
	"slices"
	"time"

	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/workload"
)

const (
	// stallTimeout is how long a client may claim to be delivering while no round commits.
	stallTimeout = 15 * time.Second
	// reopenTimeout is how long a restarted client may take to open its profile.
	reopenTimeout = 10 * time.Second
)

// memberState is what one member has done and been shown, apart from single messages.
type memberState struct {
	fingerprint  string
	status       history.Event
	restartTimes []time.Duration
	actions      []action
	// notices holds those that tell of lost messages.
	notices []history.Event
	// caughtUpThrough is the time before which the client claims to have shown every delivered message.
	caughtUpThrough time.Duration
	// queuedCount is the number of messages that the member's client has accepted.
	queuedCount int
}

func (c *Checker) getMember(number int) *memberState {
	if c.members[number] == nil {
		c.members[number] = new(memberState)
	}
	return c.members[number]
}

// checkStatus requires that a member who sends during an outage is not told that all is well.
func (c *Checker) checkStatus(send history.Event) {
	status, stallStart := c.getMember(send.Member).status, c.lastCommitAt
	if c.load.Members.IsLowData && c.load.Flood.Members == 0 {
		// Such members learn only the decisions of their own writes, so a time without a send shows no outage.
		if c.firstUnansweredSendAt <= c.lastCommitAt {
			c.firstUnansweredSendAt = send.Time
		}
		stallStart = max(stallStart, c.firstUnansweredSendAt)
	}
	if stalledTime := send.Time - max(stallStart, status.Time); status.State == "online" && !status.IsStalled && stalledTime > stallTimeout {
		c.addViolation("false_online", "member %d is online and not stalled, but no round has committed for %v", send.Member, stalledTime.Round(time.Second))
	}
}

// checkDeadline requires that each fragment is acknowledged within three rounds of its first receipt, or that its
// author has been told otherwise by then. A receipt precedes its round's close by up to one round.
func (c *Checker) checkDeadline(message *message) {
	for index, fragment := range message.fragments {
		if fragment.firstReceiptAt == never {
			continue
		}
		deadline := fragment.firstReceiptAt + (maxUndecidedRounds+1)*c.roundInterval + propagationTimeout
		wasRestarted := slices.ContainsFunc(c.getMember(message.sender).restartTimes, func(at time.Duration) bool { return fragment.firstReceiptAt <= at && at <= deadline })
		if wasRestarted {
			deadline += reopenTimeout
		}
		wasRetrying := slices.ContainsFunc(message.retryingPeriods, func(p period) bool { return p.start <= deadline && fragment.firstReceiptAt <= p.end })
		if !wasRetrying && min(fragment.acknowledgedAt, message.finishedAt, c.lastEventAt) > deadline {
			c.addViolation("missed_deadline", "fragment %d of message %d was neither acknowledged nor retrying %v after its receipt", index, message.number, deadline-fragment.firstReceiptAt)
			return
		}
	}
}

// checkCaughtUp takes a member's first read of a message. A copy that is written again after a loss may be late.
func (c *Checker) checkCaughtUp(message *message, read history.Event) {
	if message.finalState != stateDelivered || message.finishedAt >= c.getMember(read.Member).caughtUpThrough {
		return
	}
	if !c.isRolledBack(message) && c.findRestore(message, read.Member) == nil && c.findSeparation(message, read.Member, message.sender) == nil {
		c.addViolation("false_caught_up", "member %d had caught up to %v after the delivery of message %d, and showed it only later",
			read.Member, c.getMember(read.Member).caughtUpThrough-message.finishedAt, message.number)
	}
}

// addHistory requires that a conversation lists each message once, and each author's in the order of sending.
func (c *Checker) addHistory(event history.Event) {
	previous := map[int]*message{}
	for _, number := range event.Messages {
		message := c.messages[number]
		if message == nil {
			c.addViolation("unknown_message", "member %d lists message %d, which was never sent", event.Member, number)
			continue
		}
		if index := slices.Index(message.recipients, event.Member); index >= 0 {
			message.deliveries[index].isListed = true
		}
		if earlier := previous[message.sender]; earlier == message {
			c.addViolation("duplicate_read", "member %d lists message %d twice", event.Member, number)
		} else if earlier != nil && earlier.queuedOrdinal > message.queuedOrdinal {
			c.addViolation("wrong_order", "member %d lists message %d after %d, which its author sent later", event.Member, number, earlier.number)
		}
		previous[message.sender] = message
	}
}

// checkDelivery requires that a recipient has seen a delivered message and still has it, if it is entitled to it.
func (c *Checker) checkDelivery(message *message, recipient int, delivery delivery) {
	isDeleted := message.group == 0 && slices.ContainsFunc(c.getMember(recipient).actions, func(a action) bool {
		return a.kind == workload.ActionDeleteChat && a.peer == message.sender && message.sentAt <= a.appliedAt
	})
	switch {
	case delivery.isRead && c.isForbidden(message, recipient):
		c.addViolation("forbidden_read", "member %d read message %d, which was sent while it blocked the author or was not in the group", recipient, message.number)
	case delivery.isRead && (delivery.isListed || isDeleted || !c.load.KeepHistories):
	case !delivery.isRead && c.findSeparation(message, recipient, message.sender) != nil || c.isLossAnnounced(message, recipient):
	case delivery.isRead:
		c.addViolation("vanished_message", "member %d read message %d, but its history lacks it, and nobody was told", recipient, message.number)
	default:
		c.addViolation("unread_message", "message %d was delivered, but member %d never read it, and nobody was told", message.number, recipient)
	}
}
