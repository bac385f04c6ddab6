package groupchanges

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/contacts"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/component/groupintents"
	"hushmarket.example/hush/client/internal/component/grouprepair"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/component/reports"
	"hushmarket.example/hush/client/internal/component/verifier"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A text is accepted if the version of its channel allows it. If it was stored in a later round than
// the change that created a later version, that version must allow it too. Neither depends on when
// it is read, so all readers agree, and the author can tell the result from the rounds of its fragments.

// receivedPost is a post whose signature has been verified.
type receivedPost struct {
	*schema.ReceivedEnvelope
	payload *hushpb.Payload
	author  group.Member
	// state is the version of the post's channel.
	state *group.State
	// isCurrent means that the post's channel is one of the current version. precedesChange is also set if a change overtook the post.
	isCurrent, precedesChange bool
	// role is the author's for a text. laterRole takes account of a change in the post's own round too.
	role, laterRole group.Role
	// forkKey is that of the version of a departure. originalRound is 0 unless the post is from a retransmission.
	forkKey       channel.Key
	originalRound uint64
	// timerSeconds is set on a post that was withheld. The versions that decide its timer may since have been erased.
	timerSeconds *uint32
}

func (p receivedPost) getOriginalRound() uint64 { return cmp.Or(p.originalRound, p.CompletionRound) }

// Posts authenticates the envelopes on a group's channels, and applies each by its kind.
type Posts struct {
	*environment.Environment
	conversations   *conversations.Table
	authors         *conversations.Authors
	timeline        *conversations.Timeline
	messages        *messages.Table
	reports         *reports.Table
	verifier        *verifier.Verifier
	readers         *readers.Table
	contactRequests *contacts.Handshake
	forks           *grouprepair.Forks
	outcomes        *groupintents.Outcomes
	changes         *Changes
	notices         *conversations.Notices
}

// receivePost takes an envelope whose last-written fragment is on the group's channel with the given key.
func (p *Posts) receivePost(conversation *schema.Conversation, key channel.Key, envelope *schema.ReceivedEnvelope) bool {
	g := conversation.Group
	state, successor, changeRound := g.State, g.State, envelope.CompletionRound
	isCurrent, isOvertaken := g.IsCurrentChannel(key), false
	isLate := g.IsLatePost(key, envelope.CompletionRound)
	if isLate {
		state = grouphistory.ResolveGroup(p.Environment, conversation).FindVersion(key).State
		successor = state
	} else if retired := g.FindRetired(key); retired != nil && retired.State != nil {
		state, successor, changeRound = retired.State, retired.Successor, p.Clock.GetChangeRound(retired)
		isOvertaken = state.IsGuarded() && envelope.CompletionRound <= changeRound
		if isOvertaken {
			successor = state
		}
	}
	author, encoded, ok := state.VerifyPost(conversation.ID[:], envelope.Data)
	payload, err := payloads.ParsePayload(encoded)
	if !ok || err != nil || key != state.Key && isCurrent && payload.GetGroupChange() == nil {
		return false
	}
	post := receivedPost{
		ReceivedEnvelope: envelope, payload: payload, author: author, state: state, isCurrent: isCurrent,
		precedesChange: isCurrent || isOvertaken,
	}
	if !p.screenResponse(conversation, state, post) {
		return false
	}
	var laterRole group.Role
	if isLate {
		laterRole = p.findLateRole(conversation, author, envelope.CompletionRound)
	} else {
		laterRole = p.findLowestLaterRole(g, key, author, envelope.CompletionRound)
	}
	post.role = min(state.FindRole(author), laterRole)
	post.laterRole = min(post.role, successor.FindRole(author))
	if envelope.CompletionRound > changeRound {
		post.role = post.laterRole
	}
	isAuthenticated := p.authors.AuthenticateAuthor(conversation, state, author, payload.AuthorProof) ||
		authentication.PrecedesProofs(&p.Profile, envelope)
	if envelope.IsOutOfOrder && (!isAuthenticated || payload.Control != nil || !payloads.IsTextPayload(payload) || p.mayFollowOrigin(post) ||
		!envelope.IsResponse && p.messages.MovesManyRows(conversation, author.MemberKey, payload.Sequence, envelope)) {
		return false // Its effect may depend on the backlog.
	}
	p.observePost(conversation, post)
	if isAuthenticated && g.HasWithheldPosts {
		p.releaseWithheldPosts(conversation, author, envelope.CompletionRound)
	}
	if round := envelope.CompletionRound; !envelope.IsResponse && post.role < group.RolePoster && state.FindRole(author) >= group.RolePoster &&
		payloads.IsTextPayload(payload) && p.precedesRetransmission(conversation, round) {
		// If its author has left, it stays delivered.
		p.timeline.PutGap(conversation, schema.Gap{Kind: schema.GapRestored, FirstRound: round, LastRound: round})
	}
	if len(payload.Content) == 0 && post.role != group.RoleNone && isAuthenticated {
		p.changes.receiveStatements(conversation, post)
	}
	switch {
	case payload.GetResentPost() != nil:
		return p.receiveRetransmittedPost(conversation, key, envelope, payload.GetResentPost())
	case payload.GetGroupChange() != nil:
		isSuccession := !author.IsAdmin && len(payload.GetGroupChange().Departures) > 0
		if isSuccession && isCurrent {
			p.changes.receiveSuccessionNotice(conversation, author, envelope.Data)
		} else if !isSuccession && key == state.GetChangeKey() && (isCurrent || g.FindRetainedChannel(key) != nil) {
			p.changes.receiveChange(conversation, state, envelope)
		}
		return false // A member who adopts that version again must read the change again.
	case payload.GetGroupLeave():
		post.forkKey = group.DeriveForkKey(state.Key)
		return p.changes.applyDeparture(conversation, post)
	case payload.GetMissedPosts() != nil && author.MemberKey != p.Profile.MemberKey && g.State.FindRole(author) != group.RoleNone:
		p.changes.receiveMissedPosts(conversation, post)
	case g.IsDeleted && payload.GetContactOffer() != nil: // Other posts are kept until the departure counts, because it can fail.
	case payload.GetContactOffer() != nil && author.MemberKey != p.Profile.MemberKey && post.role != group.RoleNone:
		return p.contactRequests.ReceiveOffer(conversation, author.MemberKey, payload.GetContactOffer(), envelope)
	case len(payload.Content) == 0:
	case post.role == group.RoleNone:
		return false // These fragments may be copies of ones that precede the removal.
	case p.isHiddenByBlock(post):
		if isAuthenticated {
			return p.deferBlockedName(conversation, post)
		}
	case !isAuthenticated:
		p.withholdPost(conversation, post)
		return false
	default:
		return p.applyGroupContent(conversation, post)
	}
	return true
}

