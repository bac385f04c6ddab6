package client

import (
	"math/rand/v2"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/deniable"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A member who was not reading when a change was stored, and lost or expired, stays on a channel that
// looks quiet. So it sends a few admins a version check: a request that names its key. An admin answers
// only if that key is superseded, and then welcomes the member again.

const (
	// minCheckInterval is the least time between the checks of a member who posts.
	minCheckInterval = 10 * time.Minute
	// quietCheckInterval is the time without another member's post after which any member checks.
	quietCheckInterval = 72 * time.Hour
	// minInterruption is less than the time for which a restore of servers, or a loss of disks, stops all rounds.
	minInterruption = 30 * time.Second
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
	// Divergence is the newest refusal that set MayBeStale, or nil.
	Divergence *divergence `cbor:",omitempty"`
}

// divergence is an admin's answer, stored in Round, that it has another key than this member.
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

// recordGap notes that the member did not follow the broadcast index from firstRound to lastRound.
func (c *Client) recordGap(conversation *conversationRecord, firstRound, lastRound uint64) {
	g := conversation.Group
	g.GapRound = max(g.GapRound, lastRound)
	c.saveRecord(conversation)
	if firstRound < c.getFirstLiveRound(lastRound) {
		g.MayBeStale, g.IsCheckDue = true, true
		c.saveConversation(conversation)
	}
}

// recoverGroups follows the loss of records in lost, which may include a change or an announcement.
func (c *Client) recoverGroups(lost roundRange) {
	c.watchAllForks(lost)
	for _, conversation := range c.conversations {
		if g := conversation.Group; g != nil && g.state != nil {
			g.GapRound, g.IsCheckDue = max(g.GapRound, lost.LastRound), true
			if c.invalidateAnnouncement(conversation); c.isAdmin(conversation) && !g.ProposalID.isZero() {
				c.sendChangeNotice(conversation)
			}
		}
	}
}

// recordInterruptions takes an index of the member's bucket. To a member who was away, rounds that
// the servers have lost look like rounds that never committed, and they may have held a change.
func (c *Client) recordInterruptions(index session.Index) {
	firstIdleRound := index.FirstRound - index.IdleRoundCount
	for _, committed := range index.Rounds {
		if committed.Round >= firstIdleRound+c.network.CountRoundsCeil(minInterruption) {
			c.watchAllForks(roundRange{firstIdleRound, committed.Round - 1})
			for _, conversation := range c.conversations {
				if g := conversation.Group; g != nil && g.state != nil {
					g.InterruptionRound = firstIdleRound
					c.saveRecord(conversation)
				}
			}
		}
		firstIdleRound = committed.Round + 1
	}
}

func (c *Client) isCheckDue(g *groupRecord) bool {
	round := c.progress.BroadcastRound
	return g.IsCheckDue || g.InterruptionRound != 0 && g.GapRound >= g.InterruptionRound ||
		round >= max(g.CheckRound, g.HeardRound)+c.network.CountRounds(quietCheckInterval) ||
		g.HasPosted && g.GapRound > g.CheckRound && (g.CheckRound == 0 || round >= g.CheckRound+c.network.CountRounds(minCheckInterval))
}

// checkVersion sends a version check if one is due.
func (c *Client) checkVersion(conversation *conversationRecord) {
	g := conversation.Group
	if conversation.State != ConversationActive || !c.isCheckDue(g) || !c.hasReadChanges(conversation, g.GapRound) || c.hasEntry(conversation, routeCheck) {
		return
	}
	g.CheckRound, g.InterruptionRound, g.HasPosted, g.IsCheckDue = max(c.progress.BroadcastRound, g.GapRound), 0, false, false
	admins := slices.DeleteFunc(g.listMembers(), func(member group.Member) bool { return !member.IsAdmin || member.MemberKey == c.profile.MemberKey })
	rand.Shuffle(len(admins), func(i, j int) { admins[i], admins[j] = admins[j], admins[i] })
	for _, admin := range admins[:min(len(admins), checkedAdminCount)] {
		header := linkHeader{MemberKey: admin.MemberKey, SealingKey: deniable.ConvertPublicKey(admin.AuthorKey)}
		// It fails only for a key of small order, which no roster has.
		_ = c.sendGroupRequest(conversation, g, header, route{Kind: routeCheck, Key: header.deriveChannelKey()}, new(hushpb.Payload))
	}
	c.saveRecord(conversation)
	c.updateReaders(conversation)
}

// awaitsGroupChannel reports whether a record of round on r waits for another channel of its group. A check, a claim
// and a request to join wait for the earlier changes, or this member would compare an older version with the writer's.
func (c *Client) awaitsGroupChannel(r *reader, round uint64) bool {
	switch r.kind {
	case channelCheck, channelFork:
		return !c.hasReadChanges(c.conversations[r.ownerID], round-1)
	case channelGroup:
		return c.awaitsChanges(r, round)
	case channelChange:
		return c.awaitsPosts(r, round)
	case channelLink: // It waits for no index, which an admin in the background does not stream.
		conversation := c.conversations[c.links[r.ownerID].GroupID]
		return conversation != nil && c.isAdmin(conversation) && c.findChangeReader(conversation).hasPendingRecord(round-1) && !c.hasReadChanges(conversation, round-1)
	default:
		return false
	}
}

func (c *Client) receiveCheck(conversation *conversationRecord, envelope *receivedEnvelope) bool {
	link := deriveCheckLink(conversation)
	plaintext, err := link.openRequest(envelope.data)
	request := c.parseGroupRequest(link, plaintext)
	if err != nil || request == nil || !request.isAuthenticated || len(request.KeyId) != len(identifier{}) {
		return false
	}
	switch state, keyID := conversation.Group.state, identifier(request.KeyId); {
	case c.isLagging(conversation, request):
	case c.store.Get(buildVersionKey(conversation, keyID)) != nil:
		c.welcomeAgain(conversation, request)
	case keyID != deriveIdentifier(state.Key[:]) && state.FindRole(request.member) != group.RoleNone:
		// The two have applied different changes, or this admin lacks one, so only the admins can say which version the group continues with.
		c.sendRefusal(conversation, request.member.MemberKey, request.welcomeRoute, hushpb.GroupRefusal_GROUP_REFUSAL_DIVERGED)
	}
	return true
}

// isLagging reports whether the requester has yet to read the change that superseded its key, and so needs no answer.
func (c *Client) isLagging(conversation *conversationRecord, request *groupRequest) bool {
	var changeRound uint64
	return len(request.KeyId) == len(identifier{}) && c.loadValue(buildVersionKey(conversation, identifier(request.KeyId)), &changeRound) && request.ReadRound < changeRound
}

// welcomeAgain sends the current version to an authenticated requester, unless it has that.
func (c *Client) welcomeAgain(conversation *conversationRecord, request *groupRequest) {
	g := conversation.Group
	switch keyID := deriveIdentifier(g.state.Key[:]); {
	case string(request.KeyId) == string(keyID[:]):
	case g.state.FindRole(request.member) != group.RoleNone:
		c.addIntent(conversation, intent{Kind: intentWelcome, Member: request.member, WelcomeRoute: request.welcomeRoute})
	default:
		c.sendRefusal(conversation, request.member.MemberKey, request.welcomeRoute, hushpb.GroupRefusal_GROUP_REFUSAL_REMOVED)
	}
}

// sendRepeatedWelcomes waits until this admin knows the current roster, and has sent its previous snapshot and answers.
func (c *Client) sendRepeatedWelcomes(conversation *conversationRecord) {
	g := conversation.Group
	if !g.hasIntent(intentWelcome) || g.hasIntent(intentRemove) || !c.isVersionRecent(conversation, max(c.getCurrentRound(), c.progress.FilledRound)) ||
		c.hasEntry(conversation, routeSnapshot) || c.hasEntry(conversation, routeWelcome) {
		return
	}
	c.sendWelcomes(conversation, func(i intent) bool { return i.Kind == intentWelcome && g.state.FindRole(i.Member) != group.RoleNone })
	c.finishIntents(conversation, "", func(i intent) bool { return i.Kind == intentWelcome })
}

// applyCheckRefusal takes the answer of round, by the member with adminKey, to a request of a member of the group.
func (c *Client) applyCheckRefusal(conversation *conversationRecord, adminKey [32]byte, refusal hushpb.GroupRefusal, round uint64) {
	g := conversation.Group
	switch admin, _ := g.state.FindMember(adminKey); {
	case !admin.IsAdmin:
	case refusal == hushpb.GroupRefusal_GROUP_REFUSAL_REMOVED:
		c.addNotice(NoticeResynchronized, conversation.ID, c.network.CloseTime(round)) // Its posts since the removal reached nobody.
		c.applyRemoval(conversation, admin, postDeadline{Key: g.state.Key, Round: round})
	case refusal == hushpb.GroupRefusal_GROUP_REFUSAL_DIVERGED:
		g.MayBeStale, g.Divergence = true, &divergence{adminKey, round}
		c.addNotice(NoticeGroupDiverged, conversation.ID, c.network.CloseTime(round))
	}
}

// finishResynchronization tells the member that it had stayed on previous until round.
func (c *Client) finishResynchronization(conversation *conversationRecord, previous *group.State, round uint64) {
	c.insertEvent(conversation, round, historyEventRecord{Kind: HistoryResynchronized})
	c.addNotice(NoticeResynchronized, conversation.ID, c.network.CloseTime(round))
	c.insertRosterEvents(conversation, participantRecord{}, round, previous)
	c.reconcileAdoption(conversation, previous)
	c.enforceRole(conversation, postDeadline{Key: previous.Key})
}
