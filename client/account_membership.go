package client

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/store"
)

// The log holds how each membership began, and the group's mailboxes hold the rest. So a replay starts a membership only
// when it has read the previous one to its end, and a group's link only when it has read the changes of role before it.

// checkpointInterval is the age at which a group's keys are logged again. A backup from before the membership
// thus recovers it if the profile was online within directory.MessageLifetime less this interval.
const checkpointInterval = 10 * 24 * time.Hour

// checkpointRetryInterval is short enough for a phone's run to log a checkpoint that had to wait for the group's changes.
const checkpointRetryInterval = 2 * time.Second

func (t *accountTable) findMembership(id identifier) (account.Membership, bool) {
	return account.Decode[account.Membership](t.Find(id.buildRegisterKey(account.KindMembership)))
}

func (t *accountTable) findMembershipEnd(id identifier) (account.MembershipEnd, bool) {
	return account.Decode[account.MembershipEnd](t.Find(id.buildRegisterKey(account.KindMembershipEnd)))
}

// listMemberships returns the records of account.KindMembership that name the group, oldest first.
func (t *accountTable) listMemberships(groupID identifier) []*account.Record {
	return slices.DeleteFunc(t.ListKind(account.KindMembership), func(record *account.Record) bool {
		membership, _ := account.Decode[account.Membership](record)
		return membership.GroupID != groupID
	})
}

// evictMembership leaves only the membership's end, which names no group.
func (t *accountTable) evictMembership(id identifier) {
	t.Evict(id.buildRegisterKey(account.KindMembership))
	t.EvictSeries(id.buildRegisterKey(account.KindMembershipStart))
	t.EvictSeries(id.buildRegisterKey(account.KindCheckpoint))
}

// isCurrentMembership reports whether conversation, which may be nil, has or awaits the keys of the membership with id.
func isCurrentMembership(conversation *conversationRecord, id identifier) bool {
	return hasMembership(conversation) && getMembershipID(conversation) == id
}

// recordChangedGroups ends each transaction. It records the groups that the transaction has saved, and
// evicts the keys with which a membership began once they are logged and used, as the group erases its own.
func (a *accountApplier) recordChangedGroups() {
	if !a.profile.HasLog {
		return
	}
	for _, id := range a.events.listChangedConversations() {
		a.recordGroup(id)
	}
	for _, start := range append(a.account.ListKind(account.KindMembershipStart), a.account.ListKind(account.KindCheckpoint)...) {
		membership, _ := a.account.findMembership(account.ParseID(start.Key))
		conversation := a.conversations.byID[membership.GroupID]
		isPending := isCurrentMembership(conversation, account.ParseID(start.Key)) && conversation.State == ConversationPending
		if start.LoggedRound != 0 && !start.IsUnapplied && (!isPending || isCheckpoint(start)) {
			a.account.Evict(start.Key)
		}
	}
}

// recordGroup records the beginning of the group's current membership, and the end of each other that this copy has had.
func (a *accountApplier) recordGroup(groupID identifier) {
	conversation := a.conversations.byID[groupID]
	if conversation != nil && conversation.Group == nil {
		return
	}
	var currentID identifier
	if conversation != nil && (conversation.State == ConversationActive || conversation.State == ConversationPending) {
		currentID = getMembershipID(conversation)
		if !a.recordCurrentMembership(conversation, currentID) {
			return
		}
	} else if conversation != nil && conversation.isRemovalContestable() {
		currentID = getMembershipID(conversation)
	}
	isChatDeleted := conversation == nil || conversation.isHidden()
	for _, record := range a.account.listMemberships(groupID) {
		id := identifier(account.ParseID(record.Key))
		endKey := id.buildRegisterKey(account.KindMembershipEnd)
		if _, hasEnded := a.account.findMembershipEnd(id); id == currentID || record.IsUnapplied || a.account.isUnapplied(endKey) {
			continue
		} else if record.IsForeign && !hasEnded { // This copy lacks its keys, and a newer backup may have them.
			continue
		}
		end, hasEnded := a.account.findMembershipEnd(id)
		if end.IsChatDeleted = isChatDeleted; !hasEnded {
			end.IsDeparture = conversation != nil && conversation.State == ConversationLeft
		}
		a.account.recordFact(endKey, end)
		if isChatDeleted && !isCurrentMembership(conversation, id) {
			a.account.evictMembership(id)
		}
	}
}

