package client

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/deniable"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/internal/base/random"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A member who was not reading when a change was stored, and lost or expired, stays on a channel that
// looks quiet. So it sends a few admins a version check: a request that names its key. An admin answers
// only if that key is superseded, and then welcomes the member again.
//
// A member checks on posting after a time offline, after quietCheckInterval, after 30 days offline, after a rollback, and
// after being offline during or since an interruption of minInterruption. The answer is a refusal if the member was
// removed, or names a key that the admin never had.

const (
	// minCheckInterval is the least time between the checks of a member who posts.
	minCheckInterval = 10 * time.Minute
	// quietCheckInterval is the time without another member's post after which any member checks.
	quietCheckInterval = 72 * time.Hour
	// minInterruption is less than the time for which a restore of servers, or a loss of disks, stops all rounds.
	minInterruption = 30 * time.Second
	// minLostRoundCount is the fewest rounds that hold a change and its notice.
	minLostRoundCount = 2
	// checkedAdminCount is the most admins that get one check.
	checkedAdminCount = 3
)

type splitRecord struct {
	// GapRound is the newest round whose broadcast index this member did not follow, or 0.
	GapRound uint64
	// HeardRound is the round of the newest change or post by another member, and CheckRound that of the newest check.
	HeardRound, CheckRound uint64
	// InterruptionRound starts the newest long run of uncommitted rounds since the last check, or is 0.
	InterruptionRound uint64 `cbor:",omitempty"`
	// HasPosted and IsCheckDue are cleared by a check.
	HasPosted, IsCheckDue bool
	MayBeStale            bool
	// IsUnconfirmed is set from an absence of over directory.MessageLifetime: see group_confirmation.go.
	IsUnconfirmed, IsWaitNotified bool `cbor:",omitzero"`
	// IsContested means that the member has read rival changes after that absence. It has effect only with IsUnconfirmed.
	IsContested bool `cbor:",omitzero"`
	// PreviousKeyID is set if this member could not derive the current version's key. Its checks then name the previous one.
	PreviousKeyID identifier `cbor:",omitzero"`
	// Divergence is the newest refusal that set MayBeStale, or nil.
	Divergence *divergence `cbor:",omitempty"`
}

// divergence is an admin's answer that it had another key than this member in Round or later.
type divergence struct {
	AdminKey [32]byte
	Round    uint64
}

// isVersionConfirmed reports whether another member's post on the current channel ends MayBeStale. While the admin
// who refused is in the roster, only its later post does: any other may come from this member's side of a fork.
func (g *groupRecord) isVersionConfirmed(post receivedPost) bool {
	d := g.Divergence
	return d == nil || !g.hasMember(d.AdminKey) || post.author.MemberKey == d.AdminKey && post.completionRound > d.Round
}

func buildVersionKey(conversation *conversationRecord, keyID identifier) []byte {
	return tableGroupVersions.buildKey(conversation.ID[:], keyID[:])
}

// deriveCheckLink returns the link on which this member, as an admin, receives checks. Its sealing key is the author key.
func deriveCheckLink(conversation *conversationRecord) *linkRecord {
	key := conversation.Group.getAuthorKeyPair()
	return &linkRecord{GroupID: conversation.ID, SealingKey: ratchet.KeyPair{Private: deniable.DeriveExchangeKey(key.Seed), Public: deniable.ConvertPublicKey(key.Public)}}
}

// groupChecks takes the steps of each group that wait for an index, and sends the version checks.
type groupChecks struct {
	*environment
	conversations *conversationTable
	readers       *readerTable
	groupOrder    *groupOrder
	outbox        *outbox
	composer      *composer
	announcer     *groupAnnouncer
	forks         *groupForks
	outcomes      *groupOutcomes
	versions      *groupVersions
	intents       *groupIntents
	changes       *groupChanges
}

// recordGap notes that the member did not follow the broadcast index from firstRound to lastRound.
func (c *groupChecks) recordGap(conversation *conversationRecord, firstRound, lastRound uint64) {
	g := conversation.Group
	g.GapRound = max(g.GapRound, lastRound)
	c.db.SaveRecord(conversation)
	if firstRound < c.clock.getFirstLiveRound(lastRound) {
		g.MayBeStale, g.IsCheckDue, g.IsUnconfirmed, g.IsWaitNotified = true, true, true, false
		g.IsContested = false
		c.forks.watchRenewals(conversation, lastRound)
		c.conversations.saveConversation(conversation)
	}
}

// recoverGroups follows the loss of records in lost, which may include a change or an announcement.
func (c *groupChecks) recoverGroups(lost roundRange) {
	for _, conversation := range scanByID(c.conversations.byID) {
		if g := conversation.Group; g != nil && g.state != nil {
			g.GapRound, g.IsCheckDue, g.LostRounds = max(g.GapRound, lost.LastRound), true, lost
			c.changes.resender.invalidateCopies(conversation, max(lost.FirstRound, 1)-1)
			if c.announcer.invalidateAnnouncement(conversation); c.profile.isAdmin(conversation) && !g.ProposalID.isZero() {
				c.composer.sendChangeNotice(conversation)
			}
		}
	}
	c.changes.recordLoss(lost)
}

