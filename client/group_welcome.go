package client

import (
	"cmp"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// groupWelcomer sends an admin's answers to requests: welcomes, snapshots and refusals.
type groupWelcomer struct {
	*environment
	authors   *authorTable
	timeline  *timeline
	messages  *messageTable
	requests  *requestTable
	outbox    *outbox
	composer  *composer
	announcer *groupAnnouncer
}

// sendWelcomes welcomes the members of the intents that match.
func (w *groupWelcomer) sendWelcomes(conversation *conversationRecord, isMatch func(intent) bool) {
	w.welcomeMembers(conversation, slices.DeleteFunc(slices.Clone(conversation.Group.Intents), func(i intent) bool { return !isMatch(i) }))
}

// welcomeMembers sends each member of intents the first version that it lacks, from which it derives the later ones.
func (w *groupWelcomer) welcomeMembers(conversation *conversationRecord, intents []intent) {
	if len(intents) == 0 {
		return
	}
	g, additionTimes := conversation.Group, w.timeline.mapEntryTimes(conversation)
	isAddedBy := func(version *group.Version, member group.Member) bool {
		return additionTimes[member.MemberKey] == w.network.CloseTime(version.Round).UnixMilli() ||
			version.Parent != nil && version.Parent.FindRole(member) == group.RoleNone
	}
	var versions []*group.Version
	current, recipients := &group.Version{State: g.state, Round: g.VersionRound}, map[channel.Key][]intent{}
	for _, i := range intents {
		version := current
		if !isAddedBy(current, i.Member) && (!i.HasVersion || i.MissedRound != 0) {
			version = cmp.Or(w.findFirstMissingVersion(conversation, i), current)
		}
		if recipients[version.Key] == nil {
			versions = append(versions, version)
		}
		recipients[version.Key] = append(recipients[version.Key], i)
	}
	for _, version := range versions {
		w.sendVersion(conversation, version, recipients[version.Key], func(i intent) bool { return !isAddedBy(version, i.Member) })
	}
}

// findFirstMissingVersion returns the oldest version of the chain that the member of i is entitled to, lacks, and can follow, or nil.
func (w *groupWelcomer) findFirstMissingVersion(conversation *conversationRecord, i intent) *group.Version {
	for _, version := range w.resolveGroup(conversation).ListVersionsOfMember(i.Member) {
		if successor := version.GetSuccessor(); version.Round >= i.MissedRound && !version.HasWrongKey() &&
			(successor == nil || !w.clock.isExpired(successor.Round)) {
			return version
		}
	}
	return nil
}

func (w *groupWelcomer) sendVersion(
	conversation *conversationRecord, version *group.Version, intents []intent, skipsVersions func(intent) bool,
) {
	snapshot := w.authors.encodeSnapshot(conversation, version.State)
	key := group.DeriveSnapshotKey(snapshot)
	welcome := &hushpb.GroupWelcome{SnapshotKey: key[:], Round: version.Round}
	// The members of the approvals then read the snapshot while it is written.
	w.sendApprovals(conversation, slices.DeleteFunc(slices.Clone(intents), skipsVersions), welcome)
	w.outbox.enqueueEnvelope(conversation, route{Kind: routeSnapshot, Key: key}, snapshot, nil)
	for _, added := range intents {
		payload := cmp.Or(newOwnGroupNamePayload(conversation), w.profile.newAnnouncementPayload())
		own := &hushpb.GroupWelcome{
			SnapshotKey: key[:], Round: version.Round, SkipsVersions: skipsVersions(added), MissedRound: added.MissedRound,
		}
		if added.MissedRound != 0 {
			own.AdditionRound = w.findNewestAdditionRound(conversation)
		}
		payload.Control = &hushpb.Payload_GroupWelcome{GroupWelcome: own}
		w.sendAnswer(conversation, added.Member.MemberKey, added.WelcomeRoute, payload)
	}
}

// findNewestAdditionRound returns a round after which the group has gained no member, or 0 if the history shows no addition.
func (w *groupWelcomer) findNewestAdditionRound(conversation *conversationRecord) uint64 {
	times := w.timeline.listAdditionTimes(conversation)
	if len(times) == 0 {
		return 0
	}
	return w.network.RoundAt(time.UnixMilli(times[len(times)-1]))
}

func (w *groupWelcomer) sendAnswer(conversation *conversationRecord, memberKey [32]byte, destination route, payload *hushpb.Payload) {
	w.outbox.enqueueEnvelope(conversation, destination, w.profile.appendWelcomeMAC(w.composer.encodePayload(conversation, payload), memberKey, destination.Key), payload)
	w.db.SaveRecord(conversation)
}

// sendRefusal sends nothing if answers fill half of the outbox, since others decide how many requests there are.
func (w *groupWelcomer) sendRefusal(conversation *conversationRecord, memberKey [32]byte, destination route, refusal hushpb.GroupRefusal) {
	if len(w.outbox.listEntries(conversation, routeWelcome)) < MaxOutboxSize/2 && w.outbox.checkSpace() == nil && !w.profile.isBlocked(memberKey) {
		w.sendAnswer(conversation, memberKey, destination, &hushpb.Payload{Control: &hushpb.Payload_GroupRefusal{GroupRefusal: refusal}})
	}
}

// returnRequests tells the unanswered requesters that this member is no longer an admin.
func (w *groupWelcomer) returnRequests(conversation *conversationRecord) {
	for _, request := range w.requests.takeRequests(conversation.ID) {
		if message := w.messages.findMessage(request.MessageID); message != nil && !w.profile.isBlocked(message.Author) {
			w.sendRefusal(conversation, message.Author, request.WelcomeRoute, hushpb.GroupRefusal_GROUP_REFUSAL_UNABLE)
			w.timeline.insertEvent(conversation, w.clock.getCurrentRound(), historyEventRecord{Kind: HistoryRequestReturned, Subject: w.authors.describeMember(conversation, message.Author)})
		}
	}
}
