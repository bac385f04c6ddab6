package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A removed member erases the group's keys, but keeps its author key while a roster may still get or have that:
//
//   - It asked through a link before it learned of the removal, and the link's owner can accept the request.
//   - The removal followed an interruption, and so may be the rival of a lost change that had demoted its admin. The member
//     names the removal in a version check, and an admin who has applied such a change welcomes it.

type readmissionRecord struct {
	// OpenRequests holds the unanswered requests through links that this member made with an earlier version. They are read only after a removal.
	OpenRequests []*joiningRecord `cbor:",omitempty"`
	// LastVersionRound created the last version of a removed member.
	LastVersionRound uint64 `cbor:",omitzero"`
	// FinalStatements end the membership on every branch. They are written if the member erases its key before its checks are answered.
	FinalStatements []sentEnvelope `cbor:",omitempty"`
	// DeferredStatements holds other members' statements that they were removed: see group_statement.go.
	DeferredStatements []deferredStatement `cbor:",omitempty"`
	// SettingKeySuffix distinguishes a readmission in the profile log from the earlier membership with its author key.
	SettingKeySuffix []byte `cbor:",omitempty"`
}

func (j *joiningRecord) hasWelcome() bool { return j.SnapshotKey != channel.Key{} }

// addOpenRequests ignores the version checks among joinings.
func (g *groupRecord) addOpenRequests(joinings []*joiningRecord) {
	for _, joining := range joinings {
		if !joining.isCheck() {
			others := slices.DeleteFunc(g.OpenRequests, func(other *joiningRecord) bool { return other.WelcomeKey == joining.WelcomeKey })
			g.OpenRequests = append(others[max(len(others)+1-maxJoiningCount, 0):], joining)
		}
	}
}

// describeContestableRemoval returns nil unless a change has removed this member, and may be on the later branch of a fork.
func describeContestableRemoval(conversation *conversationRecord) *hushpb.GroupRemoval {
	g := conversation.Group
	if g.Removal == nil || conversation.State != ConversationActive || g.hasIntent(intentLeave) || !slices.ContainsFunc(g.ForkWatches, func(w *forkWatch) bool { return !w.IsLost }) {
		return nil
	}
	removal := &hushpb.GroupRemoval{AdminKey: g.Removal.Admin.MemberKey[:], Round: g.Removal.OriginalRound}
	ownKey := g.getAuthorKeyPair().Public
	for _, member := range g.listMembers() {
		if member.IsAdmin && member.AuthorKey != ownKey && member.MemberKey != g.Removal.Admin.MemberKey && len(removal.CheckedKeys) < checkedAdminCount {
			removal.CheckedKeys = append(removal.CheckedKeys, member.MemberKey[:])
		}
	}
	return removal
}

func isAdminChecked(removal *hushpb.GroupRemoval, memberKey [32]byte) bool {
	return slices.ContainsFunc(removal.GetCheckedKeys(), func(key []byte) bool { return string(key) == string(memberKey[:]) })
}

// expectsReadmission reports whether this member ignores post, a statement that a membership has ended.
// For an admin's statement, and for an admin who gets no check, see deferStatement.
func (c *groupChanges) expectsReadmission(conversation *conversationRecord, post receivedPost) bool {
	removal := post.payload.Removal
	return c.timeline.isAddedAfter(conversation, post.author, removal) ||
		c.forks.isRemovalDiscarded(conversation, removal) && !c.timeline.isAdminSince(conversation, post.author.MemberKey, removal.Round) &&
			(isAdminChecked(removal, c.profile.MemberKey) || !c.timeline.isAdminSince(conversation, c.profile.MemberKey, post.completionRound))
}

// isAdminSince reports whether the member with memberKey is an admin, and was not promoted after round.
func (t *timeline) isAdminSince(conversation *conversationRecord, memberKey [32]byte, round uint64) bool {
	return conversation.Group.isAdminKey(memberKey[:]) &&
		!slices.ContainsFunc(database.ListValues[historyEventRecord](&t.db, tableHistoryEvents.buildKey(conversation.ID[:])), func(event *historyEventRecord) bool {
			return event.Kind == HistoryPromoted && event.Subject.MemberKey == memberKey && event.TimeMs > t.network.CloseTime(round).UnixMilli()
		})
}

// sendFinalStatements precedes the erasure of an author key that a removed member has kept for its checks.
func (o *outbox) sendFinalStatements(conversation *conversationRecord) {
	if conversation.Group == nil {
		return
	}
	for _, statement := range conversation.Group.FinalStatements {
		database.PutTransient(&o.db, statement.buildKey(), o.clock.getCurrentRound(), statement)
		o.resendEnvelope(statement)
	}
}

