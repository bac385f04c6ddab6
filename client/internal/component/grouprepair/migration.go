package grouprepair

import (
	"slices"

	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// The first three releases stored no history of a group, so its current version becomes the root.

// MigrateGroup follows the loading of the group's state. A fork of those releases keeps its warning, and ends through a link.
func (f *Forks) MigrateGroup(conversation *schema.Conversation) {
	g := conversation.Group
	if f.DB.HasKey(grouphistory.BuildRootKey(conversation)) {
		return
	}
	losses := []schema.RoundRange{g.Interruption, g.LostRounds}
	for _, w := range g.ForkWatches {
		losses = append(losses, schema.RoundRange{FirstRound: w.FirstLostRound, LastRound: max(w.FirstRound, 1) - 1})
	}
	for _, lost := range losses {
		if lost.FirstRound != 0 && lost.FirstRound <= lost.LastRound {
			f.RecordLoss(lost)
		}
	}
	if g.ForkWarning.Round != 0 || slices.ContainsFunc(g.ForkWatches, schema.EarlierForkWatch.HasRival) {
		g.MayBeStale, g.IsCheckDue = true, true
	}
	g.EarlierFork = schema.EarlierFork{}
	grouphistory.StoreRoot(f.Environment, conversation, g.State, g.VersionRound)
	f.UpdateRetainedChannels(conversation, nil)
}

// listSuccessions returns those that an earlier release stored, and then those of the chain, oldest first.
func (f *Forks) listSuccessions(conversation *schema.Conversation) []*succession {
	successions := database.ListValues[succession](&f.DB, schema.TableGroupSuccessions.BuildKey(conversation.ID[:]))
	if resolution := grouphistory.ResolveGroup(f.Environment, conversation); resolution != nil {
		for _, version := range resolution.Chain[1:] {
			successions = append(successions, &succession{ForkKey: group.DeriveForkKey(version.Parent.Key), Round: version.Round})
		}
	}
	return successions
}

// SweepEarlierSuccessions erases the fork keys that an earlier release stored, once the newest has expired.
func (f *Forks) SweepEarlierSuccessions(conversation *schema.Conversation) {
	prefix := schema.TableGroupSuccessions.BuildKey(conversation.ID[:])
	if stored := database.ListValues[succession](&f.DB, prefix); len(stored) > 0 && f.Clock.IsExpired(stored[len(stored)-1].Round) {
		f.DB.DeletePrefix(prefix)
	}
}
