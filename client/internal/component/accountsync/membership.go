package accountsync

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
)

// The log holds how each membership began, and the group's mailboxes hold the rest. So a replay starts a membership only
// when it has read the previous one to its end, and a group's link only when it has read the changes of role before it.

// checkpointInterval is the age at which a group's keys are logged again. A backup from before the membership
// thus recovers it if the profile was online within directory.MessageLifetime less this interval.
const checkpointInterval = 10 * 24 * time.Hour

// checkpointRetryInterval is short enough for a phone's run to log a checkpoint that had to wait for the group's changes.
const checkpointRetryInterval = 2 * time.Second

// isCurrentMembership reports whether conversation, which may be nil, has or awaits the keys of the membership with id.
func isCurrentMembership(conversation *schema.Conversation, id schema.ID) bool {
	return schema.HasMembership(conversation) && schema.GetMembershipID(conversation) == id
}

// recordChangedGroups ends each transaction. It records the chats that the transaction has saved, and
// evicts the keys with which a membership began once they are logged and used, as the group erases its own.
func (a *Applier) recordChangedGroups() {
	if !a.Profile.HasLog {
		return
	}
	for _, id := range a.Events.ListChangedConversations() {
		a.recordGroup(id)
		a.recordPeerTimer(a.conversations.ByID[id])
	}
	for _, start := range append(a.Account.ListKind(account.KindMembershipStart), a.Account.ListKind(account.KindCheckpoint)...) {
		membership, _ := a.Account.FindMembership(account.ParseID(start.Key))
		conversation := a.conversations.ByID[membership.GroupID]
		isPending := isCurrentMembership(conversation, account.ParseID(start.Key)) && conversation.State == schema.ConversationPending
		if start.LoggedRound != 0 && !start.IsUnapplied && (!isPending || isCheckpoint(start)) {
			a.Account.Evict(start.Key)
			a.Profile.EvictedKeysRound = max(a.Profile.EvictedKeysRound, start.LoggedRound)
			a.DB.SaveRecord(&a.Profile)
		}
	}
}

// recordGroup records the beginning of the group's current membership, and the end of each other that this copy has had.
func (a *Applier) recordGroup(groupID schema.ID) {
	conversation := a.conversations.ByID[groupID]
	if conversation != nil && conversation.Group == nil {
		return
	}
	var currentID schema.ID
	if conversation != nil && (conversation.State == schema.ConversationActive || conversation.State == schema.ConversationPending) {
		currentID = schema.GetMembershipID(conversation)
		if !a.recordCurrentMembership(conversation, currentID) {
			return
		}
	} else if conversation != nil && conversation.IsRemovalContestable() {
		currentID = schema.GetMembershipID(conversation)
	}
	isChatDeleted := conversation == nil || conversation.IsHidden()
	for _, record := range a.Account.ListMemberships(groupID) {
		id := schema.ID(account.ParseID(record.Key))
		endKey := id.BuildRegisterKey(account.KindMembershipEnd)
		if _, hasEnded := a.Account.FindMembershipEnd(id); id == currentID || record.IsUnapplied || a.Account.IsUnapplied(endKey) {
			continue
		} else if record.IsForeign && !hasEnded { // This copy lacks its keys, and a newer backup may have them.
			continue
		}
		end, hasEnded := a.Account.FindMembershipEnd(id)
		end.IsChatDeleted = isChatDeleted
		if !hasEnded {
			end.IsDeparture = conversation != nil && conversation.State == schema.ConversationLeft
		}
		a.Account.RecordFact(endKey, end)
		if isChatDeleted && !isCurrentMembership(conversation, id) {
			a.Account.EvictMembership(id)
		}
	}
}

// recordCurrentMembership reports whether the group's other memberships may have changed.
func (a *Applier) recordCurrentMembership(conversation *schema.Conversation, id schema.ID) bool {
	membership, isKnown := a.Account.FindMembership(id)
	if endKey := id.BuildRegisterKey(account.KindMembershipEnd); !a.Account.IsUnapplied(endKey) &&
		!conversation.Group.HasIntent(schema.IntentLeave) {
		a.Account.RecordFact(endKey, nil) // A departure can fail.
	}
	if isKnown && conversation.State == schema.ConversationActive {
		return false
	}
	if key := id.BuildRegisterKey(account.KindMembership); !isKnown {
		membership = account.Membership{GroupID: conversation.ID, Round: findFirstMembershipRound(conversation, a.Clock.BroadcastRound)}
		if g := conversation.Group; g.State != nil && len(g.State.Roster) > 1 { // It is older than the log, so a checkpoint is due.
			a.Account.Merge(account.Record{Register: account.NewRegister(key, membership, 1)})
			return true
		}
		a.Account.RecordFact(key, membership)
	}
	if key := id.BuildRegisterKey(account.KindMembershipStart); !a.Account.IsUnapplied(key) {
		a.Account.RecordFact(key, a.exportMembership(conversation, membership.Round))
	}
	return true
}

