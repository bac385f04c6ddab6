package grouprepair

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/directory"
)

// If the servers lose a change, those who applied it and those who did not are on different channels. So for 30 days after
// a loss, members read the channels of every version that it may have affected, and of each branch that they find there.

// maxLossCount bounds the stored losses. Beyond it, the shortest is dropped.
const maxLossCount = 256

// Forks records the losses, and reads the channels that they affect.
type Forks struct {
	*environment.Environment
	notices       *conversations.Notices
	conversations *conversations.Table
	timeline      *conversations.Timeline
	readers       *readers.Table
	outbox        *outbox.Outbox
	messages      *messages.Table
	live          *readers.Live
}

// RecordLoss takes a range of rounds whose records may be lost. It keeps each for as long as a retained change can be from it.
func (f *Forks) RecordLoss(lost schema.RoundRange) {
	losses := slices.DeleteFunc(grouphistory.LoadLosses(f.Environment).AddRange(lost), func(other group.RoundRange) bool {
		return f.Clock.IsExpired(other.LastRound + f.Network.CountRounds(directory.ReportWindow))
	})
	if len(losses) > maxLossCount {
		shortest := slices.MinFunc(losses, func(a, b group.RoundRange) int {
			return cmp.Compare(a.LastRound-a.FirstRound, b.LastRound-b.FirstRound)
		})
		losses = slices.DeleteFunc(losses, func(other group.RoundRange) bool { return other == shortest })
	}
	f.DB.PutValue(schema.TableLosses.BuildKey(), losses)
}

// RecordAbort takes uncommitted rounds that were decided while this member was online. It would have seen them commit.
func (f *Forks) RecordAbort(aborted schema.RoundRange) {
	if !f.isLongLoss(aborted) {
		f.DB.PutValue(grouphistory.BuildAbortsKey(), schema.AppendBounded(grouphistory.LoadAborts(f.Environment), aborted, maxLossCount))
	}
}

// listOpenLosses returns those that retain channels for the records of round and later. Rounds abort far more often than servers
// lose records, so a brief loss counts only within its grouphistory.RetransmissionWindow, or if mayHoldChange selects it.
// mayHoldChange may be nil.
func (f *Forks) listOpenLosses(round uint64, mayHoldChange func(group.RoundRange) bool) group.Losses {
	windowRoundCount := f.Network.CountRounds(grouphistory.RetransmissionWindow)
	return slices.DeleteFunc(grouphistory.LoadLosses(f.Environment), func(lost group.RoundRange) bool {
		isOpen := f.isLongLoss(lost) || round <= lost.LastRound+windowRoundCount || mayHoldChange != nil && mayHoldChange(lost)
		return !isOpen || f.Clock.IsExpired(lost.LastRound)
	})
}

// isRetainedByAll reports whether every member reads a post of round on the superseded channel with key, however late.
func (f *Forks) isRetainedByAll(resolution *group.Resolution, key channel.Key, round uint64) bool {
	channels := resolution.ListRetainedChannels(f.listOpenLosses(round, nil), f.Network.CountRoundsCeil(schema.MaxGroupLag))
	return slices.ContainsFunc(channels, func(retained group.RetainedChannel) bool { return retained.Key == key })
}

// ReleaseReadLosses stops retaining channels for the brief losses whose windows this member has read.
func (f *Forks) ReleaseReadLosses(conversation *schema.Conversation) {
	readers, unreadRound := f.MapReaders(conversation), f.Clock.BroadcastRound+1
	for _, r := range readers {
		for _, cursor := range r.Cursors {
			unreadRound = min(unreadRound, cursor.FindOldestRound())
		}
	}
	conversation.Group.FirstUnreadRound = unreadRound
	f.UpdateRetainedChannels(conversation, readers)
}

func (f *Forks) isLongLoss(lost group.RoundRange) bool {
	return lost.LastRound-lost.FirstRound+1 >= f.Network.CountRoundsCeil(schema.MinInterruption)
}

// MapReaders returns the group's readers of the broadcast index, by channel.
func (f *Forks) MapReaders(conversation *schema.Conversation) map[channel.Key]*readers.Reader {
	readers := map[channel.Key]*readers.Reader{}
	for _, r := range f.readers.Broadcast.List {
		if r.OwnerID == conversation.ID {
			readers[r.Key] = r
		}
	}
	return readers
}

