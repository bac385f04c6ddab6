package check

import (
	"slices"
	"time"

	"hushmarket.example/hush/internal/bench/history"
)

const (
	stateSaved     = "saved"
	stateRetrying  = "retrying"
	stateCancelled = "cancelled"
	stateDelivered = "delivered"
	stateFailed    = "failed"
)

type message struct {
	number        uint64
	sender, group int
	// hash is that of the last edit, if any, and earlierHashes holds those of the versions before it.
	hash          string
	earlierHashes []string
	// responses holds each member's last option.
	responses map[int]int
	// queuedOrdinal orders the messages of one sender. It is 0 until the client has accepted the message.
	queuedOrdinal      int
	sentAt, finishedAt time.Duration
	retryingPeriods    []period
	// deliveries parallels recipients.
	recipients []int
	deliveries []delivery
	// fragments has at least the first fragment.
	fragments  []*fragment
	finalState string
	// tags holds one for each stored round of the first fragment, from the first acknowledgement or read. All others must agree.
	tags []roundTag
}

type period struct{ start, end time.Duration }

type roundTag struct {
	round uint64
	tag   string
}

type delivery struct {
	// isListed means that the recipient's history has the message at the end.
	isRead, isListed bool
	readAt           time.Duration
}

func isUnread(d delivery) bool { return !d.isRead }

func (c *Checker) addSend(event history.Event) {
	c.lastMessage = event.Message
	c.messages[event.Message] = &message{
		number: event.Message, sender: event.Member, group: event.Group, hash: event.Hash, sentAt: event.Time, finishedAt: never,
		recipients: event.Recipients, deliveries: make([]delivery, len(event.Recipients)), fragments: []*fragment{newFragment()},
	}
}

func (c *Checker) addMessageEvent(event history.Event) {
	message := c.messages[event.Message]
	switch {
	case message == nil && (event.Message == 0 || event.Message > c.lastMessage):
		c.addViolation("unknown_message", "member %d has a %s event for message %d, which was never sent", event.Member, event.Type, event.Message)
	case message == nil && event.Type == history.TypeRead:
		c.addViolation("duplicate_read", "member %d read message %d after all of its recipients had", event.Member, event.Message)
	case message != nil && event.Member == message.sender && message.finalState != "" && c.wasRestored(event.Member, message.finishedAt):
		// A restored profile recovers its own messages.
	case event.Type == history.TypeRead:
		c.addRead(message, event)
	case message == nil || message.finalState != "" && (message.finalState != stateDelivered || !c.isRolledBack(message)):
		c.addViolation("state_changed", "message %d has a %s event after its final state", event.Message, event.Type)
	case event.Type == history.TypeState:
		c.addState(message, event)
	default:
		c.addFragmentEvent(message, event)
	}
	// A failed message stays, because a recipient might still read it.
	if message != nil && !c.load.KeepHistories && message.finalState == stateDelivered && !slices.ContainsFunc(message.deliveries, isUnread) {
		c.finishMessage(message)
	}
}

func (c *Checker) addState(message *message, event history.Event) {
	if sender := c.getMember(message.sender); message.queuedOrdinal == 0 {
		sender.queuedCount++
		message.queuedOrdinal = sender.queuedCount
	}
	message.finalState, message.finishedAt = "", never // A rollback may undo a delivery.
	if last := len(message.retryingPeriods) - 1; last >= 0 {
		message.retryingPeriods[last].end = min(message.retryingPeriods[last].end, event.Time)
	}
	switch event.State {
	case stateRetrying:
		message.retryingPeriods = append(message.retryingPeriods, period{event.Time, never})
	case stateSaved:
		if index := slices.IndexFunc(message.fragments, func(f *fragment) bool { return !f.isAcknowledged() && !f.hasReceipt() }); index >= 0 {
			c.addViolation("false_saved", "message %d is saved, but fragment %d has no receipt", message.number, index)
		}
	case stateDelivered:
		message.finalState, message.finishedAt = event.State, event.Time
		c.checkTag(message, event)
		if index := slices.IndexFunc(message.fragments, func(f *fragment) bool { return !f.isAcknowledged() }); index >= 0 {
			c.addViolation("false_delivered", "message %d is delivered, but fragment %d has no acknowledgement", message.number, index)
		}
	case stateFailed, stateCancelled:
		message.finalState, message.finishedAt = event.State, event.Time
	}
}

func (c *Checker) addRead(message *message, event history.Event) {
	c.checkTag(message, event)
	index := slices.Index(message.recipients, event.Member)
	switch {
	case index < 0:
		c.addViolation("wrong_recipient", "member %d read message %d", event.Member, message.number)
		return
	case message.deliveries[index].isRead && !c.wasRestored(event.Member, message.deliveries[index].readAt):
		c.addViolation("duplicate_read", "member %d read message %d twice", event.Member, message.number)
	case event.Hash != message.hash && !slices.Contains(message.earlierHashes, event.Hash):
		c.addViolation("wrong_text", "member %d read message %d with another text", event.Member, message.number)
	case event.Fingerprint != c.getMember(message.sender).fingerprint:
		c.addViolation("wrong_author", "member %d saw %s as the author of message %d", event.Member, event.Fingerprint, message.number)
	case !message.deliveries[index].isRead:
		c.checkCaughtUp(message, event)
	}
	message.deliveries[index] = delivery{isRead: true, readAt: event.Time}
}

func (c *Checker) checkTag(message *message, event history.Event) {
	c.setStoredRound(message, 0, event.Round)
	isOtherTag := func(known roundTag) bool {
		return known.tag != event.Tag && (known.round == event.Round || !c.isRolledBack(message))
	}
	if event.Tag == "" || slices.ContainsFunc(message.tags, isOtherTag) {
		c.addViolation("second_tag", "message %d has the tag %q in round %d, and earlier had %v", message.number, event.Tag, event.Round, message.tags)
	} else if added := (roundTag{event.Round, event.Tag}); !slices.Contains(message.tags, added) {
		message.tags = append(message.tags, added)
	}
}

func (c *Checker) finishMessage(message *message) {
	delete(c.messages, message.number)
	c.checkDeadline(message)
	for index := range message.fragments {
		c.checkAttempts(message, index)
	}
	switch {
	case message.finalState == "":
		c.addViolation("unfinished_message", "message %d is neither delivered nor failed", message.number)
	case message.finalState == stateDelivered:
		for index, delivery := range message.deliveries {
			c.checkDelivery(message, message.recipients[index], delivery)
		}
	case slices.ContainsFunc(message.deliveries, func(d delivery) bool { return d.isRead }):
		c.addViolation("false_failure", "message %d is %s, but was read", message.number, message.finalState)
	case c.isWithdrawn(message):
	default:
		c.failedMessages = append(c.failedMessages, message)
		if !c.load.AllowFailedMessages {
			c.addViolation("failed_message", "message %d is %s, and allow_failed_messages is not set", message.number, message.finalState)
		}
	}
}

// isWithdrawn reports whether the author blocked the recipient, or was not in the group, while the message was on its way.
func (c *Checker) isWithdrawn(message *message) bool {
	peer := 0
	if message.group == 0 && len(message.recipients) > 0 {
		peer = message.recipients[0]
	}
	return c.findSeparation(message, message.sender, peer) != nil
}