// recordCurrentMembership reports whether the group's other memberships may have changed.
func (a *accountApplier) recordCurrentMembership(conversation *conversationRecord, id identifier) bool {
	membership, isKnown := a.account.findMembership(id)
	if endKey := id.buildRegisterKey(account.KindMembershipEnd); !a.account.isUnapplied(endKey) && !conversation.Group.hasIntent(intentLeave) {
		a.account.recordFact(endKey, nil) // A departure can fail.
	}
	if isKnown && conversation.State == ConversationActive {
		return false
	}
	if key := id.buildRegisterKey(account.KindMembership); !isKnown {
		membership = account.Membership{GroupID: conversation.ID, Round: findFirstMembershipRound(conversation, a.clock.BroadcastRound)}
		if g := conversation.Group; g.state != nil && len(g.state.Roster) > 1 { // It is older than the log, so a checkpoint is due.
			a.account.Merge(account.Record{Register: account.NewRegister(key, membership, 1)})
			return true
		}
		a.account.recordFact(key, membership)
	}
	if key := id.buildRegisterKey(account.KindMembershipStart); !a.account.isUnapplied(key) {
		a.account.recordFact(key, a.exportMembership(conversation, membership.Round))
	}
	return true
}

// isGroupRead reports whether the group's current membership, if there is one, has been read through round.
func (a *accountApplier) isGroupRead(groupID identifier, round uint64) bool {
	conversation := a.conversations.byID[groupID]
	return !hasMembership(conversation) || conversation.Group.Removal == nil && min(a.clock.IndexRound, a.clock.BroadcastRound) >= round &&
		!slices.ContainsFunc(a.readers.pending, func(r *reader) bool { return r.ownerID == groupID && r.hasPendingRecord(round) })
}

// awaitGroup reports whether the group has yet to be read through round, or through that of an earlier call.
func (a *accountApplier) awaitGroup(groupID identifier, round uint64) bool {
	if a.awaitedRounds[groupID] == 0 && !a.isGroupRead(groupID, round) {
		a.awaitedRounds[groupID] = round
	}
	return a.awaitedRounds[groupID] != 0
}

// hasReadGroups reports whether the indexes up to round have been applied to the groups.
func (a *accountApplier) hasReadGroups(round uint64) bool { return a.clock.BroadcastRound >= round }

// recordCheckpoints logs the keys of each group whose start or last checkpoint is older than checkpointInterval.
// It reports whether such a group's version is not yet known, as in the first rounds after an absence.
func (a *accountApplier) recordCheckpoints() (isIncomplete bool) {
	round := a.clock.BroadcastRound
	dueTimestamp := account.NewTimestamp(a.network.OpenTime(round).Add(-checkpointInterval))
	for _, record := range a.account.ListKind(account.KindMembership) {
		membership, _ := account.Decode[account.Membership](record)
		id, conversation := identifier(account.ParseID(record.Key)), a.conversations.byID[membership.GroupID]
		if record.Timestamp >= dueTimestamp || !isCurrentMembership(conversation, id) || conversation.State != ConversationActive ||
			a.account.isUnapplied(id.buildRegisterKey(account.KindMembershipEnd)) {
			continue
		}
		if !a.canExportCheckpoint(conversation) {
			isIncomplete = true
			continue
		}
		a.account.putRegister(record.Key, membership)
		for key, part := range account.SplitCheckpoint(id, round, store.Encode(a.exportMembership(conversation, round))) {
			a.account.putRegister(key, part)
		}
	}
	return isIncomplete
}

// findStart returns the oldest start or checkpoint of the membership that this copy has yet to use, and its round in the log.
func (a *accountApplier) findStart(id identifier) (start membershipStart, loggedRound uint64, ok bool) {
	encoded, loggedRound := a.account.FindUnappliedStart(id)
	return start, loggedRound, store.Decode(encoded, &start) == nil
}

func (a *accountApplier) hasStart(id identifier) bool {
	encoded, _ := a.account.FindUnappliedStart(id)
	return encoded != nil
}

// applyMembership begins another copy's membership, or adds its requests to this copy's.
func (a *accountApplier) applyMembership(id identifier) (isApplied bool) {
	record := a.account.Find(id.buildRegisterKey(account.KindMembership))
	endRecord := a.account.Find(id.buildRegisterKey(account.KindMembershipEnd))
	membership, ok := account.Decode[account.Membership](record)
	groupID := identifier(membership.GroupID)
	conversation := a.conversations.byID[groupID]
	start, loggedRound, hasStart := a.findStart(id)
	end, hasEnded := account.Decode[account.MembershipEnd](endRecord)
	nickname := a.account.Find(groupID.buildRegisterKey(account.KindNickname))
	switch {
	case !ok || conversation != nil && conversation.Group == nil || hasEnded && !endRecord.IsUnapplied:
	case isCurrentMembership(conversation, id):
		if hasStart && conversation.Group.state == nil {
			a.importMembership(groupID, start)
		}
	case !hasStart && !hasEnded:
		if record.IsUnapplied {
			a.notices.addNotice(NoticeGroupNotRestored, identifier{}, a.network.OpenTime(membership.Round))
		}
	case !hasStart && conversation != nil: // The backup may have its chat.
	case !hasStart || end.IsChatDeleted || hasEnded && nickname != nil && nickname.IsDeleted() && nickname.Timestamp >= record.Timestamp:
		a.account.evictMembership(id)
	case a.awaitGroup(groupID, loggedRound):
		return false
	case hasMembership(conversation) && (hasEnded || conversation.State == ConversationActive) &&
		a.isJoinedAfter(conversation, membership.Round):
		a.outcomes.timeline.addGap(conversation, gapRecord{GapRestored, membership.Round, max(membership.Round, a.profile.RestoredRound)})
	default:
		if conversation != nil {
			a.closeMembership(conversation, ConversationPending)
		}
		a.importMembership(groupID, start)
	}
	if isCurrentMembership(a.conversations.byID[groupID], id) && ok {
		a.account.Adopt(record)
	}
	for _, kind := range []account.Kind{account.KindMembership, account.KindMembershipStart, account.KindCheckpoint} {
		for _, used := range a.account.ListSeries(id.buildRegisterKey(kind)) {
			a.account.MarkApplied(used)
		}
	}
	return true
}

