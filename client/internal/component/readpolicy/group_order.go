package readpolicy

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// A guarded version has one channel for posts and one for changes. Rounds order the two: a change follows the
// posts of its own round. A post always waits for the earlier changes. A change waits for the earlier posts only
// while they are few, and otherwise overtakes them. They are then read from the retired channel, with the same result.
// An admin stores a marker among the posts before it writes a change, so a member with few slots probes only one channel.

const (
	// MaxBacklogCount is the most pending records of a channel that is not congested: 3 to 8 s of reads.
	MaxBacklogCount = 32
	// MaxCatchUpBacklogCount replaces it for a member who was away: 12 s of a catch-up.
	MaxCatchUpBacklogCount = 1500
	// maxIndexLagRounds exceeds the usual distance from a foreground member's newest index to its next slot, at any round interval.
	maxIndexLagRounds = 16
)

// GroupOrder knows how far each channel of a group has been read, and which records wait for another channel.
type GroupOrder struct {
	*environment.Environment
	conversations *conversations.Table
	readers       *readers.Table
	links         *links.Table

	// CommittedRound is the newest round that an index has shown as committed to this process.
	CommittedRound uint64
}

// FindUnreadChangeRound returns the first round that may have an unprocessed change of the current version.
func (o *GroupOrder) FindUnreadChangeRound(conversation *schema.Conversation) uint64 {
	g := conversation.Group
	round := o.FindUnreadRound(conversation, g.State.GetChangeKey())
	if !g.IsChangeExpected {
		round = max(round, o.FindUnreadRound(conversation, g.State.Key))
	}
	return round
}

func (o *GroupOrder) HasReadChanges(conversation *schema.Conversation, round uint64) bool {
	return round < o.FindUnreadChangeRound(conversation)
}

// MayLackChange reports whether a change of round or earlier may be unread, also one whose marker is lost.
func (o *GroupOrder) MayLackChange(conversation *schema.Conversation, round uint64) bool {
	g := conversation.Group
	return !o.HasReadChanges(conversation, round) ||
		g.LastUnmarkedRound > g.VersionRound && !o.HasReadChannel(conversation, g.State.GetChangeKey(), min(round, g.LastUnmarkedRound))
}

// IsChangeExpected reports whether r reads the changes of a version that has had a marker.
func (o *GroupOrder) IsChangeExpected(r *readers.Reader) bool {
	return r.Kind == schema.ChannelChange && o.conversations.ByID[r.OwnerID].Group.IsChangeExpected
}

// awaitsChanges reports whether a record of round on r, a channel of posts, may follow an unread change.
func (o *GroupOrder) awaitsChanges(r *readers.Reader, round uint64) bool {
	conversation := o.conversations.ByID[r.OwnerID]
	g := conversation.Group
	isRetired := r.Key != g.State.Key // Such a channel has no marker of the current version's change.
	return (isRetired || g.IsChangeExpected && g.State.IsGuarded()) && g.Removal == nil && !o.HasReadChanges(conversation, round-1)
}

// awaitsPosts reports whether a record of round on r, a channel of changes, waits for earlier posts.
func (o *GroupOrder) awaitsPosts(r *readers.Reader, round uint64) bool {
	g := o.conversations.ByID[r.OwnerID].Group
	posts := o.readers.FindReader(r.OwnerID, g.State.Key)
	if o.Profile.DataUsage == schema.DataLow && slices.ContainsFunc(posts.Cursors, (*channel.Cursor).HasBacklog) && posts.CountMissing() > 0 {
		return false // Each page would delay the next version's posts by 2 s.
	}
	// A post can wait for a later retransmission, which waits for this change.
	return posts.HasPendingRecord(round) && posts.CountPending() <= MaxBacklogCount &&
		!o.IsPostAwaitingRetransmission(o.conversations.ByID[r.OwnerID])
}

// awaitsEarlierWelcome reports whether r, the channel of a snapshot for a requester, waits for another answer that has been
// written. That may lead to an earlier version, whose key cannot be derived from this one. A flooded channel is not awaited.
func (o *GroupOrder) awaitsEarlierWelcome(r *readers.Reader) bool {
	g := o.conversations.ByID[r.OwnerID].Group
	return g.State == nil && slices.ContainsFunc(o.readers.Pending, func(other *readers.Reader) bool {
		return other.OwnerID == r.OwnerID && other.CountPending() <= MaxCatchUpBacklogCount &&
			(other.Kind == schema.ChannelWelcome ||
				other.Kind == schema.ChannelSnapshot && g.FindJoining(other.Key).Round < g.FindJoining(r.Key).Round)
	})
}

