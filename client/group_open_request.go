package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/franking"
)

// A member can ask through a link before it learns of its removal, and the link's owner can accept that request afterwards.

type openRequestRecord struct {
	// OpenRequests holds the unanswered requests through links that this member made with an earlier version.
	// They are read only after a removal.
	OpenRequests []*joiningRecord `cbor:",omitempty"`
	// LastVersionRound created the last version of the previous membership, or is 0. EndRound is when this member last closed the group.
	LastVersionRound, EndRound uint64 `cbor:",omitzero"`
	// SettingKeySuffix distinguishes this membership from the earlier ones with its author key.
	SettingKeySuffix []byte `cbor:",omitempty"`
}

func generateMembershipSuffix() []byte {
	suffix := generateIdentifier()
	return suffix[:]
}

// newMembership returns the record for a request after previous, which may be nil. Any earlier request may still be accepted.
func newMembership(previous *groupRecord) *groupRecord {
	g := new(groupRecord)
	if previous == nil || previous.AuthorSeed == [32]byte{} {
		g.AuthorSeed, _ = franking.GenerateKey()
		return g
	}
	g.AuthorSeed, g.LastVersionRound, g.SettingKeySuffix = previous.AuthorSeed, previous.LastVersionRound, generateMembershipSuffix()
	g.setJoinings(previous.listJoinings())
	return g
}

func (j *joiningRecord) hasWelcome() bool { return j.SnapshotKey != channel.Key{} }

// addOpenRequests ignores the version checks among joinings.
func (g *groupRecord) addOpenRequests(joinings []*joiningRecord) {
	for _, joining := range joinings {
		if !joining.isCheck() {
			others := slices.DeleteFunc(g.OpenRequests, func(other *joiningRecord) bool { return other.WelcomeKey == joining.WelcomeKey })
			g.OpenRequests = limitJoinings(append(others, joining))
		}
	}
}

// readOpenRequests follows the closure of the group for a removal. previous is the record before that.
func (v *groupVersions) readOpenRequests(conversation *conversationRecord, previous *groupRecord) {
	g := conversation.Group
	g.LastVersionRound = previous.VersionRound
	previous.addOpenRequests(previous.listJoinings())
	g.setJoinings(slices.DeleteFunc(previous.OpenRequests, func(joining *joiningRecord) bool {
		return joining.RequestRound < v.clock.getFirstLiveRound(previous.VersionRound) // It expired while the roster had this member.
	}))
	v.resumeMembership(conversation)
	for _, joining := range g.listJoinings() {
		r := v.readers.findReader(conversation.ID, joining.getWatch().key)
		v.readers.probeChannel(r, g.LastVersionRound, max(v.clock.IndexRound, v.clock.BroadcastRound))
	}
}

// resumeMembership makes a removed member pending once it has the welcome of a later addition.
func (v *groupVersions) resumeMembership(conversation *conversationRecord) {
	g := conversation.Group
	if conversation.State != ConversationRemoved {
		return
	}
	joinings := slices.DeleteFunc(g.listJoinings(), func(joining *joiningRecord) bool {
		return joining.isCheck() || joining.hasWelcome() && (joining.SkipsVersions || joining.Round <= g.LastVersionRound)
	})
	if slices.ContainsFunc(joinings, (*joiningRecord).hasWelcome) {
		joinings = slices.DeleteFunc(joinings, func(joining *joiningRecord) bool { return !joining.hasWelcome() })
		conversation.State, g.SettingKeySuffix = ConversationPending, encodeUint64(joinings[0].Round)
		v.eraseHistory(conversation)
	}
	g.setJoinings(joinings)
	v.conversations.saveConversation(conversation)
	v.readers.updateReaders(conversation)
}
