package groupchanges

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/component/composer"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/groupintents"
	"hushmarket.example/hush/client/internal/component/grouprepair"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
)

// A member who was not reading when a change was stored, and lost or expired, stays on a channel that
// looks quiet. So it sends a few admins a version check: a request that names its key. An admin answers
// only if that key is superseded, and then welcomes the member again.
//
// A member checks on posting after a time offline, after QuietCheckInterval, after 30 days offline, after a rollback, and
// after being offline during or since an interruption of schema.MinInterruption. The answer is a refusal if the member was
// removed, or names a key that the admin never had.

const (
	// minCheckInterval is the least time between the checks of a member who posts.
	minCheckInterval = 10 * time.Minute
	// QuietCheckInterval is the time without another member's post after which any member checks.
	QuietCheckInterval = 72 * time.Hour
	// MinLostRoundCount is the fewest rounds that hold a change and its marker.
	MinLostRoundCount = 2
)

// isVersionConfirmed reports whether another member's post on the current channel ends MayBeStale. While the admin
// who refused is in the roster, only its later post does: any other may come from this member's side of a fork.
func isVersionConfirmed(g *schema.Group, post receivedPost) bool {
	d := g.Divergence
	return d == nil || !g.HasMember(d.AdminKey) || post.author.MemberKey == d.AdminKey && post.CompletionRound > d.Round
}

// Checks takes the steps of each group that wait for an index, and sends the version checks.
type Checks struct {
	*environment.Environment
	conversations *conversations.Table
	readers       *readers.Table
	groupOrder    *readpolicy.GroupOrder
	outbox        *outbox.Outbox
	composer      *composer.Composer
	announcer     *groupannounce.Announcer
	forks         *grouprepair.Forks
	outcomes      *groupintents.Outcomes
	versions      *groupintents.Versions
	intents       *groupintents.Intents
	changes       *Changes
	notices       *conversations.Notices
}

// RecordGap notes that the member did not follow the group's changes from firstRound to lastRound.
func (c *Checks) RecordGap(conversation *schema.Conversation, firstRound, lastRound uint64) {
	g := conversation.Group
	g.GapRound = max(g.GapRound, lastRound)
	c.DB.SaveRecord(conversation)
	if firstLiveRound := c.Clock.GetFirstLiveRound(lastRound); firstRound < firstLiveRound {
		g.MayBeStale, g.IsCheckDue, g.IsUnconfirmed, g.IsWaitNotified = true, true, true, false
		g.IsContested = g.IsContested && g.ReturnRound >= firstLiveRound // The rest of one absence can expire during its catch-up.
		c.forks.WatchRenewals(conversation, lastRound)
		c.intents.EndUnverifiableRequests(conversation, c.Clock.GetFirstLiveRound(lastRound))
		c.conversations.SaveConversation(conversation)
	}
}

// RecoverGroups follows the loss of records in lost, which may include a change or an announcement.
func (c *Checks) RecoverGroups(lost schema.RoundRange) {
	for _, conversation := range schema.ScanByID(c.conversations.ByID) {
		if g := conversation.Group; g != nil && g.State != nil {
			g.GapRound, g.IsCheckDue, g.LostRounds = max(g.GapRound, lost.LastRound), true, lost
			c.abandonChecks(conversation)
			c.changes.retransmitter.InvalidateRenewals(conversation, max(lost.FirstRound, 1)-1)
			c.announcer.InvalidateAnnouncement(conversation)
			c.changes.pins.InvalidateCopies(conversation)
			g.StatusID = schema.ID{}
			if c.Profile.IsAdmin(conversation) && !g.ProposalID.IsZero() {
				c.composer.SendChangeMarker(conversation)
			}
		}
	}
	c.changes.RecordLoss(lost)
	for _, conversation := range schema.ScanByID(c.conversations.ByID) {
		if g := conversation.Group; g != nil && g.State != nil {
			c.changes.reviseLostActions(conversation)
			c.changes.stateLostActions(conversation, lost)
		}
	}
}

// abandonChecks follows a loss. An admin may answer an earlier check without the retransmissions that preceded it.
func (c *Checks) abandonChecks(conversation *schema.Conversation) {
	g := conversation.Group
	g.SetJoinings(slices.DeleteFunc(g.ListJoinings(), func(joining *schema.Joining) bool {
		return joining.IsCheck() && !joining.HasWelcome()
	}))
	c.outbox.RemoveEntries(c.outbox.ListEntries(conversation, schema.RouteCheck)...)
	c.readers.UpdateReaders(conversation)
}

