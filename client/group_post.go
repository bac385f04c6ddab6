package client

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A text is accepted if the version of its channel allows it. If it was stored in a later round than
// the change that created a later version, that version must allow it too. Neither depends on when
// it is read, so all readers agree, and the author can tell the result from the rounds of its fragments.

// receivedPost is a post whose signature has been verified.
type receivedPost struct {
	*receivedEnvelope
	payload *hushpb.Payload
	author  group.Member
	// isCurrent means that the post's channel is one of the current version. precedesChange is also set if a change overtook the post.
	isCurrent, precedesChange bool
	// role is the author's for a text. laterRole takes account of a change in the post's own round too.
	role, laterRole group.Role
	// forkKey is that of the version of a departure. originalRound is 0 unless the post is from a repetition.
	forkKey       channel.Key
	originalRound uint64
}

func (p receivedPost) getOriginalRound() uint64 { return cmp.Or(p.originalRound, p.completionRound) }

// groupPosts authenticates the envelopes on a group's channels, and applies each by its kind.
type groupPosts struct {
	*environment
	conversations   *conversationTable
	authors         *authorTable
	timeline        *timeline
	messages        *messageTable
	reports         *reportTable
	verifier        *contentVerifier
	readers         *readerTable
	contactRequests *contactHandshake
	forks           *groupForks
	outcomes        *groupOutcomes
	changes         *groupChanges
}

// receivePost takes an envelope whose last-written fragment is on the group's channel with the given key.
func (p *groupPosts) receivePost(conversation *conversationRecord, key channel.Key, envelope *receivedEnvelope) bool {
	g := conversation.Group
	state, successor, changeRound := g.state, g.state, envelope.completionRound
	isCurrent, isOvertaken := g.isCurrentChannel(key), false
	isLate := g.isLatePost(key, envelope.completionRound)
	if isLate {
		state = p.resolveGroup(conversation).FindVersion(key).State
		successor = state
	} else if retired := g.findRetired(key); retired != nil && retired.state != nil {
		state, successor, changeRound = retired.state, retired.successor, p.clock.getChangeRound(retired)
		if isOvertaken = state.IsGuarded() && envelope.completionRound <= changeRound; isOvertaken {
			successor = state
		}
	}
	author, encoded, ok := state.VerifyPost(conversation.ID[:], envelope.data)
	payload, err := hushpb.Unmarshal[hushpb.Payload](encoded)
	if !ok || err != nil || key != state.Key && isCurrent && payload.GetGroupChange() == nil {
		return false
	}
	post := receivedPost{receivedEnvelope: envelope, payload: payload, author: author, isCurrent: isCurrent, precedesChange: isCurrent || isOvertaken}
	var laterRole group.Role
	if isLate {
		laterRole = p.findLateRole(conversation, author, envelope.completionRound)
	} else {
		laterRole = p.findLowestLaterRole(g, key, author, envelope.completionRound)
	}
	post.role = min(state.FindRole(author), laterRole)
	if post.laterRole = min(post.role, successor.FindRole(author)); envelope.completionRound > changeRound {
		post.role = post.laterRole
	}
	isAuthenticated := p.authors.authenticateAuthor(conversation, state, author, payload.AuthorProof) || p.profile.precedesProofs(envelope)
	if envelope.isAhead && (!isAuthenticated || payload.Control != nil || !isTextPayload(payload) ||
		p.messages.movesManyRows(conversation, author.MemberKey, payload.Sequence, envelope)) {
		return false // Its effect may depend on the backlog.
	}
	p.observePost(conversation, post)
	if round := envelope.completionRound; post.role < group.RolePoster && state.FindRole(author) >= group.RolePoster &&
		isTextPayload(payload) && p.precedesRetransmission(conversation, round) {
		p.timeline.addGap(conversation, gapRecord{GapRestored, round, round}) // If its author has left, it stays delivered.
	}
	switch {
	case payload.GetResentPost() != nil:
		return p.receiveResentPost(conversation, key, envelope, payload.GetResentPost())
	case payload.GetGroupChange() != nil:
		isSuccession := !author.IsAdmin && len(payload.GetGroupChange().Departures) > 0
		if (key == state.GetChangeKey() || isSuccession) && (isCurrent || g.findRetainedChannel(key) != nil) {
			p.changes.receiveChange(conversation, state, envelope)
		}
		return false // A member who adopts that version again must read the change again.
	case payload.GetGroupLeave():
		post.forkKey = group.DeriveForkKey(state.Key)
		return p.changes.applyDeparture(conversation, post)
	case payload.GetMissedPosts() != nil && author.MemberKey != p.profile.MemberKey && g.state.FindRole(author) != group.RoleNone:
		p.changes.receiveMissedPosts(conversation, post)
	case g.IsDeleted && payload.GetContactOffer() != nil: // Other posts are kept until the departure counts, because it can fail.
	case payload.GetContactOffer() != nil && author.MemberKey != p.profile.MemberKey && post.role != group.RoleNone:
		return p.contactRequests.receiveOffer(conversation, author.MemberKey, payload.GetContactOffer(), envelope)
	case len(payload.Content) == 0:
	case post.role == group.RoleNone:
		return false // These fragments may be copies of ones that precede the removal.
	case p.profile.wasBlocked(author.MemberKey, envelope.head.Round), p.profile.wasWrittenDuringBlock(author.MemberKey, payload):
		if isAuthenticated {
			return p.deferBlockedName(conversation, post)
		}
	case !isAuthenticated:
		p.timeline.recordWithheld(conversation, author, envelope.completionRound)
		return false
	default:
		return p.applyGroupContent(conversation, post)
	}
	return true
}

