package recovery

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/accountsync"
	"hushmarket.example/hush/client/internal/component/contacts"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupintents"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/redate"
	"hushmarket.example/hush/client/internal/component/reports"
	"hushmarket.example/hush/client/internal/component/resender"
	"hushmarket.example/hush/client/internal/component/resends"
	"hushmarket.example/hush/client/internal/component/sender"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/schema"
)

// A profile can be older than what it has sent and read: it was restored from a backup or from copied
// files, or another copy has run. The profile log (accountsync/log.go) reveals that and returns the settings.
// Resend requests (resender/resender.go) return the direct messages, and groups replay their mailboxes.

// Recovery repairs a profile that is older than what it has sent and read.
type Recovery struct {
	*environment.Environment
	notices         *conversations.Notices
	conversations   *conversations.Table
	timeline        *conversations.Timeline
	messages        *messages.Table
	resends         *resends.Table
	reportBackups   *reports.Backups
	readers         *readers.Table
	links           *links.Table
	outbox          *outbox.Outbox
	contacts        *contacts.Sync
	resender        *resender.Resender
	applier         *accountsync.Applier
	log             *accountsync.Log
	sender          *sender.Sender
	contactRequests *contacts.Handshake
	intents         *groupintents.Intents
	corrector       *redate.Corrector

	// openedIndexRound is clock.Progress.IndexRound at the time when the profile was opened.
	openedIndexRound uint64
	// openedLogRound is the round through which the log had been read by then. A short run advances only openedIndexRound.
	openedLogRound uint64
}

func (p *Recovery) LoadRecoveryState() error {
	p.openedIndexRound, p.openedLogRound = p.Clock.IndexRound, p.Clock.IndexRound
	p.Account.LoadRegisters()
	p.applier.ImportProfile()
	p.applier.RecordOpenedSequences()
	if !p.Profile.HasLog {
		return nil
	}
	p.recoverLeasedTexts()
	if err := p.log.EnableProfileLog(); err != nil {
		return err
	}
	p.openedLogRound = min(p.openedIndexRound, max(p.readers.LogReader.FindOldestRound(), 1)-1)
	return nil
}

// AdvanceRecovery precedes the filling of each round.
func (p *Recovery) AdvanceRecovery(round uint64) {
	p.log.RecordAttempts(round)
	if p.Profile.Replay != nil && p.log.IsReadWithoutOwnEntry() {
		p.finishReplay(p.Clock.IndexRound)
	}
	p.closeBranch()
	if p.Profile.Replay != nil {
		p.log.RetryLostEntry()
		p.reportBackups.BeginSeries(round)
		return
	}
	p.resender.SendResendRequests(round)
	p.links.EraseRevokedLinks()
}

// OpenFiles follows the opening of a profile on disk, whose files have fileID.
func (p *Recovery) OpenFiles(fileID string, isNew bool) error {
	if fileID != p.Profile.FileID {
		p.Profile.FileID, p.Profile.IsCopied = fileID, !isNew && (p.Profile.IsCopied || p.Profile.FileID != "")
		if p.Profile.IsCopied {
			p.openBranch()
		}
		p.DB.SaveRecord(&p.Profile)
	}
	return p.log.EnableProfileLog()
}

// openBranch follows a restore or a copy of the files. The caller saves the profile.
func (p *Recovery) openBranch() {
	p.Profile.Branch = account.Branch{ID: schema.GenerateID(), IsOpen: true}
}

// closeBranch clears schema.Profile.IsCopied and account.Branch.IsOpen once the log has been read.
func (p *Recovery) closeBranch() {
	if (p.Profile.IsCopied || p.Profile.Branch.IsOpen) && !p.log.MayLackSettings() {
		p.Profile.IsCopied, p.Profile.Branch.IsOpen = false, false
		p.DB.SaveRecord(&p.Profile)
	}
}

// orderAfterEntry takes another copy's entry that precedes this run. This copy's writes follow it, whatever the wall clock said.
func (p *Recovery) orderAfterEntry(entry account.Entry) {
	if branch := &p.Profile.Branch; branch.IsOpen && entry.BranchID == branch.ID {
		branch.IsOpen = false // These files are a snapshot, and the writer has continued from them.
		p.DB.SaveRecord(&p.Profile)
	}
	p.Account.OrderAfter(entry.Registers, p.Profile.Branch, account.NewTimestamp(time.UnixMilli(p.Clock.Estimator.MeasuredFromMs)))
}

