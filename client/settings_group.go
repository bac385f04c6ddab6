package client

import (
	"slices"
	"strings"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/store"
)

// The log holds how each membership began, and the group's mailboxes hold the rest. So a membership starts only when
// the previous one has been read to its end, and a group's link only when the changes of role before it have been read.

// parseGroupSetting fails unless logged is a settingGroup that still has its keys.
func parseGroupSetting(logged setting) (groupID identifier, value groupSetting, ok bool) {
	if settingKind(logged.Key[0]) != settingGroup || len(logged.Key) <= 1+len(groupID) || store.Decode(logged.Value, &value) != nil || slices.Contains(value.EarlierJoinings, nil) {
		return groupID, groupSetting{}, false
	}
	return identifier([]byte(logged.Key[1:])), value, true
}

// hasMembership reports whether conversation, which may be nil, has the keys of a group or awaits them.
func hasMembership(conversation *conversationRecord) bool {
	return conversation != nil && conversation.Group != nil && (conversation.Group.state != nil || conversation.State == ConversationPending)
}

// isGroupRead reports whether the group's current membership, if there is one, has been read through round.
func (s *settingImporter) isGroupRead(groupID identifier, round uint64) bool {
	conversation := s.conversations.byID[groupID]
	return !hasMembership(conversation) || conversation.Group.Removal == nil && min(s.clock.IndexRound, s.clock.BroadcastRound) >= round &&
		!slices.ContainsFunc(s.readers.pending, func(r *reader) bool { return r.ownerID == groupID && r.hasPendingRecord(round) })
}

// awaitGroup reports whether the group has yet to be read through round, or through that of an earlier call.
func (s *settingImporter) awaitGroup(groupID identifier, round uint64) bool {
	if s.awaitedRounds[groupID] == 0 && !s.isGroupRead(groupID, round) {
		s.awaitedRounds[groupID] = round
	}
	return s.awaitedRounds[groupID] != 0
}

// deferSetting reports whether stored is a new membership or link that must wait for its group.
func (s *settingImporter) deferSetting(stored *settingRecord) bool {
	if groupID, _, ok := parseGroupSetting(stored.Setting); ok {
		conversation := s.conversations.byID[groupID]
		return hasMembership(conversation) && buildGroupSettingKey(conversation) != stored.Setting.Key && s.awaitGroup(groupID, stored.LoggedRound)
	}
	var link linkRecord
	return settingKind(stored.Setting.Key[0]) == settingLink && store.Decode(stored.Setting.Value, &link) == nil &&
		s.links.byID[link.ID] == nil && s.awaitGroup(link.GroupID, stored.LoggedRound)
}

// resumeSettings ends each transaction, so that Sync never returns between one membership and the next.
func (s *settingImporter) resumeSettings() {
	if s.settings.byKey == nil || s.profile.Replay != nil {
		return
	}
	isDue := s.awaitedRounds == nil
	for groupID, round := range s.awaitedRounds {
		isDue = isDue || s.isGroupRead(groupID, round)
	}
	if isDue {
		s.applySettings(0)
	}
}

// findSettingGroup returns the conversation that key, the key of a settingGroup, names, or nil.
func (t *conversationTable) findSettingGroup(key string) *conversationRecord {
	if len(key) <= 1+len(identifier{}) {
		return nil
	}
	return t.byID[identifier([]byte(key[1:]))]
}

// mayHaveEndedMembership reports whether the log may hold the end of the current membership of conversation.
// An unread log counts only if the group's mailboxes may lack a removal that preceded that end.
func (l *profileLog) mayHaveEndedMembership(conversation *conversationRecord) bool {
	stored := l.settings.byKey[buildGroupSettingKey(conversation)]
	return stored != nil && stored.IsEnded || l.mayLackSettings() && l.clock.mayLackExpiredChange(conversation.Group)
}

