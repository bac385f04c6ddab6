package client

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/internal/protocol/directory"
)

// If the servers lose a change, those who applied it and those who did not are on different channels. So for 30 days after
// a loss, members read the channels of every version that it may have affected, and of each branch that they find there.

const (
	// maxLossCount bounds the stored losses. Beyond it, the shortest is dropped.
	maxLossCount = 256
	// briefLossCount is the number of newest losses that retain channels even if they are shorter than minInterruption.
	briefLossCount = 4
)

// roundRange includes both of its rounds.
type roundRange struct{ FirstRound, LastRound uint64 }

func (r roundRange) containsRound(round uint64) bool { return group.RoundRange(r).ContainsRound(round) }

type forkRecord struct {
	// RetainedChannels and Reproposal are computed from the group's history.
	RetainedChannels []group.RetainedChannel `cbor:",omitempty"`
	Reproposal       group.Reproposal        `cbor:",omitzero"`
	// AbandonedKeyIDs identifies the discarded versions whose members this member has told so.
	AbandonedKeyIDs []identifier `cbor:",omitempty"`
	// Interruption is the newest range of rounds whose records may be lost.
	Interruption roundRange `cbor:",omitzero"`
	// LostRounds is the newest range that the servers are known to have lost. This member may yet process a record of it.
	LostRounds roundRange `cbor:",omitzero"`
	// IsAdopted means that the member has replaced a version with a snapshot.
	IsAdopted bool `cbor:",omitzero"`
	// ReturnRound ended this member's newest absence of over directory.MessageLifetime, or is 0.
	ReturnRound uint64 `cbor:",omitzero"`
	// DetectionRound is when this member last learned of an interruption in the background.
	DetectionRound uint64 `cbor:",omitzero"`
	// DueRenewals identifies the retained repetitions that this member has yet to queue for their renewal.
	DueRenewals []identifier `cbor:",omitempty"`

	// resolution caches the result of resolveGroup until the next index, because it holds every retained roster.
	resolution *group.Resolution
}

// findRetainedChannel returns nil unless this member reads the channel with key because of a loss or a long absence.
func (g *groupRecord) findRetainedChannel(key channel.Key) *group.RetainedChannel {
	if index := slices.IndexFunc(g.RetainedChannels, func(retained group.RetainedChannel) bool { return retained.Key == key }); index >= 0 {
		return &g.RetainedChannels[index]
	}
	return nil
}

// isRetainedChannel reports whether members read the channel with key only because of a loss.
func (g *groupRecord) isRetainedChannel(key channel.Key) bool {
	return g.findRetainedChannel(key) != nil && !g.isCurrentChannel(key) && g.findRetired(key) == nil
}

// listRetainedWatches omits the current version's posts and changes. A superseded channel of changes is read like a fork channel.
func (g *groupRecord) listRetainedWatches() (watches []watch) {
	for _, retained := range g.RetainedChannels {
		if kind := channelFork; !g.isCurrentChannel(retained.Key) {
			if retained.Kind == group.ChannelPosts {
				kind = channelGroup
			}
			watches = append(watches, watch{kind, retained.Key})
		}
	}
	return watches
}

// isRemovalContestable reports whether this member is removed, and a lost change may yet discard that.
func (r *conversationRecord) isRemovalContestable() bool {
	return r.State == ConversationRemoved && len(r.Group.RetainedChannels) > 0
}

// groupForks records the losses, and reads the channels that they affect.
type groupForks struct {
	*environment
	notices       *noticeTable
	conversations *conversationTable
	timeline      *timeline
	readers       *readerTable
	outbox        *outbox
}

// recordLoss takes a range of rounds whose records may be lost. It keeps each for as long as a retained change can be from it.
func (f *groupForks) recordLoss(lost roundRange) {
	losses := slices.DeleteFunc(f.loadLosses().AddRange(group.RoundRange(lost)), func(other group.RoundRange) bool {
		return f.clock.isExpired(other.LastRound + f.network.CountRounds(directory.ReportWindow))
	})
	if len(losses) > maxLossCount {
		shortest := slices.MinFunc(losses, func(a, b group.RoundRange) int {
			return cmp.Compare(a.LastRound-a.FirstRound, b.LastRound-b.FirstRound)
		})
		losses = slices.DeleteFunc(losses, func(other group.RoundRange) bool { return other == shortest })
	}
	f.db.PutValue(tableLosses.buildKey(), losses)
}