// awaitReadmission follows the closure of the group for a removal. previous is the record before that, and removal may be nil.
func (c *groupChanges) awaitReadmission(conversation *conversationRecord, previous *groupRecord, removal *hushpb.GroupRemoval) {
	g := conversation.Group
	g.AuthorSeed, g.LastVersionRound = previous.AuthorSeed, previous.VersionRound
	previous.addOpenRequests(previous.listJoinings())
	g.setJoinings(slices.DeleteFunc(previous.OpenRequests, func(joining *joiningRecord) bool {
		return joining.RequestRound < c.clock.getFirstLiveRound(previous.VersionRound) // It expired while the roster had this member.
	}))
	if len(removal.GetCheckedKeys()) > 0 {
		isUnchecked := func(member group.Member) bool { return !isAdminChecked(removal, member.MemberKey) }
		c.intents.sendChecks(conversation, slices.DeleteFunc(previous.listMembers(), isUnchecked), removal)
		statement := c.intents.composer.sealPayload(conversation, &hushpb.Payload{Control: &hushpb.Payload_HasLeft{HasLeft: true}})
		for _, w := range previous.ForkWatches {
			if !w.IsLost {
				g.FinalStatements = append(g.FinalStatements, c.forks.newRepetition(conversation, w.Key, g.VersionRound, statement))
			}
		}
	}
	c.versions.resumeMembership(conversation)
	for _, joining := range g.listJoinings() {
		if !joining.isCheck() {
			c.readers.probeChannel(c.readers.findReader(conversation.ID, joining.getWatch().key), g.LastVersionRound, max(c.clock.IndexRound, c.clock.BroadcastRound))
		}
	}
}

// resumeMembership makes a removed member pending once it has a welcome. Through a link, only that of a later addition counts:
// any other is to a version from before the removal, or to a branch that has yet to repeat it.
func (v *groupVersions) resumeMembership(conversation *conversationRecord) {
	g := conversation.Group
	if conversation.State != ConversationRemoved {
		return
	}
	joinings := slices.DeleteFunc(g.listJoinings(), func(joining *joiningRecord) bool {
		return joining.hasWelcome() && !joining.isCheck() && (joining.SkipsVersions || joining.Round <= g.LastVersionRound)
	})
	if slices.ContainsFunc(joinings, (*joiningRecord).hasWelcome) {
		conversation.State, joinings = ConversationPending, slices.DeleteFunc(joinings, func(joining *joiningRecord) bool { return !joining.hasWelcome() })
		g.SettingKeySuffix = encodeUint64(joinings[0].Round)
	}
	v.setOpenRequests(conversation, joinings)
}

// setOpenRequests sets the requests whose answers a removed member reads. It erases the author key if joinings is empty.
func (v *groupVersions) setOpenRequests(conversation *conversationRecord, joinings []*joiningRecord) {
	if conversation.Group.setJoinings(joinings); len(joinings) == 0 {
		conversation.Group.AuthorSeed, conversation.Group.FinalStatements = [32]byte{}, nil
	}
	v.conversations.saveConversation(conversation)
	v.readers.updateReaders(conversation)
}

// expireRemovalChecks ends the unanswered checks of expired removals.
func (v *groupVersions) expireRemovalChecks() {
	for _, conversation := range scanByID(v.conversations.byID) {
		if g := conversation.Group; conversation.State == ConversationRemoved && g.Joining != nil && v.clock.isExpired(g.VersionRound) {
			v.setOpenRequests(conversation, slices.DeleteFunc(g.listJoinings(), (*joiningRecord).isCheck))
		}
	}
}

// isRemovalDiscarded reports whether removal, which may be nil, is by a member who was then no admin on this member's branch,
// because another admin's lost change had demoted or removed it. A merge repeats the removal if that member is an admin again.
func (f *groupForks) isRemovalDiscarded(conversation *conversationRecord, removal *hushpb.GroupRemoval) bool {
	if removal == nil || removal.Round > f.clock.getCurrentRound() || conversation.Group.isAdminKey(removal.AdminKey) {
		return false
	}
	var newest historyEventRecord
	for _, event := range database.ListValues[historyEventRecord](&f.db, tableHistoryEvents.buildKey(conversation.ID[:])) {
		changesRole := event.Kind == HistoryPromoted || event.Kind == HistoryDemoted || event.Kind == HistoryRemoved
		if changesRole && string(event.Subject.MemberKey[:]) == string(removal.AdminKey) && newest.TimeMs < event.TimeMs && event.TimeMs < f.network.CloseTime(removal.Round).UnixMilli() {
			newest = *event
		}
	}
	return newest.Kind != HistoryPromoted && slices.ContainsFunc(f.listLostSuccessions(conversation), func(applied *succession) bool {
		return f.network.CloseTime(applied.Round).UnixMilli() == newest.TimeMs && applied.Author.MemberKey != newest.Subject.MemberKey
	})
}

// isAddedAfter reports whether a change has added member since removal, which may be nil.
func (t *timeline) isAddedAfter(conversation *conversationRecord, member group.Member, removal *hushpb.GroupRemoval) bool {
	return removal != nil && t.mapEntryTimes(conversation)[member.MemberKey] > t.network.CloseTime(removal.Round).UnixMilli()
}

func (f *groupForks) listLostSuccessions(conversation *conversationRecord) []*succession {
	return slices.DeleteFunc(f.listSuccessions(conversation), func(applied *succession) bool {
		w := conversation.Group.findForkWatch(applied.ForkKey)
		return w == nil || !w.IsLost
	})
}

// receiveRemovalCheck takes a version check of round that names no key, and reports whether it welcomes the requester.
func (a *groupAdmissions) receiveRemovalCheck(conversation *conversationRecord, request *groupRequest, round uint64) bool {
	g := conversation.Group
	if removal := request.payload.Removal; g.state.FindRole(request.member) == group.RoleNone || slices.Contains(g.Departed, request.member.MemberKey) ||
		!a.forks.isRemovalDiscarded(conversation, removal) {
		return false
	}
	a.intents.addIntent(conversation, intent{
		Kind: intentWelcome, Member: request.member, WelcomeRoute: request.welcomeRoute, RequestRound: round, MissedRound: a.forks.listLostSuccessions(conversation)[0].Round,
	})
	return true
}
