package groupintents

import (
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/eraser"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/component/grouprepair"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
)

// Versions moves a group from version to version, from its first to the end of the membership.
type Versions struct {
	*environment.Environment
	conversations *conversations.Table
	authors       *conversations.Authors
	readers       *readers.Table
	links         *links.Table
	groupOrder    *readpolicy.GroupOrder
	readPolicy    *readpolicy.Policy
	outbox        *outbox.Outbox
	eraser        *eraser.Eraser
	announcer     *groupannounce.Announcer
	welcomer      *groupannounce.Welcomer
	pins          *groupannounce.Pins
	forks         *grouprepair.Forks
	outcomes      *Outcomes
}

func (v *Versions) CreateGroup(name string) (*schema.Conversation, error) {
	name, err := schema.NormalizeName(name)
	if err != nil {
		return nil, err
	}
	authorSeed, authorKey := franking.GenerateKey()
	state := group.NewState(group.Member{MemberKey: v.Profile.MemberKey, AuthorKey: authorKey, IsAdmin: true})
	return v.AddGroup(schema.GenerateID(), name, authorSeed, state), nil
}

// AddGroup adds a group whose roster the caller has authenticated.
func (v *Versions) AddGroup(id schema.ID, name string, authorSeed [32]byte, state *group.State) *schema.Conversation {
	conversation := &schema.Conversation{
		ID: id, State: schema.ConversationActive, DisplayName: name, Group: &schema.Group{AuthorSeed: authorSeed, State: state},
	}
	v.readers.AddConversation(conversation)
	v.SetGroupState(conversation, state, v.Clock.BroadcastRound)
	return conversation
}

// SetGroupState starts the group's history at state, which a change in round created.
func (v *Versions) SetGroupState(conversation *schema.Conversation, state *group.State, round uint64) {
	grouphistory.EraseHistory(v.Environment, conversation)
	grouphistory.StoreRoot(v.Environment, conversation, state, round)
	conversation.Group.AdminRound = round
	v.MoveToVersion(conversation, state, round)
	v.pins.InvalidateCopies(conversation)
	v.forks.UpdateRetainedChannels(conversation, nil)
}

// MoveToVersion makes state, which a change in round created, the current version. It discards what was bound to the previous one.
func (v *Versions) MoveToVersion(conversation *schema.Conversation, state *group.State, round uint64) {
	g := conversation.Group
	v.authors.RequireProofs(conversation, g.State, state)
	v.keepOpenRequests(conversation, round)
	if self, _ := state.FindMember(v.Profile.MemberKey); g.State == nil || g.State.FindRole(self) != group.RoleAdmin {
		g.AdminRound = round
	}
	g.State, g.VersionRound, g.HeardRound = state, round, max(g.HeardRound, round)
	g.ProposalID, g.Joining, g.EarlierJoinings, g.Removal = schema.ID{}, nil, nil, nil
	g.DepartureRound, g.MarkerRound, g.IsChangeExpected, g.PreviousKeyID = 0, 0, false, schema.ID{}
	v.authors.PruneRemovalTags(conversation)
	v.outbox.RemoveEntries(v.outbox.ListEntries(conversation, schema.RouteChange, schema.RouteChangeMarker,
		schema.RouteCheck, schema.RouteRequest, schema.RouteReminder)...)
	v.announcer.WithdrawAnnouncements(conversation)
	v.pins.WithdrawUnpinnedCopies(conversation)
	v.DB.Put(schema.TableGroupStates.BuildKey(conversation.ID[:]), state.EncodeSnapshot())
	v.conversations.SaveConversation(conversation)
	v.readers.UpdateReaders(conversation)
	v.readers.ProbeChannel(v.readers.FindReader(conversation.ID, state.Key), round+1, v.Clock.BroadcastRound)
	v.readers.ProbeChannel(v.readers.FindChangeReader(conversation), round+1, v.Clock.BroadcastRound)
	v.readers.ProbeChannel(v.readers.FindReader(conversation.ID, schema.DeriveResponseKey(state.Key)), round+1, v.Clock.BroadcastRound)
}

// RetireVersion keeps what is needed to judge the remaining posts on the current channel, which successor supersedes.
func (v *Versions) RetireVersion(conversation *schema.Conversation, successor *group.Version) {
	g := conversation.Group
	v.retireChannel(conversation, successor.State, successor.StoredRound, successor.EnforcedRound)
	// A member who read the change before the servers lost it has stopped reading this version's responses.
	v.outbox.RequeueResponses(conversation, schema.RoundRange{
		FirstRound: successor.Round + v.Network.CountRoundsCeil(schema.MaxGroupLag) + 1, LastRound: math.MaxUint64,
	})
	v.DB.PutValue(BuildVersionKey(conversation, schema.DeriveKeyID(g.State.Key)), successor.Round)
}