// RecordInterruptions takes an index of the member's bucket. To a member who was away, rounds that
// the servers have lost look like rounds that never committed, and they may have held a change.
func (c *Checks) RecordInterruptions(index session.Index) {
	firstIdleRound := index.FirstRound - index.IdleRoundCount
	for _, committed := range index.Rounds {
		if committed.Round >= firstIdleRound+MinLostRoundCount {
			idle := schema.RoundRange{FirstRound: firstIdleRound, LastRound: committed.Round - 1}
			if c.Connection.Status.State == session.StateOnline && firstIdleRound >= c.Connection.FirstOnlineRound &&
				firstIdleRound > c.groupOrder.CommittedRound {
				c.forks.RecordAbort(idle)
			}
			c.changes.RecordLoss(idle)
		}
		if committed.Round >= firstIdleRound+c.Network.CountRoundsCeil(schema.MinInterruption) {
			for _, conversation := range schema.ScanByID(c.conversations.ByID) {
				if g := conversation.Group; g != nil && g.State != nil {
					g.InterruptionRound, g.LastUnmarkedRound = firstIdleRound, committed.Round+c.Network.CountRoundsCeil(schema.MaxGroupLag)
					c.DB.SaveRecord(conversation)
				}
			}
		}
		firstIdleRound, c.groupOrder.CommittedRound = committed.Round+1, committed.Round
	}
}

func (c *Checks) isCheckDue(g *schema.Group) bool {
	round := c.Clock.BroadcastRound
	return g.IsCheckDue ||
		readpolicy.IsVersionUnconfirmed(c.Environment, g) && round >= g.CheckRound+c.Network.CountRounds(confirmationInterval) ||
		g.InterruptionRound != 0 && g.GapRound >= g.InterruptionRound ||
		round >= max(g.CheckRound, g.HeardRound)+c.Network.CountRounds(QuietCheckInterval) ||
		g.HasPosted && g.GapRound > g.CheckRound && (g.CheckRound == 0 || round >= g.CheckRound+c.Network.CountRounds(minCheckInterval))
}

// checkVersion sends a version check if one is due. It follows this member's retransmissions, without which an
// admin would not know its key.
func (c *Checks) checkVersion(conversation *schema.Conversation) {
	g := conversation.Group
	if conversation.State != schema.ConversationActive || !c.isCheckDue(g) || !c.groupOrder.HasReadChanges(conversation, g.GapRound) ||
		c.outbox.HasEntry(conversation, schema.RouteCheck) ||
		c.groupOrder.MayLackRetransmission(conversation, readpolicy.MaxCatchUpBacklogCount) || c.outbox.HasEntry(conversation, schema.RouteFork) {
		return
	}
	if !c.groupOrder.CanTrustAdmins(conversation) { // A removed admin would answer with its own snapshot.
		return
	}
	g.CheckRound, g.InterruptionRound, g.HasPosted, g.IsCheckDue = max(c.Clock.BroadcastRound, g.GapRound), 0, false, false
	c.intents.SendChecks(conversation)
	c.DB.SaveRecord(conversation)
	c.readers.UpdateReaders(conversation)
}

// MaintainGroups takes the steps that wait for the index or for reads.
func (c *Checks) MaintainGroups() {
	conversations := make([]*schema.Conversation, 0, 8)
	var keyless []*schema.Conversation
	for _, r := range c.readers.Broadcast.List {
		switch r.Kind {
		case schema.ChannelGroup:
			if conversation := c.conversations.ByID[r.OwnerID]; conversation.Group.State.Key == r.Key {
				conversations = append(conversations, conversation)
			}
		case schema.ChannelApproval, schema.ChannelSnapshot, schema.ChannelDeparture:
			keyless = append(keyless, c.conversations.ByID[r.OwnerID])
		}
	}
	for _, conversation := range keyless {
		c.markOverdueRequests(conversation)
		c.renewOwnDeparture(conversation)
	}
	for _, conversation := range conversations {
		conversation.Group.Resolution = nil
		if conversation.Group.Removal != nil {
			c.changes.FinishRemoval(conversation)
			continue
		}
		c.changes.insertUnexplainedRemovals(conversation)
		c.versions.ReleaseRetiredChannels(conversation)
		c.outcomes.SettlePosts(conversation)
		c.intents.RetryLostIntents(conversation)
		if conversation.Group.State == nil { // Either step can complete a departure.
			continue
		}
		c.intents.ReportDiscardedIntents(conversation)
		c.intents.RepeatOldChangeMarker(conversation)
		c.changes.retransmitRenewals(conversation)
		c.intents.ReconcilePins(conversation)
		c.intents.SendLinkStatuses(conversation)
		c.announcer.ReconcileAnnouncement(conversation)
		c.intents.RenewNames(conversation)
		c.checkVersion(conversation)
		c.reconcileConfirmation(conversation)
		if g := conversation.Group; len(g.Intents) > 0 || c.intents.LacksDeparture(conversation) || c.intents.NeedsSuccession(conversation) ||
			((len(g.Departed) > 0 || !g.Reproposal.IsEmpty()) && g.ProposalID.IsZero() || g.State.NeedsChange()) && c.Profile.IsAdmin(conversation) {
			c.intents.ReconcileGroup(conversation)
		}
	}
}
