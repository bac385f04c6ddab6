package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/sendpolicy"
	"hushmarket.example/hush/franking"
)

// sendGate applies sendpolicy.Decide to the outbox. An action only changes the facts: no action searches the outbox.
type sendGate struct {
	*environment
	conversations *conversationTable
	connection    *connectionState
	links         *linkTable
	groupOrder    *groupOrder
	outbox        *outbox
	log           *profileLog
	sender        *messageSender
	resender      *groupResender
	recovery      *profileRecovery
}

// applyVerdicts ends, holds, reseals and releases entries. It precedes each commit that writes, and the slots of each round.
func (g *sendGate) applyVerdicts() {
	for id := range scanByID(g.outbox.heldConversationIDs) {
		if conversation := g.conversations.byID[id]; conversation == nil {
			delete(g.outbox.heldConversationIDs, id)
		} else if sendpolicy.Decide(g.collectHeldFacts(conversation)) != sendpolicy.Hold {
			for _, entry := range g.outbox.takeHeldEnvelopes(conversation) {
				g.sender.requeueEntry(entry)
			}
		}
	}
	for _, entry := range slices.Clone(g.outbox.entries) {
		if !entry.isRemoved {
			g.applyVerdict(entry, sendpolicy.Decide(g.collectFacts(entry)))
		}
	}
}

// decideSlot returns the verdict for entry in round, after applying it. Its facts include those that are too costly for each commit.
func (g *sendGate) decideSlot(entry *outboxEntry, round uint64) sendpolicy.Verdict {
	conversation, facts := g.conversations.byID[entry.ConversationID], g.collectFacts(entry)
	if facts.MustWait = g.mustWait(conversation, entry, round); !facts.MustWait && entry.Route.Kind == routePost {
		_, isOpen := g.resender.findPostChannel(conversation, entry, round)
		facts.IsChannelClosed = !isOpen
	}
	if entry.OriginalRound != 0 && !entry.ResentID.isZero() && !g.db.HasKey(buildSentEnvelopeKey(entry.ConversationID, entry.ResentID)) {
		facts.IsWithdrawn = true
	}
	if entry.IsOrdered && !entry.isFromThisProcess && g.account.Find(entry.buildDeletionKey()) != nil {
		facts.IsWithdrawn = true
	}
	verdict := sendpolicy.Decide(facts)
	g.applyVerdict(entry, verdict)
	return verdict
}

func (g *sendGate) applyVerdict(entry *outboxEntry, verdict sendpolicy.Verdict) {
	switch verdict {
	case sendpolicy.Write, sendpolicy.Wait, sendpolicy.Query:
	case sendpolicy.Hold:
		g.outbox.holdEnvelope(entry)
	case sendpolicy.Reseal:
		g.resealEntry(g.conversations.byID[entry.ConversationID], entry)
	case sendpolicy.Cancel:
		if link := g.findOfferedLink(entry); link != nil && g.profile.isBlocked(link.Offer.MemberKey) {
			g.links.revokeLink(link)
		}
		g.outbox.abandonEntry(entry, MessageCancelled)
	case sendpolicy.Fail:
		if conversation := g.conversations.byID[entry.ConversationID]; g.isPostRefused(conversation, entry) {
			entry.Deadline = &postDeadline{conversation.Group.state.Key, conversation.Group.VersionRound}
		}
		g.outbox.abandonEntry(entry, MessageFailed)
	}
}

// collectHeldFacts returns the facts that the held envelopes of conversation have in common.
func (g *sendGate) collectHeldFacts(conversation *conversationRecord) sendpolicy.Facts {
	isBlocked := g.profile.isContactBlocked(conversation)
	return sendpolicy.Facts{Kind: sendpolicy.KindIntroduction, IsRecipientBlocked: isBlocked, IsUnconfirmed: g.profile.Restoration != nil}
}

func (g *sendGate) collectFacts(entry *outboxEntry) sendpolicy.Facts {
	conversation := g.conversations.byID[entry.ConversationID]
	facts := sendpolicy.Facts{
		Kind: entry.getKind(), IsAbandoned: entry.AbandonedState != "",
		IsSuspended: g.profile.IsSuspended, IsRecipientBlocked: g.profile.isContactBlocked(conversation),
		IsPostRefused: g.isPostRefused(conversation, entry),
	}
	if entry.isOffer() {
		link := g.findOfferedLink(entry)
		facts.IsWithdrawn = link == nil || g.profile.isBlocked(link.Offer.MemberKey)
	}
	if entry.isOutdated(g.profile.Name) {
		facts.IsOutdated, facts.Progress = true, entry.getProgress(g.profile.OtherCopyRound)
		facts.MayLackSettings = g.log.mayLackSettings() || entry.hasReplacedName(g.profile.Name) && g.profile.isNameHeld()
	}
	return facts
}

