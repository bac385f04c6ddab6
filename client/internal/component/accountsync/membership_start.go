package accountsync

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// This file is how a membership enters and leaves the profile log. membership.go decides when.

// membershipStart is the value of account.KindMembershipStart. The mailboxes hold what followed.
type membershipStart struct {
	AuthorSeed [32]byte
	// KeySuffix is schema.Group.SettingKeySuffix.
	KeySuffix []byte `cbor:",omitempty"`
	Round     uint64
	// Joining is the newest request of a pending member, and EarlierJoinings holds the others. Any may have been accepted.
	Joining         *schema.Joining   `cbor:",omitempty"`
	EarlierJoinings []*schema.Joining `cbor:",omitempty"`
	// Snapshot and DisplayName are those of an active member in Round. Name replaces DisplayName if another member chose that.
	Snapshot    []byte      `cbor:",omitempty"`
	DisplayName string      `cbor:",omitzero"`
	Name        *loggedName `cbor:",omitempty"`
	// IsProven tells, for each entry of the snapshot's roster, whether that member has proved its keys.
	IsProven []bool `cbor:",omitempty"`
	// Pins holds the texts of the description and the pinned posts. The log has them in a checkpoint of their own.
	Pins []groupannounce.LoggedPin `cbor:"-"`
}

// loggedName is another admin's name for the group, with the evidence without which it could not be shown (I1).
type loggedName struct {
	Message  schema.Message
	Evidence []byte
	// Round is schema.Group.NameRound.
	Round uint64
}

// findFirstMembershipRound returns the round of the first request, or round if there is none.
func findFirstMembershipRound(conversation *schema.Conversation, round uint64) uint64 {
	for _, joining := range conversation.Group.ListJoinings() {
		round = min(round, joining.RequestRound)
	}
	return round
}

// exportMembership returns what another copy needs to read the group after round.
func (a *Applier) exportMembership(conversation *schema.Conversation, round uint64) membershipStart {
	g := conversation.Group
	start := membershipStart{AuthorSeed: g.AuthorSeed, KeySuffix: g.SettingKeySuffix, Round: round}
	if g.State != nil {
		start.Snapshot = a.authors.EncodeSnapshot(conversation, g.State)
		if conversation.DisplayNameID.IsZero() {
			start.DisplayName = conversation.DisplayName
		} else if name := a.messages.FindMessage(conversation.DisplayNameID); name != nil {
			start.Name = &loggedName{*name, a.messages.LoadEvidence(name), g.NameRound}
		}
		for _, member := range g.State.Roster {
			start.IsProven = append(start.IsProven, !a.authors.LoadAuthor(conversation.ID, member.MemberKey).NeedsProof)
		}
		return start
	}
	var logged schema.Group
	for _, joining := range g.ListJoinings() { // Another copy reads the welcome itself.
		request := *joining
		request.SnapshotKey, request.Round = channel.Key{}, 0
		logged.SetJoinings(append(logged.ListJoinings(), &request))
	}
	start.Joining, start.EarlierJoinings = logged.Joining, logged.EarlierJoinings
	return start
}

// canExportCheckpoint reports whether the group's version is known to be that of clock.Progress.BroadcastRound.
func (a *Applier) canExportCheckpoint(conversation *schema.Conversation) bool {
	g := conversation.Group
	return conversation.State == schema.ConversationActive && g.Removal == nil && !g.MayBeStale && !a.Clock.MayLackExpiredChange(g) &&
		a.groupOrder.HasReadChanges(conversation, a.Clock.BroadcastRound)
}

