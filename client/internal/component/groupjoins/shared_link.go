package groupjoins

import (
	"slices"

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
	case !isOpen:
		j.applyRefusal(conversation, joinings[index], hushpb.GroupRefusal_GROUP_REFUSAL_UNABLE, j.Clock.GetCurrentRound())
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
		g, shared := conversation.Group, group.FindLink(a.intents.ListIntendedLinks(conversation), root)
		if shared == nil || shared.IsClosed {
			continue
		}
		for _, request := range a.requests.ListAdmissibleRequests(conversation.ID, root) {
			memberKey := a.messages.FindMessage(request.MessageID).Author
			if shared.AdmittedCount >= shared.AdmissionLimit {
				break
			}
			if a.authors.WasRemoved(conversation, memberKey) || a.Profile.IsBlocked(memberKey) ||
				g.HasMember(memberKey) && !slices.Contains(g.Departed, memberKey) ||
				slices.ContainsFunc(g.Intents, func(i schema.Intent) bool { return i.Member.MemberKey == memberKey }) {
				continue
			}
			if a.approveRequest(conversation, memberKey, *request, root) != nil {
				break // The group is full.
			}
			shared.AdmittedCount++
		}
	}
}
