package client

import (
	"testing"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// storeAsRelease1 removes the group's guard and its members' proofs.
func (m *member) storeAsRelease1(id string) {
	testutil.PanicOnError(m.updateConversation(id, func(conversation *schema.Conversation) error {
		g := conversation.Group
		snapshot := testutil.RequireValue(hushpb.Unmarshal[hushpb.GroupSnapshot](g.State.EncodeSnapshot()))
		snapshot.Guard, snapshot.Key[0] = nil, ^snapshot.Key[0]
		m.groupintents.Versions.SetGroupState(conversation, testutil.RequireValue(group.ParseSnapshot(hushpb.Marshal(snapshot))),
			m.env.Clock.GetCurrentRound())
		g.HasSentProof = false
		for _, entry := range g.State.Roster {
			m.conversations.Authors.UpdateAuthor(conversation, entry.MemberKey, func(author *schema.Author) {
				author.NeedsProof, author.ProvenKeys = false, nil
			})
		}
		return nil
	}))
}

func TestAdminGuardsAStoredGroupOfRelease1(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Early", "Late")
	for _, m := range s.members {
		m.storeAsRelease1(id)
	}
	s.runOnly(s.members[:2]...)
	s.members[1].sendText(id, "guarded")
	s.runOnly(s.members...)
	for _, m := range s.members {
		expectEqual(t, "IsGuarded", m.getGroup(id).State.IsGuarded(), true)
		s.expectTexts(m, id, "guarded")
	}
}

func TestRequesterOnRelease1ExchangesPostsAfterItsUpgrade(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin")
	admin, requester := s.members[0], s.addMember("Requester")
	link := testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id}))
	requester.env.Profile.MemberSeed[0] ^= 1 // The request's MAC is invalid, as if it were absent.
	testutil.RequireValue(requester.JoinGroup(link.Code, "", ""))
	requester.env.Profile.MemberSeed[0] ^= 1
	s.runOnly(requester)

	admin.storeAsRelease1(id)
	admin.env.Profile.FirstProofRound = s.round + 1
	s.runOnly(admin)
	expectEqual(t, "IsGuarded before the acceptance", admin.getGroup(id).State.IsGuarded(), true)
	testutil.RequireValue(admin.AcceptRequest(s.getOnlyRequest(admin).ID, ""))
	s.runOnly(admin)
	isUnauthenticated := func() bool { return testutil.RequireValue(admin.ListGroupMembers(id))[1].IsUnauthenticated }
	expectEqual(t, "IsUnauthenticated before the requester's upgrade", isUnauthenticated(), true)
	admin.sendText(id, "from the admin")
	s.runOnly(admin)

	requester.env.Profile.FirstProofRound = s.round + 1
	s.runOnly(admin, requester)
	requester.sendText(id, "from the requester")
	s.runOnly(admin, requester)
	expectEqual(t, "IsUnauthenticated after the requester's upgrade", isUnauthenticated(), false)
	for _, m := range s.members {
		s.expectTexts(m, id, "from the admin", "from the requester")
	}
}
