package client

import (
	"cmp"
	"fmt"
	"slices"
)

// The profile log lacks whatever the lost profile did after it was last online. So a restored profile
// holds back its outbox, its links and its name until the member has looked at them.

// restorationRecord exists from Restore until ConfirmRestore.
type restorationRecord struct {
	BackupMs int64
	// IsNameConfirmed is set by SetDisplayName.
	IsNameConfirmed bool
}

// beginRestoration follows the import of a backup of the Unix time backupMs.
func (p *profileRecovery) beginRestoration(backupMs int64) error {
	firstRound := p.holdOutbox(p.clock.IndexRound)
	if unfinished := p.profile.Replay; unfinished != nil {
		firstRound = min(firstRound, unfinished.FirstRound)
	}
	p.profile.Restoration, p.profile.Replay = &restorationRecord{BackupMs: backupMs}, &replayRecord{FirstRound: firstRound}
	p.clock.forgetDevice()
	p.profile.RestoredRound = p.network.RoundAt(p.clock.getNetworkTime())
	p.profile.Replay.NoticeRound = max(p.profile.RestoredRound, 1)
	p.db.SaveRecord(&p.profile)
	p.markRestored(firstRound, p.profile.RestoredRound)
	p.links.setLinksPaused(true)
	p.notices.addNotice(NoticeRestored, identifier{}, p.profile.getBackupTime())
	return p.log.enableProfileLog()
}

func (p *profileRecovery) confirmRestore() error {
	if p.profile.Restoration == nil {
		return fmt.Errorf("%w: no restore awaits confirmation", ErrNotAllowed)
	}
	p.profile.Restoration = nil
	p.db.SaveRecord(&p.profile)
	p.links.setLinksPaused(false)
	p.events.emitChange(EventLinks, identifier{})
	p.sender.releaseName()
	return nil
}

// holdOutbox returns the first round in which one of the entries may have been stored, or lastRound.
func (p *profileRecovery) holdOutbox(lastRound uint64) (firstRound uint64) {
	firstRound = lastRound
	for _, entry := range slices.Clone(p.outbox.entries) {
		for _, fragment := range entry.Fragments {
			firstRound = min(firstRound, cmp.Or(fragment.AttemptRound, firstRound))
		}
		// These only finish a cancellation or a departure.
		if entry.AbandonedState != "" || entry.MessageID.isZero() && p.conversations.byID[entry.ConversationID].State == ConversationLeft {
			continue
		}
		// Nothing would queue a repetition again. This member's own statement may precede a readmission.
		if sent := newSentEnvelope(entry); entry.Route.Kind == routeFork && entry.IsResend && !p.profile.isOwnDeparture(sent) {
			continue
		}
		p.outbox.removeEntries(entry)
		entry.IsAnnouncement, entry.SealedRound = false, 0
		if message := p.messages.findMessage(entry.MessageID); message != nil {
			message.State = MessageHeld
			p.messages.putMessage(message)
		}
		switch entry.Route.Kind {
		case routeChange, routeNotice, routeReminder, routeCheck, routeFork:
		case routeAnnouncement:
			p.conversations.byID[entry.ConversationID].Group.announcementRecord = announcementRecord{AwaitsAnnouncement: true}
		default:
			p.outbox.putHeldEntry(entry)
		}
	}
	// An admin's changes were meant for a roster that may have changed since.
	for _, conversation := range scanByID(p.conversations.byID) {
		if g := conversation.Group; g != nil {
			g.Intents, g.ProposalID = nil, identifier{}
			p.db.SaveRecord(conversation)
		}
	}
	return firstRound
}

// mustHoldEntry reports whether entry must wait until the log has been written or read.
func (l *profileLog) mustHoldEntry(conversation *conversationRecord, entry *outboxEntry) bool {
	if _, isUnlogged := l.findUnloggedAttempt(entry, l.clock.FilledRound); isUnlogged {
		return true
	}
	if l.isUnlogged(conversation) || l.mayReplaceName(conversation, entry) || l.mayMoveNickname(conversation) && entry.isUnattemptedText() {
		return true
	}
	// The log may hold a membership, whose author key the approval of a request would replace.
	return entry.Route.Kind == routeRequest && conversation.Group != nil && l.mayLackMembership(conversation) ||
		entry.Route.Kind == routePost && l.mayHaveEndedMembership(conversation)
}

// mayMoveNickname reports whether the unread log may show that the nickname of conversation no longer names it.
func (l *profileLog) mayMoveNickname(conversation *conversationRecord) bool {
	return conversation.Name != "" && l.mayLackSettings()
}

// mayLackSettings reports whether the log may hold an earlier run's settings that this copy has not applied.
func (l *profileLog) mayLackSettings() bool {
	return l.profile.HasLog && (!l.hasReadEarlierRuns || l.profile.Replay != nil)
}

// isUnattemptedText is false for a held text that the member has sent again.
func (e *outboxEntry) isUnattemptedText() bool {
	return !e.MessageID.isZero() && !e.WasHeld && e.AbandonedState == "" && !slices.ContainsFunc(e.Fragments, func(fragment *outboxFragment) bool { return !fragment.isAbsent() })
}

// listOutboxNicknames returns the nickname of each conversation that has an entry in the outbox.
func (p *profileRecovery) listOutboxNicknames() map[identifier]string {
	nicknames := map[identifier]string{}
	for _, entry := range p.outbox.entries {
		nicknames[entry.ConversationID] = p.conversations.byID[entry.ConversationID].Name
	}
	return nicknames
}

// holdRenamedTexts holds the unsent texts of the conversations that a replay has deprived of their previousNicknames.
func (p *profileRecovery) holdRenamedTexts(previousNicknames map[identifier]string) {
	for _, entry := range slices.Clone(p.outbox.entries) {
		if previous := previousNicknames[entry.ConversationID]; previous != "" && previous != p.conversations.byID[entry.ConversationID].Name && entry.isUnattemptedText() {
			p.outbox.holdEntry(entry)
		}
	}
}