// orderOutbox ends a replay. It orders each envelope that only the wall clock has dated against the other copies' runs.
func (p *Recovery) orderOutbox() {
	if p.Profile.OtherCopyRound < p.Profile.Replay.FirstRound {
		return
	}
	measuredRound, isEarly := p.Network.RoundAt(time.UnixMilli(p.Clock.Estimator.MeasuredFromMs)), map[*schema.OutboxEntry]bool{}
	for _, entry := range p.outbox.Entries {
		switch {
		case entry.SealedRound > measuredRound:
		case !p.Profile.Branch.IsAfterCopy(entry.Origin):
			entry.MayBeInOtherCopy = true
		case entry.SealedRound <= p.Profile.OtherCopyRound && entry.SealedRound < measuredRound:
			// The other copy may have sent texts after its last entry, so only the upper bound follows all of them.
			entry.SealedRound, isEarly[entry] = measuredRound, true
		}
	}
	p.outbox.MarkMisdatedEntries(func(entry *schema.OutboxEntry) bool { return isEarly[entry] }) // It saves every entry.
}

// noteOtherCopy follows an entry that another copy's run wrote to the log in round.
func (p *Recovery) noteOtherCopy(runID schema.ID, round uint64) {
	runKey := schema.BuildScopedKey(readers.LogOwnerID, runID)
	if p.log.FirstRound == 0 { // The entry precedes this run.
		if p.Profile.Replay == nil {
			p.Profile.Replay = &schema.Replay{FirstRound: min(round, p.openedLogRound)}
		}
		// Files that were copied during a replay can be outdated again.
		if replay := p.Profile.Replay; replay.NoticeRound == 0 ||
			round > replay.NoticeRound && !p.notices.HasNotice(schema.NoticeRestored, schema.ID{}) {
			replay.NoticeRound = max(round, p.log.OpenRound)
			p.DB.SaveRecord(&p.Profile)
			p.notices.AddNotice(schema.NoticeOutdated, schema.ID{}, p.Network.CloseTime(round))
		}
		return
	}
	p.notices.AddNotice(schema.NoticeOtherCopy, schema.ID{}, p.Network.CloseTime(round))
	p.applier.ApplyForeignRegisters(p.log.FirstRound)
	// One answer to each run tells that copy of this one, and ends the exchange.
	if !p.DB.HasKey(runKey) {
		database.PutTransient(&p.DB, runKey, round, true)
		p.log.RequestEntry()
	}
}

// finishReplay applies the log, which ends in round, and asks each contact for the texts that this copy may lack.
func (p *Recovery) finishReplay(round uint64) {
	firstRound := p.Profile.Replay.FirstRound
	mayLackSettings := p.log.MayLackExpiredSettings()
	if mayLackSettings {
		p.notices.AddNotice(schema.NoticeSettingsExpired, schema.ID{}, p.Network.CloseTime(firstRound))
	}
	// The hints up to IndexRound were matched without the readers that the log adds.
	lastRound, knownReaders := max(round, p.Clock.IndexRound), p.readers.ListAll()
	// So were those of a contact whom this copy had blocked.
	knownReaders = slices.DeleteFunc(knownReaders, func(r *readers.Reader) bool {
		return r.Kind == schema.ChannelContact && p.Profile.IsBlocked(p.conversations.ByID[r.OwnerID].Contact.MemberKey)
	})
	isOnlyCopy := p.finishMove()
	if p.Profile.RestoredRound = round; isOnlyCopy {
		p.Profile.RestoredRound, p.Profile.Replay = p.Profile.Replay.PreviousRestoredRound, nil
		if restoration := p.Profile.Restoration; restoration != nil { // No other copy has renamed the member.
			restoration.IsNameConfirmed = true
		}
		p.DB.SaveRecord(&p.Profile)
		p.reportBackups.BeginSeries(lastRound)
		p.sender.ReleaseName()
		return
	}
	previousName, previousNicknames := p.Profile.Name, p.listOutboxNicknames()
	p.orderOutbox()
	p.applier.ApplyForeignRegisters(firstRound)
	p.applier.RestorePeerTimers(!mayLackSettings)
	p.resealUntimedTexts()
	p.holdRenamedTexts(previousNicknames)
	for _, conversation := range schema.ScanByID(p.conversations.ByID) {
		// This copy may have queued its earlier name before it read the log.
		if p.Profile.Name != previousName && projection.GetSequenceRound(conversation.Sequence) >= firstRound {
			p.markNamePending(conversation)
		}
	}
	p.Profile.Replay = nil
	p.DB.SaveRecord(&p.Profile)
	if p.Profile.Name != previousName {
		p.replaceQueuedName()
	}
	p.endSendingSessions()
	p.markRestored(firstRound, lastRound)
	p.reportBackups.BeginSearch(firstRound, lastRound)
	p.reportBackups.BeginSeries(lastRound)
	p.sender.ReleaseName()
	for _, conversation := range schema.ScanByID(p.conversations.ByID) {
		contact := conversation.Contact
		if contact == nil {
			p.messages.DeleteDisappearedTexts(conversation)
			continue
		}
		if conversation.IsListed() {
			p.messages.DeleteDisappearedTexts(conversation)
			p.queryHeldTexts(conversation)
		}
		contact.RecoversBeforeBlock = conversation.IsListed() && p.Profile.IsBlocked(contact.MemberKey) &&
			p.Profile.FindBlockEnd(contact.MemberKey, firstRound) != projection.OpenEndRound
		r := p.readers.FindReader(conversation.ID, contact.ReceivingKey)
		isNewReader := r != nil && !slices.Contains(knownReaders, r) &&
			p.Profile.FindBlockEnd(contact.MemberKey, firstRound) != projection.OpenEndRound
		if isNewReader { // Its answer is not needed for the texts of the replay's last period.
			period := channel.FindPeriod(p.Network, lastRound, false)
			p.readers.UpdateCursor(r, period, func(cursor *channel.Cursor) { cursor.AddProbe(period.FirstRound, lastRound) })
		}
		if conversation.IsListed() || isNewReader {
			p.resends.RequestHistory(conversation, firstRound, lastRound)
			p.timeline.AddGap(conversation, schema.Gap{Kind: schema.GapRestored, FirstRound: firstRound, LastRound: max(firstRound, lastRound)})
		}
		// The log precedes the other copy's envelopes, so it may hold a timer that the contact never got.
		if conversation.IsListed() && contact.OwnTimerRound >= firstRound && p.Profile.CheckCanSend(conversation) == nil {
			p.contacts.SendContactState(conversation, false)
		}
	}
}

