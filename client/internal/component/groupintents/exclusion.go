package groupintents

import (
	"slices"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// failExcludedAdditions ends the additions that another admin's decline or removal precedes. An automatic admission has no outcome,
// and its request stays listed unless it is declined.
func (gi *Intents) failExcludedAdditions(conversation *schema.Conversation) {
	g := conversation.Group
	isDeclined := func(i schema.Intent) bool { return i.IsDeclined }
	isRemoved := func(i schema.Intent) bool {
		return i.FailsIfRemoved &&
			(gi.authors.WasRemoved(conversation, i.Member.MemberKey) || slices.Contains(g.Reproposal.ExpelledKeys, i.Member.MemberKey))
	}
	previousCount := len(g.Intents)
	g.Intents = slices.DeleteFunc(g.Intents, func(i schema.Intent) bool {
		return i.AdmissionSeed != group.LinkSeed{} && (isDeclined(i) || isRemoved(i))
	})
	if len(g.Intents) < previousCount {
		gi.conversations.SaveConversation(conversation)
	}
	gi.outcomes.FinishIntents(conversation, schema.CauseDeclined, isDeclined)
	gi.outcomes.FinishIntents(conversation, schema.CauseRemoved, isRemoved)
}
