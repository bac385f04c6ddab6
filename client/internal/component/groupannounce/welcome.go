package groupannounce

import (
	"cmp"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/composer"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Welcomer sends an admin's answers to requests: welcomes, snapshots and refusals.
type Welcomer struct {
	*environment.Environment
	authors   *conversations.Authors
	timeline  *conversations.Timeline
	messages  *messages.Table
	requests  *requests.Table
	outbox    *outbox.Outbox
	composer  *composer.Composer
	announcer *Announcer
}

// SendWelcomes welcomes the members of the intents that match.
func (w *Welcomer) SendWelcomes(conversation *schema.Conversation, isMatch func(schema.Intent) bool) {
	w.WelcomeMembers(conversation, slices.DeleteFunc(slices.Clone(conversation.Group.Intents), func(i schema.Intent) bool {
		return !isMatch(i)
	}))
}

// WelcomeMembers sends each member of intents the first version that it lacks, from which it derives the later ones.
func (w *Welcomer) WelcomeMembers(conversation *schema.Conversation, intents []schema.Intent) {
	if len(intents) == 0 {
		return
	}
	g, additionTimes := conversation.Group, w.timeline.MapEntryTimes(conversation)
	isAddedBy := func(version *group.Version, member group.Member) bool {
		return additionTimes[member.MemberKey] == w.Network.CloseTime(version.Round).UnixMilli() ||
			version.Parent != nil && version.Parent.FindRole(member) == group.RoleNone
	}
	var versions []*group.Version
	current, recipients := &group.Version{State: g.State, Round: g.VersionRound}, map[channel.Key][]schema.Intent{}
	for _, i := range intents {
		version := current
		if !isAddedBy(current, i.Member) && (!i.HasVersion || i.MissedRound != 0) {
			version = cmp.Or(w.findFirstMissingVersion(conversation, i), current)
		}
		if recipients[version.Key] == nil {
			versions = append(versions, version)
		}
		recipients[version.Key] = append(recipients[version.Key], i)
		w.retainWelcome(conversation, i)
	}
	for _, version := range versions {
		w.sendVersion(conversation, version, recipients[version.Key], func(i schema.Intent) bool { return !isAddedBy(version, i.Member) })
	}
}

// findFirstMissingVersion returns the oldest version of the chain that the member of i is entitled to, lacks, and can follow, or nil.
func (w *Welcomer) findFirstMissingVersion(conversation *schema.Conversation, i schema.Intent) *group.Version {
	for _, version := range grouphistory.ResolveGroup(w.Environment, conversation).ListVersionsOfMember(i.Member) {
		if successor := version.GetSuccessor(); version.Round >= i.MissedRound && !version.HasWrongKey() &&
			(successor == nil || !w.Clock.IsExpired(successor.Round)) {
			return version
		}
	}
	return nil
}

func (w *Welcomer) sendVersion(
	conversation *schema.Conversation, version *group.Version, intents []schema.Intent, skipsVersions func(schema.Intent) bool,
) {
	snapshot := w.authors.EncodeSnapshot(conversation, version.State)
	if timers := w.encodeEarlierTimers(conversation, version); len(snapshot)+len(timers) <= channel.MaxEnvelopeSize {
		snapshot = append(snapshot, timers...)
	}
	key := group.DeriveSnapshotKey(snapshot)
	// The members of the approvals then read the snapshot while it is written.
	isWelcomed := w.sendApprovals(conversation, slices.DeleteFunc(slices.Clone(intents), skipsVersions), key, version.Round)
	w.outbox.EnqueueEnvelope(conversation, schema.Route{Kind: schema.RouteSnapshot, Key: key}, snapshot, nil)
	for _, added := range intents {
		if isWelcomed[added.WelcomeRoute.Key] {
			continue
		}
		payload := cmp.Or(newOwnGroupNamePayload(conversation), w.Profile.NewAnnouncementPayload())
		if added.WelcomeRoute.IsSharedAnswer { // A former admin may read the channel, so the names go to the group's.
			payload = new(hushpb.Payload)
		}
		own := w.buildWelcome(added, key, version.Round)
		own.SkipsVersions, own.MissedRound = skipsVersions(added), added.MissedRound
		if added.MissedRound != 0 {
			own.AdditionRound = w.findNewestAdditionRound(conversation)
		}
		payload.Control = &hushpb.Payload_GroupWelcome{GroupWelcome: own}
		w.sendAnswer(conversation, added.Member.MemberKey, added.WelcomeRoute, payload)
	}
}

// encodeEarlierTimers returns the part of the snapshot of version that lists the timers before it, newest first.
func (w *Welcomer) encodeEarlierTimers(conversation *schema.Conversation, version *group.Version) []byte {
	var timers []uint32
	for _, earlier := range slices.Backward(grouphistory.ResolveGroup(w.Environment, conversation).Chain) {
		seconds := earlier.TimerSeconds
		if earlier.Round < version.Round && seconds != version.TimerSeconds && !slices.Contains(timers, seconds) {
			timers = append(timers, seconds)
		}
	}
	return hushpb.Marshal(&hushpb.GroupSnapshot{EarlierTimerSeconds: timers[:min(len(timers), group.MaxEarlierTimerCount)]})
}

func (w *Welcomer) buildWelcome(added schema.Intent, snapshotKey channel.Key, round uint64) *hushpb.GroupWelcome {
	welcome := &hushpb.GroupWelcome{SnapshotKey: snapshotKey[:], Round: round}
	if added.WelcomeRoute.IsSharedAnswer {
		authentication.MaskSnapshotKey(&w.Profile, welcome, added.Member.MemberKey, added.WelcomeRoute.Key)
	}
	return welcome
}

// getAnsweringKey returns nil unless the requester lacks this admin's member key.
func (w *Welcomer) getAnsweringKey(destination schema.Route) []byte {
	if destination.IsSharedAnswer {
		return w.Profile.MemberKey[:]
	}
	return nil
}

// findNewestAdditionRound returns a round after which the group has gained no member, or 0 if the history shows no addition.
func (w *Welcomer) findNewestAdditionRound(conversation *schema.Conversation) uint64 {
	times := w.timeline.ListAdditionTimes(conversation)
	if len(times) == 0 {
		return 0
	}
	return w.Network.RoundAt(time.UnixMilli(times[len(times)-1]))
}

func (w *Welcomer) sendAnswer(conversation *schema.Conversation, memberKey [32]byte, destination schema.Route, payload *hushpb.Payload) {
	payload.AnsweringKey = w.getAnsweringKey(destination)
	w.outbox.EnqueueEnvelope(conversation, destination,
		authentication.AppendWelcomeMAC(&w.Profile, w.composer.EncodePayload(conversation, payload), memberKey, destination.Key), payload)
	w.DB.SaveRecord(conversation)
}

// SendRefusal sends nothing if answers fill half of the outbox, since others decide how many requests there are.
func (w *Welcomer) SendRefusal(
	conversation *schema.Conversation, memberKey [32]byte, destination schema.Route, refusal hushpb.GroupRefusal,
) {
	if len(w.outbox.ListEntries(conversation, schema.RouteWelcome)) < schema.MaxOutboxSize/2 && w.outbox.CheckSpace() == nil &&
		!w.Profile.IsBlocked(memberKey) {
		w.sendAnswer(conversation, memberKey, destination, &hushpb.Payload{Control: &hushpb.Payload_GroupRefusal{GroupRefusal: refusal}})
	}
}

// RefuseAddition answers the request of addition, which has ended. An automatic admission has left that request listed.
func (w *Welcomer) RefuseAddition(conversation *schema.Conversation, addition schema.Intent) {
	memberKey := addition.Member.MemberKey
	w.SendRefusal(conversation, memberKey, addition.WelcomeRoute, hushpb.GroupRefusal_GROUP_REFUSAL_UNABLE)
	if request := w.requests.FindRequest(conversation.ID, memberKey); request != nil && request.WelcomeRoute.Key == addition.WelcomeRoute.Key {
		w.requests.TakeRequest(conversation.ID, memberKey)
	}
}

// ReturnRequests tells the unanswered requesters that this member is no longer an admin. It leaves a shared link's request
// to any other admin who has it.
func (w *Welcomer) ReturnRequests(conversation *schema.Conversation) {
	for _, request := range w.requests.TakeRequests(conversation.ID) {
		if message := w.messages.FindMessage(request.MessageID); message != nil && !w.Profile.IsBlocked(message.Author) &&
			(!request.WelcomeRoute.IsSharedAnswer || !w.HasOtherAdminSince(conversation, message.Round)) {
			w.SendRefusal(conversation, message.Author, request.WelcomeRoute, hushpb.GroupRefusal_GROUP_REFUSAL_UNABLE)
			w.timeline.InsertEvent(conversation, w.Clock.GetCurrentRound(), schema.HistoryEvent{
				Kind: schema.HistoryRequestReturned, Subject: w.authors.DescribeMember(conversation, message.Author),
			})
		}
	}
}

// DropSharedRequests ends the requests to shared links from before round that another admin can have declined.
// It sends no refusal, because that admin may still accept one.
func (w *Welcomer) DropSharedRequests(conversation *schema.Conversation, round uint64) {
	for _, request := range database.ListValues[requests.RequestRecord](&w.DB, schema.TableRequests.BuildKey(conversation.ID[:])) {
		if message := w.messages.FindMessage(request.MessageID); message != nil && request.WelcomeRoute.IsSharedAnswer &&
			message.Round < round && w.HasOtherAdminSince(conversation, message.Round) {
			w.requests.TakeRequest(conversation.ID, message.Author)
		}
	}
}

// HasOtherAdminSince reports whether another member has been an admin ever since round, and so reads the shared requests of that.
func (w *Welcomer) HasOtherAdminSince(conversation *schema.Conversation, round uint64) bool {
	resolution := grouphistory.ResolveGroup(w.Environment, conversation)
	if resolution == nil { // An admin has removed this member, or its last other member has left.
		return conversation.State == schema.ConversationRemoved
	}
	return slices.ContainsFunc(resolution.GetTip().Roster, func(member group.Member) bool {
		return member.IsAdmin && member.MemberKey != w.Profile.MemberKey &&
			!slices.ContainsFunc(resolution.ListVersionsSince(round), func(version *group.Version) bool {
				return version.FindRole(member) != group.RoleAdmin
			})
	})
}

// ListRequesters returns the roster entries that the group's unanswered requests ask for.
func (w *Welcomer) ListRequesters(conversation *schema.Conversation) (requesters []group.Member) {
	for _, request := range database.ListValues[requests.RequestRecord](&w.DB, schema.TableRequests.BuildKey(conversation.ID[:])) {
		requesters = append(requesters, group.Member{MemberKey: w.messages.FindMessage(request.MessageID).Author, AuthorKey: request.AuthorKey})
	}
	return requesters
}
