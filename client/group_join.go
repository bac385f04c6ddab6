package client

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/subtle"
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/textcode"
)

// Joining takes four envelopes: the request on the link's channel, the admin's change on the group's
// channel, a welcome for each new member, and one snapshot for them all. This file is the requester's
// side, and group_request.go the admin's.
//
// A member can request again, through any link. Its requests share one author key, so any one approval admits it. An
// admin who loses its role or leaves sends each waiting requester a GroupRefusal. Declining sends nothing.

const (
	labelWelcomeKey = "hush/v1/group/welcome-key\x00"
	// maxJoiningCount bounds the requests to one group whose answers a member awaits.
	maxJoiningCount = 8
)

// joiningRecord is a request that awaits its answer. All of a member's requests to a group have one author key.
type joiningRecord struct {
	AdminKey   [32]byte
	WelcomeKey channel.Key
	// ApprovalKey is that of the link's channel of approvals. It is zero for a version check.
	ApprovalKey channel.Key `cbor:",omitzero"`
	// RequestRound is an estimate, as profileRecord.FirstProofRound is. It is 0 for a request from before proofs.
	RequestRound uint64 `cbor:",omitzero"`
	// SnapshotKey, Round and SkipsVersions are set by the welcome.
	SnapshotKey   channel.Key
	Round         uint64
	SkipsVersions bool `cbor:",omitzero"`
	// MissedRound and AdditionRound are those of the welcome too, and WelcomeRound stored the welcome.
	MissedRound, AdditionRound, WelcomeRound uint64 `cbor:",omitzero"`
	// IsConfirmed means that the admin has posted on this member's version since this version check.
	IsConfirmed bool `cbor:",omitzero"`
	// IsWithdrawn means that the member has deleted the chat since this request.
	IsWithdrawn bool `cbor:",omitzero"`
	// AdminBucketValue is that of the link.
	AdminBucketValue uint32 `cbor:",omitzero"`
}

func (j *joiningRecord) isCheck() bool { return j.ApprovalKey == channel.Key{} }

func (j *joiningRecord) getWatch() watch {
	if j.SnapshotKey == (channel.Key{}) {
		return watch{channelWelcome, j.WelcomeKey}
	}
	return watch{channelSnapshot, j.SnapshotKey}
}

// listJoinings returns a new slice, oldest first.
func (g *groupRecord) listJoinings() []*joiningRecord {
	if g.Joining == nil {
		return nil
	}
	return append(slices.Clip(g.EarlierJoinings), g.Joining)
}

func (g *groupRecord) setJoinings(joinings []*joiningRecord) {
	joinings = limitJoinings(joinings)
	if g.Joining, g.EarlierJoinings = nil, nil; len(joinings) > 0 {
		last := len(joinings) - 1
		g.Joining, g.EarlierJoinings = joinings[last], joinings[:last]
	}
}

// limitJoinings drops the oldest beyond maxJoiningCount, first those whose link has had a later request.
func limitJoinings(joinings []*joiningRecord) []*joiningRecord {
	for len(joinings) > maxJoiningCount {
		index := slices.IndexFunc(joinings, func(joining *joiningRecord) bool {
			return !joining.hasWelcome() && slices.ContainsFunc(joinings[slices.Index(joinings, joining)+1:], joining.hasSameLink)
		})
		joinings = slices.Delete(joinings, max(index, 0), max(index, 0)+1)
	}
	return joinings
}

func (j *joiningRecord) hasSameLink(other *joiningRecord) bool {
	return j.ApprovalKey == other.ApprovalKey
}

// findJoining returns the request that awaits an envelope on the channel with key.
func (g *groupRecord) findJoining(key channel.Key) *joiningRecord {
	joinings := g.listJoinings()
	return joinings[slices.IndexFunc(joinings, func(joining *joiningRecord) bool { return joining.getWatch().key == key })]
}

// groupJoins is the requester's side of joining a group, or of adopting its current version.
type groupJoins struct {
	*environment
	notices       *noticeTable
	conversations *conversationTable
	authors       *authorTable
	timeline      *timeline
	messages      *messageTable
	verifier      *contentVerifier
	readers       *readerTable
	links         *linkTable
	groupOrder    *groupOrder
	outbox        *outbox
	composer      *composer
	announcer     *groupAnnouncer
	forks         *groupForks
	resender      *groupResender
	versions      *groupVersions
	changes       *groupChanges
}