// listRecentLosses returns those that retain channels. Rounds abort far more often than servers lose records.
func (f *groupForks) listRecentLosses() (recent group.Losses) {
	losses := f.loadLosses()
	for index, lost := range losses {
		if !f.clock.isExpired(lost.LastRound) && (f.isLongLoss(lost) || index >= len(losses)-briefLossCount) {
			recent = append(recent, lost)
		}
	}
	return recent
}

func (f *groupForks) isLongLoss(lost group.RoundRange) bool {
	return lost.LastRound-lost.FirstRound+1 >= f.network.CountRoundsCeil(minInterruption)
}

// mapReaders returns the group's readers of the broadcast index, by channel.
func (f *groupForks) mapReaders(conversation *conversationRecord) map[channel.Key]*reader {
	readers := map[channel.Key]*reader{}
	for _, r := range f.readers.broadcast.list {
		if r.ownerID == conversation.ID {
			readers[r.key] = r
		}
	}
	return readers
}

// updateRetainedChannels follows a change of the history or the losses. It probes the channels that previousReaders lacks.
func (f *groupForks) updateRetainedChannels(conversation *conversationRecord, previousReaders map[channel.Key]*reader) {
	g, resolution := conversation.Group, f.resolveGroup(conversation)
	if resolution == nil || g.isReadingBacklog() {
		return
	}
	g.RetainedChannels = resolution.ListRetainedChannels(f.listRecentLosses(), f.network.CountRoundsCeil(maxGroupLag))
	if g.state == nil { // A former member reads only the changes that discard its removal, or that forbid its last posts.
		g.RetainedChannels = slices.DeleteFunc(g.RetainedChannels, func(retained group.RetainedChannel) bool {
			return retained.Kind != group.ChannelFork
		})
	}
	for _, version := range resolution.Chain {
		if f.clock.needsRenewals(g, version) {
			key, firstRound := group.DeriveForkKey(version.Key), f.clock.getFirstLiveRound(g.ReturnRound)
			g.RetainedChannels = slices.DeleteFunc(g.RetainedChannels, func(retained group.RetainedChannel) bool { return retained.Key == key })
			g.RetainedChannels = append(g.RetainedChannels, group.RetainedChannel{Kind: group.ChannelFork, Key: key, FirstRound: firstRound})
		}
	}
	f.db.SaveRecord(conversation)
	f.readers.updateReaders(conversation)
	lastRound := max(f.clock.BroadcastRound, min(g.DetectionRound, f.clock.getCurrentRound()))
	for _, retained := range g.RetainedChannels {
		if r := f.readers.findReader(conversation.ID, retained.Key); r != previousReaders[retained.Key] {
			f.readers.probeChannel(r, retained.FirstRound, lastRound)
		}
	}
}

// probeAfterInterruption spares a background member the wait for its next probe of all channels, which can take 20 minutes.
func (f *groupForks) probeAfterInterruption(conversation *conversationRecord, interruption roundRange) {
	g, lastRound := conversation.Group, max(f.clock.getCurrentRound(), interruption.LastRound+1)
	if g.state == nil || !f.readers.live.connection.isBackground {
		return
	}
	f.readers.probeChannel(f.readers.findReader(conversation.ID, group.DeriveForkKey(g.state.Key)), interruption.LastRound+1, lastRound)
	openRound := f.clock.getOpenRound()
	g.DetectionRound = max(lastRound, f.clock.FilledRound, openRound)
}

// removeDivergedNotice follows the end of a cause of Conversation.MayBeStale.
func (f *groupForks) removeDivergedNotice(conversation *conversationRecord) {
	if !conversation.Group.MayBeStale {
		f.notices.removeNotice(NoticeGroupDiverged, conversation.ID)
	}
}
