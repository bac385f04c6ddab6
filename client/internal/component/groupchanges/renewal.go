package groupchanges

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
)

// RenewChanges precedes each sweep of the retained retransmissions. It also renews the departures that no change has confirmed, and
// the posts and queries that are due.
func (c *Checks) RenewChanges() {
	round := c.Clock.GetCurrentRound()
	for _, conversation := range schema.ScanByID(c.conversations.ByID) {
		g := conversation.Group
		c.queryAnswers(conversation, round)
		if g == nil {
			continue
		}
		c.renewDeclines(conversation, round)
		c.probeOwnDeparture(conversation, round)
		isRenewer := c.isRenewer(conversation)
		if c.changes.pins.RenewRelayedPosts(conversation, isRenewer); !isRenewer {
			continue
		}
		changes := slices.DeleteFunc(c.outbox.ListSentEnvelopes(conversation), func(sent *database.Transient[schema.SentEnvelope]) bool {
			envelope, payload := sent.Value.ParseRetransmission()
			if payload.GetGroupLeave() || payload.GetHasLeft() {
				author, _, isSigned := g.State.VerifyPost(conversation.ID[:], envelope)
				return !isSigned || !slices.Contains(g.Departed, author.MemberKey)
			}
			return payload.GetGroupChange() == nil || g.IsAdopted && sent.Value.OriginalRound < g.WelcomeRound // A snapshot may have abandoned it.
		})
		slices.SortFunc(changes, func(a, b *database.Transient[schema.SentEnvelope]) int {
			return cmp.Compare(a.Value.OriginalRound, b.Value.OriginalRound)
		})
		for _, sent := range changes {
			if sent.Round+c.Network.CountRounds(groupannounce.RenewalInterval) > round {
				continue
			}
			c.DB.Delete(sent.Value.BuildKey())
			if c.isDiscarded(conversation, &sent.Value) {
				continue
			}
			if c.Clock.IsExpired(sent.Value.OriginalRound) { // Readers refuse its trailer.
				record, _ := group.ParseRetransmission(sent.Value.JoinFragments())
				sent.Value = outbox.NewRetransmission(c.Environment, conversation, sent.Value.Route.Key,
					group.Retransmission{Round: record.Round, Envelope: record.Envelope})
			}
			c.forks.RetainRetransmission(sent.Value, round, false)
			if id := schema.DeriveID(sent.Value.JoinFragments()); !slices.Contains(g.DueRenewals, id) {
				g.DueRenewals = append(g.DueRenewals, id)
				c.DB.SaveRecord(conversation)
			}
		}
		c.forks.EnqueueRenewals(conversation)
	}
}

// isRenewer reports whether this member is among the first groupannounce.MaxEagerGroupSize admins or members of the roster. Those have the
// oldest changes. One whose version is contested would spread a rival.
func (c *Checks) isRenewer(conversation *schema.Conversation) bool {
	g := conversation.Group
	if conversation.State != schema.ConversationActive || g.IsContested && g.IsUnconfirmed {
		return false
	}
	isSelf := func(member group.Member) bool { return member.MemberKey == c.Profile.MemberKey }
	return slices.IndexFunc(g.State.Roster, isSelf) < groupannounce.MaxEagerGroupSize || c.announcer.IsEagerAnnouncer(conversation)
}

// isDiscarded reports whether sent repeats a change that is not on the chain.
func (c *Checks) isDiscarded(conversation *schema.Conversation, sent *schema.SentEnvelope) bool {
	envelope, _ := sent.ParseRetransmission()
	return slices.ContainsFunc(grouphistory.ResolveGroup(c.Environment, conversation).Discarded, func(version *group.Version) bool {
		return string(version.Envelope) == string(envelope)
	})
}

// maxRenewalRequestCount bounds schema.Author.RenewalRequests.
const maxRenewalRequestCount = 4

// receiveMissedPosts takes another member's request for retransmissions.
func (c *Changes) receiveMissedPosts(conversation *schema.Conversation, post receivedPost) {
	missed, author := post.payload.GetMissedPosts(), c.authors.LoadAuthor(conversation.ID, post.author.MemberKey)
	request := schema.RenewalRequest{FirstRound: missed.LastRound}
	if author.ApprovedKey != post.author.AuthorKey { // See FinishWelcome for the late admin's own texts.
		request.RenewalRounds = schema.RoundRange{
			FirstRound: author.RenewedRound + 1, LastRound: min(missed.RenewalRound, c.Clock.GetFirstTimelyRound(post.CompletionRound)),
		}
	}
	author.RenewedRound = max(author.RenewedRound, request.RenewalRounds.LastRound)
	author.RenewalRequests = schema.AppendBounded(author.RenewalRequests, request, maxRenewalRequestCount)
	c.authors.PutAuthor(conversation.ID, post.author.MemberKey, author)
	c.outcomes.SettlePosts(conversation)
	if c.Profile.IsRestricted(conversation.Group) {
		conversation.Group.HasDueRetransmissions = true
		c.DB.SaveRecord(conversation)
	}
	c.retransmitter.RenewTexts(conversation, post.author, request, request.RenewalRounds.LastRound)
}

// retransmitRenewals answers the current members' requests again, if that is due and this member may post.
func (c *Changes) retransmitRenewals(conversation *schema.Conversation) {
	g := conversation.Group
	if !g.HasDueRetransmissions || c.Profile.IsRestricted(g) {
		return
	}
	g.HasDueRetransmissions = false
	c.DB.SaveRecord(conversation)
	for _, requester := range g.ListMembers() {
		for _, request := range c.authors.LoadAuthor(conversation.ID, requester.MemberKey).RenewalRequests {
			c.retransmitter.RenewTexts(conversation, requester, request, c.Clock.GetCurrentRound())
		}
	}
}

// receiveRetransmittedPost replaces envelope with the one in sealed, and judges that by the retransmission's channel and rounds.
func (p *Posts) receiveRetransmittedPost(
	conversation *schema.Conversation, key channel.Key, envelope *schema.ReceivedEnvelope, sealed []byte,
) bool {
	data := p.forks.OpenRetransmittedPost(conversation, sealed)
	if data == nil {
		return false
	}
	envelope.ID, envelope.Data, envelope.WasSealed = schema.DeriveID(data), data, true
	payload, _ := payloads.ParsePayload(data[min(len(data), group.PostHeaderSize):])
	return len(payload.GetContent())+len(payload.GetContactOffer()) > 0 && payload.GetResentPost() == nil &&
		(p.messages.IsDuplicate(conversation.ID, envelope) || p.receivePost(conversation, key, envelope))
}
