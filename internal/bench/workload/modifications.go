package workload

import (
	"fmt"
	"slices"
)

// PollOptionCount is the number of each poll's options, and that of the emoji with which members react.
const PollOptionCount = 3

// Modifications describes the edits, reactions and votes, which are load in addition to the phases' rates. They need
// keep_histories. A message gets none if its author or a recipient has one of the Actions, so every member must end with
// the same text and the same totals.
type Modifications struct {
	// EditShare is the share of the texts that their authors edit once or twice, as soon as they are delivered.
	EditShare float64 `toml:"edit_share"`
	// ResponseShare is the share of the messages to which each recipient responds once or twice, as soon as it has read
	// them. Half of those in groups are polls, unless they are reported, and the others get reactions.
	ResponseShare float64 `toml:"response_share"`
}

// IsEnabled reports whether any message may be modified.
func (m Modifications) IsEnabled() bool { return m.EditShare+m.ResponseShare > 0 }

// addModifications has its own random source, so that Modifications changes no time or recipient of a plan.
func (p *planner) addModifications() {
	settings, random := p.Workload.Modifications, p.Workload.NewRandom("modifications", p.Slice.Index)
	if !settings.IsEnabled() {
		return
	}
	hasAction := func(member int) bool { return p.HasAction(member, func(ActionKind) bool { return true }) }
	for index := range p.Sends {
		send := &p.Sends[index]
		if hasAction(send.Sender) || slices.ContainsFunc(p.ListRecipients(*send), hasAction) {
			continue
		}
		send.HasResponses = random.Float64() < settings.ResponseShare
		if send.IsPoll = send.HasResponses && send.Group != NoGroup && !send.IsReported && random.IntN(2) == 0; send.IsPoll {
			send.Size = textPrefixSize // A question is short, and loses its surrounding spaces.
		} else if random.Float64() < settings.EditShare {
			send.EditCount = 1 + random.IntN(2)
		}
	}
}

// BuildEditedText returns the text of a message after its edit with the given number, from 1.
func (w *Workload) BuildEditedText(number uint64, editNumber int) string {
	const sizeStep = 37
	return w.BuildText(number, textPrefixSize+editNumber*sizeStep) + "(edited)"
}

// DrawResponses returns a recipient's successive choices for a message. Each is from 1 to PollOptionCount, except that
// the second may be 0, which withdraws the first.
func (w *Workload) DrawResponses(number uint64, member int) []int {
	random := w.NewRandom(fmt.Sprint("responses to ", number), member)
	choices := []int{1 + random.IntN(PollOptionCount)}
	if second := random.IntN(PollOptionCount + 1); second != choices[0] && random.IntN(2) == 0 {
		choices = append(choices, second)
	}
	return choices
}