// isGroupRead reports whether the group's current membership, if there is one, has been read through round.
func (a *Applier) isGroupRead(groupID schema.ID, round uint64) bool {
	conversation := a.conversations.ByID[groupID]
	return !schema.HasMembership(conversation) ||
		conversation.Group.Removal == nil && min(a.Clock.IndexRound, a.Clock.BroadcastRound) >= round &&
			!slices.ContainsFunc(a.readers.Pending, func(r *readers.Reader) bool {
				return r.OwnerID == groupID && !r.IsResponses() && r.HasPendingRecord(round)
			})
}

// awaitGroup reports whether the group has yet to be read through round, or through that of an earlier call.
func (a *Applier) awaitGroup(groupID schema.ID, round uint64) bool {
	if a.awaitedRounds[groupID] == 0 && !a.isGroupRead(groupID, round) {
		a.awaitedRounds[groupID] = round
	}
	return a.awaitedRounds[groupID] != 0
}

// hasReadGroups reports whether the indexes up to round have been applied to the groups.
func (a *Applier) hasReadGroups(round uint64) bool { return a.Clock.BroadcastRound >= round }

// listDueCheckpoints returns the register of each current membership whose start or last checkpoint is older than
// checkpointInterval, or may be lost.
func (a *Applier) listDueCheckpoints() []*account.Record {
	dueTimestamp := max(account.NewTimestamp(a.Network.OpenTime(a.Clock.BroadcastRound).Add(-checkpointInterval)), a.Profile.LostKeysTimestamp)
	return slices.DeleteFunc(a.Account.ListKind(account.KindMembership), func(record *account.Record) bool {
		membership, _ := account.Decode[account.Membership](record)
		id, conversation := schema.ID(account.ParseID(record.Key)), a.conversations.ByID[membership.GroupID]
		return record.Timestamp >= dueTimestamp || !isCurrentMembership(conversation, id) || conversation.State != schema.ConversationActive ||
			a.Account.IsUnapplied(id.BuildRegisterKey(account.KindMembershipEnd))
	})
}

// recordCheckpoints logs the keys of each group of listDueCheckpoints.
// It reports whether such a group's version is not yet known, as in the first rounds after an absence.
func (a *Applier) recordCheckpoints() (isIncomplete bool) {
	round := a.Clock.BroadcastRound
	for _, record := range a.listDueCheckpoints() {
		membership, _ := account.Decode[account.Membership](record)
		id, conversation := schema.ID(account.ParseID(record.Key)), a.conversations.ByID[membership.GroupID]
		if !a.canExportCheckpoint(conversation) {
			isIncomplete = true
			continue
		}
		a.Account.PutRegister(record.Key, membership)
		putCheckpoint := func(round uint64, value any) {
			for key, part := range account.SplitCheckpoint(id, round, store.Encode(value)) {
				a.Account.PutRegister(key, part)
			}
		}
		putCheckpoint(round, a.exportMembership(conversation, round))
		if pins := a.pins.ExportPins(conversation); len(pins) > 0 {
			putCheckpoint(round|account.PinsFlag, pins)
		}
	}
	return isIncomplete
}

// findStart returns the oldest start or checkpoint of the membership that this copy has yet to use, and its round in the log.
func (a *Applier) findStart(id schema.ID) (start membershipStart, loggedRound uint64, ok bool) {
	encoded, loggedRound := a.Account.FindUnappliedStart(id)
	ok = store.Decode(encoded, &start) == nil
	if store.Decode(a.Account.FindUnappliedPins(id), &start.Pins) != nil {
		start.Pins = nil
	}
	return start, loggedRound, ok
}

func (a *Applier) hasStart(id schema.ID) bool {
	encoded, _ := a.Account.FindUnappliedStart(id)
	return encoded != nil
}

// applyMembership begins another copy's membership, or adds its requests to this copy's.
func (a *Applier) applyMembership(id schema.ID) (isApplied bool) {
	record := a.Account.Find(id.BuildRegisterKey(account.KindMembership))
	endRecord := a.Account.Find(id.BuildRegisterKey(account.KindMembershipEnd))
	membership, ok := account.Decode[account.Membership](record)
	groupID := schema.ID(membership.GroupID)
	conversation := a.conversations.ByID[groupID]
	start, loggedRound, hasStart := a.findStart(id)
	end, hasEnded := account.Decode[account.MembershipEnd](endRecord)
	nickname := a.Account.Find(groupID.BuildRegisterKey(account.KindNickname))
	switch {
	case !ok || conversation != nil && conversation.Group == nil || hasEnded && !endRecord.IsUnapplied:
	case isCurrentMembership(conversation, id):
		if hasStart && conversation.Group.State == nil {
			a.importMembership(groupID, start)
		} else if hasStart { // The changes before a checkpoint may have expired.
			a.authors.StoreRemovalTags(conversation, start.Snapshot)
			a.pins.ImportPins(conversation, start.Pins)
		}
	case !hasStart && !hasEnded:
		if record.IsUnapplied {
			a.notices.AddNotice(schema.NoticeGroupNotRestored, schema.ID{}, a.Network.OpenTime(membership.Round))
		}
	case !hasStart && conversation != nil: // The backup may have its chat.
	case !hasStart || end.IsChatDeleted || hasEnded && nickname != nil && nickname.IsDeleted() && nickname.Timestamp >= record.Timestamp:
		a.Account.EvictMembership(id)
	case a.awaitGroup(groupID, loggedRound):
		return false
	case schema.HasMembership(conversation) && (hasEnded || conversation.State == schema.ConversationActive) &&
		a.isJoinedAfter(conversation, membership.Round):
		a.timeline.AddGap(conversation, schema.Gap{
			Kind: schema.GapRestored, FirstRound: membership.Round, LastRound: max(membership.Round, a.Profile.RestoredRound),
		})
	default:
		if conversation != nil {
			a.closeMembership(conversation, schema.ConversationPending)
		}
		a.importMembership(groupID, start)
	}
	if isCurrentMembership(a.conversations.ByID[groupID], id) && ok {
		a.Account.Adopt(record)
	}
	for _, kind := range []account.Kind{account.KindMembership, account.KindMembershipStart, account.KindCheckpoint} {
		for _, used := range a.Account.ListSeries(id.BuildRegisterKey(kind)) {
			a.Account.MarkApplied(used)
		}
	}
	return true
}

