package groupintents

import (
	"slices"

	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
)

// A member can ask through a link before it learns of its removal, and the link's owner can accept that request afterwards.

func generateMembershipSuffix() []byte {
	suffix := schema.GenerateID()
	return suffix[:]
}

// NewMembership returns the record for a request after previous, which may be nil. Any earlier request may still be accepted.
func NewMembership(previous *schema.Group) *schema.Group {
	g := new(schema.Group)
	if previous == nil || previous.AuthorSeed == [32]byte{} {
		g.AuthorSeed, _ = franking.GenerateKey()
		return g
	}
	g.AuthorSeed, g.LastVersionRound, g.SettingKeySuffix = previous.AuthorSeed, previous.LastVersionRound, generateMembershipSuffix()
	g.SetJoinings(previous.ListJoinings())
	return g
}

// addOpenRequests ignores the version checks among joinings.
func addOpenRequests(g *schema.Group, joinings []*schema.Joining) {
	for _, joining := range joinings {
		if !joining.IsCheck() {
			others := slices.DeleteFunc(g.OpenRequests, func(other *schema.Joining) bool { return other.WelcomeKey == joining.WelcomeKey })
			g.OpenRequests = schema.LimitJoinings(append(others, joining))
		}
	}
}

// keepOpenRequests precedes the move to a version of round. An addition ends only the requests that were stored before it.
func (v *Versions) keepOpenRequests(conversation *schema.Conversation, round uint64) {
	g := conversation.Group
	isWriting := slices.ContainsFunc(v.outbox.ListEntries(conversation, schema.RouteRequest), (*schema.OutboxEntry).IsAttempted)
	addOpenRequests(g, slices.DeleteFunc(g.ListJoinings(), func(joining *schema.Joining) bool {
		return g.State == nil && (joining.HasWelcome() && joining.Round <= round ||
			!isWriting && max(joining.RequestRound, g.RequestStoredRound)+v.Network.CountRoundsCeil(schema.MaxGroupLag) < round)
	}))
}

// ReadOpenRequests follows the closure of the group for a removal. previous is the record before that.
func (v *Versions) ReadOpenRequests(conversation *schema.Conversation, previous *schema.Group) {
	g := conversation.Group
	g.LastVersionRound = previous.VersionRound
	addOpenRequests(previous, previous.ListJoinings())
	g.SetJoinings(slices.DeleteFunc(previous.OpenRequests, func(joining *schema.Joining) bool {
		return joining.RequestRound < v.Clock.GetFirstLiveRound(previous.VersionRound) // It expired while the roster had this member.
	}))
	v.ResumeMembership(conversation)
	for _, joining := range g.ListJoinings() {
		v.readers.ProbeAnswers(conversation, joining, g.LastVersionRound, max(v.Clock.IndexRound, v.Clock.BroadcastRound))
	}
}

// ResumeMembership makes a removed member pending once it has the welcome of a later addition.
func (v *Versions) ResumeMembership(conversation *schema.Conversation) {
	g := conversation.Group
	if conversation.State != schema.ConversationRemoved {
		return
	}
	joinings := slices.DeleteFunc(g.ListJoinings(), func(joining *schema.Joining) bool {
		return joining.IsCheck() || joining.HasWelcome() && (joining.SkipsVersions || joining.Round <= g.LastVersionRound)
	})
	if slices.ContainsFunc(joinings, (*schema.Joining).HasWelcome) {
		joinings = slices.DeleteFunc(joinings, func(joining *schema.Joining) bool { return !joining.HasWelcome() })
		conversation.State, g.SettingKeySuffix = schema.ConversationPending, schema.EncodeUint64(joinings[0].Round)
		grouphistory.EraseHistory(v.Environment, conversation)
	}
	g.SetJoinings(joinings)
	v.conversations.SaveConversation(conversation)
	v.readers.UpdateReaders(conversation)
}
