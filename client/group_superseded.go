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

// finishSupersededRequest reports whether the roster's entry for requester supersedes its request of round, and then answers that.
func (w *groupWelcomer) finishSupersededRequest(conversation *conversationRecord, requester group.Member, destination route, round uint64) bool {
	if !conversation.Group.hasMember(requester.MemberKey) || w.timeline.mapEntryTimes(conversation)[requester.MemberKey] < w.network.CloseTime(round).UnixMilli() {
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
func (c *groupChanges) finishSupersededRequests(conversation *conversationRecord, previous *group.State) {
	g, previousMembers, isAdded := conversation.Group, mapRoster(previous), map[[32]byte]bool{}
	for _, member := range g.state.Roster {
		if previousMembers[member.MemberKey].AuthorKey == member.AuthorKey {
			continue
		}
		isAdded[member.MemberKey] = true
		if request := c.requests.findRequest(conversation.ID, member.MemberKey); request != nil && c.welcomer.findRequestRound(*request) <= g.VersionRound {
			c.requests.takeRequest(conversation.ID, member.MemberKey)
			c.welcomer.answerSupersededRequest(conversation, group.Member{MemberKey: member.MemberKey, AuthorKey: request.AuthorKey}, request.WelcomeRoute)
		}
	}
	isSuperseded := func(i intent) bool {
		return i.Kind == intentAdd && isAdded[i.Member.MemberKey] && i.RequestRound <= g.VersionRound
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
		if request := c.authors.loadAuthor(conversation.ID, member.MemberKey).Request; request != nil && request.Member.AuthorKey == member.AuthorKey {
			requests = append(requests, *request)
			c.authors.updateAuthor(conversation, member.MemberKey, func(author *authorRecord) { author.Request = nil })
		}
	}
	if isOtherCopy {
		c.welcomer.welcomeMembers(conversation, requests)
	}
}
