package client

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/channel"
)

// A background member does not stream the broadcast index. It probes its groups with the slots that would be cover.

const (
	// A group is active for activeGroupDuration after another member's post. Its probe is due after
	// activeProbeInterval, which leaves a slot for other work within 3 minutes.
	activeGroupDuration = 24 * time.Hour
	activeProbeInterval = 120 * time.Second
	// The channels that only repair a group yield to those with posts for up to maxRepairDelay.
	maxRepairDelay = 6 * time.Hour
)

func (c *Client) isActiveGroup(r *reader) bool {
	if r.kind != channelGroup {
		return false
	}
	conversation := c.conversations[r.ownerID]
	heardRound := conversation.Group.HeardRound
	return conversation.IsPinned || heardRound != 0 && c.progress.IndexRound < heardRound+c.network.CountRounds(activeGroupDuration)
}

// getCountedRound returns the round up to which the cursors of r, a broadcast reader, account for every write.
func (c *Client) getCountedRound(r *reader) uint64 {
	return max(c.progress.BroadcastRound, r.countRound)
}

// probeGroup probes r, unless it is being read.
func (c *Client) probeGroup(r *reader, round uint64) {
	if len(r.cursors) == 0 {
		c.probeChannel(r, c.getCountedRound(r)+1, round-1)
	}
}

// probeDueGroups probes the active groups that are due, and those for which a post of this member waits.
func (c *Client) probeDueGroups(round uint64) {
	for _, r := range c.readers.broadcast.list {
		isDue := c.isActiveGroup(r) && c.getCountedRound(r)+c.network.CountRounds(activeProbeInterval) <= round
		if isDue || c.needsReadForPost(r, round) || c.isChangeExpected(r) && c.isChangeProbeDue(r) {
			c.probeGroup(r, round)
		}
	}
}

// isChangeProbeDue reports whether a read of the group's posts has ended, or waits, at a later round than r was read.
func (c *Client) isChangeProbeDue(r *reader) bool {
	posts := c.findReader(r.ownerID, c.conversations[r.ownerID].Group.state.Key)
	if len(posts.cursors) == 0 {
		return c.getCountedRound(r) < posts.countRound
	}
	return c.getCountedRound(r)+1 < posts.cursors[0].FindOldestRound()
}

func (c *Client) needsReadForPost(r *reader, round uint64) bool {
	if !c.hasWaitingPost(r) {
		return false
	}
	conversation := c.conversations[r.ownerID]
	return conversation.Group.state.GetChangeKey() == r.key &&
		(!c.isVersionRecent(conversation, round) || slices.ContainsFunc(c.listEntries(conversation, routePost), (*outboxEntry).isStored))
}

// startSpareProbe returns a probe of the group that was read longest ago, or nil.
func (c *Client) startSpareProbe(round uint64) *task {
	var oldest *reader
	for _, r := range c.readers.broadcast.list {
		if r.kind == channelGroup && len(r.cursors) == 0 && !c.isPaused(r) && (oldest == nil || r.countRound < oldest.countRound) {
			oldest = r
		}
	}
	// During a catch-up or a boost, a background member has a slot in every round.
	if oldest == nil || round < c.getCountedRound(oldest)+c.network.Schedule.BackgroundRounds/2 {
		return nil
	}
	c.probeGroup(oldest, round)
	return c.startRead(oldest, round)
}

// hasDayEnded reports whether the daily mailboxes have changed since all broadcast channels were last probed.
// Until they are probed again, no record of the new day can be consumed.
func (c *Client) hasDayEnded() bool {
	return channel.FindPeriod(c.network, c.progress.IndexRound, true).FirstRound > c.progress.BroadcastRound+1
}
