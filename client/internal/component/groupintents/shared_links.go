package groupintents

import (
	"cmp"
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/linkstatus"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// This file is an admin's side of the shared links: it changes them, reads their current epochs, and writes their statuses.

// AddSharedLink returns a link that works at once. The other admins read it once the group has it.
func (gi *Intents) AddSharedLink(groupID, label string, admissionLimit int) (*schema.Link, error) {
	label, labelErr := gi.links.CheckNewLink(label)
	conversation, err := gi.conversations.GetAdministeredGroup(groupID)
	if err = cmp.Or(labelErr, err); err != nil {
		return nil, err
	}
	if admissionLimit < 0 || admissionLimit > schema.MaxGroupSize {
		return nil, fmt.Errorf("%w: the admission limit is %d, expected 0 to %d", schema.ErrInvalidArgument, admissionLimit, schema.MaxGroupSize)
	}
	shared := group.SharedLink{
		Seeds: []group.LinkSeed{group.GenerateLinkSeed()}, CreatedRound: gi.Clock.BroadcastRound, AdmissionLimit: uint32(admissionLimit),
	}
	if _, ok := group.MergeLink(gi.ListIntendedLinks(conversation), shared); !ok {
		return nil, fmt.Errorf("%w: the group has %d shared links; revoke one first", schema.ErrLimitExceeded, group.MaxLinkCount)
	}
	gi.AddIntent(conversation, schema.Intent{Kind: schema.IntentSetLink, Link: &shared})
	link := gi.links.ByID[schema.DeriveEpochID(shared.Seeds[0])]
	if link == nil {
		return nil, fmt.Errorf("%w: you cannot change this group", schema.ErrNotAllowed)
	}
	link.Label, link.CreatedMs = label, gi.Clock.GetNetworkTime().UnixMilli()
	gi.links.SaveLink(link)
	return link, nil
}

// CloseSharedLink takes an epoch of the link.
func (gi *Intents) CloseSharedLink(link *schema.Link) error {
	conversation, err := gi.conversations.GetAdministeredGroup(link.GroupID.String())
	if err == nil {
		gi.AddIntent(conversation, buildClosure(link))
	}
	return err
}

func buildClosure(link *schema.Link) schema.Intent {
	return schema.Intent{Kind: schema.IntentSetLink, Link: &group.SharedLink{Seeds: link.Shared.Seeds[:1], IsClosed: true}}
}

// ListIntendedLinks returns the links that the group has once this admin's intents have taken effect.
func (gi *Intents) ListIntendedLinks(conversation *schema.Conversation) []group.SharedLink {
	links, _ := gi.applyLinkIntents(conversation.Group, conversation.Group.Intents)
	return links
}

// applyLinkIntents returns a new slice, and the intents that exceed group.MaxLinkCount or an admission limit.
func (gi *Intents) applyLinkIntents(g *schema.Group, intents []schema.Intent) (links []group.SharedLink, refused []schema.Intent) {
	links = slices.Clone(g.ListSharedLinks(gi.Profile.MemberKey))
	for _, isClosure := range []bool{true, false} { // A closure makes room.
		for _, i := range intents {
			if i.Kind == schema.IntentSetLink && i.Link.IsClosed == isClosure {
				var ok bool
				if links, ok = group.MergeLink(links, *i.Link); !ok {
					refused = append(refused, i)
				}
			}
		}
	}
	for _, i := range intents {
		if i.AdmissionSeed == (group.LinkSeed{}) {
			continue
		}
		if link := group.FindLink(links, i.AdmissionSeed); link != nil && !link.IsClosed && link.AdmittedCount < link.AdmissionLimit {
			link.AdmittedCount++
		} else {
			refused = append(refused, i)
		}
	}
	return links, refused
}

// failExcessLinkIntents leaves the request of a refused admission for an admin to answer.
func (gi *Intents) failExcessLinkIntents(conversation *schema.Conversation) {
	g := conversation.Group
	_, refused := gi.applyLinkIntents(g, g.Intents)
	isRefused := func(i schema.Intent) bool { return slices.Contains(refused, i) }
	gi.outcomes.FinishIntents(conversation, schema.CauseTooManyLinks, func(i schema.Intent) bool {
		return i.Kind == schema.IntentSetLink && isRefused(i)
	})
	if len(refused) > 0 {
		g.Intents = slices.DeleteFunc(g.Intents, isRefused)
		gi.conversations.SaveConversation(conversation)
	}
}

// proposeLinks adds the links to change, if that or a proposed intent affects them.
func (gi *Intents) proposeLinks(g *schema.Group, change *hushpb.GroupChange) {
	proposed := slices.DeleteFunc(slices.Clone(g.Intents), func(i schema.Intent) bool {
		return !i.IsProposed || i.Kind != schema.IntentSetLink && i.AdmissionSeed == group.LinkSeed{}
	})
	if len(proposed) > 0 || g.State.NeedsLinks(change) {
		links, _ := gi.applyLinkIntents(g, proposed)
		self, _ := g.State.FindMember(gi.Profile.MemberKey)
		g.State.AttachLinks(change, links, self)
	}
}

// reconcileEpochs makes the table of links match the version and the intents of an admin.
func (gi *Intents) reconcileEpochs(conversation *schema.Conversation) {
	g, links := conversation.Group, gi.ListIntendedLinks(conversation)
	previousEpochs := map[group.LinkSeed]*schema.Link{}
	for _, link := range gi.links.ListEpochs(conversation) {
		root, seed := link.Shared.Seeds[0], link.Shared.Seeds[len(link.Shared.Seeds)-1]
		switch shared := group.FindLink(links, root); {
		case link.IsRevoked:
		case shared == nil || !shared.IsClosed && !slices.Contains(shared.Seeds, seed):
			// A change has dropped the link, or this epoch is of a discarded version. No admin would answer its requesters.
			closure := buildClosure(link)
			g.Intents = append(slices.DeleteFunc(g.Intents, closure.HasSameTarget), closure)
			links = gi.ListIntendedLinks(conversation)
			gi.conversations.SaveConversation(conversation)
			fallthrough
		case shared.IsClosed || shared.Seeds[len(shared.Seeds)-1] != seed:
			gi.links.RetireEpoch(link, max(g.VersionRound, gi.Clock.GetOpenRound()))
			previousEpochs[root] = link
		default:
			if admitted := group.FindLink(g.ListSharedLinks(gi.Profile.MemberKey), root); admitted != nil &&
				admitted.AdmittedCount != link.Shared.AdmittedCount {
				link.Shared.AdmittedCount = admitted.AdmittedCount
				gi.links.SaveLink(link)
			}
		}
	}
	for _, shared := range links {
		if link := gi.links.ByID[schema.DeriveEpochID(shared.Seeds[len(shared.Seeds)-1])]; shared.IsClosed || link != nil && !link.IsRevoked {
			continue
		}
		firstRound := max(shared.CreatedRound, g.AdminRound)
		if previous := previousEpochs[shared.Seeds[0]]; previous != nil {
			firstRound = max(previous.Shared.FirstRound, g.VersionRound)
		}
		gi.links.WatchEpoch(conversation, shared, firstRound, previousEpochs[shared.Seeds[0]])
	}
}

// SendLinkStatuses writes the statuses of the version's links after each change of one, and once in each period.
func (gi *Intents) SendLinkStatuses(conversation *schema.Conversation) {
	g := conversation.Group
	links := g.ListSharedLinks(gi.Profile.MemberKey)
	if len(links) == 0 || gi.Profile.IsSuspended || !gi.groupOrder.HasReadChanges(conversation, gi.Connection.Status.SyncRound) {
		return
	}
	input := schema.EncodeUint64(linkstatus.FindPeriod(gi.Network, gi.Clock.GetCurrentRound()).FirstRound)
	for _, link := range links {
		if link.IsClosed {
			input = append(input, link.Seeds[0][:]...)
		} else if len(link.Seeds) > 1 {
			input = append(input, link.Seeds[len(link.Seeds)-1][:]...)
		}
	}
	if id := schema.DeriveID(input); id != g.StatusID {
		g.StatusID = id
		gi.DB.SaveRecord(conversation)
		gi.outbox.RemoveEntries(gi.outbox.ListEntries(conversation, schema.RouteLinkStatus)...)
		for _, link := range links {
			if status := linkstatus.Encode(link); status != nil {
				destination := schema.Route{Kind: schema.RouteLinkStatus, Key: linkstatus.DeriveRoot(link).DeriveChannelKey()}
				destination.GuardSecret = linkstatus.DeriveGuardSecret(link)
				gi.outbox.EnqueueEnvelope(conversation, destination, status, nil)
			}
		}
	}
}
