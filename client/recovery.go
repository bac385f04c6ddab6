package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
)

// A profile can be older than what it has sent and read: it was restored from a backup or from copied
// files, or another copy has run. The profile log (profile_log.go) reveals that and returns the settings.
// Resend requests (resend_request.go) return the direct messages, and groups replay their mailboxes.

// replayRecord exists from the time that a profile is known to be old until it has read the log to its end.
type replayRecord struct {
	// FirstRound is the first round of which the profile may lack something.
	FirstRound uint64
	// NoticeRound is the newest round that the replay's notice covers.
	NoticeRound uint64 `cbor:",omitzero"`
	// HasReadName is set once an entry of another copy has held the display name. See account.State.ListRefreshes.
	HasReadName bool `cbor:",omitzero"`
}

// isKnownOutdated reports whether a restore or a copy of the files preceded this run, which has yet to read the log.
func (r *profileRecord) isKnownOutdated() bool { return r.Replay != nil || r.IsCopied }

// profileRecovery repairs a profile that is older than what it has sent and read.
type profileRecovery struct {
	*environment
	notices         *noticeTable
	conversations   *conversationTable
	timeline        *timeline
	messages        *messageTable
	resends         *resendTable
	reportCopies    *reportCopies
	readers         *readerTable
	links           *linkTable
	outbox          *outbox
	contacts        *contactSync
	resender        *resender
	applier         *accountApplier
	log             *profileLog
	sender          *messageSender
	contactRequests *contactHandshake
	intents         *groupIntents

	// openedIndexRound is progressRecord.IndexRound at the time when the profile was opened.
	openedIndexRound uint64
}

func (p *profileRecovery) loadRecoveryState() error {
	p.openedIndexRound = p.clock.IndexRound
	p.account.loadRegisters()
	if p.applier.importProfile(); !p.profile.HasLog {
		return nil
	}
	p.recoverLeasedTexts()
	return p.log.enableProfileLog()
}

// advanceRecovery precedes the filling of each round.
func (p *profileRecovery) advanceRecovery(round uint64) {
	p.log.recordAttempts(round)
	p.confirmFiles()
	if p.profile.Replay != nil {
		p.log.retryLostEntry()
		p.reportCopies.beginSeries(round)
		return
	}
	p.resender.sendResendRequests(round)
	p.links.eraseRevokedLinks()
}

// openFiles follows the opening of a profile on disk, whose files have fileID.
func (p *profileRecovery) openFiles(fileID string, isNew bool) error {
	if fileID != p.profile.FileID {
		p.profile.FileID, p.profile.IsCopied = fileID, !isNew && (p.profile.IsCopied || p.profile.FileID != "")
		p.db.SaveRecord(&p.profile)
	}
	return p.log.enableProfileLog()
}

// confirmFiles clears profileRecord.IsCopied once the log has been read.
func (p *profileRecovery) confirmFiles() {
	if p.profile.IsCopied && !p.log.mayLackSettings() {
		p.profile.IsCopied = false
		p.db.SaveRecord(&p.profile)
	}
}

// noteOtherCopy follows an entry that another copy's run wrote to the log in round.
func (p *profileRecovery) noteOtherCopy(runID identifier, round uint64) {
	runKey := buildScopedKey(logOwnerID, runID)
	if p.log.firstRound == 0 { // The entry precedes this run.
		if p.profile.Replay == nil {
			p.profile.Replay = &replayRecord{FirstRound: min(round, p.openedIndexRound)}
		}
		// Files that were copied during a replay can be outdated again.
		if replay := p.profile.Replay; replay.NoticeRound == 0 || round > replay.NoticeRound && !p.notices.hasNotice(NoticeRestored, identifier{}) {
			replay.NoticeRound = max(round, p.log.openRound)
			p.db.SaveRecord(&p.profile)
			p.notices.addNotice(NoticeOutdated, identifier{}, p.network.CloseTime(round))
		}
		return
	}
	p.notices.addNotice(NoticeOtherCopy, identifier{}, p.network.CloseTime(round))
	p.applier.applyForeignRegisters(p.log.firstRound)
	// One answer to each run tells that copy of this one, and ends the exchange.
	if !p.db.HasKey(runKey) {
		database.PutTransient(&p.db, runKey, round, true)
		p.log.requestEntry()
	}
}

