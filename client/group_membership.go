package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
)

// This file is how a membership enters and leaves the profile log. account_membership.go decides when.

// membershipStart is the value of account.KindMembershipStart. The mailboxes hold what followed.
type membershipStart struct {
	AuthorSeed [32]byte
	// KeySuffix is groupRecord.SettingKeySuffix.
	KeySuffix []byte `cbor:",omitempty"`
	Round     uint64
	// Joining is the newest request of a pending member, and EarlierJoinings holds the others. Any may have been accepted.
	Joining         *joiningRecord   `cbor:",omitempty"`
	EarlierJoinings []*joiningRecord `cbor:",omitempty"`
	// Snapshot and DisplayName are those of an active member in Round. Another member's name for the group is
	// omitted, because it could not be reported.
	Snapshot    []byte `cbor:",omitempty"`
	DisplayName string `cbor:",omitzero"`
	// IsProven tells, for each entry of the snapshot's roster, whether that member has proved its keys.
	IsProven []bool `cbor:",omitempty"`
}

// hasMembership reports whether conversation, which may be nil, has the keys of a group or awaits them.
func hasMembership(conversation *conversationRecord) bool {
	return conversation != nil && conversation.Group != nil && (conversation.Group.state != nil || conversation.State == ConversationPending)
}

// getMembershipID is constant from the first request to the end, and differs for each membership.
func getMembershipID(conversation *conversationRecord) identifier {
	g := conversation.Group
	return account.DeriveMembershipID(conversation.ID, deriveIdentifier(g.AuthorSeed[:]), g.SettingKeySuffix)
}

// findFirstMembershipRound returns the round of the first request, or round if there is none.
func findFirstMembershipRound(conversation *conversationRecord, round uint64) uint64 {
	for _, joining := range conversation.Group.listJoinings() {
		round = min(round, joining.RequestRound)
	}
	return round
}

// exportMembership returns what another copy needs to read the group after round.
func (a *accountApplier) exportMembership(conversation *conversationRecord, round uint64) membershipStart {
	g := conversation.Group
	start := membershipStart{AuthorSeed: g.AuthorSeed, KeySuffix: g.SettingKeySuffix, Round: round}
	if g.state != nil {
		if start.Snapshot = g.state.EncodeSnapshot(); conversation.DisplayNameID.isZero() {
			start.DisplayName = conversation.DisplayName
		}
		for _, member := range g.state.Roster {
			start.IsProven = append(start.IsProven, !a.messages.authors.loadAuthor(conversation.ID, member.MemberKey).NeedsProof)
		}
		return start
	}
	var logged groupRecord
	for _, joining := range g.listJoinings() { // Another copy reads the welcome itself.
		request := *joining
		request.SnapshotKey, request.Round = channel.Key{}, 0
		logged.setJoinings(append(logged.listJoinings(), &request))
	}
	start.Joining, start.EarlierJoinings = logged.Joining, logged.EarlierJoinings
	return start
}

// canExportCheckpoint reports whether the group's version is known to be that of progressRecord.BroadcastRound.
func (a *accountApplier) canExportCheckpoint(conversation *conversationRecord) bool {
	g := conversation.Group
	return conversation.State == ConversationActive && g.Removal == nil && !g.MayBeStale && !a.clock.mayLackExpiredChange(g) &&
		a.versions.groupOrder.hasReadChanges(conversation, a.clock.BroadcastRound)
}

// importMembership begins the membership of start. The group has no other, but may be pending in this one.
func (a *accountApplier) importMembership(groupID identifier, start membershipStart) {
	state, err := group.ParseSnapshot(start.Snapshot)
	if start.Joining == nil && err != nil || slices.Contains(start.EarlierJoinings, nil) {
		return
	}
	conversation := a.conversations.byID[groupID]
	isWithdrawn := (conversation == nil || conversation.isDeletedGroup()) && start.Joining != nil && start.Joining.IsWithdrawn
	if conversation == nil {
		conversation = &conversationRecord{ID: groupID, DisplayName: start.DisplayName}
	}
	if g := conversation.Group; g == nil || g.Joining == nil || g.AuthorSeed != start.AuthorSeed || start.Joining == nil ||
		string(g.SettingKeySuffix) != string(start.KeySuffix) {
		conversation.State, conversation.Group = ConversationPending, &groupRecord{AuthorSeed: start.AuthorSeed}
		conversation.Group.SettingKeySuffix = start.KeySuffix
	}
	g := conversation.Group
	if g.IsDeleted = isWithdrawn; start.Joining == nil {
		conversation.State, g.state = ConversationActive, state
		a.readers.addConversation(conversation)
		a.versions.setGroupState(conversation, state, start.Round)
		for index, isProven := range start.IsProven[:min(len(start.IsProven), len(state.Roster))] {
			if isProven && state.Roster[index].MemberKey != a.profile.MemberKey {
				a.messages.authors.markAuthenticated(conversation, state.Roster[index])
			}
		}
		if len(state.Roster) > 1 {
			firstRound := min(a.clock.getFirstLiveRound(a.clock.getCurrentRound()), start.Round)
			a.outcomes.timeline.addGap(conversation, gapRecord{GapRestored, firstRound, start.Round})
		}
		return
	}
	for _, logged := range append(start.EarlierJoinings, start.Joining) {
		if !slices.ContainsFunc(g.listJoinings(), func(own *joiningRecord) bool { return own.WelcomeKey == logged.WelcomeKey }) {
			g.setJoinings(append(g.listJoinings(), logged))
			a.readers.addConversation(conversation)
			a.readers.probeChannel(a.readers.findReader(groupID, logged.getWatch().key), start.Round, a.clock.IndexRound)
			if logged.IsWithdrawn { // The other copy may have stopped before it wrote that.
				a.outbox.sendWithdrawal(conversation, logged)
			}
		}
	}
	a.conversations.saveConversation(conversation)
}

// closeMembership ends a membership that had ended before this copy's posts.
func (a *accountApplier) closeMembership(conversation *conversationRecord, state ConversationState) {
	if g := conversation.Group; g.state != nil {
		a.outcomes.setPostDeadline(conversation, postDeadline{Key: g.state.Key})
	}
	a.versions.closeGroup(conversation, state)
}

// startDeparture reports whether a departure is being sent, because the other copy may have logged one and not stored it.
// No queued post becomes delivered: the membership may have ended otherwise.
func (a *accountApplier) startDeparture(conversation *conversationRecord) bool {
	g := conversation.Group
	if g.state == nil || len(g.listMembers()) < 2 {
		return false
	}
	if a.profile.isAdmin(conversation) && a.clock.mayLackExpiredChange(g) {
		return false // An admin logs its end only after the change that demotes it, or that removes the last other member.
	}
	a.outbox.markAttemptedPostsHeld(conversation)
	a.outcomes.setPostDeadline(conversation, postDeadline{Key: g.state.Key})
	a.outbox.abandonPosts(conversation)
	if !g.hasIntent(intentLeave) {
		a.intents.addIntent(conversation, intent{Kind: intentLeave})
	}
	return true
}