func (j *groupJoins) joinGroup(link, localName, note string) (*conversationRecord, error) {
	var groupID identifier
	header, linkErr := j.links.parseLink(textcode.GroupLink, link, &groupID)
	localName, nameErr := j.conversations.normalizeLocalName(localName, groupID)
	payload, payloadErr := j.composer.newRequestPayload(note)
	if err := cmp.Or(linkErr, nameErr, payloadErr); err != nil {
		return nil, err
	}
	conversation := cmp.Or(j.conversations.byID[groupID], &conversationRecord{ID: groupID})
	if groupID.isZero() || groupID == logOwnerID || j.links.byID[groupID] != nil || conversation.Contact != nil {
		return nil, ErrMalformedLink
	}
	g := conversation.Group
	switch {
	case (conversation.State == ConversationLeft || conversation.isDeletedGroup()) && g.state != nil:
		return nil, fmt.Errorf("%w: you are still leaving this group; stay online until that is sent and its earlier posts are read", ErrNotAllowed)
	case conversation.State == ConversationActive && !g.MayBeStale && (g.GapRound == 0 || !g.hasMember(header.MemberKey)):
		return nil, fmt.Errorf("your membership of this group %w", ErrExists)
	case conversation.State != ConversationActive && conversation.State != ConversationPending:
		g = newMembership(g)
	}
	if err := j.changes.intents.sendGroupRequest(conversation, g, header, header.getRoute(), payload); err != nil {
		return nil, err
	}
	if g != conversation.Group {
		j.outbox.abandonRemovedGroup(conversation)
	}
	if conversation.Group, conversation.Name = g, cmp.Or(localName, conversation.Name); g.state == nil {
		conversation.State, g.IsDeleted = ConversationPending, false
	}
	j.notices.removeNotice(NoticeRequestReturned, conversation.ID)
	j.readers.addConversation(conversation)
	return conversation, nil
}

// sendGroupRequest queues payload as a request to the owner of header, and adds it to g. It changes nothing if it fails.
func (gi *groupIntents) sendGroupRequest(conversation *conversationRecord, g *groupRecord, header linkHeader, destination route, payload *hushpb.Payload) error {
	// Only the owner of this link learns this key, so another link's owner cannot read the welcome.
	joining := &joiningRecord{AdminKey: header.MemberKey, AdminBucketValue: header.BucketValue}
	joining.WelcomeKey = symmetric.ComputeMAC(g.AuthorSeed[:], []byte(labelWelcomeKey), header.SealingKey[:], g.SettingKeySuffix)
	joining.RequestRound = gi.network.RoundAt(gi.clock.getNetworkTime())
	if destination.Kind == routeRequest { // Each request has its own answer, and its own withdrawal.
		rand.Read(joining.WelcomeKey[:])
		joining.ApprovalKey = deriveApprovalKey(header.deriveChannelKey())
	}
	authorKey := g.getAuthorKeyPair()
	request := &hushpb.GroupRequest{
		MemberKey: gi.profile.MemberKey[:], BucketValue: gi.profile.BucketValue, AuthorKey: authorKey.Public[:], WelcomeKey: joining.WelcomeKey[:],
	}
	if request.LastVersionRound = g.LastVersionRound; g.state != nil {
		request.LastVersionRound, request.NeedsConfirmation = 0, gi.isVersionUnconfirmed(g)
		keyID := cmp.Or(g.PreviousKeyID, deriveIdentifier(g.state.Key[:]))
		request.Version, request.KeyId, request.ReadRound = g.state.Version, keyID[:], max(gi.groupOrder.findUnreadChangeRound(conversation), 1)-1
		if g.Removal != nil { // It ends this request, as an unread change would.
			request.ReadRound = min(request.ReadRound, g.Removal.Deadline.Round-1)
		}
		// An answer holds only for the version that its request names.
		joining.WelcomeKey = symmetric.ComputeMAC(joining.WelcomeKey[:], keyID[:])
		request.WelcomeKey = joining.WelcomeKey[:]
	}
	payload.Control = &hushpb.Payload_GroupRequest{GroupRequest: request}
	envelope, err := header.sealRequest(gi.profile.appendRequestMACs(gi.composer.encodePayload(conversation, payload), authorKey, header, conversation.ID))
	if err != nil {
		return err
	}
	earlier := slices.DeleteFunc(g.listJoinings(), func(other *joiningRecord) bool { return other.getWatch() == joining.getWatch() })
	g.setJoinings(append(slices.Clone(earlier), joining))
	dropped := slices.DeleteFunc(earlier, func(other *joiningRecord) bool { return slices.Contains(g.listJoinings(), other) })
	gi.outbox.sendWithdrawals(conversation, dropped) // Their answers are no longer read.
	gi.outbox.enqueueEnvelope(conversation, destination, envelope, payload).SealingKey = header.SealingKey[:]
	if destination.Kind == routeRequest && conversation.Group == g {
		gi.conversations.saveConversation(conversation)
		gi.groupOrder.readers.updateReaders(conversation)
	}
	return nil
}