// findLateRole returns the role of author for a post of round on a retained channel: that in the version that the chain then had.
// A discarded change counts for maxGroupLag, because an author who had applied it has marked such a post as failed.
func (p *groupPosts) findLateRole(conversation *conversationRecord, author group.Member, round uint64) group.Role {
	resolution := p.resolveGroup(conversation)
	role := resolution.FindRoleInRound(author, round)
	for _, version := range resolution.Discarded {
		isRecent := version.StoredRound < round && round <= version.StoredRound+p.network.CountRoundsCeil(maxGroupLag)
		if isRecent && version.Round == version.StoredRound && version.FindRole(author) < version.Parent.FindRole(author) {
			role = min(role, version.FindRole(author))
		}
	}
	return role
}

// precedesRetransmission reports whether a post of round follows a lost change that its author could not yet have read.
func (p *groupPosts) precedesRetransmission(conversation *conversationRecord, round uint64) bool {
	if len(conversation.Group.RetainedChannels) == 0 {
		return false
	}
	losses := p.loadLosses()
	return slices.ContainsFunc(p.resolveGroup(conversation).Chain[1:], func(version *group.Version) bool {
		return losses.ContainsRound(version.Round) && version.Round < round &&
			(round <= version.StoredRound || version.StoredRound == version.Round)
	})
}

// findLowestLaterRole returns author's lowest role in the versions that followed that of the channel with key before round.
func (p *groupPosts) findLowestLaterRole(g *groupRecord, key channel.Key, author group.Member, round uint64) group.Role {
	role, isLater := group.RoleAdmin, false
	for _, retired := range g.Retired {
		if isLater = isLater || retired.Key == key; isLater && retired.successor != nil && cmp.Or(retired.OriginalRound, p.clock.getChangeRound(&retired)) < round {
			role = min(role, retired.successor.FindRole(author))
		}
	}
	return role
}

// observePost notes what any post shows about the channel.
func (p *groupPosts) observePost(conversation *conversationRecord, post receivedPost) {
	g := conversation.Group
	if post.isCurrent && post.author.IsAdmin && post.payload.GetChangeNotice() {
		g.IsChangeExpected = true
		p.db.SaveRecord(conversation)
	}
	switch {
	case !post.isCurrent:
	case post.payload.GetIsAbandoned() && string(post.payload.VersionId) == string(deriveVersionID(group.DeriveForkKey(g.state.Key))):
		g.IsCheckDue = g.IsCheckDue || post.author.IsAdmin || g.CheckRound <= g.VersionRound
		if post.author.IsAdmin {
			g.MayBeStale, g.Divergence = true, &divergence{post.author.MemberKey, post.completionRound}
			p.forks.notices.addNotice(NoticeGroupDiverged, conversation.ID, p.network.CloseTime(post.completionRound))
		}
		p.conversations.saveConversation(conversation)
	case post.id == g.AnnouncementID:
		g.AnnouncementID, g.IsRenamePending = identifier{}, false
		p.db.SaveRecord(conversation)
	case post.author.MemberKey != p.profile.MemberKey:
		g.HeardRound = max(g.HeardRound, post.completionRound)
		for _, joining := range g.listJoinings() {
			joining.IsConfirmed = joining.IsConfirmed || joining.isCheck() && joining.AdminKey == post.author.MemberKey && post.completionRound > g.CheckRound
		}
		p.db.SaveRecord(conversation)
		if post.author.IsAdmin {
			p.changes.applyConfirmation(conversation)
		}
		if g.MayBeStale && g.isVersionConfirmed(post) && !p.isVersionUnconfirmed(g) {
			g.MayBeStale, g.Divergence = false, nil
			p.conversations.saveConversation(conversation)
			p.forks.removeDivergedNotice(conversation)
		}
	}
}

func (p *groupPosts) applyGroupContent(conversation *conversationRecord, post receivedPost) bool {
	if post.author.MemberKey == conversation.Group.WelcomerKey { // A late welcome or snapshot counts only against the member who wrote it.
		post.announcementRound = max(post.announcementRound, conversation.OpenedRound, conversation.Group.WelcomeRound)
	}
	switch message := p.verifier.verifyContent(post.receivedEnvelope, post.payload, post.author.MemberKey); {
	case message == nil:
		if round := post.completionRound; round < p.clock.getFirstTimelyRound(post.announcementRound) && isTextPayload(post.payload) {
			p.timeline.addGap(conversation, gapRecord{GapLateWelcome, round, round})
		}
		return false
	case message.Content.Kind == franking.KindText && post.role < group.RolePoster,
		message.Content.Kind == franking.KindGroupName && post.laterRole != group.RoleAdmin:
		return false // These fragments may be copies of ones that precede the change of role.
	case message.Content.Kind == franking.KindText:
		p.applyText(conversation, message)
	case message.Content.Kind == franking.KindDisplayName && message.Author != p.profile.MemberKey:
		p.messages.insertName(conversation, message)
	case message.unknownContent != nil && post.role >= group.RolePoster:
		p.messages.insertUnknown(conversation, message)
	case message.Content.Kind == franking.KindGroupName:
		p.applyGroupName(conversation, post, message)
	}
	return true
}

// applyText takes an accepted text. The history has its ID only in the cases that isDuplicate exempts.
func (p *groupPosts) applyText(conversation *conversationRecord, message *messageRecord) {
	switch stored := p.messages.findMessage(message.ID); {
	case stored == nil:
		p.messages.insertText(conversation, message)
	case p.messages.prefersCopy(stored, message.Round):
		p.messages.replaceEvidence(stored, message)
		p.messages.mergeText(conversation, message)
		p.reports.renewExpiredReport(stored.ID)
	default:
		p.messages.settleHeldMessage(stored, message.Round)
	}
}
