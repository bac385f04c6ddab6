package client

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/internal/protocol/directory"
)

// A change expires like any record, and its version's channel then looks current. So admins renew their group's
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
		if g == nil || !c.profile.isAdmin(conversation) || !c.announcer.isEagerAnnouncer(conversation) {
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

// mayLackExpiredChange reports whether a change of g's current version may have expired during a recent absence.
func (c *roundClock) mayLackExpiredChange(g *groupRecord) bool {
	return g.ReturnRound != 0 && !c.isExpired(g.ReturnRound) && g.VersionRound < c.getFirstLiveRound(max(g.ReturnRound, c.getCurrentRound()))
}

// watchRenewals follows an absence that ended in returnRound, and whose first records have expired.
func (f *groupForks) watchRenewals(conversation *conversationRecord, returnRound uint64) {
	conversation.Group.ReturnRound = returnRound
	f.updateRetainedChannels(conversation, f.mapReaders(conversation))
	f.readers.probeChannel(f.readers.findReader(conversation.ID, group.DeriveForkKey(conversation.Group.state.Key)), 0, returnRound)
}
