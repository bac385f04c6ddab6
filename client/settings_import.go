package client

import (
	"cmp"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/store"
)

// settingImporter changes the profile to match another copy's settings.
type settingImporter struct {
	*environment
	conversations *conversationTable
	messages      *messageTable
	requests      *requestTable
	readers       *readerTable
	links         *linkTable
	contacts      *contactSync
	blocks        *blockList
	outcomes      *groupOutcomes
	versions      *groupVersions
	intents       *groupIntents
	settings      *settingTable

	// awaitedRounds holds the round through which each group must be read before applySettings can continue.
	// It is nil until this run first calls that.
	awaitedRounds map[identifier]uint64
}

// applySettings applies the net effect of the merged changes, in order of settingKind. It defers
// those that depend on a group's unread history: see settings_group.go.
func (s *settingImporter) applySettings(firstRound uint64) {
	appliedKeys := map[string]bool{}
	s.awaitedRounds = map[identifier]uint64{}
	for _, stored := range s.listUnappliedSettings() {
		if !s.deferSetting(stored) {
			s.applySetting(stored, firstRound)
			appliedKeys[stored.Setting.Key] = true
		}
	}
	s.contacts.dismissDeclinedTexts()
	for key := range appliedKeys {
		stored := s.settings.byKey[key]
		if stored.IsUnapplied, stored.OwnValue, stored.EndedTimers = false, nil, nil; stored.Setting.IsDeleted {
			stored.Setting.Value = nil
		}
		s.settings.putSetting(stored)
	}
	s.settings.compareSettings(s.clock.getNetworkTime().UnixMilli(), appliedKeys)
	s.closeEndedMemberships()
}

// listUnappliedSettings orders by settingKind, and memberships by their first round.
func (s *settingImporter) listUnappliedSettings() (unapplied []*settingRecord) {
	firstRounds := map[*settingRecord]uint64{}
	for _, stored := range s.settings.byKey {
		if stored.IsUnapplied {
			_, membership, _ := parseGroupSetting(stored.Setting)
			unapplied, firstRounds[stored] = append(unapplied, stored), membership.Round
		}
	}
	slices.SortFunc(unapplied, func(a, b *settingRecord) int {
		return cmp.Or(cmp.Compare(a.Setting.Key[0], b.Setting.Key[0]), cmp.Compare(firstRounds[a], firstRounds[b]),
			cmp.Compare(a.Setting.ChangedMs, b.Setting.ChangedMs), cmp.Compare(a.Setting.Key, b.Setting.Key))
	})
	return unapplied
}

// applySetting takes another copy's change. This copy may have missed hints from firstRound on.
// It deletes no history: a member may restore a backup to get a deleted conversation back.
func (s *settingImporter) applySetting(stored *settingRecord, firstRound uint64) {
	changed := stored.Setting
	isValid := func(value any) bool { return store.Decode(changed.Value, value) == nil }
	switch kind, id := settingKind(changed.Key[0]), changed.Key[1:]; {
	case kind == settingBlock:
		if intervals := []blockInterval{}; changed.IsDeleted || isValid(&intervals) {
			s.applyBlockSetting(id, intervals)
		}
	case kind == settingLink:
		if link := new(linkRecord); isValid(link) {
			s.applyLinkSetting(link, changed.IsDeleted, firstRound)
		}
	case kind == settingRequest && len(id) == len(identifier{}):
		s.applyRequestSetting(identifier([]byte(id)), changed.IsDeleted)
	case kind == settingLocalName && len(id) == len(identifier{}):
		if name := ""; changed.IsDeleted || isValid(&name) {
			s.applyLocalName(identifier([]byte(id)), name, changed.ChangedMs)
		}
	case kind == settingGroup:
		s.applyGroupSetting(stored)
	case changed.IsDeleted:
	case kind == settingName && isValid(&s.profile.Name):
		s.db.SaveRecord(&s.profile)
	case kind == settingContact:
		if value := (contactSetting{}); isValid(&value) {
			s.applyContactSetting(value, stored, firstRound)
		}
	}
}

// applyLocalName takes name from any conversation that got it before changedMs. If one got it later, conversation id has no name.
func (s *settingImporter) applyLocalName(id identifier, name string, changedMs int64) {
	conversation := s.conversations.byID[id]
	if conversation == nil || !conversation.isListed() {
		return
	}
	if holder := s.conversations.findByLocalName(name); holder != nil && holder != conversation {
		if held := s.settings.byKey[settingLocalName.buildKey(holder.ID[:])]; held == nil || held.IsUnapplied || held.Setting.ChangedMs <= changedMs {
			holder.Name = ""
			s.conversations.saveConversation(holder)
		}
	}
	conversation.Name, _ = s.conversations.normalizeLocalName(name, id)
	s.conversations.saveConversation(conversation)
}