// RetireReplacedVersion precedes the adoption of snapshot, the answer to joining. The current channel may still have unread posts.
func (v *Versions) RetireReplacedVersion(conversation *schema.Conversation, snapshot *group.State, joining *schema.Joining) {
	g := conversation.Group
	changeRound, enforcedRound := joining.MissedRound, joining.MissedRound
	if changeRound == 0 { // Any round may have had the first missed change, so snapshot must allow each post too.
		changeRound, enforcedRound = joining.Round, max(g.VersionRound, 1)
	}
	if g.Removal != nil {
		changeRound = min(changeRound, g.Removal.Deadline.Round)
	}
	v.retireChannel(conversation, snapshot, changeRound, enforcedRound)
}

// retireChannel takes the round that stored the change to successor, and the one from which that forbids posts.
func (v *Versions) retireChannel(conversation *schema.Conversation, successor *group.State, changeRound, enforcedRound uint64) {
	g := conversation.Group
	g.Retired = append(g.Retired, schema.RetiredChannel{
		Key: g.State.Key, LastRound: changeRound + v.Network.CountRoundsCeil(schema.MaxGroupLag), OriginalRound: enforcedRound,
		State: g.State, Successor: successor,
	})
	v.DB.PutValue(schema.BuildRetiredKey(conversation, g.State.Key), schema.RetiredStates{
		State: g.State.EncodeSnapshot(), Successor: successor.EncodeSnapshot(),
	})
	if g.FindRetired(successor.Key) != nil { // The member has returned to a version that a snapshot replaced.
		g.Retired = slices.DeleteFunc(g.Retired, func(retired schema.RetiredChannel) bool { return retired.Key == successor.Key })
		v.DB.Delete(schema.BuildRetiredKey(conversation, successor.Key))
	}
}

func (v *Versions) LoadGroupState(conversation *schema.Conversation) (err error) {
	snapshot := v.DB.Get(schema.TableGroupStates.BuildKey(conversation.ID[:]))
	if snapshot == nil {
		return nil
	}
	g := conversation.Group
	g.State, err = group.ParseSnapshot(snapshot)
	for i := range g.Retired {
		var stored schema.RetiredStates
		if retired := &g.Retired[i]; err == nil && v.DB.LoadValue(schema.BuildRetiredKey(conversation, retired.Key), &stored) {
			if retired.State, err = group.ParseSnapshot(stored.State); err == nil {
				retired.Successor, err = group.ParseSnapshot(stored.Successor)
			}
		}
	}
	if err == nil {
		v.forks.MigrateGroup(conversation)
	}
	return err
}

// ReleaseRetiredChannels erases the keys of the retired channels that have been read to their end, oldest first:
// a post that starts on one channel is judged by the later channel of its last fragment.
func (v *Versions) ReleaseRetiredChannels(conversation *schema.Conversation) {
	g := conversation.Group
	previousCount := len(g.Retired)
	for len(g.Retired) > 0 && v.groupOrder.HasReadChannel(conversation, g.Retired[0].Key, g.Retired[0].LastRound) &&
		v.groupOrder.HasReadChannel(conversation, schema.DeriveResponseKey(g.Retired[0].Key), g.Retired[0].LastRound) {
		v.DB.Delete(schema.BuildRetiredKey(conversation, g.Retired[0].Key))
		g.Retired = slices.Delete(g.Retired, 0, 1)
	}
	if len(g.Retired) < previousCount {
		v.DB.SaveRecord(conversation)
		v.readers.UpdateReaders(conversation)
	}
}

// CloseGroup stops all reading and writing but the answers to requests, and erases the group's keys. A member who has read
// its removal keeps the history, because a lost change can still discard that removal. So does one who has left, if a lost
// change can still forbid one of its posts.
func (v *Versions) CloseGroup(conversation *schema.Conversation, state schema.ConversationState) {
	g, readers := conversation.Group, v.forks.MapReaders(conversation)
	closed := &schema.Group{AuthorSeed: g.AuthorSeed, VersionRound: g.VersionRound, Intents: g.Intents, NameRound: g.NameRound}
	closed.DueDeclines = g.DueDeclines
	closed.LastVersionRound, closed.EndRound = g.LastVersionRound, v.Clock.GetCurrentRound()
	if g.State != nil {
		closed.LastVersionRound = max(g.VersionRound, 1)
	}
	v.forks.ConfirmVersion(conversation)
	if state == schema.ConversationRemoved {
		v.forks.MarkLossBeforeRemoval(conversation)
		closed.SettingKeySuffix = g.SettingKeySuffix
	} else if g.State != nil {
		v.outbox.SendWithdrawals(conversation, slices.Concat(g.OpenRequests, g.ListJoinings()))
	}
	hasUnsettledPost := state == schema.ConversationLeft && g.State != nil && !g.IsDeleted && v.forks.MayHaveRefusedPost(conversation)
	if hasUnsettledPost {
		closed.VersionRound = v.Clock.GetCurrentRound()
	} else if state != schema.ConversationRemoved || g.Removal == nil {
		grouphistory.EraseHistory(v.Environment, conversation)
	}
	conversation.State, conversation.Group = state, closed
	v.DB.DeletePrefix(schema.TableGroupStates.BuildKey(conversation.ID[:]))
	v.DB.DeletePrefix(schema.TableGroupVersions.BuildKey(conversation.ID[:]))
	v.forks.UpdateRetainedChannels(conversation, readers)
	v.stopWriting(conversation)
	if g.IsDeleted {
		v.HideGroup(conversation)
	}
}

