package client

import (
	"testing"

	"hushmarket.example/hush/client/internal/database"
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

func TestAdminGuardsAStoredGroupOfRelease1(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Early", "Late")
	for _, m := range s.members {
		m.storeAsRelease1(id)
	}
	s.runOnly(s.members[:2]...)
	s.members[1].sendText(id, "guarded")
	s.runOnly(s.members...)
	for _, m := range s.members {
		expectEqual(t, "IsGuarded", m.getGroup(id).state.IsGuarded(), true)
		s.expectTexts(m, id, "guarded")
	}
}

// listRequesters returns the roster entries that the group's unanswered requests ask for.
func (w *groupWelcomer) listRequesters(conversation *conversationRecord) (requesters []group.Member) {
	for _, request := range database.ListValues[requestRecord](&w.db, tableRequests.buildKey(conversation.ID[:])) {
		requesters = append(requesters, group.Member{MemberKey: w.messages.findMessage(request.MessageID).Author, AuthorKey: request.AuthorKey})
	}
	return requesters
}

func TestRequesterOnRelease1ExchangesPostsAfterItsUpgrade(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin")
	admin, requester := s.members[0], s.addMember("Requester")
	link := testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id}))
	requester.profile.MemberSeed[0] ^= 1 // The request's MAC is invalid, as if it were absent.
	testutil.RequireValue(requester.JoinGroup(link.Code, "", ""))
	requester.profile.MemberSeed[0] ^= 1
	s.runOnly(requester)

	admin.storeAsRelease1(id)
	admin.profile.FirstProofRound = s.round + 1
	s.runOnly(admin)
	expectEqual(t, "IsGuarded before the acceptance", admin.getGroup(id).state.IsGuarded(), true)
	testutil.RequireValue(admin.AcceptRequest(s.getOnlyRequest(admin).ID, ""))
	s.runOnly(admin)
	isUnauthenticated := func() bool { return testutil.RequireValue(admin.ListGroupMembers(id))[1].IsUnauthenticated }
	expectEqual(t, "IsUnauthenticated before the requester's upgrade", isUnauthenticated(), true)
	admin.sendText(id, "from the admin")
	s.runOnly(admin)

	requester.profile.FirstProofRound = s.round + 1
	s.runOnly(admin, requester)
	requester.sendText(id, "from the requester")
	s.runOnly(admin, requester)
	expectEqual(t, "IsUnauthenticated after the requester's upgrade", isUnauthenticated(), false)
	for _, m := range s.members {
		s.expectTexts(m, id, "from the admin", "from the requester")
	}
}
