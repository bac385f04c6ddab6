package groupjoins

import (
	"slices"

	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/linkstatus"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// ApplyLinkStatus takes a queued request to a shared link, whose lookup has ended. It confirms, reseals or returns that.
func (j *Joins) ApplyLinkStatus(entry *schema.OutboxEntry) {
	conversation, request := j.conversations.ByID[entry.ConversationID], entry.SharedRequest
	g, lookup := conversation.Group, request.Lookup
	publicKey, isOpen := request.Link.Root.ResolveKey(lookup.Statuses)
	isOpen = isOpen && len(lookup.Statuses) <= linkstatus.MaxRecordCount
	if lookup.IsConfirmed = isOpen && publicKey == request.Link.Header.MemberKey; lookup.IsConfirmed {
		return
	}
	j.outbox.RemoveEntries(entry)
	joinings := g.ListJoinings()
	index := slices.IndexFunc(joinings, func(joining *schema.Joining) bool {
		return joining.WelcomeKey == request.WelcomeKey && !joining.HasWelcome()
	})
	switch {
	case index < 0:
	case !isOpen: // Admins can still accept a request that they have.
		if entry.IsAttempted() {
			j.outbox.SendWithdrawals(conversation, joinings[index:index+1])
		}
		j.returnRequest(conversation, joinings[index], hushpb.GroupRefusal_GROUP_REFUSAL_UNABLE, j.Clock.GetCurrentRound())
	default:
		if !entry.IsAttempted() {
			j.deleteJoining(conversation, joinings[index])
		}
		content, _ := franking.ParseContent(entry.Content) // This member has encoded it.
		content.Name = j.Profile.Name
		// ResolveKey has validated the key, so the sealing cannot fail.
		_ = j.intents.SendGroupRequest(conversation, g, request.Link.SelectEpoch(publicKey), schema.RouteRequest,
			payloads.NewContentPayload(content))
		resealed := j.outbox.Entries[len(j.outbox.Entries)-1]
		resealed.Introduction, resealed.SharedRequest.Lookup, lookup.IsConfirmed = entry.Introduction, lookup, true
	}
}

// AdmitRequests approves the oldest requests that came through links with an admission limit. Each stays listed until its
// member is added, because another admin may use up the limit first. A member who was removed or blocked needs an approval.
func (a *Admissions) AdmitRequests() {
	for _, link := range a.links.ListAdmittingLinks() {
		conversation, root := a.conversations.ByID[link.GroupID], link.Shared.Seeds[0]
		if a.requests.Count == 0 || a.Profile.CheckCanAdminister(conversation) != nil ||
			!a.groupOrder.HasReadChanges(conversation, a.Connection.Status.SyncRound) {
			continue
		}
		for _, request := range a.selectAdmissions(conversation, root) {
			if a.approveRequest(conversation, a.messages.FindMessage(request.MessageID).Author, *request, root) != nil {
				break // The group is full.
			}
		}
	}
}

// selectAdmissions returns the requests through the link with root that have no approval yet, and fit its limit.
func (a *Admissions) selectAdmissions(conversation *schema.Conversation, root group.LinkSeed) []*requests.RequestRecord {
	g, shared := conversation.Group, group.FindLink(a.intents.ListIntendedLinks(conversation), root)
	if shared == nil || shared.IsClosed || shared.AdmittedCount >= shared.AdmissionLimit {
		return nil
	}
	selected := slices.DeleteFunc(a.requests.ListAdmissibleRequests(conversation.ID, root), func(request *requests.RequestRecord) bool {
		memberKey := a.messages.FindMessage(request.MessageID).Author
		return a.authors.WasRemoved(conversation, memberKey) || a.Profile.IsBlocked(memberKey) ||
			slices.Contains(g.Reproposal.ExpelledKeys, memberKey) || g.HasMember(memberKey) && !slices.Contains(g.Departed, memberKey) ||
			slices.ContainsFunc(g.Intents, func(i schema.Intent) bool { return i.Member.MemberKey == memberKey })
	})
	return selected[:min(len(selected), int(shared.AdmissionLimit-shared.AdmittedCount))]
}

// FindAutomaticRequests returns the set of the IDs of the requests that AdmitRequests has approved, or will.
func (a *Admissions) FindAutomaticRequests() map[schema.ID]bool {
	ids := map[schema.ID]bool{}
	for _, link := range a.links.ListAdmittingLinks() {
		conversation, root := a.conversations.ByID[link.GroupID], link.Shared.Seeds[0]
		if a.requests.Count == 0 || a.Profile.CheckCanAdminister(conversation) != nil ||
			len(conversation.Group.State.Roster) >= schema.MaxGroupSize {
			continue
		}
		for _, request := range a.selectAdmissions(conversation, root) {
			ids[request.MessageID] = true
		}
		for _, intent := range conversation.Group.Intents {
			if request := a.requests.FindRequest(conversation.ID, intent.Member.MemberKey); request != nil && intent.AdmissionSeed == root {
				ids[request.MessageID] = true
			}
		}
	}
	return ids
}
