package client

import (
	"testing"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// storeAsRelease1 removes the group's guard and its members' proofs.
func (m *member) storeAsRelease1(id string) {
	testutil.PanicOnError(m.updateConversation(id, func(conversation *conversationRecord) error {
		g := conversation.Group
		snapshot := testutil.RequireValue(hushpb.Unmarshal[hushpb.GroupSnapshot](g.state.EncodeSnapshot()))
		snapshot.Guard, snapshot.Key[0] = nil, ^snapshot.Key[0]
		m.versions.setGroupState(conversation, testutil.RequireValue(group.ParseSnapshot(hushpb.Marshal(snapshot))), m.clock.getCurrentRound())
		g.HasSentProof = false
		for _, entry := range g.state.Roster {
			m.authors.updateAuthor(conversation, entry.MemberKey, func(author *authorRecord) { author.NeedsProof, author.ProvenKeys = false, nil })
		}
		return nil
	}))
}

func TestGroupOfRelease1IsGuardedOnlyAfterEveryMemberHasUpgraded(t *testing.T) {
	s := newSimulation(t)
	admin, early, late := s.addMember("Admin"), s.addMember("Early"), s.addMember("Late")
	id := s.createGroup(admin, early, late)
	for _, m := range []*member{admin, early, late} {
		m.storeAsRelease1(id)
	}
	late.isOffline = true
	version := admin.getGroup(id).state.Version
	s.runRounds(40)
	expectEqual(t, "version while a member has sent no proof", admin.getGroup(id).state.Version, version)

	testutil.PanicOnError(admin.updateConversation(id, func(conversation *conversationRecord) error {
		admin.intents.addIntent(conversation, intent{Kind: intentSetAnnouncementOnly, IsAnnouncementOnly: true})
		return nil
	}))
	s.runRounds(40)
	expectEqual(t, "version after a change", admin.getGroup(id).state.Version, version+1)
	expectEqual(t, "IsGuarded after that change", admin.getGroup(id).state.IsGuarded(), false)

	late.isOffline = false
	s.runRounds(40)
	for _, m := range []*member{admin, early, late} {
		expectEqual(t, "IsGuarded after every proof", m.getGroup(id).state.IsGuarded(), true)
	}
}