func (p *Posts) isHiddenByBlock(post receivedPost) bool {
	return p.Profile.WasBlocked(post.author.MemberKey, post.Head.Round) || p.Profile.WasWrittenDuringBlock(post.author.MemberKey, post.payload)
}

// findLateRole returns the role of author for a post of round on a retained channel: that in the version that the chain then had.
// A discarded change counts for schema.MaxGroupLag, because an author who had applied it has marked such a post as failed.
func (p *Posts) findLateRole(conversation *schema.Conversation, author group.Member, round uint64) group.Role {
	resolution := grouphistory.ResolveGroup(p.Environment, conversation)
	role := resolution.FindRoleInRound(author, round)
	for _, version := range resolution.Discarded {
		isRecent := version.StoredRound < round && round <= version.StoredRound+p.Network.CountRoundsCeil(schema.MaxGroupLag)
		if isRecent && version.Round == version.StoredRound && version.FindRole(author) < version.Parent.FindRole(author) {
			role = min(role, version.FindRole(author))
		}
	}
	return role
}

// precedesRetransmission reports whether a post of round follows a lost change that its author could not yet have read.
func (p *Posts) precedesRetransmission(conversation *schema.Conversation, round uint64) bool {
	if len(conversation.Group.RetainedChannels) == 0 {
		return false
	}
	losses := grouphistory.LoadLosses(p.Environment)
	return slices.ContainsFunc(grouphistory.ResolveGroup(p.Environment, conversation).Chain[1:], func(version *group.Version) bool {
		return losses.ContainsRound(version.Round) && version.Round < round &&
			(round <= version.StoredRound || version.StoredRound == version.Round)
	})
}

// findLowestLaterRole returns author's lowest role in the versions that followed that of the channel with key before round.
func (p *Posts) findLowestLaterRole(g *schema.Group, key channel.Key, author group.Member, round uint64) group.Role {
	role, isLater := group.RoleAdmin, false
	for _, retired := range g.Retired {
		isLater = isLater || retired.Key == key
		if isLater && retired.Successor != nil && cmp.Or(retired.OriginalRound, p.Clock.GetChangeRound(&retired)) < round {
			role = min(role, retired.Successor.FindRole(author))
		}
	}
	return role
}

