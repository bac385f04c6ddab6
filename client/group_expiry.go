package client

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/internal/protocol/directory"
)

// A change expires like any record, and its version's channel then looks current. So members renew their group's
// changes as repetitions (group_repeat.go), which a member reads after an absence of over directory.MessageLifetime.

const (
	// changeRenewalInterval is the age from which a change's newest copy is renewed.
	changeRenewalInterval = directory.MessageLifetime / 2
	// maxQueuedRenewalCount bounds the renewals in the outbox, which precede a later welcome or repetition. The others wait in DueRenewals.
	maxQueuedRenewalCount = 32
)

// renewChanges precedes each sweep of the retained repetitions.
func (c *groupChecks) renewChanges() {
	round := c.clock.getCurrentRound()
	for _, conversation := range scanByID(c.conversations.byID) {
		g := conversation.Group
		if g == nil || !c.isRenewer(conversation) {
			continue
		}
		changes := slices.DeleteFunc(c.outbox.listSentEnvelopes(conversation), func(sent *database.Transient[sentEnvelope]) bool {
			_, payload := sent.Value.parseRepetition()
			return payload.GetGroupChange() == nil || g.IsAdopted && sent.Value.OriginalRound < g.WelcomeRound // A snapshot may have abandoned it.
		})
		slices.SortFunc(changes, func(a, b *database.Transient[sentEnvelope]) int {
			return cmp.Compare(a.Value.OriginalRound, b.Value.OriginalRound)
		})
		for _, sent := range changes {
			if sent.Round+c.network.CountRounds(changeRenewalInterval) > round {
				continue
			}
			c.db.Delete(sent.Value.buildKey())
			if c.isDiscarded(conversation, &sent.Value) {
				continue
			}
			if c.clock.isExpired(sent.Value.OriginalRound) { // Readers refuse its trailer.
				record, _ := group.ParseRetransmission(sent.Value.joinFragments())
				sent.Value = c.newRepetition(conversation, sent.Value.Route.Key, group.Retransmission{Round: record.Round, Envelope: record.Envelope})
			}
			c.forks.retainRepetition(sent.Value, round, false)
			if id := deriveIdentifier(sent.Value.joinFragments()); !slices.Contains(g.DueRenewals, id) {
				g.DueRenewals = append(g.DueRenewals, id)
				c.db.SaveRecord(conversation)
			}
		}
		c.forks.enqueueRenewals(conversation)
	}
}

// isRenewer reports whether this member is among the first maxEagerGroupSize admins or members of the roster. Those have the
// oldest changes. One whose version is contested would spread a rival.
func (c *groupChecks) isRenewer(conversation *conversationRecord) bool {
	g := conversation.Group
	if conversation.State != ConversationActive || g.IsContested && g.IsUnconfirmed {
		return false
	}
	isSelf := func(member group.Member) bool { return member.MemberKey == c.profile.MemberKey }
	return slices.IndexFunc(g.state.Roster, isSelf) < maxEagerGroupSize || c.announcer.isEagerAnnouncer(conversation)
}

// isDiscarded reports whether sent repeats a change that is not on the chain.
func (c *groupChecks) isDiscarded(conversation *conversationRecord, sent *sentEnvelope) bool {
	envelope, _ := sent.parseRepetition()
	return slices.ContainsFunc(c.resolveGroup(conversation).Discarded, func(version *group.Version) bool {
		return string(version.Envelope) == string(envelope)
	})
}

// enqueueRenewals moves forkRecord.DueRenewals to the outbox, up to maxQueuedRenewalCount.
func (f *groupForks) enqueueRenewals(conversation *conversationRecord) {
	g := conversation.Group
	for len(g.DueRenewals) > 0 && len(f.outbox.listEntries(conversation, routeFork)) < maxQueuedRenewalCount {
		if sent := database.FindTransient[sentEnvelope](&f.db, buildSentEnvelopeKey(conversation.ID, g.DueRenewals[0])); sent != nil {
			f.outbox.resendEnvelope(*sent)
		}
		g.DueRenewals = g.DueRenewals[1:]
		f.db.SaveRecord(conversation)
	}
}

// hasRecentReturn reports whether an absence of over directory.MessageLifetime has ended within that time.
func (c *roundClock) hasRecentReturn(g *groupRecord) bool {
	return g.ReturnRound != 0 && !c.isExpired(g.ReturnRound)
}

// mayLackExpiredChange reports whether a change of g's current version may have expired during a recent absence.
func (c *roundClock) mayLackExpiredChange(g *groupRecord) bool {
	return c.hasRecentReturn(g) && g.VersionRound < c.getFirstLiveRound(max(g.ReturnRound, c.getCurrentRound()))
}

// needsRenewals reports whether the first change of version may have expired during a recent absence. That still holds once
// the member has read a successor, which may be the rival of a removed admin.
func (c *roundClock) needsRenewals(g *groupRecord, version *group.Version) bool {
	switch firstLiveRound, successor := c.getFirstLiveRound(g.ReturnRound), version.GetSuccessor(); {
	case g.state == nil || !c.hasRecentReturn(g) || version.IsDiscarded || version.RemovesSelf:
		return false
	case version.Key == g.state.Key:
		return c.mayLackExpiredChange(g)
	default:
		return version.Round < firstLiveRound && (successor == nil || successor.StoredRound >= firstLiveRound)
	}
}

// watchRenewals follows an absence that ended in returnRound, and whose first records have expired.
func (f *groupForks) watchRenewals(conversation *conversationRecord, returnRound uint64) {
	conversation.Group.ReturnRound = returnRound
	f.updateRetainedChannels(conversation, f.mapReaders(conversation))
	f.readers.probeChannel(f.readers.findReader(conversation.ID, group.DeriveForkKey(conversation.Group.state.Key)), 0, returnRound)
}
