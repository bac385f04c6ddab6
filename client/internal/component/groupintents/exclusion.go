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

// EndUnverifiableRequests follows the expiry of unread records before firstLiveRound, which may include another admin's declines.
// It ends this admin's earlier requests to shared links, and its approvals of those.
func (gi *Intents) EndUnverifiableRequests(conversation *schema.Conversation, firstLiveRound uint64) {
	g := conversation.Group
	if !gi.Profile.IsAdmin(conversation) || !gi.Profile.HasOtherAdmin(conversation) {
		return
	}
	gi.welcomer.DropSharedRequests(conversation, firstLiveRound)
	for index := range g.Intents {
		if i := &g.Intents[index]; i.Kind == schema.IntentAdd && i.WelcomeRoute.IsSharedAnswer && i.RequestRound < firstLiveRound {
			i.IsDeclined = true
		}
	}
	if slices.ContainsFunc(g.Intents, func(i schema.Intent) bool { return i.IsDeclined }) {
		gi.ReplaceProposal(conversation)
	}
}
