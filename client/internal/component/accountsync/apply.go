package accountsync

import (
	"cmp"
	"maps"
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/clock"
	"hushmarket.example/hush/client/internal/component/contacts"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/groupintents"
	"hushmarket.example/hush/client/internal/component/inbox"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/component/resends"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/networktime"
	"hushmarket.example/hush/client/internal/schema"
)

// Applier makes the profile match its registers, whichever copy wrote them.
type Applier struct {
	*environment.Environment
	notices       *conversations.Notices
	conversations *conversations.Table
	messages      *messages.Table
	requests      *requests.Table
	resends       *resends.Table
	readers       *readers.Table
	links         *links.Table
	outbox        *outbox.Outbox
	contacts      *contacts.Sync
	blocks        *contacts.Blocks
	inbox         *inbox.Inbox
	outcomes      *groupintents.Outcomes
	versions      *groupintents.Versions
	intents       *groupintents.Intents
	timeline      *conversations.Timeline
	authors       *conversations.Authors
	groupOrder    *readpolicy.GroupOrder
	pins          *groupannounce.Pins

	// awaitedRounds holds the round through which each group must be read before ApplyForeignRegisters can continue.
	// It is nil until this run first calls that.
	awaitedRounds map[schema.ID]uint64
	// openedSequences holds each schema.Conversation.Sequence as of the opening of the profile.
	openedSequences map[schema.ID]uint64
}

// applyRegister returns false if record must wait for a group's history. Applying a record again changes nothing.
func (a *Applier) applyRegister(record *account.Record) (isApplied bool) {
	id := schema.ID(account.ParseID(record.Key))
	switch record.Key.Kind {
	case account.KindName:
		if name, ok := account.Decode[string](record); ok {
			a.Profile.Name = name
			a.DB.SaveRecord(&a.Profile)
		}
	case account.KindBlockList:
		for _, member := range slices.Clone(a.Profile.BlockedMembers) {
			a.blocks.ApplyBlocks(member)
		}
	case account.KindBlock:
		a.blocks.ApplyBlocks(record.Key.Subject)
	case account.KindChatDeletion:
		a.applyChatDeletion(id, record)
	case account.KindTextDeletion:
		a.applyTextDeletion(record.Key)
	case account.KindContact:
		a.applyContact(record)
	case account.KindTimer:
		a.applyTimerChange(id, record)
	case account.KindVerification:
		a.applyContactOptions(id)
	case account.KindMembership, account.KindMembershipStart, account.KindCheckpoint:
		return a.applyMembership(id)
	case account.KindMembershipEnd:
		return a.applyMembershipEnd(id, record)
	case account.KindNickname:
		if !a.Account.IsReplaying { // ApplyForeignRegisters does it once.
			a.applyNicknames()
		}
	case account.KindMute:
		if conversation := a.conversations.ByID[id]; conversation != nil {
			a.conversations.EmitConversation(conversation)
		}
	case account.KindChatPin:
		a.applyChatPin(record)
	case account.KindReadPosition:
		a.messages.ApplyReadPosition(id)
	case account.KindRequest:
		a.applyRequest(id)
	case account.KindLink, account.KindRevocation:
		return a.applyLink(id)
	case account.KindSequenceLead:
		if a.Clock.RaiseSequenceLead(record.Key.ChangeID) && a.Profile.Replay != nil {
			a.outbox.MarkMisdatedEntries(func(entry *schema.OutboxEntry) bool { return entry.SealedRound < record.Key.ChangeID })
		}
	case account.KindReadTexts:
		a.messages.ApplyReadTexts(id, record)
	case account.KindRetainedTexts:
		a.applyRetainedTexts(id)
	case account.KindReportSeries:
		a.Profile.AddReportSeries(a.Network, record.Key.ChangeID, a.Clock.GetFirstLiveRound(a.Clock.IndexRound))
		a.DB.SaveRecord(&a.Profile)
	}
	return true // The readers of the other kinds use the registers themselves.
}

// ApplyForeignRegisters applies the net effect of other copies' writes. It then probes the channels that they
// have added, whose hints from firstRound on this copy has not matched.
func (a *Applier) ApplyForeignRegisters(firstRound uint64) {
	a.awaitedRounds, a.Account.IsReplaying = map[schema.ID]uint64{}, true
	defer func() { a.Account.IsReplaying = false }()
	knownConversations := maps.Clone(a.conversations.ByID)
	for _, record := range a.listUnappliedRecords() {
		id := schema.ID(account.ParseID(record.Key))
		wasLinkRead := a.links.ByID[id] != nil
		if a.Account.Find(record.Key) != record || !record.IsUnapplied || !a.applyRegister(record) {
			continue
		}
		a.Account.MarkApplied(record)
		if link := a.links.ByID[id]; link != nil && !wasLinkRead {
			a.links.ProbeLink(link, firstRound)
		}
		conversation := a.conversations.ByID[id]
		if record.Key.Kind == account.KindContact && conversation != nil && conversation.Contact != nil {
			a.probeContact(conversation, firstRound)
		}
	}
	for id, conversation := range schema.ScanByID(a.conversations.ByID) {
		if knownConversations[id] == nil {
			a.dateRecoveredChat(conversation)
		}
	}
	a.contacts.DismissDeclinedTexts()
	a.applyNicknames()
	for _, record := range a.Account.ListKind(account.KindChatPin) { // A group may have waited for its history.
		a.applyChatPin(record)
	}
	a.messages.ApplyLoggedDeletions(a.eraseText)
	a.recordKeptContacts()
}