func (s *settingImporter) applyGroupSetting(stored *settingRecord) {
	if current := s.conversations.findSettingGroup(stored.Setting.Key); hasMembership(current) && current.Group.state != nil && buildGroupSettingKey(current) == stored.Setting.Key {
		stored.IsEnded = stored.Setting.IsDeleted && current.State == ConversationActive // In ConversationLeft, this copy is sending the departure.
		return
	}
	id, value, ok := parseGroupSetting(stored.Setting)
	conversation, name := s.conversations.byID[id], s.settings.byKey[settingLocalName.buildKey(id[:])]
	isCurrent, isEnded := hasMembership(conversation) && buildGroupSettingKey(conversation) == stored.Setting.Key, stored.Setting.IsDeleted
	isWithdrawn := (conversation == nil || conversation.isDeletedGroup()) && value.Joining != nil && value.Joining.IsWithdrawn
	switch {
	case !ok || isEnded && (name == nil || name.Setting.IsDeleted): // The member has deleted the conversation too.
		return
	case conversation == nil:
		conversation = &conversationRecord{ID: id, DisplayName: value.DisplayName}
		if name == nil { // An earlier release logged the local name only here.
			defer s.applyLocalName(id, value.Name, stored.Setting.ChangedMs)
		}
	case conversation.Group == nil || value.Joining == nil:
		return
	case isCurrent:
	case isEnded && s.hasLaterMembership(conversation, stored.Setting.ChangedMs):
		s.outcomes.timeline.addGap(conversation, gapRecord{GapRestored, value.Round, stored.LoggedRound})
		return
	default:
		s.closeMembership(conversation, ConversationPending)
	}
	if stored.IsEnded = isEnded; value.Joining != nil {
		if !isCurrent {
			conversation.State, conversation.Group = ConversationPending, &groupRecord{AuthorSeed: value.AuthorSeed}
			if suffix, isFound := strings.CutPrefix(stored.Setting.Key, buildGroupSettingKey(conversation)); isFound {
				conversation.Group.SettingKeySuffix = []byte(suffix)
			}
		}
		conversation.Group.IsDeleted = isWithdrawn
		s.addLoggedJoinings(conversation, value)
		s.conversations.saveConversation(conversation)
	} else if state, err := group.ParseSnapshot(value.Snapshot); err == nil {
		conversation.State, conversation.Group = ConversationActive, &groupRecord{AuthorSeed: value.AuthorSeed, state: state}
		s.readers.addConversation(conversation)
		s.versions.setGroupState(conversation, state, value.Round)
	}
}

// addLoggedJoinings reads the answers to those requests of value that conversation lacks.
func (s *settingImporter) addLoggedJoinings(conversation *conversationRecord, value groupSetting) {
	g := conversation.Group
	for _, logged := range append(value.EarlierJoinings, value.Joining) {
		if !slices.ContainsFunc(g.listJoinings(), func(own *joiningRecord) bool { return own.WelcomeKey == logged.WelcomeKey }) {
			g.setJoinings(append(g.listJoinings(), logged))
			s.readers.addConversation(conversation)
			s.readers.probeChannel(s.readers.findReader(conversation.ID, logged.getWatch().key), value.Round, s.clock.IndexRound)
		}
	}
}

// hasLaterMembership reports whether this copy asked to join the group after changedMs.
func (s *settingImporter) hasLaterMembership(conversation *conversationRecord, changedMs int64) bool {
	current := s.settings.byKey[buildGroupSettingKey(conversation)]
	return hasMembership(conversation) && current != nil && !current.IsEnded && !current.Setting.IsDeleted && current.Setting.ChangedMs >= changedMs
}

func (s *settingImporter) closeMembership(conversation *conversationRecord, state ConversationState) {
	if g := conversation.Group; g.state != nil { // The membership ended before this copy's posts.
		s.outcomes.setPostDeadline(conversation, postDeadline{Key: g.state.Key})
	}
	s.versions.closeGroup(conversation, state)
}

// closeEndedMemberships ends the memberships whose mailboxes do not hold their end, such as that of a group's last member.
func (s *settingImporter) closeEndedMemberships() {
	for id, conversation := range scanByID(s.conversations.byID) {
		if !hasMembership(conversation) {
			continue
		}
		if stored := s.settings.byKey[buildGroupSettingKey(conversation)]; stored != nil && stored.IsEnded && !s.awaitGroup(id, max(stored.LoggedRound, s.profile.OtherCopyRound)) &&
			!s.startDeparture(conversation, stored) {
			s.closeMembership(conversation, ConversationLeft)
		}
	}
}

// startDeparture reports whether a departure is being sent, because the other copy may have logged one and not stored it.
// No queued post becomes delivered: the membership may have ended otherwise.
func (s *settingImporter) startDeparture(conversation *conversationRecord, stored *settingRecord) bool {
	g := conversation.Group
	if g.state == nil || len(g.listMembers()) < 2 {
		return false
	}
	if s.profile.isAdmin(conversation) && s.clock.mayLackExpiredChange(g) {
		return false // An admin logs its end only after the change that demotes it, or that removes the last other member.
	}
	s.intents.outbox.markAttemptedPostsHeld(conversation)
	s.outcomes.setPostDeadline(conversation, postDeadline{Key: g.state.Key})
	s.intents.outbox.abandonPosts(conversation)
	stored.IsEnded = false // The departure ends the membership, or fails if this member has become the only admin.
	s.settings.putSetting(stored)
	if conversation.State == ConversationActive && !g.hasIntent(intentLeave) {
		s.intents.addIntent(conversation, intent{Kind: intentLeave})
	}
	return true
}