// endSendingSessions stops the use of sending keys that another copy may have used.
func (p *Recovery) endSendingSessions() {
	for _, conversation := range schema.ScanByID(p.conversations.ByID) {
		if contact := conversation.Contact; contact != nil {
			contact.Sessions, contact.NextResetRound = contact.Sessions.MarkReceiveOnly(), 0
			p.DB.SaveRecord(conversation)
		}
	}
}

// markRestored marks each history that may lack messages from firstRound to lastRound.
func (p *Recovery) markRestored(firstRound, lastRound uint64) {
	for _, conversation := range schema.ScanByID(p.conversations.ByID) {
		gap := schema.Gap{Kind: schema.GapRestored, FirstRound: firstRound, LastRound: max(firstRound, lastRound)}
		if conversation.Contact == nil {
			if gap.LastRound = p.Clock.GetFirstLiveRound(lastRound); gap.LastRound <= firstRound {
				continue // The mailboxes have all of the group's posts.
			}
		}
		if conversation.IsListed() {
			p.timeline.AddGap(conversation, gap)
		}
	}
}

func (p *Recovery) ReceiveLogEntry(envelope *schema.ReceivedEnvelope) bool {
	round := envelope.CompletionRound
	entry, ok := p.Profile.LogKey.OpenEntry(envelope.Data, p.Network, round, p.Clock.FindDay(round))
	if !ok {
		return false
	}
	if p.DB.HasKey(schema.BuildScopedKey(readers.LogOwnerID, envelope.ID)) {
		// The log is ordered, so every earlier entry of another copy has been read before this run's first.
		if p.log.MarkRunRead(entry, round) && p.Profile.Replay != nil {
			p.finishReplay(round)
		}
		return true
	}
	if p.log.FirstRound == 0 {
		p.orderAfterEntry(entry)
	}
	firstRound := slices.Min(append([]uint64{round}, envelope.FragmentRounds...))
	for _, register := range entry.Registers {
		p.Account.Merge(account.Record{
			Register: register, FirstLoggedRound: firstRound, LoggedRound: max(round, 1), IsForeign: true, IsUnapplied: true,
		})
		if register.Key.Kind == account.KindContact { // It may lose to this copy's register, and then is not applied.
			p.contacts.MarkLoggedByOtherCopy(schema.ID(account.ParseID(register.Key)))
		}
	}
	p.noteOtherCopy(entry.RunID, round)
	if p.Profile.Replay != nil {
		hasName := slices.ContainsFunc(entry.Registers, func(logged account.Register) bool { return logged.Key.Kind == account.KindName })
		p.Profile.Replay.HasReadName, p.Profile.OtherCopyRound = p.Profile.Replay.HasReadName || hasName, round
		p.DB.SaveRecord(&p.Profile)
	}
	return true
}

// Wire connects p to its dependencies, and precedes every other use.
func (p *Recovery) Wire(
	env *environment.Environment, conversations *conversations.Components, messages *messages.Table, resends *resends.Table,
	readers *readers.Components, links *links.Table, outbox *outbox.Outbox, reports *reports.Components, contacts *contacts.Components,
	resender *resender.Resender, groupintents *groupintents.Components, accountsync *accountsync.Components, sender *sender.Sender,
	corrector *redate.Corrector,
) {
	*p = Recovery{
		Environment: env, notices: &conversations.Notices, conversations: &conversations.Table, timeline: &conversations.Timeline,
		messages: messages, resends: resends, links: links, outbox: outbox, contacts: &contacts.Sync, resender: resender,
		applier: &accountsync.Applier, log: &accountsync.Log, sender: sender, readers: &readers.Table, reportBackups: &reports.Backups,
		contactRequests: &contacts.Handshake, intents: &groupintents.Intents, corrector: corrector,
	}
}
