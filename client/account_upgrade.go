package client

import (
	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/database"
)

// importProfile follows the loading of the registers. If there are none, it makes them from the settings that the
// second and third releases stored, and from what the profile holds besides.
func (a *accountApplier) importProfile() {
	if a.account.Find(account.Key{Kind: account.KindName}) != nil {
		return
	}
	snapshot := account.NewSnapshotTimestamp(max(a.clock.IndexRound, a.clock.FilledRound), a.account.isFromBackup)
	for _, stored := range database.ListValues[account.LegacyRecord](&a.db, tableSettings.buildKey()) {
		for _, record := range stored.Convert(a.network, snapshot) {
			a.account.Merge(record)
		}
	}
	a.db.DeletePrefix(tableSettings.buildKey())
	addValue := func(key account.Key, value any) {
		if len(a.account.ListSeries(key)) == 0 {
			a.account.Merge(account.Record{Register: account.NewRegister(key, value, snapshot)})
		}
	}
	addValue(account.Key{Kind: account.KindName}, a.profile.Name)
	a.importBlocks(snapshot)
	for id, conversation := range scanByID(a.conversations.byID) {
		if key := id.buildRegisterKey(account.KindNickname); !conversation.isHidden() {
			addValue(key, conversation.Name)
		} else if name, _ := account.Decode[string](a.account.Find(key)); name != "" && !a.account.isUnapplied(key) {
			a.account.Evict(key)
		}
		if conversation.Contact == nil {
			continue
		}
		if value, isKnown := conversation.exportContact(); isKnown {
			addValue(id.buildRegisterKey(account.KindContact), value)
			addValue(id.buildRegisterKey(account.KindVerification), conversation.Contact.IsVerified)
			a.importTimers(conversation, snapshot)
			a.importRetainedTexts(conversation, snapshot)
		}
	}
	for id, link := range scanByID(a.links.byID) {
		addValue(id.buildRegisterKey(account.KindLink), link.exportLink())
		if key := id.buildRegisterKey(account.KindRevocation); link.IsRevoked && link.RevokedRound != 0 {
			timestamp := a.account.getRoundTimestamp(link.RevokedRound + 1)
			a.account.Evict(key) // The stored setting lacked the round.
			a.importRegisters([]account.Register{account.NewRegister(key, account.Revocation{KeepsEarlierRequests: true}, timestamp)})
		}
	}
	for id, mark := range a.profile.OtherReadMarks {
		register := account.NewRegister(id.buildRegisterKey(account.KindReadMark), mark, a.account.getRoundTimestamp(mark.Round))
		a.account.Merge(account.Record{Register: register, IsForeign: true})
	}
	a.profile.OtherReadMarks = nil
	a.db.SaveRecord(&a.profile)
	a.recordFacts()
}

func (a *accountApplier) importBlocks(snapshot account.Timestamp) {
	for _, member := range a.profile.BlockedMembers {
		if intervals := []account.LegacyInterval{{EndRound: openEndRound}}; len(a.profile.BlockHistory[member]) == 0 {
			a.importRegisters(account.ConvertBlocks(member, intervals, a.network, snapshot))
		}
	}
	for member, history := range a.profile.BlockHistory {
		var intervals []account.LegacyInterval
		for _, interval := range history {
			intervals = append(intervals, account.LegacyInterval(interval))
		}
		a.importRegisters(account.ConvertBlocks(member, intervals, a.network, snapshot))
	}
	// The first release kept no record of a block that had ended. Its BlockedMembers is nil only if it never had any.
	if list, ok := account.NewBlockList(a.profile.BlockedMembers); ok && a.profile.BlockedMembers != nil && !a.profile.HasLog {
		a.importRegisters([]account.Register{account.NewRegister(account.Key{Kind: account.KindBlockList}, list, snapshot)})
	}
}

func (a *accountApplier) importTimers(conversation *conversationRecord, snapshot account.Timestamp) {
	contact := conversation.Contact
	var changes []account.Register
	addChange := func(seconds uint32, round uint64) {
		changes = append(changes, account.ConvertTimer(conversation.ID, seconds, round, len(changes), a.network, snapshot))
	}
	for _, ended := range contact.EndedTimers {
		addChange(ended.Seconds, ended.FirstRound)
		addChange(0, ended.EndRound)
	}
	if contact.OwnTimerSeconds != 0 || contact.OwnTimerRound != 0 || contact.TimerSequence != 0 {
		addChange(contact.OwnTimerSeconds, contact.OwnTimerRound)
	}
	for _, change := range changes {
		a.account.Merge(account.Record{Register: change})
	}
}

// importRetainedTexts is for a chat that has had a timer. A chat with a gap may lack texts that another copy can read.
func (a *accountApplier) importRetainedTexts(conversation *conversationRecord, snapshot account.Timestamp) {
	hasGap := len(a.messages.timeline.listGaps(conversation)) > 0 || len(a.db.ListKeys(tableUnreadable.buildKey(conversation.ID[:]))) > 0
	if conversation.Contact.TimerSequence == 0 || !conversation.isListed() || hasGap {
		return
	}
	retained := account.RetainedTexts{FirstRound: a.clock.getFirstLiveRound(a.clock.IndexRound), LastRound: a.findReadRound(conversation)}
	for message := range a.messages.scanTextsBackward(conversation) {
		if message.Author != a.profile.MemberKey {
			retained.AddText(message.ID, message.Round)
		}
	}
	// Its timestamp is the time from which it expires.
	timestamp := max(snapshot, a.account.getRoundTimestamp(retained.LastRound))
	key := conversation.ID.buildRegisterKey(account.KindRetainedTexts)
	a.importRegisters([]account.Register{account.NewRegister(key, retained, timestamp)})
}

// importRegisters adds those of registers whose keys the stored settings did not have.
func (a *accountApplier) importRegisters(registers []account.Register) {
	for _, register := range registers {
		if a.account.Find(register.Key) == nil {
			a.account.Merge(account.Record{Register: register})
		}
	}
}

// recordFacts records what the protocols established while the profile had no log, or no registers.
func (a *accountApplier) recordFacts() {
	for id, conversation := range scanByID(a.conversations.byID) {
		if conversation.Contact != nil && a.account.Find(id.buildRegisterKey(account.KindContact)) == nil {
			a.conversations.recordContact(conversation)
		}
		a.recordGroup(id)
	}
	for _, record := range a.account.ListKind(account.KindMembership) {
		membership, _ := account.Decode[account.Membership](record)
		a.recordGroup(membership.GroupID)
	}
	for _, request := range a.requests.listRequests() {
		if key := request.MessageID.buildRegisterKey(account.KindRequest); !request.IsText && a.account.Find(key) == nil {
			a.account.recordFact(key, false)
		}
	}
}
