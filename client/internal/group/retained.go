package group

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
)

// ChannelKind values are part of the disk format.
type ChannelKind uint8

// The channels of a version. In an unguarded version, the channel of posts carries the changes too.
const (
	ChannelPosts   ChannelKind = 1
	ChannelChanges ChannelKind = 2
	ChannelFork    ChannelKind = 3
)

// RetainedChannel is a channel that a member reads because of a loss. Its records before FirstRound do not count.
type RetainedChannel struct {
	Kind       ChannelKind
	Key        channel.Key
	Guard      channel.Guard
	FirstRound uint64
}

// ListRetainedChannels returns the channels that may get a record because of losses, apart from the tip's posts and changes.
// An honest member posts on a version for up to lagRoundCount rounds after its successor.
//
// A version that was current during a loss may get retransmitted posts, and a retransmitted change on its fork channel. If its
// mailbox may no longer hold a change, an admin who missed the loss can write a rival. That admin's branch is then read too.
// Nobody writes to a version that its only member has superseded.
func (r *Resolution) ListRetainedChannels(losses Losses, lagRoundCount uint64) (channels []RetainedChannel) {
	lossEnds := map[*Version]uint64{}
	for _, version := range slices.Concat(r.Chain, r.Discarded) {
		lastRound, lastPostRound := uint64(noRound), uint64(noRound)
		if successor := version.GetSuccessor(); successor != nil {
			lastRound = max(successor.Round, successor.StoredRound)
			lastPostRound = lastRound + lagRoundCount
		}
		endRound := losses.findFirstEnd(RoundRange{version.Round, lastRound})
		postEndRound := losses.findFirstEnd(RoundRange{version.Round, lastPostRound})
		if lossEnds[version] = endRound; version.IsDiscarded {
			endRound, postEndRound = lossEnds[version.Parent], min(lossEnds[version.Parent], version.Round)
			lossEnds[version] = endRound
		}
		hasOriginal := slices.ContainsFunc(version.children, func(child *Version) bool { return child.hasSurvivingOriginal })
		if version.RemovesSelf || postEndRound == 0 || len(version.children) == 1 && len(version.Roster) == 1 && hasOriginal {
			continue
		}
		addChannel := func(kind ChannelKind, key channel.Key, lastUnreadRound uint64) {
			channels = append(channels, RetainedChannel{kind, key, version.FindGuard(key), lastUnreadRound + 1})
		}
		if version != r.GetTip() {
			addChannel(ChannelPosts, version.Key, postEndRound)
			if version.IsGuarded() && endRound != 0 && !hasOriginal {
				addChannel(ChannelChanges, version.GetChangeKey(), postEndRound)
			}
		}
		if endRound != 0 {
			channels = append(channels, RetainedChannel{Kind: ChannelFork, Key: DeriveForkKey(version.Key), FirstRound: endRound + 1})
		}
	}
	return channels
}

// MayHoldChange reports whether lost has the round of a known change, or could have held the tip's.
// A member who was away reads that change only from the tip's fork channel, however many losses have followed.
func (r *Resolution) MayHoldChange(lost RoundRange) bool {
	isLost := func(version *Version) bool {
		return lost.FirstRound <= version.Round && version.Round <= lost.LastRound
	}
	return lost.LastRound > r.GetTip().Round || slices.ContainsFunc(r.Chain[1:], isLost) || slices.ContainsFunc(r.Discarded, isLost)
}