// CloseAfterBacklog completes this member's departure of round. The keys stay until the earlier posts are read, or the chat is deleted.
func (v *Versions) CloseAfterBacklog(conversation *schema.Conversation, round uint64) {
	switch g := conversation.Group; {
	case g.IsDeleted || v.groupOrder.HasReadPosts(conversation, round):
		v.CloseGroup(conversation, schema.ConversationLeft)
	case !g.IsReadingBacklog():
		conversation.State, g.Removal = schema.ConversationLeft, &schema.Removal{
			Deadline: schema.PostDeadline{Key: g.State.Key, Round: round}, IsDeparture: true,
		}
		g.RetainedChannels, g.Reproposal = nil, group.Reproposal{}
		addOpenRequests(g, g.ListJoinings())
		g.SetJoinings(nil)
		v.stopWriting(conversation)
	}
}

// stopWriting ends the intents and the writes of a membership that has ended.
func (v *Versions) stopWriting(conversation *schema.Conversation) {
	v.outcomes.FinishIntents(conversation, "", func(i schema.Intent) bool { return i.Kind == schema.IntentLeave })
	v.conversations.SaveConversation(conversation)
	v.readers.UpdateReaders(conversation)
	v.dropAdminState(conversation)
	for _, entry := range v.outbox.ListEntries(conversation) {
		if kind := entry.Route.Kind; kind != schema.RouteWelcome && kind != schema.RouteSnapshot && kind != schema.RouteFork &&
			kind != schema.RouteAbandoned && kind != schema.RouteLinkStatus {
			v.outbox.AbandonEntry(entry, schema.MessageFailed)
		}
	}
	v.outcomes.SettlePosts(conversation)
}

// HideGroup erases the content of a group that this member is leaving. It keeps what the departure needs, and
// which authors are authenticated, because an admin's departure can fail. SweepDismissed deletes the remainder.
func (v *Versions) HideGroup(conversation *schema.Conversation) {
	g, authors := conversation.Group, map[[32]byte]schema.Author{}
	for memberKey := range conversations.MapRoster(g.State) {
		authors[memberKey] = v.authors.LoadAuthor(conversation.ID, memberKey)
	}
	if g.State != nil {
		v.authors.StoreRemovalTags(conversation, v.authors.EncodeSnapshot(conversation, g.State))
	}
	v.welcomer.ReturnRequests(conversation)
	v.eraser.DeleteContent(conversation)
	for memberKey, author := range authors {
		v.authors.PutAuthor(conversation.ID, memberKey, schema.Author{NeedsProof: author.NeedsProof, ProvenKeys: author.ProvenKeys})
	}
	v.outbox.RemoveEntries(v.outbox.ListEntries(conversation, schema.RoutePost, schema.RouteResponse)...)
	*conversation = schema.Conversation{
		ID: conversation.ID, State: conversation.State, Group: g,
		Sequence: conversation.Sequence, LastPosition: conversation.LastPosition, OpenedRound: conversation.OpenedRound,
	}
	g.IsDeleted = true
	v.conversations.SaveConversation(conversation)
}

// dropAdminState ends what only an admin can act on, and tells those who wait for it.
func (v *Versions) dropAdminState(conversation *schema.Conversation) {
	hadRemoval := conversation.Group.HasIntent(schema.IntentRemove)
	v.outcomes.FinishIntents(conversation, schema.CauseNotAdmin, func(i schema.Intent) bool { return i.Kind != schema.IntentLeave })
	v.welcomer.ReturnRequests(conversation)
	v.ReleaseGroupLinks()
	if hadRemoval { // These texts were not meant for the member who stays.
		v.outbox.AbandonPosts(conversation)
	}
}

// ReleaseGroupLinks revokes the links to groups that this member no longer administers, once their earlier requests are read.
// That includes a shared link, because an admin who was promoted since does not read those.
func (v *Versions) ReleaseGroupLinks() {
	for _, link := range schema.ScanByID(v.links.ByID) {
		conversation := v.conversations.ByID[link.GroupID]
		if link.GroupID.IsZero() || conversation != nil && v.Profile.IsAdmin(conversation) {
			continue
		}
		r := v.readers.FindLinkReader(link)
		if conversation == nil || link.Shared != nil && link.IsRevoked || v.readPolicy.IsPaused(r) ||
			readers.GetIndexedRound(&v.Clock, r) >= conversation.Group.VersionRound && !r.HasPendingRecord(conversation.Group.VersionRound) {
			v.links.RevokeLink(link)
		}
	}
}