// isJoinedAfter reports whether the conversation's current membership began after round, and has not ended.
func (a *accountApplier) isJoinedAfter(conversation *conversationRecord, round uint64) bool {
	id := getMembershipID(conversation)
	membership, _ := a.account.findMembership(id)
	_, hasEnded := a.account.findMembershipEnd(id)
	return !hasEnded && membership.Round > round
}

// applyMembershipEnd ends a membership whose mailboxes do not hold its end, such as that of a group's last member.
func (a *accountApplier) applyMembershipEnd(id identifier, record *account.Record) (isApplied bool) {
	membership, isKnown := a.account.findMembership(id)
	end, hasEnded := account.Decode[account.MembershipEnd](record)
	groupID := identifier(membership.GroupID)
	if !isKnown || !hasEnded {
		return true
	}
	conversation := a.conversations.byID[groupID]
	isCurrent := isCurrentMembership(conversation, id)
	needsEnd := isCurrent && conversation.State != ConversationLeft // In that state, this copy is sending the departure.
	if a.hasStart(id) || needsEnd && a.awaitGroup(groupID, max(record.LoggedRound, a.profile.OtherCopyRound)) {
		return false
	}
	hasNextStart := slices.ContainsFunc(a.account.listMemberships(groupID), func(other *account.Record) bool {
		return a.hasStart(account.ParseID(other.Key))
	})
	if needsEnd && (hasNextStart || !a.startDeparture(conversation)) {
		a.closeMembership(conversation, ConversationLeft)
	}
	if end.IsDeparture && conversation != nil && conversation.State == ConversationRemoved && getMembershipID(conversation) == id {
		a.replaceRemovalWithDeparture(conversation)
	}
	if end.IsChatDeleted && conversation != nil && conversation.Group != nil && (isCurrent || !hasMembership(conversation)) {
		if !conversation.isHidden() {
			a.eraseChat(conversation)
		}
		a.account.EvictChat(groupID, record.Timestamp)
	}
	if end.IsChatDeleted && !isCurrentMembership(a.conversations.byID[groupID], id) {
		a.account.evictMembership(id)
	}
	return true
}

// replaceRemovalWithDeparture takes a group whose removal of this member only confirmed another copy's departure.
func (a *accountApplier) replaceRemovalWithDeparture(conversation *conversationRecord) {
	for _, event := range database.ListValues[historyEventRecord](&a.db, tableHistoryEvents.buildKey(conversation.ID[:])) {
		if event.Kind == HistoryRemoved && event.Subject.MemberKey == a.profile.MemberKey && event.Position == conversation.Group.VersionRound {
			a.db.Delete(buildEventKey(conversation.ID, event.getPosition()))
		}
	}
	a.notices.removeNotice(NoticeRemoved, conversation.ID)
	a.closeMembership(conversation, ConversationLeft)
}

// mayHaveEndedMembership reports whether the log may hold the end of the current membership of conversation.
// An unread log counts only if the group's mailboxes may lack a removal that preceded that end.
func (l *profileLog) mayHaveEndedMembership(conversation *conversationRecord) bool {
	return l.account.isUnapplied(getMembershipID(conversation).buildRegisterKey(account.KindMembershipEnd)) ||
		l.mayLackSettings() && l.clock.mayLackExpiredChange(conversation.Group)
}

// mayLackMembership reports whether the log may hold a membership of the group that is unread, or that waits for another.
func (l *profileLog) mayLackMembership(conversation *conversationRecord) bool {
	return l.mayLackSettings() ||
		slices.ContainsFunc(l.account.listMemberships(conversation.ID), func(record *account.Record) bool { return record.IsUnapplied })
}