// recordInterruptions takes an index of the member's bucket. To a member who was away, rounds that
// the servers have lost look like rounds that never committed, and they may have held a change.
func (c *groupChecks) recordInterruptions(index session.Index) {
	firstIdleRound := index.FirstRound - index.IdleRoundCount
	for _, committed := range index.Rounds {
		if committed.Round >= firstIdleRound+minLostRoundCount {
			c.changes.recordLoss(roundRange{firstIdleRound, committed.Round - 1})
		}
		if committed.Round >= firstIdleRound+c.network.CountRoundsCeil(minInterruption) {
			for _, conversation := range scanByID(c.conversations.byID) {
				if g := conversation.Group; g != nil && g.state != nil {
					g.InterruptionRound, g.LastNoticelessRound = firstIdleRound, committed.Round+c.network.CountRoundsCeil(maxGroupLag)
					c.db.SaveRecord(conversation)
				}
			}
		}
		firstIdleRound, c.groupOrder.committedRound = committed.Round+1, committed.Round
	}
}

func (c *groupChecks) isCheckDue(g *groupRecord) bool {
	round := c.clock.BroadcastRound
	return g.IsCheckDue || c.isVersionUnconfirmed(g) && round >= g.CheckRound+c.network.CountRounds(confirmationInterval) ||
		g.InterruptionRound != 0 && g.GapRound >= g.InterruptionRound ||
		round >= max(g.CheckRound, g.HeardRound)+c.network.CountRounds(quietCheckInterval) ||
		g.HasPosted && g.GapRound > g.CheckRound && (g.CheckRound == 0 || round >= g.CheckRound+c.network.CountRounds(minCheckInterval))
}

// checkVersion sends a version check if one is due. It follows this member's repetitions, without which an admin would not know its key.
func (c *groupChecks) checkVersion(conversation *conversationRecord) {
	g := conversation.Group
	if conversation.State != ConversationActive || !c.isCheckDue(g) || !c.groupOrder.hasReadChanges(conversation, g.GapRound) || c.outbox.hasEntry(conversation, routeCheck) ||
		c.groupOrder.mayLackRepetition(conversation, maxCatchUpBacklogCount) || c.outbox.hasEntry(conversation, routeFork) {
		return
	}
	if !c.groupOrder.canTrustAdmins(conversation) { // A removed admin would answer with its own snapshot.
		return
	}
	g.CheckRound, g.InterruptionRound, g.HasPosted, g.IsCheckDue = max(c.clock.BroadcastRound, g.GapRound), 0, false, false
	c.intents.sendChecks(conversation)
	c.db.SaveRecord(conversation)
	c.readers.updateReaders(conversation)
}

// sendChecks sends a version check to some of the other admins.
func (gi *groupIntents) sendChecks(conversation *conversationRecord) {
	admins := slices.DeleteFunc(conversation.Group.listMembers(), func(member group.Member) bool {
		return !member.IsAdmin || member.MemberKey == gi.profile.MemberKey
	})
	random.Shuffle(admins)
	for _, admin := range admins[:min(len(admins), checkedAdminCount)] {
		header := linkHeader{MemberKey: admin.MemberKey, SealingKey: deniable.ConvertPublicKey(admin.AuthorKey)}
		destination := route{Kind: routeCheck, Key: header.deriveChannelKey()}
		// It fails only for a key of small order, which no roster has.
		_ = gi.sendGroupRequest(conversation, conversation.Group, header, destination, new(hushpb.Payload))
	}
}

// maintainGroups takes the steps that wait for the index or for reads.
func (c *groupChecks) maintainGroups() {
	conversations := make([]*conversationRecord, 0, 8)
	for _, r := range c.readers.broadcast.list {
		if r.kind != channelGroup {
			continue
		}
		if conversation := c.conversations.byID[r.ownerID]; conversation.Group.state.Key == r.key {
			conversations = append(conversations, conversation)
		}
	}
	for _, conversation := range conversations {
		conversation.Group.resolution = nil
		if conversation.Group.Removal != nil {
			c.changes.finishRemoval(conversation)
			continue
		}
		c.versions.releaseRetiredChannels(conversation)
		c.outcomes.settlePosts(conversation)
		if c.intents.retryLostIntents(conversation); conversation.Group.state == nil { // Either step can complete a departure.
			continue
		}
		c.intents.repeatOldNotice(conversation)
		c.changes.repeatCopies(conversation)
		c.announcer.reconcileAnnouncement(conversation)
		c.checkVersion(conversation)
		c.reconcileConfirmation(conversation)
		if g := conversation.Group; len(g.Intents) > 0 || c.intents.lacksDeparture(conversation) || c.intents.needsSuccession(conversation) ||
			((len(g.Departed) > 0 || !g.Reproposal.IsEmpty()) && g.ProposalID.isZero() || !g.state.IsGuarded()) && c.profile.isAdmin(conversation) {
			c.intents.reconcileGroup(conversation)
		}
	}
}
