package accountsync

import (
	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/schema"
)

// ImportProfile follows the loading of the registers. If there are none, it makes them from the settings that the
// second and third releases stored, and from what the profile holds besides.
func (a *Applier) ImportProfile() {
	if a.Account.Find(account.Key{Kind: account.KindName}) != nil {
		return
	}
	snapshot := account.NewSnapshotTimestamp(max(a.Clock.IndexRound, a.Clock.FilledRound), a.Account.IsFromBackup)
	for _, stored := range database.ListValues[account.LegacyRecord](&a.DB, schema.TableSettings.BuildKey()) {
		for _, record := range stored.Convert(a.Network, snapshot) {
			a.Account.Merge(record)
		}
	}
	a.DB.DeletePrefix(schema.TableSettings.BuildKey())
	addValue := func(key account.Key, value any) {
		if len(a.Account.ListSeries(key)) == 0 {
			a.Account.Merge(account.Record{Register: account.NewRegister(key, value, snapshot)})
		}
	}
	addValue(account.Key{Kind: account.KindName}, a.Profile.Name)
	a.importBlocks(snapshot)
	for id, conversation := range schema.ScanByID(a.conversations.ByID) {
		if key := id.BuildRegisterKey(account.KindNickname); !conversation.IsHidden() {
			addValue(key, conversation.Name)
		} else if name, _ := account.Decode[string](a.Account.Find(key)); name != "" && !a.Account.IsUnapplied(key) {
			a.Account.Evict(key)
		}
		if conversation.Contact == nil {
			continue
		}
		if value, isKnown := conversation.ExportContact(); isKnown {
			addValue(id.BuildRegisterKey(account.KindContact), value)
			addValue(id.BuildRegisterKey(account.KindVerification), conversation.Contact.IsVerified)
			a.importTimers(conversation, snapshot)
			a.importRetainedTexts(conversation, snapshot)
		}
	}
	for id, link := range schema.ScanByID(a.links.ByID) {
		addValue(id.BuildRegisterKey(account.KindLink), link.ExportLink())
		if key := id.BuildRegisterKey(account.KindRevocation); link.IsRevoked && link.RevokedRound != 0 {
			timestamp := a.Account.GetRoundTimestamp(link.RevokedRound + 1)
			a.Account.Evict(key) // The stored setting lacked the round.
			a.importRegisters([]account.Register{account.NewRegister(key, account.Revocation{KeepsEarlierRequests: true}, timestamp)})
		}
	}
	for id, mark := range a.Profile.OtherReadMarks {
		register := account.NewRegister(id.BuildRegisterKey(account.KindReadMark), mark, a.Account.GetRoundTimestamp(mark.Round))
		a.Account.Merge(account.Record{Register: register, IsForeign: true})
	}
	a.Profile.OtherReadMarks = nil
	a.DB.SaveRecord(&a.Profile)
	a.recordFacts()
}

func (a *Applier) importBlocks(snapshot account.Timestamp) {
	for _, member := range a.Profile.BlockedMembers {
		if intervals := []account.LegacyInterval{{EndRound: projection.OpenEndRound}}; len(a.Profile.BlockHistory[member]) == 0 {
			a.importRegisters(account.ConvertBlocks(member, intervals, a.Network, snapshot))
		}
	}
	for member, history := range a.Profile.BlockHistory {
		var intervals []account.LegacyInterval
		for _, interval := range history {
			intervals = append(intervals, account.LegacyInterval(interval))
		}
		a.importRegisters(account.ConvertBlocks(member, intervals, a.Network, snapshot))
	}
	// The first release kept no record of a block that had ended. Its BlockedMembers is nil only if it never had any.
	if list, ok := account.NewBlockList(a.Profile.BlockedMembers); ok && a.Profile.BlockedMembers != nil && !a.Profile.HasLog {
		a.importRegisters([]account.Register{account.NewRegister(account.Key{Kind: account.KindBlockList}, list, snapshot)})
	}
}

func (a *Applier) importTimers(conversation *schema.Conversation, snapshot account.Timestamp) {
	contact := conversation.Contact
	var changes []account.Register
	addChange := func(seconds uint32, round uint64) {
		changes = append(changes, account.ConvertTimer(conversation.ID, seconds, round, len(changes), a.Network, snapshot))
	}
	for _, ended := range contact.EndedTimers {
		addChange(ended.Seconds, ended.FirstRound)
		addChange(0, ended.EndRound)
	}
	if contact.OwnTimerSeconds != 0 || contact.OwnTimerRound != 0 || contact.TimerSequence != 0 {
		addChange(contact.OwnTimerSeconds, contact.OwnTimerRound)
	}
	for _, change := range changes {
		a.Account.Merge(account.Record{Register: change})
	}
}

// importRetainedTexts is for a chat that has had a timer. A chat with a gap may lack texts that another copy can read.
func (a *Applier) importRetainedTexts(conversation *schema.Conversation, snapshot account.Timestamp) {
	hasGap := len(a.timeline.ListGaps(conversation)) > 0 || len(a.DB.ListKeys(schema.TableUnreadable.BuildKey(conversation.ID[:]))) > 0
	if conversation.Contact.TimerSequence == 0 || !conversation.IsListed() || hasGap {
		return
	}
	retained := account.RetainedTexts{FirstRound: a.Clock.GetFirstLiveRound(a.Clock.IndexRound), LastRound: a.findReadRound(conversation)}
	for message := range a.messages.ScanTextsBackward(conversation) {
		if message.Author != a.Profile.MemberKey {
			retained.AddText(message.ID, message.Round)
		}
	}
	// Its timestamp is the time from which it expires.
	timestamp := max(snapshot, a.Account.GetRoundTimestamp(retained.LastRound))
	key := conversation.ID.BuildRegisterKey(account.KindRetainedTexts)
	a.importRegisters([]account.Register{account.NewRegister(key, retained, timestamp)})
}

// importRegisters adds those of registers whose keys the stored settings did not have.
func (a *Applier) importRegisters(registers []account.Register) {
	for _, register := range registers {
		if a.Account.Find(register.Key) == nil {
			a.Account.Merge(account.Record{Register: register})
		}
	}
}

// recordFacts records what the protocols established while the profile had no log, or no registers.
func (a *Applier) recordFacts() {
	for id, conversation := range schema.ScanByID(a.conversations.ByID) {
		if conversation.Contact != nil && a.Account.Find(id.BuildRegisterKey(account.KindContact)) == nil {
			a.conversations.RecordContact(conversation)
		}
		a.importPeerTimer(conversation)
		a.recordGroup(id)
	}
	for _, record := range a.Account.ListKind(account.KindMembership) {
		membership, _ := account.Decode[account.Membership](record)
		a.recordGroup(membership.GroupID)
	}
	for _, request := range a.requests.ListRequests() {
		if key := request.MessageID.BuildRegisterKey(account.KindRequest); !request.IsText && a.Account.Find(key) == nil {
			a.Account.RecordFact(key, false)
		}
	}
}
