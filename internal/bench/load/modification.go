package load

import (
	"context"
	"slices"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/workload"
)

// responseOptions are both the options of each poll and the reactions.
var responseOptions = [workload.PollOptionCount]string{"👍", "🎉", "👀"}

// modificationKey names one member's edits of a message, or its responses to it.
type modificationKey struct {
	member  int
	message uint64
}

// startModifications calls modify for each index up to count, in order, and only the first time for a member and a
// message: a rollback can deliver a message again. modify returns an event to record, and the call that follows it.
func (m *member) startModifications(number uint64, count int, modify func(index int) (history.Event, func(*client.Client) (client.Message, error))) {
	g := m.generator
	if _, isStarted := g.modifications.LoadOrStore(modificationKey{m.number, number}, nil); isStarted {
		return
	}
	g.unsentCount.Add(1)
	g.startJob(func() {
		defer g.unsentCount.Add(-1)
		for index := range count {
			event, call := modify(index)
			event.Message = number
			m.recordEvent(event)
			m.queueInOutbox(string(event.Type), call)
		}
	})
}

func (m *member) startEdits(messageID string, number uint64, editCount int) {
	m.startModifications(number, editCount, func(index int) (history.Event, func(*client.Client) (client.Message, error)) {
		text := m.generator.Plan.Workload.BuildEditedText(number, index+1)
		return history.Event{Type: history.TypeEdit, Hash: history.HashText(text)},
			func(c *client.Client) (client.Message, error) { return c.EditMessage(messageID, text) }
	})
}

func (m *member) startResponses(messageID string, number uint64, isPoll bool) {
	options := m.generator.Plan.Workload.DrawResponses(number, m.number)
	m.startModifications(number, len(options), func(index int) (history.Event, func(*client.Client) (client.Message, error)) {
		option := options[index]
		return history.Event{Type: history.TypeResponse, Option: option}, func(c *client.Client) (client.Message, error) {
			switch {
			case isPoll:
				return c.Vote(messageID, option)
			case option == 0:
				return c.React(messageID, "")
			}
			return c.React(messageID, responseOptions[option-1])
		}
	})
}

// waitForResponses follows Client.Sync, which does not wait for a group's reactions and votes.
func (m *member) waitForResponses(ctx context.Context) error {
	return m.waitForClient(ctx, func(c *client.Client, ctx context.Context) error {
		conversations, err := c.ListConversations()
		for _, conversation := range conversations {
			if conversation.IsGroup && err == nil {
				err = c.WaitResponses(ctx, conversation.ID)
			}
		}
		return err
	})
}

// buildView counts a reaction that no member chose in a further total.
func buildView(message client.Message) history.Event {
	totals := make([]int, workload.PollOptionCount)
	if message.Poll != nil {
		totals = nil
		for _, option := range message.Poll.Options {
			totals = append(totals, option.VoteCount)
		}
	}
	for _, reaction := range message.Reactions {
		if index := slices.Index(responseOptions[:], reaction.Emoji); index >= 0 && message.Poll == nil {
			totals[index] += reaction.Count
		} else {
			totals = append(totals, reaction.Count)
		}
	}
	return history.Event{Type: history.TypeView, Message: workload.ParseMessageNumber(message.Text), Hash: history.HashText(message.Text), Totals: totals}
}
