package check

import (
	"slices"

	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/workload"
)

// addModificationEvent needs keep_histories, which retains every message. Its views follow all modifications.
func (c *Checker) addModificationEvent(event history.Event) {
	message := c.messages[event.Message]
	switch {
	case message == nil:
		c.addViolation("unknown_message", "member %d has a %s event for message %d, which was never sent", event.Member, event.Type, event.Message)
	case event.Type == history.TypeEdit:
		message.earlierHashes, message.hash = append(message.earlierHashes, message.hash), event.Hash
	case event.Type == history.TypeResponse:
		if message.responses == nil {
			message.responses = map[int]int{}
		}
		message.responses[event.Member] = event.Option
	default:
		c.checkView(message, event)
	}
}

// checkView requires the author's last text, and totals that count each member's last response.
func (c *Checker) checkView(message *message, view history.Event) {
	if view.Hash != message.hash && len(message.earlierHashes) > 0 {
		c.addViolation("wrong_edit", "member %d does not show the last edit of message %d", view.Member, message.number)
	} else if view.Hash != message.hash {
		c.addViolation("wrong_text", "member %d lists message %d with another text", view.Member, message.number)
	}
	expected := make([]int, workload.PollOptionCount)
	for _, option := range message.responses {
		if 0 < option && option <= len(expected) {
			expected[option-1]++
		}
	}
	if !slices.Equal(view.Totals, expected) {
		c.addViolation("wrong_total", "member %d shows the totals %v for message %d, expected %v", view.Member, view.Totals, message.number, expected)
	}
}