// listUnappliedRecords orders by account.Kind, except that each membership's registers precede those of the next.
func (a *Applier) listUnappliedRecords() []*account.Record {
	records := slices.DeleteFunc(a.Account.ListRecords(), func(record *account.Record) bool { return !record.IsUnapplied })
	getOrder := func(record *account.Record) (account.Kind, uint64, string) {
		if kind := record.Key.Kind; kind < account.KindMembership || kind > account.KindMembershipEnd {
			return kind, 0, ""
		}
		membership, _ := a.Account.FindMembership(account.ParseID(record.Key))
		return account.KindMembership, membership.Round, record.Key.Subject
	}
	slices.SortStableFunc(records, func(first, second *account.Record) int {
		firstKind, firstRound, firstSubject := getOrder(first)
		secondKind, secondRound, secondSubject := getOrder(second)
		return cmp.Or(cmp.Compare(firstKind, secondKind), cmp.Compare(firstRound, secondRound), cmp.Compare(firstSubject, secondSubject))
	})
	return records
}

// ResumeReplay ends each transaction, so that Sync never returns between one membership and the next.
func (a *Applier) ResumeReplay() {
	isDue := a.awaitedRounds == nil
	for groupID, round := range a.awaitedRounds {
		isDue = isDue || a.isGroupRead(groupID, round)
	}
	if isDue && a.Profile.Replay == nil {
		a.ApplyForeignRegisters(0)
	}
}

// FinishTransaction records the groups that the transaction has changed, and stores the registers.
func (a *Applier) FinishTransaction() {
	a.recordChangedGroups()
	a.Account.StoreRegisters()
}

// RedateAccount corrects what was dated without the network's time.
func (a *Applier) RedateAccount(correction *networktime.Correction) {
	for _, record := range a.Account.Redate(func(timestamp account.Timestamp) account.Timestamp {
		return account.NewTimestamp(clock.RedateTime(correction, timestamp.Time()))
	}) {
		if kind := record.Key.Kind; kind == account.KindBlock || kind == account.KindRevocation {
			a.applyRegister(record)
		}
	}
	profile := &a.Profile
	profile.FirstProofRound = a.Clock.RedateRound(correction, profile.FirstProofRound)
	profile.RestoredRound = a.Clock.RedateRound(correction, profile.RestoredRound)
	if profile.Replay != nil {
		profile.Replay.NoticeRound = a.Clock.RedateRound(correction, profile.Replay.NoticeRound)
	}
	a.DB.SaveRecord(profile)
	for _, link := range schema.ScanByID(a.links.ByID) {
		if createdMs := correction.Apply(link.CreatedMs); createdMs != link.CreatedMs {
			link.CreatedMs = createdMs
			a.links.RecordLink(link)
		}
	}
}

// dateRecoveredChat dates a chat by its beginning, and not by the restore. Its texts then order the list of chats.
func (a *Applier) dateRecoveredChat(conversation *schema.Conversation) {
	if record := a.Account.Find(conversation.ID.BuildRegisterKey(account.KindContact)); record != nil && record.Timestamp.IsTimed() {
		conversation.UpdatedMs = record.Timestamp.Time().UnixMilli()
	} else if memberships := a.Account.ListMemberships(conversation.ID); len(memberships) > 0 {
		membership, _ := account.Decode[account.Membership](memberships[0])
		conversation.UpdatedMs = a.Network.OpenTime(membership.Round).UnixMilli()
	}
	a.conversations.SaveConversation(conversation)
}

func (a *Applier) applyChatPin(record *account.Record) {
	isPinned, _ := account.Decode[bool](record)
	if conversation := a.conversations.ByID[account.ParseID(record.Key)]; conversation != nil && !conversation.IsHidden() &&
		conversation.IsPinned != isPinned {
		conversation.IsPinned = isPinned
		a.conversations.SaveConversation(conversation)
	}
}

func (a *Applier) applyNicknames() {
	nicknames := a.Account.ResolveNicknames(func(id account.ID) bool {
		conversation := a.conversations.ByID[id]
		return conversation != nil && !conversation.IsHidden()
	}, conversations.IsSameName)
	for id, conversation := range schema.ScanByID(a.conversations.ByID) {
		if conversation.Name != nicknames[id] {
			conversation.Name = nicknames[id]
			a.conversations.SaveConversation(conversation)
		}
	}
}

// applyRequest removes a request that another copy has answered. A later message of its author is still unanswered.
func (a *Applier) applyRequest(id schema.ID) {
	if message, request, err := a.requests.GetRequest(id.String()); err == nil && request.MessageID == id && a.requests.IsRequestAnswered(id) {
		a.inbox.CloseRequest(message)
	}
}