// isPostRefused reports whether entry is a post, and only admins may post. A later change may have lifted that
// restriction, so the result waits for the changes from before entry was queued, and before the client came online.
func (g *sendGate) isPostRefused(conversation *conversationRecord, entry *outboxEntry) bool {
	return entry.isGroupText() && entry.Deadline == nil && conversation.Group.Removal == nil && g.profile.isRestricted(conversation.Group) &&
		max(entry.readyRound, g.connection.status.SyncRound+1) <= g.groupOrder.findUnreadChangeRound(conversation)
}

// mustWait reports whether a record that this member has yet to read or to write must precede entry.
func (g *sendGate) mustWait(conversation *conversationRecord, entry *outboxEntry, round uint64) bool {
	if g.log.mustHoldEntry(conversation, entry) || g.outbox.awaitsSnapshot(conversation, entry) || g.outbox.quotesOutdatedText(entry) {
		return true
	}
	// The log may raise the SequenceLead, or show that another copy has resealed an envelope with a name.
	if entry.IsOrdered && !entry.isAttempted() &&
		(g.profile.isKnownOutdated() || entry.Name != "" && !entry.isFromThisProcess && g.log.mayLackSettings()) {
		return true
	}
	switch entry.Route.Kind {
	case routeAnnouncement:
		return !g.groupOrder.isVersionRecent(conversation, round)
	case routeChange:
		return g.outbox.hasEntry(conversation, routeNotice) || !g.groupOrder.canWriteChange(conversation, round)
	case routePost:
		return !g.groupOrder.canPost(conversation, entry, round) || !g.groupOrder.hasReadChanges(conversation, g.connection.status.SyncRound) ||
			g.outbox.mayBeOvertaken(conversation, entry)
	default:
		return false
	}
}

// findOfferedLink returns nil unless entry is an offer whose link is valid.
func (g *sendGate) findOfferedLink(entry *outboxEntry) *linkRecord {
	link := g.links.byID[entry.OfferedLinkID]
	if entry.OfferedLinkID.isZero() && entry.isOffer() { // An earlier release stored only the recipient.
		for _, other := range scanByID(g.links.byID) {
			if other.Offer != nil && !other.IsRevoked && franking.FormatFingerprint(other.Offer.MemberKey) == entry.Introduction.Member {
				link = other
			}
		}
	}
	if link == nil || link.IsRevoked || link.Offer == nil {
		return nil
	}
	return link
}

func (e *outboxEntry) isOffer() bool {
	return !e.OfferedLinkID.isZero() || e.Introduction != nil && e.Introduction.Member != ""
}

func (e *outboxEntry) getKind() sendpolicy.Kind {
	switch {
	case e.IsResend:
		return sendpolicy.KindRetransmission
	case !e.MessageID.isZero():
		return sendpolicy.KindText
	case e.Route.Kind == routeReminder:
		return sendpolicy.KindReminder
	case e.Route.Kind == routeRequest || e.isNameForContact():
		return sendpolicy.KindIntroduction
	}
	return sendpolicy.KindControl
}

// getProgress takes the last round in which another copy of the profile is known to have run.
func (e *outboxEntry) getProgress(otherCopyRound uint64) sendpolicy.Progress {
	mayBeRead := slices.ContainsFunc(e.Fragments, func(fragment *outboxFragment) bool { return fragment.IsStored || fragment.MayBeRead })
	switch {
	case mayBeRead || e.WasHeld || e.HasStaleCopies || e.LostRounds != roundRange{} || !e.isFromThisProcess && e.SealedRound <= otherCopyRound:
		return sendpolicy.MayBeRead
	case e.isAttempted():
		return sendpolicy.Unanswered
	}
	return sendpolicy.Unsent
}

func (p *profileRecord) isContactBlocked(conversation *conversationRecord) bool {
	return conversation.Contact != nil && p.isBlocked(conversation.Contact.MemberKey)
}