// UpdateRetainedChannels follows a change of the history or the losses. It probes the channels that previousReaders lacks.
func (f *Forks) UpdateRetainedChannels(conversation *schema.Conversation, previousReaders map[channel.Key]*readers.Reader) {
	g, resolution := conversation.Group, grouphistory.ResolveGroup(f.Environment, conversation)
	if resolution == nil || g.IsReadingBacklog() {
		return
	}
	g.RetainedChannels = resolution.ListRetainedChannels(f.listOpenLosses(g.FirstUnreadRound, resolution.MayHoldChange),
		f.Network.CountRoundsCeil(schema.MaxGroupLag))
	if g.State == nil { // A former member reads only the changes that discard its removal, or that forbid its last posts.
		g.RetainedChannels = slices.DeleteFunc(g.RetainedChannels, func(retained group.RetainedChannel) bool {
			return retained.Kind != group.ChannelFork
		})
	}
	for _, version := range resolution.Chain {
		if f.Clock.NeedsRenewals(g, version) {
			key, firstRound := group.DeriveForkKey(version.Key), f.Clock.GetFirstLiveRound(g.ReturnRound)
			g.RetainedChannels = slices.DeleteFunc(g.RetainedChannels, func(retained group.RetainedChannel) bool { return retained.Key == key })
			g.RetainedChannels = append(g.RetainedChannels, group.RetainedChannel{Kind: group.ChannelFork, Key: key, FirstRound: firstRound})
		}
	}
	if g.LacksAdmin() && g.FindRetainedChannel(group.DeriveForkKey(g.State.Key)) == nil { // The heir may return at any time.
		succession := group.RetainedChannel{Kind: group.ChannelFork, Key: group.DeriveForkKey(g.State.Key), FirstRound: g.VersionRound + 1}
		g.RetainedChannels = append(g.RetainedChannels, succession)
	}
	f.DB.SaveRecord(conversation)
	f.readers.UpdateReaders(conversation)
	lastRound := max(f.Clock.BroadcastRound, min(g.DetectionRound, f.Clock.GetCurrentRound()))
	for _, retained := range g.RetainedChannels {
		if r := f.readers.FindReader(conversation.ID, retained.Key); r != previousReaders[retained.Key] {
			f.readers.ProbeChannel(r, retained.FirstRound, lastRound)
		}
	}
}

// ProbeAfterInterruption spares a background member the wait for its next digest, which can take minutes.
func (f *Forks) ProbeAfterInterruption(conversation *schema.Conversation, interruption schema.RoundRange) {
	g, lastRound := conversation.Group, max(f.Clock.GetCurrentRound(), interruption.LastRound+1)
	if g.State == nil || !f.live.Connection.IsBackground {
		return
	}
	f.readers.ProbeChannel(f.readers.FindReader(conversation.ID, group.DeriveForkKey(g.State.Key)), interruption.LastRound+1, lastRound)
	openRound := f.Clock.GetOpenRound()
	g.DetectionRound = max(lastRound, f.Clock.FilledRound, openRound)
}

// RemoveDivergedNotice follows the end of a cause of Conversation.MayBeStale.
func (f *Forks) RemoveDivergedNotice(conversation *schema.Conversation) {
	if !conversation.Group.MayBeStale {
		f.notices.RemoveNotice(schema.NoticeGroupDiverged, conversation.ID)
	}
}

// ContestVersion makes this member's texts wait for a link or an override, at most once for each absence and adopted snapshot.
func (f *Forks) ContestVersion(conversation *schema.Conversation) {
	if g := conversation.Group; !g.IsContested {
		g.IsContested, g.IsUnconfirmed, g.IsWaitNotified, g.MayBeStale = true, true, false, true
		g.SetJoinings(slices.DeleteFunc(g.ListJoinings(), (*schema.Joining).IsCheck))
		f.notices.AddNotice(schema.NoticeGroupDiverged, conversation.ID, f.Network.CloseTime(g.ReturnRound))
		f.conversations.SaveConversation(conversation)
		f.readers.UpdateReaders(conversation)
	}
}

// ConfirmVersion ends the wait unconditionally.
func (f *Forks) ConfirmVersion(conversation *schema.Conversation) {
	if g := conversation.Group; g.IsUnconfirmed {
		g.IsUnconfirmed = false
		f.notices.RemoveNotice(schema.NoticeGroupUnconfirmed, conversation.ID)
		f.conversations.SaveConversation(conversation)
	}
}

// MayHaveRefusedPost reports whether this member has posted since a loss whose changes may yet be retransmitted.
func (f *Forks) MayHaveRefusedPost(conversation *schema.Conversation) bool {
	envelopes := f.outbox.ListSentEnvelopes(conversation)
	return slices.ContainsFunc(f.listOpenLosses(f.Clock.GetCurrentRound(), nil), func(lost group.RoundRange) bool {
		return slices.ContainsFunc(envelopes, func(sent *database.Transient[schema.SentEnvelope]) bool {
			return sent.Value.Route.Kind == schema.RoutePost && sent.Round > lost.LastRound && f.messages.HasText(&sent.Value)
		})
	})
}