// observePost notes what any post shows about the channel.
func (p *Posts) observePost(conversation *schema.Conversation, post receivedPost) {
	g := conversation.Group
	p.changes.welcomer.ConfirmWelcome(conversation, post.author, post.CompletionRound)
	if post.isCurrent && post.author.IsAdmin && post.payload.GetChangeNotice() {
		g.IsChangeExpected = true
		p.DB.SaveRecord(conversation)
	}
	switch {
	case !post.isCurrent:
	case post.payload.GetIsAbandoned() &&
		string(post.payload.VersionId) == string(grouphistory.DeriveVersionID(group.DeriveForkKey(g.State.Key))):
		g.IsCheckDue = g.IsCheckDue || post.author.IsAdmin || g.CheckRound <= g.VersionRound
		if post.author.IsAdmin {
			g.MayBeStale, g.Divergence = true, &schema.Divergence{AdminKey: post.author.MemberKey, Round: post.CompletionRound}
			p.notices.AddNotice(schema.NoticeGroupDiverged, conversation.ID, p.Network.CloseTime(post.CompletionRound))
		}
		p.conversations.SaveConversation(conversation)
	case post.ID == g.AnnouncementID:
		g.AnnouncementID, g.IsRenamePending = schema.ID{}, false
		p.DB.SaveRecord(conversation)
	case post.author.MemberKey != p.Profile.MemberKey:
		g.HeardRound = max(g.HeardRound, post.CompletionRound)
		for _, joining := range g.ListJoinings() {
			joining.IsConfirmed = joining.IsConfirmed ||
				joining.IsCheck() && joining.AdminKey == post.author.MemberKey && post.CompletionRound > g.CheckRound
		}
		p.DB.SaveRecord(conversation)
		if post.author.IsAdmin {
			p.changes.ApplyConfirmation(conversation, post.CompletionRound)
		}
		if g.MayBeStale && isProofRecent(p.Environment, g, post.CompletionRound) && isVersionConfirmed(g, post) &&
			!readpolicy.IsVersionUnconfirmed(p.Environment, g) {
			g.MayBeStale, g.Divergence = false, nil
			p.conversations.SaveConversation(conversation)
			p.forks.RemoveDivergedNotice(conversation)
		}
	}
}

func (p *Posts) applyGroupContent(conversation *schema.Conversation, post receivedPost) bool {
	if post.author.MemberKey == conversation.Group.WelcomerKey { // A late welcome or snapshot counts only against the member who wrote it.
		post.AnnouncementRound = max(post.AnnouncementRound, conversation.OpenedRound, conversation.Group.WelcomeRound)
	}
	switch message := p.verifyPost(conversation, post); {
	case message == nil:
		if round := post.CompletionRound; round < p.Clock.GetFirstTimelyRound(post.AnnouncementRound) && payloads.IsTextPayload(post.payload) {
			p.timeline.PutGap(conversation, schema.Gap{Kind: schema.GapLateWelcome, FirstRound: round, LastRound: round})
			p.messages.RecordRefusedAction(conversation, post.author.MemberKey, post.payload, round)
		}
		return false
	case post.payload.GetPinId() != nil:
		p.applyPinCopy(conversation, post, message)
	case message.IsTextOrAction() && post.role < message.FindRequiredRole(),
		message.Content.Kind == franking.KindGroupName && post.laterRole != group.RoleAdmin:
		return false // These fragments may be copies of ones that precede the change of role.
	case message.IsTextOrAction():
		p.applyText(conversation, message)
		if message.Author == p.Profile.MemberKey {
			p.changes.retransmitter.RetainReceivedPost(conversation, post.state.Key, post.ReceivedEnvelope, post.payload)
		}
	case message.Content.Kind == franking.KindDisplayName && message.Author != p.Profile.MemberKey:
		p.messages.InsertName(conversation, message)
	case message.UnknownContent != nil && post.role >= group.RolePoster:
		p.messages.InsertUnknown(conversation, message)
	case message.Content.Kind == franking.KindGroupName:
		p.applyGroupName(conversation, post, message)
	}
	return true
}