// receiveWelcome takes the admin's answer on the channel with key.
func (j *groupJoins) receiveWelcome(conversation *conversationRecord, key channel.Key, envelope *receivedEnvelope) bool {
	payload, err := hushpb.Unmarshal[hushpb.Payload](envelope.data)
	joining, welcome := conversation.Group.findJoining(key), payload.GetGroupWelcome()
	if err != nil || !j.profile.verifyWelcomeMAC(envelope, joining) {
		return false
	}
	if refusal := payload.GetGroupRefusal(); refusal != hushpb.GroupRefusal_GROUP_REFUSAL_UNSPECIFIED {
		j.applyRefusal(conversation, joining, refusal, envelope.completionRound)
		return true
	}
	name := j.verifier.verifyContent(envelope, payload, joining.AdminKey)
	if !isWelcomeValid(welcome, envelope.completionRound) || name == nil && len(payload.Content) > 0 {
		return false
	}
	if g := conversation.Group; conversation.State == ConversationPending && g.LastVersionRound != 0 && welcome.Round <= g.LastVersionRound {
		return false // It is to the membership that has ended.
	}
	joining.SnapshotKey, joining.Round, joining.SkipsVersions = channel.Key(welcome.SnapshotKey), welcome.Round, welcome.SkipsVersions
	joining.AdditionRound = min(welcome.AdditionRound, welcome.Round)
	joining.MissedRound, joining.WelcomeRound = min(welcome.MissedRound, envelope.completionRound), envelope.completionRound
	if j.versions.resumeMembership(conversation); conversation.State == ConversationRemoved {
		return true
	}
	if conversation.State == ConversationPending && !joining.isCheck() {
		conversation.DisplayName, conversation.DisplayNameID = "", identifier{} // A name from an earlier membership may be outdated.
		conversation.Group.NameRound = 0
	}
	switch {
	case name == nil:
	case name.Content.Kind == franking.KindGroupName:
		j.messages.insertGroupName(conversation, name, groupNameOrder{min(payload.NameRound, envelope.completionRound), true})
	case name.Content.Kind == franking.KindDisplayName:
		j.messages.insertName(conversation, name)
	}
	j.conversations.saveConversation(conversation)
	j.readers.updateReaders(conversation)
	lastRound := j.clock.BroadcastRound
	if j.groupOrder.connection.isBackground { // Its next probe of all channels can take 20 minutes.
		lastRound = max(lastRound, envelope.completionRound)
	}
	j.readers.probeChannel(j.readers.findReader(conversation.ID, joining.SnapshotKey), joining.Round, lastRound)
	return true
}

// isWelcomeValid reports whether welcome, which may be nil, has a snapshot key and follows its change. storedRound stored it.
func isWelcomeValid(welcome *hushpb.GroupWelcome, storedRound uint64) bool {
	key := welcome.GetSnapshotKey()
	return len(key) == len(channel.Key{}) && channel.Key(key) != channel.Key{} && welcome.Round <= storedRound
}

func (j *groupJoins) deleteJoining(conversation *conversationRecord, joining *joiningRecord) {
	g := conversation.Group
	g.setJoinings(slices.DeleteFunc(g.listJoinings(), func(other *joiningRecord) bool { return other == joining }))
	j.conversations.saveConversation(conversation)
	j.readers.updateReaders(conversation)
}

func (j *groupJoins) applyRefusal(conversation *conversationRecord, joining *joiningRecord, refusal hushpb.GroupRefusal, round uint64) {
	g := conversation.Group
	if joinings := g.listJoinings(); !joining.isCheck() { // A link is read in order, and a request replaces the earlier ones.
		index := slices.Index(joinings, joining)
		isReplaced := func(earlier *joiningRecord) bool { return joining.hasSameLink(earlier) && !earlier.hasWelcome() }
		g.setJoinings(slices.Concat(slices.DeleteFunc(slices.Clone(joinings[:index]), isReplaced), joinings[index:]))
	}
	j.deleteJoining(conversation, joining)
	if g.state != nil {
		j.applyCheckRefusal(conversation, joining, refusal, round)
		return
	}
	if conversation.State == ConversationRemoved {
		return
	}
	if !g.IsDeleted {
		j.notices.addNotice(NoticeRequestReturned, conversation.ID, j.network.CloseTime(round))
	}
	if g.Joining == nil {
		j.versions.closeGroup(conversation, ConversationReturned)
	}
}

