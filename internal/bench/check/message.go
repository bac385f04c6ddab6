package check

import (
	"slices"

	"hushmarket.example/hush/internal/bench/history"
)

const (
	stateSaved     = "saved"
	stateDelivered = "delivered"
	stateFailed    = "failed"
)

type message struct {
	number uint64
	sender int
	hash   string
	// isRead parallels recipients.
	recipients []int
	isRead     []bool
	// fragments has at least the first fragment.
	fragments  []fragment
	finalState string
	// tag comes from the first acknowledgement or read. All others must agree.
	tag string
}

func (c *Checker) addSend(event history.Event) {
	c.lastMessage = event.Message
	c.messages[event.Message] = &message{
		number: event.Message, sender: event.Member, hash: event.Hash,
		recipients: event.Recipients, isRead: make([]bool, len(event.Recipients)), fragments: make([]fragment, 1),
	}
}

func (c *Checker) addMessageEvent(event history.Event) {
	message := c.messages[event.Message]
	switch {
	case message == nil && (event.Message == 0 || event.Message > c.lastMessage):
		c.addViolation("unknown_message", "member %d has a %s event for message %d, which was never sent", event.Member, event.Type, event.Message)
	case message == nil && event.Type == history.TypeRead:
		c.addViolation("duplicate_read", "member %d read message %d after all of its recipients had", event.Member, event.Message)
	case event.Type == history.TypeRead:
		c.addRead(message, event)
	case message == nil || message.finalState != "":
		c.addViolation("state_changed", "message %d has a %s event after its final state", event.Message, event.Type)
	case event.Type == history.TypeState:
		c.addState(message, event)
	default:
		c.addFragmentEvent(message, event)
	}
	// A failed message stays, because a recipient might still read it.
	if message != nil && message.finalState == stateDelivered && !slices.Contains(message.isRead, false) {
		c.finishMessage(message)
	}
}

func (c *Checker) addState(message *message, event history.Event) {
	switch event.State {
	case stateSaved:
		if index := slices.IndexFunc(message.fragments, func(f fragment) bool { return !f.isAcknowledged && !f.hasReceipt() }); index >= 0 {
			c.addViolation("false_saved", "message %d is saved, but fragment %d has no receipt", message.number, index)
		}
	case stateDelivered:
		message.finalState = event.State
		c.checkTag(message, event)
		if index := slices.IndexFunc(message.fragments, func(f fragment) bool { return !f.isAcknowledged }); index >= 0 {
			c.addViolation("false_delivered", "message %d is delivered, but fragment %d has no acknowledgement", message.number, index)
		}
	case stateFailed:
		message.finalState = event.State
	}
}

func (c *Checker) addRead(message *message, event history.Event) {
	c.checkTag(message, event)
	index := slices.Index(message.recipients, event.Member)
	switch {
	case index < 0:
		c.addViolation("wrong_recipient", "member %d read message %d", event.Member, message.number)
		return
	case message.isRead[index]:
		c.addViolation("duplicate_read", "member %d read message %d twice", event.Member, message.number)
	case event.Hash != message.hash:
		c.addViolation("wrong_text", "member %d read message %d with another text", event.Member, message.number)
	case event.Fingerprint != c.fingerprints[message.sender]:
		c.addViolation("wrong_author", "member %d saw %s as the author of message %d", event.Member, event.Fingerprint, message.number)
	}
	message.isRead[index] = true
}

func (c *Checker) checkTag(message *message, event history.Event) {
	c.setStoredRound(message, 0, event.Round)
	if message.tag == "" {
		message.tag = event.Tag
	}
	if event.Tag == "" || event.Tag != message.tag {
		c.addViolation("second_tag", "message %d has the tags %q and %q", message.number, message.tag, event.Tag)
	}
}

func (c *Checker) finishMessage(message *message) {
	delete(c.messages, message.number)
	for index := range message.fragments {
		c.checkAttempts(message, index)
	}
	switch unread := slices.Index(message.isRead, false); {
	case message.finalState == "":
		c.addViolation("unfinished_message", "message %d is neither delivered nor failed", message.number)
	case message.finalState == stateFailed && slices.Contains(message.isRead, true):
		c.addViolation("false_failure", "message %d failed, but was read", message.number)
	case message.finalState == stateFailed:
		c.failedMessages = append(c.failedMessages, message)
		if !c.allowsFailedMessages {
			c.addViolation("failed_message", "message %d failed, and allow_failed_messages is not set", message.number)
		}
	case unread >= 0:
		c.addViolation("unread_message", "message %d was delivered, but member %d never read it", message.number, message.recipients[unread])
	}
}
