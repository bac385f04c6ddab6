package sendgate

import (
	"slices"

	"hushmarket.example/hush/client/internal/component/accountsync"
	"hushmarket.example/hush/client/internal/component/contacts"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/files"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/groupintents"
	"hushmarket.example/hush/client/internal/component/grouprepair"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/component/recovery"
	"hushmarket.example/hush/client/internal/component/sender"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/sendpolicy"
	"hushmarket.example/hush/franking"
)

// Gate applies sendpolicy.Decide to the outbox. An action only changes the facts: no action searches the outbox.
type Gate struct {
	*environment.Environment
	conversations *conversations.Table
	links         *links.Table
	groupOrder    *readpolicy.GroupOrder
	outbox        *outbox.Outbox
	log           *accountsync.Log
	sender        *sender.Sender
	retransmitter *grouprepair.Retransmitter
	recovery      *recovery.Recovery
	contacts      *contacts.Sync
	announcer     *groupannounce.Announcer
	intents       *groupintents.Intents
	files         *files.Table
}

// ApplyVerdicts ends, holds, reseals and releases entries. It precedes each commit that writes, and the slots of each round.
func (g *Gate) ApplyVerdicts() {
	for id := range schema.ScanByID(g.outbox.HeldConversationIDs) {
		if conversation := g.conversations.ByID[id]; conversation == nil {
			delete(g.outbox.HeldConversationIDs, id)
		} else if sendpolicy.Decide(g.collectHeldFacts(conversation)) != sendpolicy.Hold {
			for _, entry := range g.outbox.TakeHeldEnvelopes(conversation) {
				g.sender.RequeueEntry(entry)
			}
		}
	}
	for _, entry := range slices.Clone(g.outbox.Entries) {
		if !entry.IsRemoved {
			g.applyVerdict(entry, sendpolicy.Decide(g.collectFacts(entry)))
		}
	}
}

// DecideSlot returns the verdict for entry in round, after applying it. Its facts include those that are too costly for each commit.
func (g *Gate) DecideSlot(entry *schema.OutboxEntry, round uint64) sendpolicy.Verdict {
	conversation, facts := g.conversations.ByID[entry.ConversationID], g.collectFacts(entry)
	facts.MustWait = g.mustWait(conversation, entry, round)
	if !facts.MustWait && entry.Route.Kind == schema.RoutePost {
		_, isOpen := g.retransmitter.FindPostChannel(conversation, entry, round)
		facts.IsChannelClosed = !isOpen
	}
	if !facts.MustWait && entry.Route.Kind == schema.RouteResponse {
		facts.IsChannelClosed = entry.Route.Key != schema.DeriveResponseKey(conversation.Group.State.Key)
	}
	if entry.OriginalRound != 0 && !entry.OriginalID.IsZero() &&
		!g.DB.HasKey(schema.BuildSentEnvelopeKey(entry.ConversationID, entry.OriginalID)) {
		facts.IsWithdrawn = true
	}
	if entry.IsOrdered && !entry.IsFromThisProcess && g.Account.Find(buildDeletionKey(entry)) != nil {
		facts.IsWithdrawn = true
	}
	verdict := sendpolicy.Decide(facts)
	// Files that were copied during the upload would seal the message again a day later, unless the log shows this run since.
	if message := g.outbox.FindEntryMessage(entry); verdict == sendpolicy.Write && entry.Route.Kind == schema.RouteContact &&
		message != nil && !message.FileID.IsZero() && !entry.IsAttempted() {
		g.log.RequestEntry()
	}
	g.applyVerdict(entry, verdict)
	return verdict
}

func (g *Gate) applyVerdict(entry *schema.OutboxEntry, verdict sendpolicy.Verdict) {
	switch verdict {
	case sendpolicy.Write, sendpolicy.Wait, sendpolicy.Query:
	case sendpolicy.Hold:
		g.outbox.HoldEnvelope(entry)
	case sendpolicy.Reseal:
		g.resealEntry(g.conversations.ByID[entry.ConversationID], entry)
	case sendpolicy.Cancel:
		if link := g.findOfferedLink(entry); link != nil && g.Profile.IsBlocked(link.Offer.MemberKey) {
			g.links.RevokeLink(link)
		}
		g.outbox.AbandonEntry(entry, schema.MessageCancelled)
	case sendpolicy.Fail:
		if conversation := g.conversations.ByID[entry.ConversationID]; g.isPostRefused(conversation, entry) {
			entry.Deadline = &schema.PostDeadline{Key: conversation.Group.State.Key, Round: conversation.Group.VersionRound}
		}
		g.outbox.AbandonEntry(entry, schema.MessageFailed)
	}
}

// collectHeldFacts returns the facts that the held envelopes of conversation have in common.
func (g *Gate) collectHeldFacts(conversation *schema.Conversation) sendpolicy.Facts {
	isBlocked := isContactBlocked(&g.Profile, conversation)
	return sendpolicy.Facts{Kind: sendpolicy.KindIntroduction, IsRecipientBlocked: isBlocked, IsUnconfirmed: g.Profile.Restoration != nil}
}

func (g *Gate) collectFacts(entry *schema.OutboxEntry) sendpolicy.Facts {
	conversation := g.conversations.ByID[entry.ConversationID]
	facts := sendpolicy.Facts{
		Kind: getKind(entry), IsAbandoned: entry.AbandonedState != "",
		IsSuspended: g.Profile.IsSuspended, IsRecipientBlocked: isContactBlocked(&g.Profile, conversation),
		IsPostRefused: g.isPostRefused(conversation, entry),
	}
	if isOffer(entry) {
		link := g.findOfferedLink(entry)
		facts.IsWithdrawn = link == nil || g.Profile.IsBlocked(link.Offer.MemberKey)
	}
	if entry.IsOutdated(g.Profile.Name) || g.files.IsUploadStale(g.outbox.FindEntryMessage(entry)) {
		facts.IsOutdated, facts.Progress = true, getProgress(entry, &g.Profile)
		facts.MayLackSettings = g.log.MayLackSettings() || entry.HasReplacedName(g.Profile.Name) && g.Profile.IsNameHeld()
	}
	return facts
}