// applyText takes an accepted text. The history has its ID only in the cases that IsDuplicate exempts.
func (p *Posts) applyText(conversation *schema.Conversation, message *schema.Message) {
	switch stored := p.messages.FindMessage(message.ID); {
	case stored == nil:
		p.messages.InsertPost(conversation, message)
	case p.messages.AwaitsRepetition(stored, message.Round):
		p.messages.RepeatAction(stored, message)
	case p.messages.PrefersRetransmission(stored, message.Round):
		p.messages.ReplaceEvidence(stored, message)
		if stored.IsInHistory() {
			p.messages.ApplyOrigin(conversation, stored, messages.PostOrigin{Round: message.CompletionRound, TimerSeconds: &message.TimerSeconds})
		}
		p.messages.MergeText(conversation, message)
		p.reports.RepeatExpiredReport(stored.ID)
	default:
		stored.CompletionRound, stored.TimerSeconds = message.CompletionRound, message.TimerSeconds
		p.messages.SettleHeldMessage(stored, message.Round)
	}
}

// deferBlockedName takes an authenticated post that a block hides.
func (p *Posts) deferBlockedName(conversation *schema.Conversation, post receivedPost) bool {
	message := p.verifyPost(conversation, post)
	switch {
	case message == nil:
	case post.payload.GetPinId() != nil:
		p.applyPinCopy(conversation, post, message)
	case message.IsTextOrAction() && post.role >= message.FindRequiredRole(), message.Content.Kind == franking.KindDisplayName,
		message.Content.Kind == franking.KindGroupName && post.laterRole == group.RoleAdmin:
		p.messages.DeferUpdate(conversation, message, post.getNameOrder())
		if message.PairedName != nil {
			p.messages.DeferUpdate(conversation, message.PairedName, messages.GroupNameOrder{})
		}
		if !p.Profile.IsBlocked(message.Author) {
			p.messages.ApplyDeferredUpdates(conversation)
		}
	}
	return true
}

func (p receivedPost) getNameOrder() messages.GroupNameOrder {
	if p.payload.GetIsRepeatedName() {
		return messages.GroupNameOrder{Round: min(p.payload.NameRound, p.CompletionRound), IsRepeated: true}
	}
	return messages.GroupNameOrder{Round: p.CompletionRound}
}

// applyGroupName takes an admin's post, whose verified content is name.
func (p *Posts) applyGroupName(conversation *schema.Conversation, post receivedPost, name *schema.Message) {
	p.messages.InsertGroupName(conversation, name, post.getNameOrder())
	p.changes.pins.RetainName(conversation, name, post.state.Key, post.Data)
	if post.isCurrent { // Otherwise a member whom the change added lacks the name, and RetryLostIntents repeats it.
		p.outcomes.FinishIntents(conversation, "", func(i schema.Intent) bool { return i.PostID == post.ID })
	}
}

// applyPinCopy takes any member's post, whose verified content is copied. An admin's pin lets even a restricted member write that.
func (p *Posts) applyPinCopy(conversation *schema.Conversation, post receivedPost, copied *schema.Message) {
	pin, isCopy := groupannounce.FindCopiedPin(post.author.MemberKey, post.payload)
	if isCopy && (slices.Contains(post.state.Pins, pin) || slices.Contains(conversation.Group.State.Pins, pin)) {
		p.changes.pins.ParseCopy(copied, pin, post.payload)
		p.changes.pins.ReceiveCopy(conversation, pin, copied)
		p.changes.pins.RetainCopy(conversation, pin, copied, post.state.Key, post.Data)
	}
}

// verifyPost gives a text its timer. It omits an optional name unless this member has none for its author.
func (p *Posts) verifyPost(conversation *schema.Conversation, post receivedPost) *schema.Message {
	message := p.verifier.VerifyContent(post.ReceivedEnvelope, post.payload, post.author.MemberKey)
	if message != nil && message.Content.Kind.IsMessage() && post.timerSeconds != nil {
		message.TimerSeconds = *post.timerSeconds
	} else if message != nil && message.Content.Kind.IsMessage() {
		message.TimerSeconds = p.findPostTimer(conversation, post)
	}
	if message != nil && post.IsResponse {
		message.VersionID = schema.DeriveKeyID(post.state.Key)
	}
	if message != nil && message.IsAction() {
		message.IsRevoked = p.changes.isActionRevoked(conversation, message)
	}
	if message != nil && post.payload.IsNameOptional && p.authors.LoadAuthor(conversation.ID, message.Author).Name != "" {
		message.PairedName = nil
	}
	return message
}