// HasRemainingAdmin reports whether another admin remains whatever departures the overtaken posts hold.
func (o *GroupOrder) HasRemainingAdmin(conversation *schema.Conversation) bool {
	return slices.ContainsFunc(conversation.Group.ListMembers(), func(member group.Member) bool {
		isOtherAdmin := member.IsAdmin && member.MemberKey != o.Profile.MemberKey
		return isOtherAdmin && !slices.ContainsFunc(conversation.Group.Retired, func(retired schema.RetiredChannel) bool {
			return retired.State != nil && retired.State.IsGuarded() && retired.State.FindRole(member) != group.RoleAdmin &&
				!o.HasReadChannel(conversation, retired.Key, o.Clock.GetChangeRound(&retired))
		})
	})
}

// FindUnreadRound returns the first round that may have an unprocessed record on the group's channel with key.
func (o *GroupOrder) FindUnreadRound(conversation *schema.Conversation, key channel.Key) (round uint64) {
	for _, r := range o.readers.Broadcast.List {
		if r.OwnerID == conversation.ID && r.Key == key {
			round = min(readers.GetCountedRound(&o.Clock, r)+1, r.FindOldestRound())
		}
	}
	return round
}

func (o *GroupOrder) HasReadChannel(conversation *schema.Conversation, key channel.Key, round uint64) bool {
	return round < o.FindUnreadRound(conversation, key)
}

// HasReadPosts reports whether every channel of posts has been read through round, that of a processed change or departure.
func (o *GroupOrder) HasReadPosts(conversation *schema.Conversation, round uint64) bool {
	g := conversation.Group
	return (!g.State.IsGuarded() || o.HasReadChannel(conversation, g.State.Key, round)) &&
		!slices.ContainsFunc(g.Retired, func(retired schema.RetiredChannel) bool {
			return !o.HasReadChannel(conversation, retired.Key, min(retired.LastRound, round))
		})
}

// IsVersionRecent reports whether the group's key is recent enough to write under in round.
func (o *GroupOrder) IsVersionRecent(conversation *schema.Conversation, round uint64) bool {
	state := conversation.Group.State
	return state != nil && conversation.Group.Removal == nil &&
		o.HasReadChanges(conversation, round-min(round, o.Network.CountRoundsCeil(schema.MaxGroupLag)))
}

// CanWriteChange reports whether this member's change or departure may be written in round. Readers rely on the marker,
// so a change also waits for the indexes that would show the loss of that.
func (o *GroupOrder) CanWriteChange(conversation *schema.Conversation, round uint64) bool {
	g := conversation.Group
	return (!g.IsChangeExpected || !o.mayFollowUnknownLoss(round)) && !o.IsChangeMarkerOld(g, round) &&
		!o.MayLackRetransmission(conversation, MaxBacklogCount) && !o.mayLackWithdrawal(conversation) &&
		!slices.ContainsFunc(o.readers.Broadcast.List, func(r *readers.Reader) bool {
			return r.OwnerID == conversation.ID && o.MayLackDecline(r, round)
		})
}

// mayFollowUnknownLoss reports whether an interruption that no index has shown yet fits before round. A background
// member's indexes are always up to one slot interval older.
func (o *GroupOrder) mayFollowUnknownLoss(round uint64) bool {
	maxAge := max(o.Network.CountRoundsCeil(schema.MinInterruption), maxIndexLagRounds)
	if o.Connection.IsBackground {
		maxAge += o.Network.Schedule.BackgroundRounds
	}
	return o.Clock.IndexRound < o.Connection.Status.SyncRound || round >= o.CommittedRound+maxAge
}

// IsChangeMarkerOld reports whether an interruption fits between MarkerRound and round. In the background, one always would.
func (o *GroupOrder) IsChangeMarkerOld(g *schema.Group, round uint64) bool {
	return g.MarkerRound != 0 && !o.Connection.IsBackground && round >= g.MarkerRound+o.Network.CountRoundsCeil(schema.MinInterruption)
}

// CanPost reports whether the post in entry may be written in round. An admin's posts follow its own changes.
func (o *GroupOrder) CanPost(conversation *schema.Conversation, entry *schema.OutboxEntry, round uint64) bool {
	switch permission := o.findPostPermission(conversation, round); {
	case permission == postWaiting || permission == postForbidden:
		return false
	case permission == postRestricted && entry.IsGroupText() && entry.Deadline == nil:
		return false // See sendgate.Gate.isPostRefused.
	}
	g := conversation.Group
	followsAddition := func(i schema.Intent) bool {
		return i.Sequence != 0 && !entry.MessageID.IsZero() && !i.PrecedesAddition(entry)
	}
	if entry.IsGroupText() && (IsVersionUnconfirmed(o.Environment, g) || !o.CanTrustAdmins(conversation)) ||
		slices.ContainsFunc(g.Intents, followsAddition) {
		return false
	}
	return !g.AwaitsAnnouncement || entry.IsAnnouncement
}