// importMembership begins the membership of start. The group has no other, but may be pending in this one.
func (a *Applier) importMembership(groupID schema.ID, start membershipStart) {
	state, err := group.ParseSnapshot(start.Snapshot)
	if start.Joining == nil && err != nil || slices.Contains(start.EarlierJoinings, nil) {
		return
	}
	conversation := a.conversations.ByID[groupID]
	isWithdrawn := (conversation == nil || conversation.IsDeletedGroup()) && start.Joining != nil && start.Joining.IsWithdrawn
	if conversation == nil {
		conversation = &schema.Conversation{ID: groupID, DisplayName: start.DisplayName}
	}
	if g := conversation.Group; g == nil || g.Joining == nil || g.AuthorSeed != start.AuthorSeed || start.Joining == nil ||
		string(g.SettingKeySuffix) != string(start.KeySuffix) {
		conversation.State, conversation.Group = schema.ConversationPending, &schema.Group{AuthorSeed: start.AuthorSeed}
		conversation.Group.SettingKeySuffix = start.KeySuffix
	}
	g := conversation.Group
	g.IsDeleted = isWithdrawn
	if start.Joining == nil {
		conversation.State, g.State = schema.ConversationActive, state
		a.readers.AddConversation(conversation)
		a.authors.StoreRemovalTags(conversation, start.Snapshot)
		a.versions.SetGroupState(conversation, state, start.Round)
		a.pins.ImportPins(conversation, start.Pins)
		if name := start.Name; name != nil {
			name.Message.Evidence = name.Evidence
			a.messages.InsertGroupName(conversation, &name.Message, messages.GroupNameOrder{Round: name.Round, IsRepeated: true})
		}
		for index, isProven := range start.IsProven[:min(len(start.IsProven), len(state.Roster))] {
			if isProven && state.Roster[index].MemberKey != a.Profile.MemberKey {
				a.authors.MarkAuthenticated(conversation, state.Roster[index])
			}
		}
		if len(state.Roster) > 1 {
			firstRound := min(a.Clock.GetFirstLiveRound(a.Clock.GetCurrentRound()), start.Round)
			a.timeline.AddGap(conversation, schema.Gap{Kind: schema.GapRestored, FirstRound: firstRound, LastRound: start.Round})
		}
		a.intents.ReconcileGroup(conversation) // An admin reads the snapshot's shared links.
		return
	}
	for _, logged := range append(start.EarlierJoinings, start.Joining) {
		if !slices.ContainsFunc(g.ListJoinings(), func(own *schema.Joining) bool { return own.WelcomeKey == logged.WelcomeKey }) {
			logged.MayLackAnswer = a.Clock.IsExpired(logged.RequestRound)
			g.SetJoinings(append(g.ListJoinings(), logged))
			a.readers.AddConversation(conversation)
			a.readers.ProbeAnswers(conversation, logged, start.Round, a.Clock.IndexRound)
			if logged.IsWithdrawn { // The other copy may have stopped before it wrote that.
				a.outbox.SendWithdrawal(conversation, logged)
			}
		}
	}
	if start.hasWithdrawn(g) && !g.HasWithdrawn() {
		a.versions.EndRequests(conversation)
	}
	a.conversations.SaveConversation(conversation)
}

// hasWithdrawn reports whether the other copy has withdrawn each request of g.
func (s *membershipStart) hasWithdrawn(g *schema.Group) bool {
	return !slices.ContainsFunc(g.ListJoinings(), func(own *schema.Joining) bool {
		return !slices.ContainsFunc(append(slices.Clip(s.EarlierJoinings), s.Joining), func(logged *schema.Joining) bool {
			return logged.WelcomeKey == own.WelcomeKey && logged.IsWithdrawn
		})
	})
}

// closeMembership ends a membership that had ended before this copy's posts.
func (a *Applier) closeMembership(conversation *schema.Conversation, state schema.ConversationState) {
	if g := conversation.Group; g.State != nil {
		a.outcomes.SetPostDeadline(conversation, schema.PostDeadline{Key: g.State.Key})
	}
	a.versions.CloseGroup(conversation, state)
}

// startDeparture reports whether a departure is being sent, because the other copy may have logged one and not stored it.
// No queued post becomes delivered: the membership may have ended otherwise.
func (a *Applier) startDeparture(conversation *schema.Conversation) bool {
	g := conversation.Group
	if g.State == nil || len(g.ListMembers()) < 2 {
		return false
	}
	if a.Profile.IsAdmin(conversation) && a.Clock.MayLackExpiredChange(g) {
		return false // An admin logs its end only after the change that demotes it, or that removes the last other member.
	}
	a.outbox.MarkAttemptedPostsHeld(conversation)
	a.outcomes.SetPostDeadline(conversation, schema.PostDeadline{Key: g.State.Key})
	a.outbox.AbandonPosts(conversation)
	if !g.HasIntent(schema.IntentLeave) {
		a.intents.AddIntent(conversation, schema.Intent{Kind: schema.IntentLeave})
	}
	return true
}
