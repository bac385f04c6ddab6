package client

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
)

// A guarded version has one channel for posts and one for changes. Rounds order the two: a change follows the
// posts of its own round. A post always waits for the earlier changes. A change waits for the earlier posts only
// while they are few, and otherwise overtakes them. They are then read from the retired channel, with the same result.
// An admin stores a notice among the posts before it writes a change, so a member with few slots probes only one channel.

const (
	// maxBacklogCount is the most pending records of a channel that is not congested: 3 to 8 s of reads.
	maxBacklogCount = 32
	// maxCatchUpBacklogCount replaces it for a member who was away: 12 s of a catch-up.
	maxCatchUpBacklogCount = 1500
	// recentChangeDuration is the age up to which a change counts as read by a member who was not away.
	recentChangeDuration = 2 * time.Minute
	// maxIndexLagRounds exceeds the usual distance from a foreground member's newest index to its next slot, at any round interval.
	maxIndexLagRounds = 16
)

// groupOrder knows how far each channel of a group has been read, and which records wait for another channel.
type groupOrder struct {
	*environment
	conversations *conversationTable
	connection    *connectionState
	readers       *readerTable
	links         *linkTable

	// committedRound is the newest round that an index has shown as committed to this process.
	committedRound uint64
}

// findUnreadChangeRound returns the first round that may have an unprocessed change of the current version.
func (o *groupOrder) findUnreadChangeRound(conversation *conversationRecord) uint64 {
	g := conversation.Group
	round := o.findUnreadRound(conversation, g.state.GetChangeKey())
	if !g.IsChangeExpected {
		round = max(round, o.findUnreadRound(conversation, g.state.Key))
	}
	return round
}

func (o *groupOrder) hasReadChanges(conversation *conversationRecord, round uint64) bool {
	return round < o.findUnreadChangeRound(conversation)
}

// mayLackChange reports whether a change of round or earlier may be unread, also one whose notice is lost.
func (o *groupOrder) mayLackChange(conversation *conversationRecord, round uint64) bool {
	g := conversation.Group
	return !o.hasReadChanges(conversation, round) ||
		g.LastNoticelessRound > g.VersionRound && !o.hasReadChannel(conversation, g.state.GetChangeKey(), min(round, g.LastNoticelessRound))
}

// isChangeExpected reports whether r reads the changes of a version that has had a notice.
func (o *groupOrder) isChangeExpected(r *reader) bool {
	return r.kind == channelChange && o.conversations.byID[r.ownerID].Group.IsChangeExpected
}

// awaitsChanges reports whether a record of round on r, a channel of posts, may follow an unread change.
func (o *groupOrder) awaitsChanges(r *reader, round uint64) bool {
	conversation := o.conversations.byID[r.ownerID]
	g := conversation.Group
	isRetired := r.key != g.state.Key // Such a channel has no notice of the current version's change.
	return (isRetired || g.IsChangeExpected && g.state.IsGuarded()) && g.Removal == nil && !o.hasReadChanges(conversation, round-1)
}

// awaitsPosts reports whether a record of round on r, a channel of changes, waits for earlier posts.
func (o *groupOrder) awaitsPosts(r *reader, round uint64) bool {
	g := o.conversations.byID[r.ownerID].Group
	posts, limit := o.readers.findReader(r.ownerID, g.state.Key), uint64(maxBacklogCount)
	if len(g.Intents) == 0 && round+o.network.CountRounds(recentChangeDuration) < o.clock.getCurrentRound() {
		limit = maxCatchUpBacklogCount
	}
	// A post can wait for a later repetition, which waits for this change.
	return posts.hasPendingRecord(round) && posts.countPending() <= limit && !o.isPostAwaitingRepetition(o.conversations.byID[r.ownerID])
}

// awaitsEarlierWelcome reports whether r, the channel of a snapshot for a requester, waits for another answer that has been
// written. That may lead to an earlier version, whose key cannot be derived from this one. A flooded channel is not awaited.
func (o *groupOrder) awaitsEarlierWelcome(r *reader) bool {
	g := o.conversations.byID[r.ownerID].Group
	return g.state == nil && slices.ContainsFunc(o.readers.pending, func(other *reader) bool {
		return other.ownerID == r.ownerID && other.countPending() <= maxCatchUpBacklogCount &&
			(other.kind == channelWelcome || other.kind == channelSnapshot && g.findJoining(other.key).Round < g.findJoining(r.key).Round)
	})
}

// hasRemainingAdmin reports whether another admin remains whatever departures the overtaken posts hold.
func (o *groupOrder) hasRemainingAdmin(conversation *conversationRecord) bool {
	return slices.ContainsFunc(conversation.Group.listMembers(), func(member group.Member) bool {
		isOtherAdmin := member.IsAdmin && member.MemberKey != o.profile.MemberKey
		return isOtherAdmin && !slices.ContainsFunc(conversation.Group.Retired, func(retired retiredChannel) bool {
			return retired.state != nil && retired.state.IsGuarded() && retired.state.FindRole(member) != group.RoleAdmin &&
				!o.hasReadChannel(conversation, retired.Key, o.clock.getChangeRound(&retired))
		})
	})
}