// finishReplay applies the log, which ends in round, and asks each contact for the texts that this copy may lack.
func (p *profileRecovery) finishReplay(round uint64) {
	firstRound := p.profile.Replay.FirstRound
	if p.clock.isExpired(firstRound) && !p.profile.Replay.HasReadName {
		p.notices.addNotice(NoticeSettingsExpired, identifier{}, p.network.CloseTime(firstRound))
	}
	// The hints up to IndexRound were matched without the readers that the log adds.
	lastRound, knownReaders := max(round, p.clock.IndexRound), p.readers.listAll()
	// So were those of a contact whom this copy had blocked.
	knownReaders = slices.DeleteFunc(knownReaders, func(r *reader) bool {
		return r.kind == channelContact && p.profile.isBlocked(p.conversations.byID[r.ownerID].Contact.MemberKey)
	})
	p.profile.RestoredRound = round
	previousName, previousNicknames := p.profile.Name, p.listOutboxNicknames()
	p.applier.applyForeignRegisters(firstRound)
	p.holdRenamedTexts(previousNicknames)
	for _, conversation := range scanByID(p.conversations.byID) {
		// This copy may have queued its earlier name before it read the log.
		if p.profile.Name != previousName && getSequenceRound(conversation.Sequence) >= firstRound {
			p.markNameOwed(conversation)
		}
	}
	p.profile.Replay = nil
	p.db.SaveRecord(&p.profile)
	if p.profile.Name != previousName {
		p.replaceQueuedName()
	}
	p.markRestored(firstRound, lastRound)
	p.reportCopies.beginSearch(firstRound, lastRound)
	p.reportCopies.beginSeries(lastRound)
	p.sender.releaseName()
	for _, conversation := range scanByID(p.conversations.byID) {
		contact := conversation.Contact
		if contact == nil {
			continue
		}
		if conversation.isListed() {
			p.messages.deleteDisappearedTexts(conversation)
			p.queryHeldTexts(conversation)
		}
		contact.RecoversBeforeBlock = conversation.isListed() && p.profile.isBlocked(contact.MemberKey) && p.profile.findBlockEnd(contact.MemberKey, firstRound) != openEndRound
		r := p.readers.findReader(conversation.ID, contact.ReceivingKey)
		isNewReader := r != nil && !slices.Contains(knownReaders, r) && p.profile.findBlockEnd(contact.MemberKey, firstRound) != openEndRound
		if isNewReader { // Its answer is not needed for the texts of the replay's last period.
			period := channel.FindPeriod(p.network, lastRound, false)
			p.readers.updateCursor(r, period, func(cursor *channel.Cursor) { cursor.AddProbe(period.FirstRound, lastRound) })
		}
		if conversation.isListed() || isNewReader {
			p.resends.requestHistory(conversation, firstRound, lastRound)
			p.timeline.addGap(conversation, gapRecord{GapRestored, firstRound, max(firstRound, lastRound)})
		}
		// The log precedes the other copy's envelopes, so it may hold a timer that the contact never got.
		if conversation.isListed() && contact.OwnTimerRound >= firstRound && p.profile.checkCanSend(conversation) == nil {
			p.contacts.sendContactState(conversation, false)
		}
	}
}

// markRestored stops the use of sending keys that another copy may have used from firstRound to
// lastRound, and marks each history that may lack messages of those rounds.
func (p *profileRecovery) markRestored(firstRound, lastRound uint64) {
	for _, conversation := range scanByID(p.conversations.byID) {
		gap := gapRecord{GapRestored, firstRound, max(firstRound, lastRound)}
		if contact := conversation.Contact; contact != nil {
			contact.Sessions, contact.NextResetRound = contact.Sessions.MarkReceiveOnly(), 0
			p.db.SaveRecord(conversation)
		} else if gap.LastRound = p.clock.getFirstLiveRound(lastRound); gap.LastRound <= firstRound {
			continue // The mailboxes have all of the group's posts.
		}
		if conversation.isListed() {
			p.timeline.addGap(conversation, gap)
		}
	}
}

func (p *profileRecovery) receiveLogEntry(envelope *receivedEnvelope) bool {
	round := envelope.completionRound
	entry, ok := p.profile.LogKey.OpenEntry(envelope.data, p.network, round, p.clock.findDay(round))
	if !ok {
		return false
	}
	if p.db.HasKey(buildScopedKey(logOwnerID, envelope.id)) {
		// The log is ordered, so every earlier entry of another copy has been read before this run's first.
		if p.log.markRunRead(entry, round) && p.profile.Replay != nil {
			p.finishReplay(round)
		}
		return true
	}
	for _, register := range entry.Registers {
		p.account.Merge(account.Record{Register: register, LoggedRound: max(round, 1), IsForeign: true, IsUnapplied: true})
	}
	if p.noteOtherCopy(entry.RunID, round); p.profile.Replay != nil {
		hasName := slices.ContainsFunc(entry.Registers, func(logged account.Register) bool { return logged.Key.Kind == account.KindName })
		p.profile.Replay.HasReadName, p.profile.OtherCopyRound = p.profile.Replay.HasReadName || hasName, round
		p.db.SaveRecord(&p.profile)
	}
	return true
}
