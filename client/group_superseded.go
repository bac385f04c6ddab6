package client

import (
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// The change that adds a member supersedes that member's earlier requests to every admin. A second approval of the same
// author key would welcome the member to a later version, and one of another key would replace the key that it uses.

// mapEntryTimes returns, by member key, the Unix milliseconds of the newest change that added each member or replaced
// its author key. It omits the changes that this member has not read.
func (t *timeline) mapEntryTimes(conversation *conversationRecord) map[[32]byte]int64 {
	times := map[[32]byte]int64{}
	for _, event := range database.ListValues[historyEventRecord](&t.db, tableHistoryEvents.buildKey(conversation.ID[:])) {
		if (event.Kind == HistoryAdded || event.Kind == HistoryKeyReplaced) && event.Actor.MemberKey != [32]byte{} {
			times[event.Subject.MemberKey] = max(times[event.Subject.MemberKey], event.TimeMs)
		}
	}
	return times
}

// findRequestRound returns the round that stored request, or 0 if its message is deleted.
func (w *groupWelcomer) findRequestRound(request requestRecord) uint64 {
	if message := w.messages.findMessage(request.MessageID); message != nil {
		return message.Round
	}
	return 0
}

// followsApprovedRequest reports whether requester's request of round has replaced the one that this admin accepted into the roster.
func (w *groupWelcomer) followsApprovedRequest(conversation *conversationRecord, requester group.Member, round uint64) bool {
	entry, _ := conversation.Group.state.FindMember(requester.MemberKey)
	author := w.authors.loadAuthor(conversation.ID, requester.MemberKey)
	return entry.AuthorKey != requester.AuthorKey && entry.AuthorKey == author.ApprovedKey && author.ApprovedRound != 0 && author.ApprovedRound < round
}

// finishSupersededRequest reports whether an addition of requester supersedes its request of round, and then answers that.
func (w *groupWelcomer) finishSupersededRequest(conversation *conversationRecord, requester group.Member, destination route, round uint64) bool {
	if w.timeline.mapEntryTimes(conversation)[requester.MemberKey] < w.network.CloseTime(round).UnixMilli() ||
		w.followsApprovedRequest(conversation, requester, round) {
		return false
	}
	w.answerSupersededRequest(conversation, requester, destination)
	return true
}

// answerSupersededRequest refuses an author key that the roster lacks, so a requester who still awaits the answer can ask again.
// The admin who added the roster's key welcomes that.
func (w *groupWelcomer) answerSupersededRequest(conversation *conversationRecord, requester group.Member, destination route) {
	if conversation.Group.state.FindRole(requester) == group.RoleNone {
		w.sendRefusal(conversation, requester.MemberKey, destination, hushpb.GroupRefusal_GROUP_REFUSAL_UNABLE)
	}
}

// finishSupersededRequests ends the stored requests and the approvals that the change from previous to the current version supersedes.
// If isOwn, this admin proposed that change, and so before its remaining approvals.
func (c *groupChanges) finishSupersededRequests(conversation *conversationRecord, previous *group.State, isOwn bool) {
	g, previousMembers, isAdded := conversation.Group, mapRoster(previous), map[[32]byte]bool{}
	for _, member := range g.state.Roster {
		if previousMembers[member.MemberKey].AuthorKey == member.AuthorKey {
			continue
		}
		isAdded[member.MemberKey] = true
		if request := c.requests.findRequest(conversation.ID, member.MemberKey); request != nil && c.welcomer.findRequestRound(*request) <= g.VersionRound &&
			!c.welcomer.followsApprovedRequest(conversation, group.Member{MemberKey: member.MemberKey, AuthorKey: request.AuthorKey}, c.welcomer.findRequestRound(*request)) {
			c.requests.takeRequest(conversation.ID, member.MemberKey)
			c.welcomer.answerSupersededRequest(conversation, group.Member{MemberKey: member.MemberKey, AuthorKey: request.AuthorKey}, request.WelcomeRoute)
		}
	}
	isSuperseded := func(i intent) bool {
		return i.Kind == intentAdd && isAdded[i.Member.MemberKey] && i.RequestRound <= g.VersionRound && (!isOwn || g.state.FindRole(i.Member) != group.RoleNone)
	}
	for _, i := range g.Intents {
		if isSuperseded(i) {
			c.welcomer.answerSupersededRequest(conversation, i.Member, i.WelcomeRoute)
		}
	}
	c.outcomes.finishIntents(conversation, "", isSuperseded)
}

// welcomeAfterRestore ends the authorRecord.Request of each member whom the change from previous has added. If isOtherCopy,
// another copy of this profile made that change, and may have stopped before the welcomes.
func (c *groupChanges) welcomeAfterRestore(conversation *conversationRecord, previous *group.State, isOtherCopy bool) {
	_, added := listRosterChanges(previous, conversation.Group.state)
	var requests []intent
	for _, member := range added {
		c.authors.updateAuthor(conversation, member.MemberKey, func(author *authorRecord) {
			request := author.Request
			if request == nil || request.Member.AuthorKey != member.AuthorKey {
				if isOtherCopy {
					author.UnwelcomedKey = member.AuthorKey
				}
				return
			}
			if author.Request = nil; request.RequestRound == 0 {
				requests = append(requests, *request)
			} else if isOtherCopy { // A replay can have any number of additions, which then share snapshots.
				conversation.Group.Intents = append(conversation.Group.Intents, *request)
			}
		})
	}
	if isOtherCopy {
		c.welcomer.welcomeMembers(conversation, requests)
	}
}

// replayRequest takes each envelope of a group's link. If another copy of this profile may have accepted it, this copy
// needs its welcome route. The link and the change that adds the requester are read in either order.
func (a *groupAdmissions) replayRequest(link *linkRecord, envelope *receivedEnvelope) {
	conversation := a.conversations.byID[link.GroupID]
	if envelope.completionRound > a.profile.RestoredRound || conversation == nil || conversation.State != ConversationActive {
		return
	}
	plaintext, _ := link.openRequest(envelope.data)
	request := a.parseGroupRequest(link, plaintext)
	if request == nil || !request.isAuthenticated || a.verifier.verifyContent(envelope, request.payload, request.member.MemberKey) == nil {
		return
	}
	welcome := intent{Kind: intentWelcome, Member: request.member, WelcomeRoute: request.welcomeRoute, RequestRound: envelope.completionRound}
	switch author := a.authors.loadAuthor(conversation.ID, request.member.MemberKey); {
	case author.UnwelcomedKey == request.member.AuthorKey:
		author.UnwelcomedKey = [32]byte{}
		if a.authors.putAuthor(conversation.ID, request.member.MemberKey, author); !a.authors.hasProvenKey(conversation, request.member) { // A member who has posted has a version.
			a.intents.addIntent(conversation, welcome)
		}
	case author.Request == nil || author.Request.Member != request.member && author.Request.RequestRound < welcome.RequestRound:
		author.Request = &welcome
		a.authors.putAuthor(conversation.ID, request.member.MemberKey, author)
	}
}