// findUnreadRound returns the first round that may have an unprocessed record on the group's channel with key.
func (o *groupOrder) findUnreadRound(conversation *conversationRecord, key channel.Key) (round uint64) {
	for _, r := range o.readers.broadcast.list {
		if r.ownerID == conversation.ID && r.key == key {
			round = max(o.clock.BroadcastRound, r.countRound) + 1
			for _, cursor := range r.cursors {
				round = min(round, cursor.FindOldestRound())
			}
		}
	}
	return round
}

func (o *groupOrder) hasReadChannel(conversation *conversationRecord, key channel.Key, round uint64) bool {
	return round < o.findUnreadRound(conversation, key)
}

// hasReadPosts reports whether every channel of posts has been read through round, that of a processed change or departure.
func (o *groupOrder) hasReadPosts(conversation *conversationRecord, round uint64) bool {
	g := conversation.Group
	return (!g.state.IsGuarded() || o.hasReadChannel(conversation, g.state.Key, round)) &&
		!slices.ContainsFunc(g.Retired, func(retired retiredChannel) bool {
			return !o.hasReadChannel(conversation, retired.Key, min(retired.LastRound, round))
		})
}

// isVersionRecent reports whether the group's key is recent enough to write under in round.
func (o *groupOrder) isVersionRecent(conversation *conversationRecord, round uint64) bool {
	state := conversation.Group.state
	return state != nil && conversation.Group.Removal == nil && o.hasReadChanges(conversation, round-min(round, o.network.CountRoundsCeil(maxGroupLag)))
}

// canWriteChange reports whether this member's change or departure may be written in round. Readers rely on the notice,
// so a change also waits for the indexes that would show the loss of that.
func (o *groupOrder) canWriteChange(conversation *conversationRecord, round uint64) bool {
	g := conversation.Group
	return (!g.IsChangeExpected || !o.mayFollowUnknownLoss(round)) && !o.isNoticeOld(g, round) &&
		!o.mayLackRepetition(conversation, maxBacklogCount) && !o.mayLackWithdrawal(conversation)
}

// mayFollowUnknownLoss reports whether an interruption that no index has shown yet fits before round. A background
// member's indexes are always up to one slot interval older.
func (o *groupOrder) mayFollowUnknownLoss(round uint64) bool {
	maxAge := max(o.network.CountRoundsCeil(minInterruption), maxIndexLagRounds)
	if o.connection.isBackground {
		maxAge += o.network.Schedule.BackgroundRounds
	}
	return o.clock.IndexRound < o.connection.status.SyncRound || round >= o.committedRound+maxAge
}

// isNoticeOld reports whether an interruption fits between NoticeRound and round. In the background, one always would.
func (o *groupOrder) isNoticeOld(g *groupRecord, round uint64) bool {
	return g.NoticeRound != 0 && !o.connection.isBackground && round >= g.NoticeRound+o.network.CountRoundsCeil(minInterruption)
}

// canPost reports whether the post in entry may be written in round. An admin's posts follow its own changes.
func (o *groupOrder) canPost(conversation *conversationRecord, entry *outboxEntry, round uint64) bool {
	switch permission := o.findPostPermission(conversation, round); {
	case permission == postWaiting || permission == postForbidden:
		return false
	case permission == postRestricted && entry.isGroupText() && entry.Deadline == nil:
		return false // See sendGate.isPostRefused.
	}
	g := conversation.Group
	followsAddition := func(i intent) bool { return i.Sequence != 0 && !entry.MessageID.isZero() && !i.precedesAddition(entry) }
	if entry.isGroupText() && (o.isVersionUnconfirmed(g) || !o.canTrustAdmins(conversation)) || slices.ContainsFunc(g.Intents, followsAddition) {
		return false
	}
	return !g.AwaitsAnnouncement || entry.IsAnnouncement
}

// awaitsGroupChannel reports whether a record of round on r waits for another channel of its group. A check
// and a request to join wait for the earlier changes, or this member would compare an older version with the writer's.
func (o *groupOrder) awaitsGroupChannel(r *reader, round uint64) bool {
	switch r.kind {
	case channelCheck:
		conversation := o.conversations.byID[r.ownerID]
		return !o.hasReadChanges(conversation, round-1) ||
			o.awaitsRepetition(conversation, max(round-1, o.profile.RestoredRound), maxCatchUpBacklogCount)
	case channelFork: // The order changes no result, but a rival would be applied and then discarded.
		conversation := o.conversations.byID[r.ownerID]
		return conversation.Group.isCurrentFork(r.key) && !o.hasReadChanges(conversation, round-1)
	case channelGroup:
		return o.awaitsChanges(r, round) || o.awaitsAuthorProofs(r, round) || o.mayFollowRepeatedChange(o.conversations.byID[r.ownerID], round)
	case channelChange:
		return o.awaitsPosts(r, round) || o.awaitsRepetition(o.conversations.byID[r.ownerID], round, maxBacklogCount)
	case channelWithdrawal:
		return o.awaitsLaterRequest(o.conversations.byID[r.ownerID])
	case channelSnapshot:
		return o.awaitsEarlierWelcome(r) || o.awaitsRepetition(o.conversations.byID[r.ownerID], round, maxBacklogCount)
	case channelLink: // It waits for no index, which an admin in the background does not stream.
		conversation := o.conversations.byID[o.links.byID[r.ownerID].GroupID]
		return conversation != nil && o.profile.isAdmin(conversation) && o.readers.findChangeReader(conversation).hasPendingRecord(round-1) && !o.hasReadChanges(conversation, round-1)
	default:
		return false
	}
}