// receiveSnapshot takes the snapshot on the channel with key.
func (j *groupJoins) receiveSnapshot(conversation *conversationRecord, key channel.Key, envelope *receivedEnvelope) bool {
	g, joining := conversation.Group, conversation.Group.findJoining(key)
	if group.DeriveSnapshotKey(envelope.data) != key {
		return false
	}
	state, err := group.ParseSnapshot(envelope.data)
	if err != nil || state.FindRole(group.Member{MemberKey: j.profile.MemberKey, AuthorKey: g.getAuthorKeyPair().Public}) == group.RoleNone {
		return false
	}
	previous, firstRequestRound := g.state, cmp.Or(g.listJoinings()[0].RequestRound, joining.Round)
	if !joining.isCheck() { // The member has chosen this admin.
		j.forks.confirmVersion(conversation)
	}
	if previous != nil && previous.Key == state.Key {
		return true
	}
	replaced := replacedVersion{state: previous, round: g.VersionRound, heardRound: g.HeardRound}
	if previous != nil {
		resolution := j.resolveGroup(conversation)
		if known := resolution.FindVersion(state.Key); known != nil && !known.IsDiscarded { // This member has since read its way past it.
			j.deleteJoining(conversation, joining)
			return true
		}
		replaced.abandoned = resolution.ListVersionsSince(joining.MissedRound + 1)[1:]
	}
	if conversation.State == ConversationPending {
		if conversation.State = ConversationActive; g.IsDeleted {
			conversation.State = ConversationLeft
		}
		j.notices.removeNotice(NoticeRemoved, conversation.ID)
		j.notices.removeNotice(NoticeRequestReturned, conversation.ID)
	}
	j.forks.confirmVersion(conversation)
	g.IsContested = false
	g.MayBeStale, g.Divergence, g.WelcomerKey, g.WelcomeRound = false, nil, joining.AdminKey, joining.WelcomeRound
	g.Departed = slices.DeleteFunc(g.Departed, func(memberKey [32]byte) bool {
		member, _ := previous.FindMember(memberKey)
		role := state.FindRole(member)
		return role == group.RoleNone || role == group.RoleAdmin && !member.IsAdmin
	})
	j.forks.removeDivergedNotice(conversation)
	j.authors.storeRemovalTags(conversation, envelope.data)
	j.versions.setGroupState(conversation, state, joining.Round)
	if admin, isInRoster := state.FindMember(joining.AdminKey); isInRoster { // The welcome's MAC covers the snapshot.
		j.authors.markAuthenticated(conversation, admin)
	}
	j.announcer.invalidateAnnouncement(conversation)
	if previous != nil {
		j.finishResynchronization(conversation, joining, replaced, envelope.completionRound)
		return true
	}
	if g.IsDeleted { // enforceRole queues the departure: see group_withdrawal.go.
		j.changes.enforceRole(conversation, postDeadline{Key: state.Key})
		return true
	}
	j.timeline.insertEvent(conversation, joining.Round, historyEventRecord{
		Kind: HistoryAdded, Actor: j.authors.describeMember(conversation, joining.AdminKey), Subject: j.authors.describeMember(conversation, j.profile.MemberKey),
	})
	if joining.SkipsVersions {
		firstMissedRound := min(cmp.Or(joining.MissedRound, firstRequestRound), joining.Round)
		j.timeline.addGap(conversation, gapRecord{GapLateWelcome, firstMissedRound, joining.Round})
	}
	j.resender.requestRenewals(conversation, j.clock.getFirstTimelyRound(max(envelope.completionRound, g.WelcomeRound)))
	return true
}