func (s *settingImporter) applyBlockSetting(member string, intervals []blockInterval) {
	s.blocks.setBlocked(member, len(intervals) > 0 && intervals[len(intervals)-1].EndRound == openEndRound, s.clock.getCurrentRound())
	if s.profile.BlockHistory == nil {
		s.profile.BlockHistory = blockHistory{}
	}
	if delete(s.profile.BlockHistory, member); len(intervals) > 0 {
		s.profile.BlockHistory[member] = intervals
	}
	s.db.SaveRecord(&s.profile)
}

func (s *settingImporter) applyContactSetting(value contactSetting, stored *settingRecord, firstRound uint64) {
	conversation, err := s.conversations.newContactConversation(value.MemberKey, value.IdentityKey, value.BucketValue)
	if err != nil {
		return
	}
	if existing := s.conversations.byID[conversation.ID]; existing == nil {
		// The contact may not have read the other copy's proof.
		conversation.State, conversation.Contact.AwaitsProof, conversation.Contact.OwesProof = value.State, value.AwaitsProof, true
		s.readers.addConversation(conversation)
	} else if conversation = existing; conversation.Contact == nil {
		return
	}
	contact := conversation.Contact
	contact.EndedTimers = append(contact.EndedTimers, stored.EndedTimers...)
	contact.choiceTimes = choiceTimes{stored.Setting.ChangedMs, stored.Setting.ChangedMs}
	if value.State == conversationDismissed && conversation.isListed() {
		value.State, value.IsVerified = conversation.State, contact.IsVerified // The timer outlives the deletion.
	}
	if value.State == conversationDismissed {
		contact.IsFormerContact = true
	} else if conversation.State != ConversationActive {
		conversation.State = value.State
	}
	if conversation.State == ConversationPending && contact.FirstRound == 0 { // The other copy's request may never be read.
		contact.FirstRound = max(firstRound, 1)
	}
	contact.OwnTimerSeconds, contact.OwnTimerRound, contact.IsVerified = value.OwnTimerSeconds, value.OwnTimerRound, value.IsVerified
	s.conversations.saveConversation(conversation)
	if s.readers.findReader(conversation.ID, contact.ReceivingKey) == nil || len(contact.Sessions) == 0 {
		s.readers.updateReaders(conversation)
		s.readers.probeChannel(s.readers.findReader(conversation.ID, contact.ReceivingKey), min(firstRound, s.findRequestRound(conversation)), s.clock.IndexRound)
	}
}

// findRequestRound returns the round from which the contact may have written, with a request that this copy has not
// answered or not yet read. Without one, it returns IndexRound.
func (s *settingImporter) findRequestRound(conversation *conversationRecord) uint64 {
	round := s.clock.IndexRound
	if request := s.requests.findRequest(conversation.ID, conversation.Contact.MemberKey); request != nil {
		return min(round, request.FirstRound)
	}
	for _, r := range s.readers.pending {
		if r.kind == channelLink {
			round = min(round, r.cursors[0].OldestRound)
		}
	}
	return round
}

// applyRequestSetting removes a request that another copy has answered, or keeps it from being listed.
func (s *settingImporter) applyRequestSetting(id identifier, isAnswered bool) {
	if !isAnswered {
		s.requests.markRequestUnanswered(id)
		return
	}
	s.requests.markRequestAnswered(id)
	if message, request, err := s.requests.getRequest(id.String()); err == nil && request.MessageID == id { // A later message is still unanswered.
		conversation := s.conversations.byID[message.ConversationID]
		s.requests.takeRequest(message.ConversationID, message.Author)
		if s.conversations.saveConversation(conversation); conversation.State == ConversationRequested {
			s.contacts.dismissContact(conversation)
		}
	}
}

// applyLinkSetting keeps a revoked link until it has been read, for the requests that were still unanswered.
func (s *settingImporter) applyLinkSetting(link *linkRecord, isRevoked bool, firstRound uint64) {
	if existing := s.links.byID[link.ID]; existing != nil {
		link = existing
	} else if !link.GroupID.isZero() && s.conversations.byID[link.GroupID] == nil {
		return
	} else {
		link.IsPaused = s.profile.Restoration != nil
		s.links.watchLink(link)
		firstRound = max(firstRound, s.network.RoundAt(time.UnixMilli(link.CreatedMs)))
		s.readers.probeChannel(s.readers.findLinkReader(link), firstRound, s.clock.IndexRound)
	}
	if isRevoked {
		link.IsRevoked = true
		s.links.setLinkPaused(link, false)
	}
	s.links.saveLink(link)
}
