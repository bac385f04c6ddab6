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