// receiveApprovals takes an envelope from the channel with key, and reports whether it welcomes this member.
func (j *groupJoins) receiveApprovals(conversation *conversationRecord, key channel.Key, envelope *receivedEnvelope) bool {
	approvals, _ := hushpb.Unmarshal[hushpb.GroupApprovals](envelope.data)
	for _, joining := range conversation.Group.listJoinings() {
		tag, pad := deriveApprovalPad(joining.WelcomeKey, approvals.GetRound())
		for entry := range slices.Chunk(approvals.GetEntries(), approvalSize) {
			if !joining.awaitsApproval() || joining.ApprovalKey != key || len(entry) < approvalSize || !bytes.HasPrefix(entry, tag) {
				continue
			}
			welcome, snapshotKey := *envelope, make([]byte, len(pad))
			subtle.XORBytes(snapshotKey, pad[:], entry[approvalTagSize:])
			welcome.data = slices.Concat(
				encodeWelcome(&hushpb.GroupWelcome{SnapshotKey: snapshotKey, Round: approvals.Round}),
				hushpb.Marshal(&hushpb.Payload{PairwiseMacs: [][]byte{entry[approvalSize-approvalMACSize:]}}),
			)
			if j.receiveWelcome(conversation, joining.WelcomeKey, &welcome) {
				return true
			}
		}
	}
	return false
}

// applyCheckRefusal takes the answer of round to joining, a request of a member of the group.
func (j *groupJoins) applyCheckRefusal(conversation *conversationRecord, joining *joiningRecord, refusal hushpb.GroupRefusal, round uint64) {
	g := conversation.Group
	switch admin, _ := g.state.FindMember(joining.AdminKey); {
	case !admin.IsAdmin:
	case refusal == hushpb.GroupRefusal_GROUP_REFUSAL_CURRENT && joining.isCheck():
		j.changes.applyConfirmation(conversation)
	case refusal == hushpb.GroupRefusal_GROUP_REFUSAL_CURRENT:
		j.forks.confirmVersion(conversation)
	case refusal == hushpb.GroupRefusal_GROUP_REFUSAL_REMOVED:
		j.notices.addNotice(NoticeResynchronized, conversation.ID, j.network.CloseTime(round)) // Its posts since the removal reached nobody.
		j.changes.applyRemoval(conversation, admin, postDeadline{Key: g.state.Key, Round: round})
	case refusal == hushpb.GroupRefusal_GROUP_REFUSAL_DIVERGED && !joining.IsConfirmed: // The admin's later posts can overtake its answer.
		g.MayBeStale, g.Divergence = true, &divergence{joining.AdminKey, round}
		if joining.isCheck() {
			g.Divergence.Round = min(round, g.CheckRound)
		}
		j.notices.addNotice(NoticeGroupDiverged, conversation.ID, j.network.CloseTime(round))
	}
}

// replacedVersion is what a member had before a snapshot: state, the round that created it, and the versions that the snapshot may lack.
type replacedVersion struct {
	state             *group.State
	round, heardRound uint64
	abandoned         []*group.Version
}

// finishResynchronization tells the member that it had stayed on previous until round, and repeats what it did there.
func (j *groupJoins) finishResynchronization(conversation *conversationRecord, joining *joiningRecord, previous replacedVersion, round uint64) {
	g, missedRound := conversation.Group, cmp.Or(joining.MissedRound, previous.round)
	g.IsAdopted, g.IsCheckDue = true, true // The snapshot's successors may be missing too.
	j.changes.recordResynchronization(conversation, round)
	j.changes.insertRosterEvents(conversation, participantRecord{}, joining.Round, cmp.Or(joining.AdditionRound, joining.Round), previous.state)
	j.changes.applyRosterChanges(conversation, previous.state)
	j.changes.recordDelayedRemoval(conversation, previous.state, missedRound, previous.heardRound)
	j.db.Delete(buildVersionKey(conversation, deriveKeyID(g.state.Key)))
	if joining.MissedRound != 0 {
		j.db.PutValue(buildVersionKey(conversation, deriveKeyID(previous.state.Key)), joining.MissedRound)
	}
	isRemovalReverted := false
	for _, version := range previous.abandoned {
		for _, memberKey := range listRevertedRemovals(version, g.state) {
			author := version.Author
			if !j.profile.isAdmin(conversation) || author.MemberKey != j.profile.MemberKey && g.state.FindRole(author) != group.RoleAdmin {
				isRemovalReverted = true
			} else if member, _ := g.state.FindMember(memberKey); memberKey != j.profile.MemberKey {
				j.changes.intents.addIntent(conversation, intent{Kind: intentRemove, Member: member})
			}
		}
	}
	if self, _ := previous.state.FindMember(j.profile.MemberKey); self.IsAdmin && previous.state.IsGuarded() {
		j.composer.sendAbandonment(conversation, previous.state.Key)
	}
	j.changes.resendAbandonedPosts(conversation, missedRound, isRemovalReverted)
	j.changes.enforceRole(conversation, postDeadline{Key: previous.state.Key})
}