// AwaitsGroupChannel reports whether a record of round on r waits for another channel of its group. A check
// and a request to join wait for the earlier changes, or this member would compare an older version with the writer's.
func (o *GroupOrder) AwaitsGroupChannel(r *readers.Reader, round uint64) bool {
	switch r.Kind {
	case schema.ChannelCheck:
		conversation := o.conversations.ByID[r.OwnerID]
		return !o.HasReadChanges(conversation, round-1) ||
			o.AwaitsRetransmission(conversation, max(round-1, o.Profile.RestoredRound), MaxCatchUpBacklogCount)
	case schema.ChannelFork: // The order changes no result, but a rival would be applied and then discarded.
		// A restored profile may also find its own departure on any fork channel, after which it reads no change.
		conversation := o.conversations.ByID[r.OwnerID]
		mayHaveOwnDeparture := conversation.Group.State != nil && round <= o.Profile.RestoredRound
		return (conversation.Group.IsCurrentFork(r.Key) || mayHaveOwnDeparture) && !o.HasReadChanges(conversation, round-1)
	case schema.ChannelGroup:
		return o.awaitsChanges(r, round) || o.awaitsAuthorProofs(r, round) ||
			o.mayFollowRetransmittedChange(o.conversations.ByID[r.OwnerID], round)
	case schema.ChannelResponse:
		return o.awaitsEarlierChanges(o.conversations.ByID[r.OwnerID], round)
	case schema.ChannelChange:
		return o.awaitsPosts(r, round) || o.AwaitsRetransmission(o.conversations.ByID[r.OwnerID], round, MaxBacklogCount)
	case schema.ChannelWithdrawal:
		return o.awaitsLaterRequest(o.conversations.ByID[r.OwnerID])
	case schema.ChannelSnapshot:
		return o.awaitsEarlierWelcome(r) || o.AwaitsRetransmission(o.conversations.ByID[r.OwnerID], round, MaxBacklogCount)
	case schema.ChannelLink: // It waits for no index, which an admin in the background does not stream.
		conversation := o.conversations.ByID[o.links.ByID[r.OwnerID].GroupID]
		return conversation != nil && o.Profile.IsAdmin(conversation) && o.readers.FindChangeReader(conversation).HasPendingRecord(round-1) &&
			!o.HasReadChanges(conversation, round-1)
	default:
		return false
	}
}

// awaitsAuthorProofs reports whether a record of round on r, a channel of posts, waits for the current channel.
// An author announces itself there before it retransmits, because the servers may have lost its proof too.
func (o *GroupOrder) awaitsAuthorProofs(r *readers.Reader, round uint64) bool {
	conversation := o.conversations.ByID[r.OwnerID]
	g := conversation.Group
	retained := g.FindRetainedChannel(r.Key)
	return retained != nil && round >= retained.FirstRound && r.Key != g.State.Key && g.Removal == nil &&
		!o.HasReadChannel(conversation, g.State.Key, round-1)
}

// mayLackWithdrawal reports whether a withdrawal is known and unread.
// Any holder of a link can write its channel, so a flood is not awaited.
func (o *GroupOrder) mayLackWithdrawal(conversation *schema.Conversation) bool {
	return conversation.Group.HasIntent(schema.IntentAdd) && slices.ContainsFunc(o.readers.Pending, func(r *readers.Reader) bool {
		return r.OwnerID == conversation.ID && r.Kind == schema.ChannelWithdrawal && r.CountPending() <= MaxBacklogCount
	})
}

// MayLackDecline reports whether r reads the withdrawals of a shared link, and may have an unread decline from before an approval
// that is to be written in round. One admin's declines can exceed MaxBacklogCount, so only a longer backlog counts as a flood.
func (o *GroupOrder) MayLackDecline(r *readers.Reader, round uint64) bool {
	if r.Kind != schema.ChannelWithdrawal || !r.IsBroadcast() || r.CountPending() > MaxCatchUpBacklogCount {
		return false
	}
	conversation := o.conversations.ByID[r.OwnerID]
	return slices.ContainsFunc(conversation.Group.Intents, func(i schema.Intent) bool {
		lastRound := i.ApprovalRound - 1
		if i.ApprovalRound > round { // The device's clock was fast.
			lastRound = round - min(round, o.Network.CountRoundsCeil(schema.MaxGroupLag))
		}
		return i.ApprovalRound != 0 && (i.WelcomeRoute.IsSharedAnswer || !i.EarlierDeclineID.IsZero()) &&
			!o.HasReadChannel(conversation, r.Key, lastRound)
	}) && o.Profile.HasOtherAdmin(conversation)
}

// awaitsLaterRequest reports whether a withdrawal waits for the group's links. An approval passes to its member's next request.
func (o *GroupOrder) awaitsLaterRequest(conversation *schema.Conversation) bool {
	return conversation.Group.HasIntent(schema.IntentAdd) && slices.ContainsFunc(o.readers.Pending, func(r *readers.Reader) bool {
		link := o.links.ByID[r.OwnerID]
		return r.Kind == schema.ChannelLink && link.GroupID == conversation.ID && !link.IsReadingPaused() &&
			r.CountPending() <= MaxBacklogCount &&
			len(o.DB.ListKeys(schema.TableRequests.BuildKey())) < schema.MaxRequestCount
	})
}
