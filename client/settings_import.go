package client

import (
	"maps"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/group"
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
	settings      *settingTable
}

// applySettings applies the net effect of the merged changes, in order of settingKind.
func (s *settingImporter) applySettings(firstRound uint64) {
	appliedKeys := map[string]bool{}
	for _, key := range slices.Sorted(maps.Keys(s.settings.byKey)) {
		if stored := s.settings.byKey[key]; stored.IsUnapplied {
			s.applySetting(stored.Setting, firstRound)
			appliedKeys[key] = true
		}
	}
	for key := range appliedKeys {
		stored := s.settings.byKey[key]
		if stored.IsUnapplied, stored.OwnValue = false, nil; stored.Setting.IsDeleted {
			stored.Setting.Value = nil
		}
		s.settings.putSetting(stored)
	}
	s.settings.compareSettings(s.clock.getNetworkTime().UnixMilli(), appliedKeys)
}

// applySetting takes another copy's change. This copy may have missed hints from firstRound on.
// It deletes no history: a member may restore a backup to get a deleted conversation back.
func (s *settingImporter) applySetting(changed setting, firstRound uint64) {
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
	case changed.IsDeleted:
	case kind == settingName && isValid(&s.profile.Name):
		s.db.SaveRecord(&s.profile)
	case kind == settingContact:
		if value := (contactSetting{}); isValid(&value) {
			s.applyContactSetting(value, firstRound)
		}
	case kind == settingGroup && len(id) > len(identifier{}):
		if value := (groupSetting{}); isValid(&value) {
			s.applyGroupSetting(identifier([]byte(id)), value)
		}
	}
}

func (s *settingImporter) applyBlockSetting(member string, intervals []blockInterval) {
	s.blocks.setBlocked(member, len(intervals) > 0 && intervals[len(intervals)-1].EndRound == openEndRound, s.clock.getCurrentRound())
	if s.profile.BlockHistory == nil {
		s.profile.BlockHistory = blockHistory{}
	}
	if len(intervals) > 0 {
		s.profile.BlockHistory[member] = intervals
	}
	s.db.SaveRecord(&s.profile)
}

func (s *settingImporter) applyContactSetting(value contactSetting, firstRound uint64) {
	conversation, err := s.conversations.newContactConversation(value.MemberKey, value.IdentityKey, value.BucketValue)
	if err != nil {
		return
	}
	if existing := s.conversations.byID[conversation.ID]; existing == nil {
		// The contact may not have read the other copy's proof.
		conversation.State, conversation.Contact.AwaitsProof, conversation.Contact.OwesProof = value.State, value.AwaitsProof, true
		s.readers.addConversation(conversation)
	} else if conversation = existing; conversation.Contact == nil || value.State == conversationDismissed && conversation.isListed() {
		return
	}
	contact := conversation.Contact
	if value.State == conversationDismissed {
		contact.IsFormerContact = true
	} else if conversation.State != ConversationActive {
		conversation.State = value.State
	}
	if conversation.State == ConversationPending && contact.FirstRound == 0 { // The other copy's request may never be read.
		contact.FirstRound = max(firstRound, 1)
	}
	if name, err := s.conversations.normalizeLocalName(value.Name, conversation.ID); err == nil {
		conversation.Name = name
	}
	contact.OwnTimerSeconds, contact.OwnTimerRound, contact.IsVerified = value.OwnTimerSeconds, value.OwnTimerRound, value.IsVerified
	s.conversations.saveConversation(conversation)
	if s.readers.findReader(conversation.ID, contact.ReceivingKey) == nil || len(contact.Sessions) == 0 {
		s.readers.updateReaders(conversation)
		s.readers.probeChannel(s.readers.findReader(conversation.ID, contact.ReceivingKey), firstRound, s.clock.IndexRound)
	}
}

func (s *settingImporter) applyGroupSetting(id identifier, value groupSetting) {
	conversation := s.conversations.byID[id]
	if conversation == nil {
		conversation = &conversationRecord{ID: id, DisplayName: value.DisplayName}
		conversation.Name, _ = s.conversations.normalizeLocalName(value.Name, id)
	} else if conversation.Group == nil || conversation.Group.AuthorSeed == value.AuthorSeed || value.Joining == nil {
		return
	} else {
		if state := conversation.Group.state; state != nil { // The membership ended before this copy's posts.
			s.outcomes.setPostDeadline(conversation, postDeadline{Key: state.Key})
		}
		s.versions.closeGroup(conversation, ConversationPending)
	}
	if value.Joining != nil {
		conversation.State, conversation.Group = ConversationPending, &groupRecord{AuthorSeed: value.AuthorSeed, Joining: value.Joining}
		s.readers.addConversation(conversation)
		s.readers.probeChannel(s.readers.findReader(id, value.Joining.getWatch().key), value.Round, s.clock.IndexRound)
	} else if state, err := group.ParseSnapshot(value.Snapshot); err == nil {
		conversation.State, conversation.Group = ConversationActive, &groupRecord{AuthorSeed: value.AuthorSeed, state: state}
		s.readers.addConversation(conversation)
		s.versions.setGroupState(conversation, state, value.Round)
	}
}

// applyRequestSetting removes a request that another copy has answered, or keeps it from being read.
func (s *settingImporter) applyRequestSetting(id identifier, isAnswered bool) {
	if !isAnswered {
		s.requests.markRequestUnanswered(id)
		return
	}
	s.messages.markReceived(id)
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
		link.IsRevoked, link.IsPaused = true, false
	}
	s.links.saveLink(link)
}