// isJoinedAfter reports whether the conversation's current membership began after round, and has not ended.
func (a *Applier) isJoinedAfter(conversation *schema.Conversation, round uint64) bool {
	id := schema.GetMembershipID(conversation)
	membership, _ := a.Account.FindMembership(id)
	_, hasEnded := a.Account.FindMembershipEnd(id)
	return !hasEnded && membership.Round > round
}

// applyMembershipEnd ends a membership whose mailboxes do not hold its end, such as that of a group's last member.
func (a *Applier) applyMembershipEnd(id schema.ID, record *account.Record) (isApplied bool) {
	membership, isKnown := a.Account.FindMembership(id)
	end, hasEnded := account.Decode[account.MembershipEnd](record)
	groupID := schema.ID(membership.GroupID)
	if !isKnown || !hasEnded {
		return true
	}
	conversation := a.conversations.ByID[groupID]
	isCurrent := isCurrentMembership(conversation, id)
	needsEnd := isCurrent && conversation.State != schema.ConversationLeft // In that state, this copy is sending the departure.
	if a.hasStart(id) || needsEnd && a.awaitGroup(groupID, max(record.LoggedRound, a.Profile.OtherCopyRound)) {
		return false
	}
	hasNextStart := slices.ContainsFunc(a.Account.ListMemberships(groupID), func(other *account.Record) bool {
		return a.hasStart(account.ParseID(other.Key))
	})
	if needsEnd && (hasNextStart || !a.startDeparture(conversation)) {
		a.closeMembership(conversation, schema.ConversationLeft)
	}
	if end.IsDeparture && conversation != nil && conversation.State == schema.ConversationRemoved &&
		schema.GetMembershipID(conversation) == id {
		a.replaceRemovalWithDeparture(conversation)
	}
	if end.IsChatDeleted && conversation != nil && conversation.Group != nil && (isCurrent || !schema.HasMembership(conversation)) {
		if !conversation.IsHidden() {
			a.eraseChat(conversation)
		}
		a.Account.EvictChat(groupID, record.Timestamp)
	}
	if end.IsChatDeleted && !isCurrentMembership(a.conversations.ByID[groupID], id) {
		a.Account.EvictMembership(id)
	}
	return true
}

// replaceRemovalWithDeparture takes a group whose removal of this member only confirmed another copy's departure.
func (a *Applier) replaceRemovalWithDeparture(conversation *schema.Conversation) {
	for _, event := range database.ListValues[schema.HistoryEvent](&a.DB, schema.TableHistoryEvents.BuildKey(conversation.ID[:])) {
		if event.Kind == schema.HistoryRemoved && event.Subject.MemberKey == a.Profile.MemberKey &&
			event.Position == conversation.Group.VersionRound {
			a.DB.Delete(schema.BuildEventKey(conversation.ID, event.GetPosition()))
		}
	}
	a.notices.RemoveNotice(schema.NoticeRemoved, conversation.ID)
	a.closeMembership(conversation, schema.ConversationLeft)
}

// mayHaveEndedMembership reports whether the log may hold the end of the current membership of conversation.
// An unread log counts only if the group's mailboxes may lack a removal that preceded that end.
func (l *Log) mayHaveEndedMembership(conversation *schema.Conversation) bool {
	return l.Account.IsUnapplied(schema.GetMembershipID(conversation).BuildRegisterKey(account.KindMembershipEnd)) ||
		l.MayLackSettings() && l.Clock.MayLackExpiredChange(conversation.Group)
}

// mayLackMembership reports whether the log may hold a membership of the group that is unread, or that waits for another.
func (l *Log) mayLackMembership(conversation *schema.Conversation) bool {
	return l.MayLackSettings() ||
		slices.ContainsFunc(l.Account.ListMemberships(conversation.ID), func(record *account.Record) bool { return record.IsUnapplied })
}
