package client

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/networktime"
)

// accountApplier makes the profile match its registers, whichever copy wrote them.
type accountApplier struct {
	*environment
	notices       *noticeTable
	conversations *conversationTable
	messages      *messageTable
	requests      *requestTable
	readers       *readerTable
	links         *linkTable
	outbox        *outbox
	contacts      *contactSync
	blocks        *blockList
	inbox         *requestInbox
	outcomes      *groupOutcomes
	versions      *groupVersions
	intents       *groupIntents

	// awaitedRounds holds the round through which each group must be read before applyForeignRegisters can continue.
	// It is nil until this run first calls that.
	awaitedRounds map[identifier]uint64
}

// applyRegister returns false if record must wait for a group's history. Applying a record again changes nothing.
func (a *accountApplier) applyRegister(record *account.Record) (isApplied bool) {
	id := identifier(account.ParseID(record.Key))
	switch record.Key.Kind {
	case account.KindName:
		if name, ok := account.Decode[string](record); ok {
			a.profile.Name = name
			a.db.SaveRecord(&a.profile)
		}
	case account.KindBlockList:
		for _, member := range slices.Clone(a.profile.BlockedMembers) {
			a.blocks.applyBlocks(member)
		}
	case account.KindBlock:
		a.blocks.applyBlocks(record.Key.Subject)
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
		if !a.account.isReplaying { // applyForeignRegisters does it once.
			a.applyNicknames()
		}
	case account.KindRequest:
		a.applyRequest(id)
	case account.KindLink, account.KindRevocation:
		return a.applyLink(id)
	case account.KindSequenceLead:
		if a.clock.raiseSequenceLead(record.Key.ChangeID) && a.profile.Replay != nil {
			a.outbox.markMisdatedEntries(func(*outboxEntry) bool { return true })
		}
	case account.KindRetainedTexts:
		a.applyRetainedTexts(id)
	case account.KindReportSeries:
		a.profile.addReportSeries(a.network, record.Key.ChangeID, a.clock.getFirstLiveRound(a.clock.IndexRound))
		a.db.SaveRecord(&a.profile)
	}
	return true // The readers of the other kinds use the registers themselves.
}

// applyForeignRegisters applies the net effect of other copies' writes. It then probes the channels that they
// have added, whose hints from firstRound on this copy has not matched.
func (a *accountApplier) applyForeignRegisters(firstRound uint64) {
	a.awaitedRounds, a.account.isReplaying = map[identifier]uint64{}, true
	defer func() { a.account.isReplaying = false }()
	for _, record := range a.listUnappliedRecords() {
		id := identifier(account.ParseID(record.Key))
		wasLinkRead := a.links.byID[id] != nil
		if a.account.Find(record.Key) != record || !record.IsUnapplied || !a.applyRegister(record) {
			continue
		}
		a.account.MarkApplied(record)
		if link := a.links.byID[id]; link != nil && !wasLinkRead {
			a.links.probeLink(link, firstRound)
		}
		conversation := a.conversations.byID[id]
		if record.Key.Kind == account.KindContact && conversation != nil && conversation.Contact != nil {
			a.probeContact(conversation, firstRound)
		}
	}
	a.contacts.dismissDeclinedTexts()
	a.applyNicknames()
	a.recordKeptContacts()
}

// listUnappliedRecords orders by account.Kind, except that each membership's registers precede those of the next.
func (a *accountApplier) listUnappliedRecords() []*account.Record {
	records := slices.DeleteFunc(a.account.ListRecords(), func(record *account.Record) bool { return !record.IsUnapplied })
	getOrder := func(record *account.Record) (account.Kind, uint64, string) {
		if kind := record.Key.Kind; kind < account.KindMembership || kind > account.KindMembershipEnd {
			return kind, 0, ""
		}
		membership, _ := a.account.findMembership(account.ParseID(record.Key))
		return account.KindMembership, membership.Round, record.Key.Subject
	}
	slices.SortStableFunc(records, func(first, second *account.Record) int {
		firstKind, firstRound, firstSubject := getOrder(first)
		secondKind, secondRound, secondSubject := getOrder(second)
		return cmp.Or(cmp.Compare(firstKind, secondKind), cmp.Compare(firstRound, secondRound), cmp.Compare(firstSubject, secondSubject))
	})
	return records
}

// resumeReplay ends each transaction, so that Sync never returns between one membership and the next.
func (a *accountApplier) resumeReplay() {
	isDue := a.awaitedRounds == nil
	for groupID, round := range a.awaitedRounds {
		isDue = isDue || a.isGroupRead(groupID, round)
	}
	if isDue && a.profile.Replay == nil {
		a.applyForeignRegisters(0)
	}
}

// finishTransaction records the groups that the transaction has changed, and stores the registers.
func (a *accountApplier) finishTransaction() {
	a.recordChangedGroups()
	a.account.storeRegisters()
}

// redateAccount corrects what was dated without the network's time.
func (a *accountApplier) redateAccount(correction *networktime.Correction) {
	for _, record := range a.account.Redate(func(timestamp account.Timestamp) account.Timestamp {
		return account.NewTimestamp(redateTime(correction, timestamp.Time()))
	}) {
		if kind := record.Key.Kind; kind == account.KindBlock || kind == account.KindRevocation {
			a.applyRegister(record)
		}
	}
	profile := &a.profile
	profile.FirstProofRound = a.clock.redateRound(correction, profile.FirstProofRound)
	if profile.RestoredRound = a.clock.redateRound(correction, profile.RestoredRound); profile.Replay != nil {
		profile.Replay.NoticeRound = a.clock.redateRound(correction, profile.Replay.NoticeRound)
	}
	a.db.SaveRecord(profile)
	for _, link := range scanByID(a.links.byID) {
		if createdMs := correction.Apply(link.CreatedMs); createdMs != link.CreatedMs {
			link.CreatedMs = createdMs
			a.links.recordLink(link)
		}
	}
}

// setNickname takes a valid name, which may be empty. A conversation that has lost name to a later holder must not regain it.
func (t *conversationTable) setNickname(id identifier, name any) {
	for _, record := range t.account.ListKind(account.KindNickname) {
		if other, _ := account.Decode[string](record); account.ParseID(record.Key) != id && isSameName(other, t.byID[id].Name) {
			t.account.putRegister(record.Key, "")
		}
	}
	t.account.writeChoice(id.buildRegisterKey(account.KindNickname), name)
}

// setOptionalNickname takes a nickname that normalizeLocalName has accepted. An empty one changes nothing.
func (t *conversationTable) setOptionalNickname(conversation *conversationRecord, typed string) {
	if name, _ := normalizeName(typed); name != "" {
		t.setNickname(conversation.ID, name)
	}
}

func (a *accountApplier) applyNicknames() {
	nicknames := a.account.ResolveNicknames(func(id account.ID) bool {
		conversation := a.conversations.byID[id]
		return conversation != nil && !conversation.isHidden()
	}, isSameName)
	for id, conversation := range scanByID(a.conversations.byID) {
		if conversation.Name != nicknames[id] {
			conversation.Name = nicknames[id]
			a.conversations.saveConversation(conversation)
		}
	}
}

// applyRequest removes a request that another copy has answered. A later message of its author is still unanswered.
func (a *accountApplier) applyRequest(id identifier) {
	if message, request, err := a.requests.getRequest(id.String()); err == nil && request.MessageID == id && a.requests.isRequestAnswered(id) {
		a.inbox.closeRequest(message)
	}
}
