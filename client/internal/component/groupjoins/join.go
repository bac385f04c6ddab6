package groupjoins

import (
	"bytes"
	"cmp"
	"crypto/subtle"
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/composer"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/groupchanges"
	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/component/groupintents"
	"hushmarket.example/hush/client/internal/component/grouprepair"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/component/verifier"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Joining takes four envelopes: the request on the link's channel, the admin's change on the group's
// channel, a welcome for each new member, and one snapshot for them all. This file is the requester's
// side, and request.go the admin's.
//
// A member can request again, through any link. Its requests share one author key, so any one approval admits it. An
// admin who loses its role or leaves sends each waiting requester a GroupRefusal. Declining sends the requester nothing.

// Joins is the requester's side of joining a group, or of adopting its current version.
type Joins struct {
	*environment.Environment
	notices       *conversations.Notices
	conversations *conversations.Table
	authors       *conversations.Authors
	timeline      *conversations.Timeline
	messages      *messages.Table
	verifier      *verifier.Verifier
	readers       *readers.Table
	links         *links.Table
	groupOrder    *readpolicy.GroupOrder
	outbox        *outbox.Outbox
	composer      *composer.Composer
	announcer     *groupannounce.Announcer
	forks         *grouprepair.Forks
	retransmitter *grouprepair.Retransmitter
	versions      *groupintents.Versions
	changes       *groupchanges.Changes
	intents       *groupintents.Intents
}

func (j *Joins) JoinGroup(link, localName, note string) (*schema.Conversation, error) {
	parsed, linkErr := j.links.ParseGroupLink(link)
	groupID, header := parsed.GroupID, parsed.Header
	localName, nameErr := j.conversations.NormalizeLocalName(localName, groupID)
	payload, payloadErr := j.composer.NewRequestPayload(note)
	if err := cmp.Or(linkErr, nameErr, payloadErr); err != nil {
		return nil, err
	}
	conversation := cmp.Or(j.conversations.ByID[groupID], &schema.Conversation{ID: groupID})
	if groupID.IsZero() || groupID == readers.LogOwnerID || j.links.ByID[groupID] != nil || conversation.Contact != nil {
		return nil, schema.ErrMalformedLink
	}
	g := conversation.Group
	switch {
	case (conversation.State == schema.ConversationLeft || conversation.IsDeletedGroup()) && g.State != nil:
		return nil, fmt.Errorf("%w: you are still leaving this group; stay online until that is sent and its earlier posts are read",
			schema.ErrNotAllowed)
	case conversation.State == schema.ConversationActive && !g.MayBeStale && (g.GapRound == 0 || !g.HasMember(header.MemberKey)):
		return nil, fmt.Errorf("your membership of this group %w", schema.ErrExists)
	case conversation.State != schema.ConversationActive && conversation.State != schema.ConversationPending:
		g = groupintents.NewMembership(g)
	}
	if err := j.intents.SendGroupRequest(conversation, g, parsed, schema.RouteRequest, payload); err != nil {
		return nil, err
	}
	if g != conversation.Group {
		j.outbox.AbandonRemovedGroup(conversation)
	}
	conversation.Group, conversation.Name = g, cmp.Or(localName, conversation.Name)
	if g.State == nil {
		conversation.State, g.IsDeleted, g.AreRequestsOverdue = schema.ConversationPending, false, false
	}
	j.notices.RemoveNotice(schema.NoticeRequestReturned, conversation.ID)
	j.readers.AddConversation(conversation)
	return conversation, nil
}

// ReceiveWelcome takes the admin's answer on the channel with key.
func (j *Joins) ReceiveWelcome(conversation *schema.Conversation, key channel.Key, envelope *schema.ReceivedEnvelope) bool {
	payload, err := payloads.ParsePayload(envelope.Data)
	joining, welcome := conversation.Group.FindJoining(key), payload.GetGroupWelcome()
	answered := *joining
	if joining.IsShared() { // Only an admin of the link knows the channel's key.
		copy(answered.AdminKey[:], payload.GetAnsweringKey())
	}
	if err != nil || !authentication.VerifyWelcomeMAC(&j.Profile, envelope, &answered) {
		return false
	}
	joining.AdminKey = answered.AdminKey
	if refusal := payload.GetGroupRefusal(); refusal != hushpb.GroupRefusal_GROUP_REFUSAL_UNSPECIFIED {
		j.applyRefusal(conversation, joining, refusal, envelope.CompletionRound)
		return true
	}
	name := j.verifier.VerifyContent(envelope, payload, joining.AdminKey)
	if !isWelcomeValid(welcome, envelope.CompletionRound) || name == nil && len(payload.Content) > 0 {
		return false
	}
	if g := conversation.Group; conversation.State == schema.ConversationPending && g.LastVersionRound != 0 &&
		welcome.Round <= g.LastVersionRound {
		return false // It is to the membership that has ended.
	}
	if joining.IsShared() {
		authentication.MaskSnapshotKey(&j.Profile, welcome, joining.AdminKey, joining.WelcomeKey)
	}
	joining.SnapshotKey, joining.Round, joining.SkipsVersions = channel.Key(welcome.SnapshotKey), welcome.Round, welcome.SkipsVersions
	joining.AdditionRound = min(welcome.AdditionRound, welcome.Round)
	joining.MissedRound, joining.WelcomeRound = min(welcome.MissedRound, envelope.CompletionRound), envelope.CompletionRound
	j.versions.ResumeMembership(conversation)
	if conversation.State == schema.ConversationRemoved {
		return true
	}
	if conversation.State == schema.ConversationPending && !joining.IsCheck() {
		conversation.DisplayName, conversation.DisplayNameID = "", schema.ID{} // A name from an earlier membership may be outdated.
		conversation.Group.NameRound, conversation.Group.AreRequestsOverdue = 0, false
	}
	switch {
	case name == nil:
	case name.Content.Kind == franking.KindGroupName:
		j.messages.InsertGroupName(conversation, name, messages.GroupNameOrder{
			Round: min(payload.NameRound, envelope.CompletionRound), IsRepeated: true,
		})
	case name.Content.Kind == franking.KindDisplayName:
		j.messages.InsertName(conversation, name)
	}
	j.conversations.SaveConversation(conversation)
	j.readers.UpdateReaders(conversation)
	lastRound := j.Clock.BroadcastRound
	if j.groupOrder.Connection.IsBackground { // Its next digest can take minutes.
		lastRound = max(lastRound, envelope.CompletionRound)
	}
	j.readers.ProbeChannel(j.readers.FindReader(conversation.ID, joining.SnapshotKey), joining.Round, lastRound)
	return true
}

// isWelcomeValid reports whether welcome, which may be nil, has a snapshot key and follows its change. storedRound stored it.
func isWelcomeValid(welcome *hushpb.GroupWelcome, storedRound uint64) bool {
	key := welcome.GetSnapshotKey()
	return len(key) == len(channel.Key{}) && channel.Key(key) != channel.Key{} && welcome.Round <= storedRound
}

func (j *Joins) deleteJoining(conversation *schema.Conversation, joining *schema.Joining) {
	g := conversation.Group
	g.SetJoinings(slices.DeleteFunc(g.ListJoinings(), func(other *schema.Joining) bool { return other == joining }))
	j.conversations.SaveConversation(conversation)
	j.readers.UpdateReaders(conversation)
}

func (j *Joins) applyRefusal(conversation *schema.Conversation, joining *schema.Joining, refusal hushpb.GroupRefusal, round uint64) {
	g := conversation.Group
	if joinings := g.ListJoinings(); !joining.IsCheck() { // A link is read in order, and a request replaces the earlier ones.
		index := slices.Index(joinings, joining)
		isReplaced := func(earlier *schema.Joining) bool { return joining.HasSameLink(earlier) && !earlier.HasWelcome() }
		g.SetJoinings(slices.Concat(slices.DeleteFunc(slices.Clone(joinings[:index]), isReplaced), joinings[index:]))
	}
	j.returnRequest(conversation, joining, refusal, round)
}

// returnRequest ends joining, and no earlier request.
func (j *Joins) returnRequest(conversation *schema.Conversation, joining *schema.Joining, refusal hushpb.GroupRefusal, round uint64) {
	g := conversation.Group
	hasWithdrawn := g.HasWithdrawn()
	j.deleteJoining(conversation, joining)
	if g.State != nil {
		j.ApplyCheckRefusal(conversation, joining, refusal, round)
		return
	}
	if conversation.State == schema.ConversationRemoved {
		return
	}
	if !g.IsDeleted && !hasWithdrawn {
		j.notices.AddNotice(schema.NoticeRequestReturned, conversation.ID, j.Network.CloseTime(round))
	}
	if g.Joining == nil {
		j.versions.CloseUnanswered(conversation, hasWithdrawn)
	}
}

// ReceiveSnapshot takes the snapshot on the channel with key.
func (j *Joins) ReceiveSnapshot(conversation *schema.Conversation, key channel.Key, envelope *schema.ReceivedEnvelope) bool {
	g, joining := conversation.Group, conversation.Group.FindJoining(key)
	if group.DeriveSnapshotKey(envelope.Data) != key {
		return false
	}
	state, err := group.ParseSnapshot(envelope.Data)
	if err != nil || state.FindRole(group.Member{MemberKey: j.Profile.MemberKey, AuthorKey: g.GetAuthorKeyPair().Public}) == group.RoleNone {
		return false
	}
	previous, firstRequestRound := g.State, cmp.Or(g.ListJoinings()[0].RequestRound, joining.Round)
	if !joining.IsCheck() { // The member has chosen this admin.
		j.forks.ConfirmVersion(conversation)
	}
	if previous != nil && previous.Key == state.Key {
		return true
	}
	replaced := replacedVersion{state: previous, round: g.VersionRound, heardRound: g.HeardRound, departedKeys: slices.Clone(g.Departed)}
	if previous != nil {
		resolution := grouphistory.ResolveGroup(j.Environment, conversation)
		// This member has since read its way past a version of its chain. The owner of a link may have answered before reading the
		// change that discards its version, so a member without a warning asks again. An admin reads such changes before a check.
		if known := resolution.FindVersion(state.Key); known != nil && (!known.IsDiscarded || !joining.IsCheck() && !g.MayBeStale) {
			g.IsCheckDue = g.IsCheckDue || known.IsDiscarded
			j.deleteJoining(conversation, joining)
			return true
		}
		replaced.abandoned = resolution.ListVersionsSince(joining.MissedRound + 1)[1:]
		j.versions.RetireReplacedVersion(conversation, state, joining)
	}
	isLeaving := g.IsDeleted || g.HasWithdrawn()
	if conversation.State == schema.ConversationPending {
		conversation.State = schema.ConversationActive
		if isLeaving {
			conversation.State = schema.ConversationLeft
		}
		j.notices.RemoveNotice(schema.NoticeRemoved, conversation.ID)
		j.notices.RemoveNotice(schema.NoticeRequestReturned, conversation.ID)
	}
	j.forks.ConfirmVersion(conversation)
	g.IsContested = false
	g.MayBeStale, g.Divergence, g.WelcomerKey, g.WelcomeRound = false, nil, joining.AdminKey, joining.WelcomeRound
	g.Departed = slices.DeleteFunc(g.Departed, func(memberKey [32]byte) bool {
		member, _ := previous.FindMember(memberKey)
		role := state.FindRole(member)
		return role == group.RoleNone || role == group.RoleAdmin && !member.IsAdmin
	})
	j.forks.RemoveDivergedNotice(conversation)
	j.authors.StoreRemovalTags(conversation, envelope.Data)
	g.EarlierTimers = group.ParseEarlierTimers(envelope.Data)
	j.versions.SetGroupState(conversation, state, joining.Round)
	if admin, isInRoster := state.FindMember(joining.AdminKey); isInRoster { // The welcome's MAC covers the snapshot.
		j.authors.MarkAuthenticated(conversation, admin)
	}
	j.announcer.InvalidateAnnouncement(conversation)
	if previous != nil {
		j.finishResynchronization(conversation, joining, replaced, envelope.CompletionRound)
		return true
	}
	if isLeaving { // EnforceRole queues the departure: see withdrawal.go.
		j.changes.EnforceRole(conversation, schema.PostDeadline{Key: state.Key})
		return true
	}
	j.timeline.InsertEvent(conversation, joining.Round, schema.HistoryEvent{
		Kind: schema.HistoryAdded, Actor: j.authors.DescribeMember(conversation, joining.AdminKey),
		Subject: j.authors.DescribeMember(conversation, j.Profile.MemberKey),
	})
	if joining.SkipsVersions {
		firstMissedRound := min(cmp.Or(joining.MissedRound, firstRequestRound), joining.Round)
		j.timeline.AddGap(conversation, schema.Gap{Kind: schema.GapLateWelcome, FirstRound: firstMissedRound, LastRound: joining.Round})
	}
	if firstLiveRound := j.Clock.GetFirstLiveRound(envelope.CompletionRound); joining.Round < firstLiveRound {
		j.timeline.AddGap(conversation, schema.Gap{Kind: schema.GapLateWelcome, FirstRound: joining.Round, LastRound: firstLiveRound})
	}
	j.retransmitter.RequestRenewals(conversation, j.Clock.GetFirstTimelyRound(max(envelope.CompletionRound, g.WelcomeRound)))
	return true
}

// ReceiveApprovals takes an envelope from the channel with key, and reports whether it welcomes this member.
func (j *Joins) ReceiveApprovals(conversation *schema.Conversation, key channel.Key, envelope *schema.ReceivedEnvelope) bool {
	approvals, _ := hushpb.Unmarshal[hushpb.GroupApprovals](envelope.Data)
	for _, joining := range conversation.Group.ListJoinings() {
		tag, pad := groupannounce.DeriveApprovalPad(joining.WelcomeKey, approvals.GetRound())
		for entry := range slices.Chunk(approvals.GetEntries(), groupannounce.ApprovalSize) {
			if !joining.AwaitsApproval() || joining.ApprovalKey != key || len(entry) < groupannounce.ApprovalSize || !bytes.HasPrefix(entry, tag) {
				continue
			}
			welcome, snapshotKey := *envelope, make([]byte, len(pad))
			subtle.XORBytes(snapshotKey, pad[:], entry[groupannounce.ApprovalTagSize:])
			welcome.Data = slices.Concat(
				groupannounce.EncodeWelcome(&hushpb.GroupWelcome{SnapshotKey: snapshotKey, Round: approvals.Round}, approvals.AnsweringKey),
				hushpb.Marshal(&hushpb.Payload{PairwiseMacs: [][]byte{entry[groupannounce.ApprovalSize-groupannounce.ApprovalMACSize:]}}),
			)
			if j.ReceiveWelcome(conversation, joining.WelcomeKey, &welcome) {
				return true
			}
		}
	}
	return false
}

// ApplyCheckRefusal takes the answer of round to joining, a request of a member of the group.
func (j *Joins) ApplyCheckRefusal(conversation *schema.Conversation, joining *schema.Joining, refusal hushpb.GroupRefusal, round uint64) {
	g := conversation.Group
	switch admin, _ := g.State.FindMember(joining.AdminKey); {
	case !admin.IsAdmin:
	case refusal == hushpb.GroupRefusal_GROUP_REFUSAL_CURRENT && joining.IsCheck():
		j.changes.ApplyConfirmation(conversation, round)
	case refusal == hushpb.GroupRefusal_GROUP_REFUSAL_CURRENT:
		j.forks.ConfirmVersion(conversation)
	case refusal == hushpb.GroupRefusal_GROUP_REFUSAL_REMOVED:
		// Its posts since the removal reached nobody.
		j.notices.AddNotice(schema.NoticeResynchronized, conversation.ID, j.Network.CloseTime(round))
		j.changes.ApplyRemoval(conversation, admin, schema.PostDeadline{Key: g.State.Key, Round: round})
	case refusal == hushpb.GroupRefusal_GROUP_REFUSAL_DIVERGED && !joining.IsConfirmed: // The admin's later posts can overtake its answer.
		g.MayBeStale, g.Divergence = true, &schema.Divergence{AdminKey: joining.AdminKey, Round: round}
		if joining.IsCheck() {
			g.Divergence.Round = min(round, g.CheckRound)
		}
		j.notices.AddNotice(schema.NoticeGroupDiverged, conversation.ID, j.Network.CloseTime(round))
	}
}

// replacedVersion is what a member had before a snapshot: state, the round that created it, and the versions that the snapshot may lack.
type replacedVersion struct {
	state             *group.State
	round, heardRound uint64
	abandoned         []*group.Version
	departedKeys      [][32]byte
}

// finishResynchronization tells the member that it had stayed on previous until round, and repeats what it did there.
func (j *Joins) finishResynchronization(
	conversation *schema.Conversation, joining *schema.Joining, previous replacedVersion, round uint64,
) {
	g, missedRound := conversation.Group, cmp.Or(joining.MissedRound, previous.round)
	g.IsAdopted, g.IsCheckDue = true, true    // The snapshot's successors may be missing too.
	if joining.Round != joining.MissedRound { // This member cannot read the versions between them.
		j.conversations.RecordMissedActions(conversation, joining.Round)
	}
	j.changes.RecordResynchronization(conversation, round)
	isDescendant := joining.MissedRound != 0 && len(previous.abandoned) == 0
	for _, member := range previous.state.Roster { // The snapshot has the tag of each member who has not left by choice.
		if memberKey := member.MemberKey; isDescendant && !g.HasMember(memberKey) && !slices.Contains(previous.departedKeys, memberKey) &&
			!j.authors.WasRemoved(conversation, memberKey) {
			j.changes.InsertDeparture(conversation, member, joining.Round)
			previous.departedKeys = append(previous.departedKeys, memberKey)
		}
	}
	j.changes.InsertRosterEvents(conversation, schema.Participant{}, joining.Round,
		cmp.Or(joining.AdditionRound, joining.Round), previous.state, previous.departedKeys)
	j.changes.ApplyRosterChanges(conversation, previous.state)
	j.changes.RecordDelayedRemoval(conversation, previous.state, missedRound, previous.heardRound)
	j.DB.Delete(groupintents.BuildVersionKey(conversation, schema.DeriveKeyID(g.State.Key)))
	if joining.MissedRound != 0 {
		j.DB.PutValue(groupintents.BuildVersionKey(conversation, schema.DeriveKeyID(previous.state.Key)), joining.MissedRound)
	}
	isRemovalReverted := false
	for _, version := range previous.abandoned {
		for _, memberKey := range groupchanges.ListRevertedRemovals(version, g.State) {
			author := version.Author
			if !j.Profile.IsAdmin(conversation) || author.MemberKey != j.Profile.MemberKey && g.State.FindRole(author) != group.RoleAdmin {
				isRemovalReverted = true
			} else if member, _ := g.State.FindMember(memberKey); memberKey != j.Profile.MemberKey {
				j.intents.AddIntent(conversation, schema.Intent{Kind: schema.IntentRemove, Member: member})
			}
		}
	}
	if self, _ := previous.state.FindMember(j.Profile.MemberKey); self.IsAdmin && previous.state.IsGuarded() {
		j.composer.SendAbandonment(conversation, previous.state.Key)
	}
	j.changes.RetransmitAbandonedPosts(conversation, missedRound, isRemovalReverted)
	j.changes.EnforceRole(conversation, schema.PostDeadline{Key: previous.state.Key})
}
