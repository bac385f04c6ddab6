package client

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/internal/protocol/hushpb"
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
)

// findGuard returns the address form of the group's channel with key.
func (g *groupRecord) findGuard(key channel.Key) channel.Guard {
	if retired := g.findRetired(key); retired != nil && retired.state != nil {
		return retired.state.FindGuard(key)
	}
	if g.isCurrentChannel(key) {
		return g.state.FindGuard(key)
	}
	return channel.Guard{}
}

func (g *groupRecord) isCurrentChannel(key channel.Key) bool {
	return g.state != nil && (key == g.state.Key || key == g.state.GetChangeKey())
}

func (c *Client) getChangeRound(retired *retiredChannel) uint64 {
	return retired.LastRound - c.network.CountRoundsCeil(maxGroupLag)
}

func (c *Client) findChangeReader(conversation *conversationRecord) *reader {
	return c.findReader(conversation.ID, conversation.Group.state.GetChangeKey())
}

// findUnreadChangeRound returns the first round that may have an unprocessed change of the current version.
func (c *Client) findUnreadChangeRound(conversation *conversationRecord) uint64 {
	g := conversation.Group
	round := c.findUnreadRound(conversation, g.state.GetChangeKey())
	if !g.IsChangeExpected {
		round = max(round, c.findUnreadRound(conversation, g.state.Key))
	}
	return round
}

func (c *Client) hasReadChanges(conversation *conversationRecord, round uint64) bool {
	return round < c.findUnreadChangeRound(conversation)
}

// sendChangeNotice precedes each proposal. findMailbox holds that back until the notice is stored.
func (c *Client) sendChangeNotice(conversation *conversationRecord) {
	if g := conversation.Group; g.state.IsGuarded() && !c.hasEntry(conversation, routeNotice) {
		g.IsChangeExpected = true
		payload := &hushpb.Payload{Control: &hushpb.Payload_ChangeNotice{ChangeNotice: true}}
		c.enqueueEnvelope(conversation, route{Kind: routeNotice, Key: g.state.Key}, c.sealPayload(conversation, payload), nil)
	}
}

// isChangeExpected reports whether r reads the changes of a version that has had a notice.
func (c *Client) isChangeExpected(r *reader) bool {
	return r.kind == channelChange && c.conversations[r.ownerID].Group.IsChangeExpected
}

// awaitsChanges reports whether a record of round on r, a channel of posts, may follow an unread change.
func (c *Client) awaitsChanges(r *reader, round uint64) bool {
	conversation := c.conversations[r.ownerID]
	g := conversation.Group
	return g.IsChangeExpected && g.state.IsGuarded() && r.key == g.state.Key && g.Removal == nil && !c.hasReadChanges(conversation, round-1)
}

// awaitsPosts reports whether a record of round on r, a channel of changes, waits for earlier posts.
func (c *Client) awaitsPosts(r *reader, round uint64) bool {
	g := c.conversations[r.ownerID].Group
	posts, limit := c.findReader(r.ownerID, g.state.Key), uint64(maxBacklogCount)
	if len(g.Intents) == 0 && round+c.network.CountRounds(recentChangeDuration) < c.getCurrentRound() {
		limit = maxCatchUpBacklogCount
	}
	return posts.hasPendingRecord(round) && posts.countPending() <= limit
}

// isCongested reports whether several members can write r's channel, and its backlog would delay other channels.
func (c *Client) isCongested(r *reader, isCatchingUp bool) bool {
	switch r.kind {
	case channelGroup, channelLink, channelCheck, channelFork, channelApproval:
		count := r.countPending()
		return count > maxCatchUpBacklogCount || count > maxBacklogCount && !isCatchingUp
	}
	return false
}

// consumeChannel is consumeRecords for r, and for the readers of its group that waited for r.
func (c *Client) consumeChannel(r *reader) {
	if r.kind != channelGroup && r.kind != channelChange {
		c.consumeRecords(r)
		return
	}
	for hasProgress := true; hasProgress; {
		previousCount := c.readCount
		for _, other := range slices.Clone(c.readers.pending) { // A record can change the table.
			if other.ownerID == r.ownerID {
				c.consumeRecords(other)
			}
		}
		hasProgress = c.readCount != previousCount
	}
	if conversation := c.conversations[r.ownerID]; conversation != nil {
		c.settlePosts(conversation)
	}
}

// hasRemainingAdmin reports whether another admin remains whatever departures the overtaken posts hold.
func (c *Client) hasRemainingAdmin(conversation *conversationRecord) bool {
	return slices.ContainsFunc(conversation.Group.listMembers(), func(member group.Member) bool {
		return member.IsAdmin && member.MemberKey != c.profile.MemberKey && !slices.ContainsFunc(conversation.Group.Retired, func(retired retiredChannel) bool {
			return retired.state != nil && retired.state.IsGuarded() && retired.state.FindRole(member) != group.RoleAdmin &&
				!c.hasReadChannel(conversation, retired.Key, c.getChangeRound(&retired))
		})
	})
}