// isPostRefused reports whether entry is a post, and only admins may post. A later change may have lifted that
// restriction, so the result waits for the changes from before entry was queued, and before the client came online.
func (g *Gate) isPostRefused(conversation *schema.Conversation, entry *schema.OutboxEntry) bool {
	return entry.IsGroupText() && entry.Deadline == nil && conversation.Group.Removal == nil && g.Profile.IsRestricted(conversation.Group) &&
		max(entry.ReadyRound, g.Connection.Status.SyncRound+1) <= g.groupOrder.FindUnreadChangeRound(conversation)
}

// mustWait reports whether a record that this member has yet to read or to write must precede entry.
func (g *Gate) mustWait(conversation *schema.Conversation, entry *schema.OutboxEntry, round uint64) bool {
	if replay := g.Profile.Replay; replay != nil && replay.IsMove { // Another copy may have continued from the same file.
		return true
	}
	if g.log.MustHoldEntry(conversation, entry) || g.outbox.AwaitsSnapshot(conversation, entry) || g.outbox.QuotesOutdatedText(entry) ||
		g.outbox.AwaitsUpload(entry) {
		return true
	}
	// The log may raise the SequenceLead, or show that another copy has resealed an envelope with a name.
	if entry.IsOrdered && !entry.IsAttempted() &&
		(g.Profile.IsKnownOutdated() || entry.Name != "" && !entry.IsFromThisProcess && g.log.MayLackSettings()) {
		return true
	}
	switch entry.Route.Kind {
	case schema.RouteRequest:
		return entry.SharedRequest != nil && !entry.SharedRequest.Lookup.IsRecent(g.Network, round)
	case schema.RouteAnnouncement:
		return !g.groupOrder.IsVersionRecent(conversation, round)
	case schema.RouteChange:
		return g.outbox.HasEntry(conversation, schema.RouteChangeMarker) || !g.groupOrder.CanWriteChange(conversation, round)
	case schema.RouteResponse:
		return !g.groupOrder.CanRespond(conversation, round)
	case schema.RoutePost:
		return !g.groupOrder.CanPost(conversation, entry, round) || !g.groupOrder.HasReadChanges(conversation, g.Connection.Status.SyncRound) ||
			g.outbox.MayBeOvertaken(conversation, entry) || entry.IsGroupText() && g.intents.AwaitsDiscardedRemoval(conversation)
	default:
		return false
	}
}

// findOfferedLink returns nil unless entry is an offer whose link is valid.
func (g *Gate) findOfferedLink(entry *schema.OutboxEntry) *schema.Link {
	link := g.links.ByID[entry.OfferedLinkID]
	if entry.OfferedLinkID.IsZero() && isOffer(entry) { // An earlier release stored only the recipient.
		for _, other := range schema.ScanByID(g.links.ByID) {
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

func isOffer(e *schema.OutboxEntry) bool {
	return !e.OfferedLinkID.IsZero() || e.Introduction != nil && e.Introduction.Member != ""
}

func getKind(e *schema.OutboxEntry) sendpolicy.Kind {
	switch {
	case e.IsRetransmission:
		return sendpolicy.KindRetransmission
	case !e.MessageID.IsZero():
		return sendpolicy.KindText
	case e.Route.Kind == schema.RouteReminder:
		return sendpolicy.KindReminder
	case e.Route.Kind == schema.RouteRequest || e.IsNameForContact():
		return sendpolicy.KindIntroduction
	}
	return sendpolicy.KindControl
}

// getProgress allows for the writes of another copy of the profile that may have had e.
func getProgress(e *schema.OutboxEntry, p *schema.Profile) sendpolicy.Progress {
	mayBeRead := slices.ContainsFunc(e.Fragments, func(fragment *schema.OutboxFragment) bool {
		return fragment.IsStored || fragment.MayBeRead
	})
	switch {
	case mayBeRead || e.WasHeld || e.HasStaleTransmissions || e.LostRounds != schema.RoundRange{} ||
		!p.Branch.IsAfterCopy(e.Origin) && e.SealedRound <= p.OtherCopyRound ||
		e.MayBeInOtherCopy && !e.HasReplacedName(p.Name):
		return sendpolicy.MayBeRead
	case e.IsAttempted():
		return sendpolicy.Unanswered
	}
	return sendpolicy.Unsent
}

func isContactBlocked(p *schema.Profile, conversation *schema.Conversation) bool {
	return conversation.Contact != nil && p.IsBlocked(conversation.Contact.MemberKey)
}

// Wire connects g to its dependencies, and precedes every other use.
func (g *Gate) Wire(
	env *environment.Environment, conversations *conversations.Components, links *links.Table, readpolicy *readpolicy.Components,
	outbox *outbox.Outbox, contacts *contacts.Components, groupannounce *groupannounce.Components, grouprepair *grouprepair.Components,
	groupintents *groupintents.Components, accountsync *accountsync.Components, sender *sender.Sender, recovery *recovery.Recovery,
	files *files.Table,
) {
	*g = Gate{
		Environment: env, conversations: &conversations.Table, links: links, groupOrder: &readpolicy.GroupOrder, outbox: outbox,
		log: &accountsync.Log, sender: sender, retransmitter: &grouprepair.Retransmitter, recovery: recovery,
		contacts: &contacts.Sync, announcer: &groupannounce.Announcer, intents: &groupintents.Intents, files: files,
	}
}
