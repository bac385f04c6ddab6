package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
)

// groupVersions moves a group from version to version, from its first to the end of the membership.
type groupVersions struct {
	*environment
	conversations *conversationTable
	authors       *authorTable
	readers       *readerTable
	links         *linkTable
	groupOrder    *groupOrder
	readPolicy    *readPolicy
	outbox        *outbox
	eraser        *conversationEraser
	announcer     *groupAnnouncer
	welcomer      *groupWelcomer
	forks         *groupForks
	outcomes      *groupOutcomes
}

func (v *groupVersions) createGroup(name string) (*conversationRecord, error) {
	name, err := normalizeName(name)
	if err != nil {
		return nil, err
	}
	authorSeed, authorKey := franking.GenerateKey()
	state := group.NewState(group.Member{MemberKey: v.profile.MemberKey, AuthorKey: authorKey, IsAdmin: true})
	return v.addGroup(generateIdentifier(), name, authorSeed, state), nil
}

// addGroup adds a group whose roster the caller has authenticated.
func (v *groupVersions) addGroup(id identifier, name string, authorSeed [32]byte, state *group.State) *conversationRecord {
	conversation := &conversationRecord{ID: id, State: ConversationActive, DisplayName: name, Group: &groupRecord{AuthorSeed: authorSeed, state: state}}
	v.readers.addConversation(conversation)
	v.setGroupState(conversation, state, v.clock.BroadcastRound)
	return conversation
}

// setGroupState starts the group's history at state, which a change in round created.
func (v *groupVersions) setGroupState(conversation *conversationRecord, state *group.State, round uint64) {
	v.eraseHistory(conversation)
	v.storeRoot(conversation, state, round)
	v.moveToVersion(conversation, state, round)
	v.forks.updateRetainedChannels(conversation, nil)
}

// moveToVersion makes state, which a change in round created, the current version. It discards what was bound to the previous one.
func (v *groupVersions) moveToVersion(conversation *conversationRecord, state *group.State, round uint64) {
	g := conversation.Group
	v.authors.requireProofs(conversation, g.state, state)
	g.addOpenRequests(slices.DeleteFunc(g.listJoinings(), func(joining *joiningRecord) bool {
		return g.state == nil && (joining.hasWelcome() && joining.Round <= round ||
			joining.RequestRound+v.network.CountRoundsCeil(maxGroupLag) < round)
	}))
	g.state, g.VersionRound, g.HeardRound = state, round, max(g.HeardRound, round)
	g.ProposalID, g.Joining, g.EarlierJoinings, g.Removal = identifier{}, nil, nil, nil
	g.DepartureRound, g.NoticeRound, g.IsChangeExpected, g.PreviousKeyID = 0, 0, false, identifier{}
	v.authors.pruneRemovalTags(conversation)
	v.outbox.removeEntries(v.outbox.listEntries(conversation, routeChange, routeNotice, routeCheck, routeRequest, routeReminder)...)
	v.announcer.withdrawAnnouncements(conversation)
	v.db.Put(tableGroupStates.buildKey(conversation.ID[:]), state.EncodeSnapshot())
	v.conversations.saveConversation(conversation)
	v.readers.updateReaders(conversation)
	v.readers.probeChannel(v.readers.findReader(conversation.ID, state.Key), round+1, v.clock.BroadcastRound)
	v.readers.probeChannel(v.readers.findChangeReader(conversation), round+1, v.clock.BroadcastRound)
}

// retireVersion keeps what is needed to judge the remaining posts on the current channel, which successor supersedes.
func (v *groupVersions) retireVersion(conversation *conversationRecord, successor *group.Version) {
	g := conversation.Group
	lastRound := successor.StoredRound + v.network.CountRoundsCeil(maxGroupLag)
	g.Retired = append(g.Retired, retiredChannel{g.state.Key, lastRound, successor.EnforcedRound, g.state, successor.State})
	v.db.PutValue(buildRetiredKey(conversation, g.state.Key), retiredStates{g.state.EncodeSnapshot(), successor.EncodeSnapshot()})
	v.db.PutValue(buildVersionKey(conversation, deriveKeyID(g.state.Key)), successor.Round)
}

func (v *groupVersions) loadGroupState(conversation *conversationRecord) (err error) {
	snapshot := v.db.Get(tableGroupStates.buildKey(conversation.ID[:]))
	if snapshot == nil {
		return nil
	}
	g := conversation.Group
	g.state, err = group.ParseSnapshot(snapshot)
	for i := range g.Retired {
		var stored retiredStates
		if retired := &g.Retired[i]; err == nil && v.db.LoadValue(buildRetiredKey(conversation, retired.Key), &stored) {
			if retired.state, err = group.ParseSnapshot(stored.State); err == nil {
				retired.successor, err = group.ParseSnapshot(stored.Successor)
			}
		}
	}
	if err == nil {
		v.forks.migrateGroup(conversation)
	}
	return err
}

// releaseRetiredChannels erases the keys of the retired channels that have been read to their end, oldest first:
// a post that starts on one channel is judged by the later channel of its last fragment.
func (v *groupVersions) releaseRetiredChannels(conversation *conversationRecord) {
	g := conversation.Group
	previousCount := len(g.Retired)
	for len(g.Retired) > 0 && v.groupOrder.hasReadChannel(conversation, g.Retired[0].Key, g.Retired[0].LastRound) {
		v.db.Delete(buildRetiredKey(conversation, g.Retired[0].Key))
		g.Retired = slices.Delete(g.Retired, 0, 1)
	}
	if len(g.Retired) < previousCount {
		v.db.SaveRecord(conversation)
		v.readers.updateReaders(conversation)
	}
}

