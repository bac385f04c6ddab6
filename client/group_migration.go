package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
)

// The first three releases stored no history of a group, so its current version becomes the root.

// earlierForkRecord holds what those releases stored about forks.
type earlierForkRecord struct {
	ForkWatches []earlierForkWatch     `cbor:",omitempty"`
	ForkWarning struct{ Round uint64 } `cbor:",omitzero"`
}

type earlierForkWatch struct {
	SuccessorID, WithdrawnID   identifier
	ClaimedIDs                 []identifier
	FirstLostRound, FirstRound uint64
	IsRivalEmpty               bool
}

func (w earlierForkWatch) hasRival() bool {
	return !w.IsRivalEmpty && slices.ContainsFunc(w.ClaimedIDs, func(id identifier) bool { return id != w.SuccessorID && id != w.WithdrawnID })
}

// migrateGroup follows the loading of the group's state. A fork of those releases keeps its warning, and ends through a link.
func (f *groupForks) migrateGroup(conversation *conversationRecord) {
	g := conversation.Group
	if f.db.HasKey(buildRootKey(conversation)) {
		return
	}
	losses := []roundRange{g.Interruption, g.LostRounds}
	for _, w := range g.ForkWatches {
		losses = append(losses, roundRange{w.FirstLostRound, max(w.FirstRound, 1) - 1})
	}
	for _, lost := range losses {
		if lost.FirstRound != 0 && lost.FirstRound <= lost.LastRound {
			f.recordLoss(lost)
		}
	}
	if g.ForkWarning.Round != 0 || slices.ContainsFunc(g.ForkWatches, earlierForkWatch.hasRival) {
		g.MayBeStale, g.IsCheckDue = true, true
	}
	g.earlierForkRecord = earlierForkRecord{}
	f.storeRoot(conversation, g.state, g.VersionRound)
	f.updateRetainedChannels(conversation, nil)
}

// succession is a change of Round. ForkKey is that of the superseded version.
type succession struct {
	ForkKey channel.Key
	Round   uint64
}

// listSuccessions returns those that an earlier release stored, and then those of the chain, oldest first.
func (f *groupForks) listSuccessions(conversation *conversationRecord) []*succession {
	successions := database.ListValues[succession](&f.db, tableGroupSuccessions.buildKey(conversation.ID[:]))
	if resolution := f.resolveGroup(conversation); resolution != nil {
		for _, version := range resolution.Chain[1:] {
			successions = append(successions, &succession{group.DeriveForkKey(version.Parent.Key), version.Round})
		}
	}
	return successions
}

// sweepEarlierSuccessions erases the fork keys that an earlier release stored, once the newest has expired.
func (f *groupForks) sweepEarlierSuccessions(conversation *conversationRecord) {
	prefix := tableGroupSuccessions.buildKey(conversation.ID[:])
	if stored := database.ListValues[succession](&f.db, prefix); len(stored) > 0 && f.clock.isExpired(stored[len(stored)-1].Round) {
		f.db.DeletePrefix(prefix)
	}
}