// closeGroup stops all reading and writing but the answers to requests, and erases the group's keys. A member who has read
// its removal keeps the history, because a lost change can still discard that removal. So does one who has left, if a lost
// change can still forbid one of its posts.
func (v *groupVersions) closeGroup(conversation *conversationRecord, state ConversationState) {
	g, readers := conversation.Group, v.forks.mapReaders(conversation)
	closed := &groupRecord{AuthorSeed: g.AuthorSeed, VersionRound: g.VersionRound, Intents: g.Intents, NameRound: g.NameRound}
	closed.LastVersionRound, closed.EndRound = g.LastVersionRound, v.clock.getCurrentRound()
	if g.state != nil {
		closed.LastVersionRound = max(g.VersionRound, 1)
	}
	v.forks.confirmVersion(conversation)
	if state == ConversationRemoved {
		v.forks.markLossBeforeRemoval(conversation)
		closed.SettingKeySuffix = g.SettingKeySuffix
	} else if g.state != nil {
		v.outbox.sendWithdrawals(conversation, slices.Concat(g.OpenRequests, g.listJoinings()))
	}
	hasUnsettledPost := state == ConversationLeft && g.state != nil && !g.IsDeleted && v.forks.mayHaveRefusedPost(conversation)
	if hasUnsettledPost {
		closed.VersionRound = v.clock.getCurrentRound()
	} else if state != ConversationRemoved || g.Removal == nil {
		v.eraseHistory(conversation)
	}
	conversation.State, conversation.Group = state, closed
	v.db.DeletePrefix(tableGroupStates.buildKey(conversation.ID[:]))
	v.db.DeletePrefix(tableGroupVersions.buildKey(conversation.ID[:]))
	v.forks.updateRetainedChannels(conversation, readers)
	if v.stopWriting(conversation); g.IsDeleted {
		v.hideGroup(conversation)
	}
}

// closeAfterBacklog completes this member's departure of round. The keys stay until the earlier posts are read, or the chat is deleted.
func (v *groupVersions) closeAfterBacklog(conversation *conversationRecord, round uint64) {
	switch g := conversation.Group; {
	case g.IsDeleted || v.groupOrder.hasReadPosts(conversation, round):
		v.closeGroup(conversation, ConversationLeft)
	case !g.isReadingBacklog():
		conversation.State, g.Removal = ConversationLeft, &removalRecord{Deadline: postDeadline{g.state.Key, round}, IsDeparture: true}
		g.RetainedChannels, g.Reproposal = nil, group.Reproposal{}
		g.addOpenRequests(g.listJoinings())
		g.setJoinings(nil)
		v.stopWriting(conversation)
	}
}

// stopWriting ends the intents and the writes of a membership that has ended.
func (v *groupVersions) stopWriting(conversation *conversationRecord) {
	v.outcomes.finishIntents(conversation, "", func(i intent) bool { return i.Kind == intentLeave })
	v.conversations.saveConversation(conversation)
	v.readers.updateReaders(conversation)
	v.dropAdminState(conversation)
	for _, entry := range v.outbox.listEntries(conversation) {
		if kind := entry.Route.Kind; kind != routeWelcome && kind != routeSnapshot && kind != routeFork && kind != routeAbandoned {
			v.outbox.abandonEntry(entry, MessageFailed)
		}
	}
	v.outcomes.settlePosts(conversation)
}

// hideGroup erases the content of a group that this member is leaving. It keeps what the departure needs, and
// which authors are authenticated, because an admin's departure can fail. sweepDismissed deletes the remainder.
func (v *groupVersions) hideGroup(conversation *conversationRecord) {
	g, authors := conversation.Group, map[[32]byte]authorRecord{}
	for memberKey := range mapRoster(g.state) {
		authors[memberKey] = v.authors.loadAuthor(conversation.ID, memberKey)
	}
	v.welcomer.returnRequests(conversation)
	v.eraser.deleteContent(conversation)
	for memberKey, author := range authors {
		v.authors.putAuthor(conversation.ID, memberKey, authorRecord{NeedsProof: author.NeedsProof, ProvenKeys: author.ProvenKeys})
	}
	v.outbox.removeEntries(v.outbox.listEntries(conversation, routePost)...)
	*conversation = conversationRecord{
		ID: conversation.ID, State: conversation.State, Group: g,
		Sequence: conversation.Sequence, LastPosition: conversation.LastPosition, OpenedRound: conversation.OpenedRound,
	}
	g.IsDeleted = true
	v.conversations.saveConversation(conversation)
}

// dropAdminState ends what only an admin can act on, and tells those who wait for it.
func (v *groupVersions) dropAdminState(conversation *conversationRecord) {
	hadRemoval := conversation.Group.hasIntent(intentRemove)
	v.outcomes.finishIntents(conversation, CauseNotAdmin, func(i intent) bool { return i.Kind != intentLeave })
	v.welcomer.returnRequests(conversation)
	v.releaseGroupLinks()
	if hadRemoval { // These texts were not meant for the member who stays.
		v.outbox.abandonPosts(conversation)
	}
}

// releaseGroupLinks revokes the links to groups that this member no longer administers, once their earlier requests are read.
func (v *groupVersions) releaseGroupLinks() {
	for _, link := range scanByID(v.links.byID) {
		conversation := v.conversations.byID[link.GroupID]
		if link.GroupID.isZero() || conversation != nil && v.profile.isAdmin(conversation) {
			continue
		}
		r := v.readers.findLinkReader(link)
		if conversation == nil || v.readPolicy.isPaused(r) || v.clock.IndexRound >= conversation.Group.VersionRound && !r.hasPendingRecord(conversation.Group.VersionRound) {
			v.links.revokeLink(link)
		}
	}
}
