package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

// erasePendingGroup is DeleteConversation of the earlier releases, which erases the author key of open requests.
func (m *member) erasePendingGroup(groupID string) {
	testutil.PanicOnError(m.updateConversation(groupID, func(conversation *conversationRecord) error {
		m.contacts.eraseConversation(conversation)
		return nil
	}))
}

func TestMemberWhoDeletedAPendingGroupLeavesIt(t *testing.T) {
	for _, variant := range []string{"deleted first", "accepted first", "promoted", "restored"} {
		t.Run(variant, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 1, "Admin")
			admin, requester := s.members[0], s.addMember("Requester")
			backup := requester.takeBackup()
			s.requestToJoin(id, admin, requester)
			if variant == "accepted first" || variant == "promoted" {
				requester.isOffline = true
				s.acceptRequests(admin)
			}
			if variant == "promoted" {
				testutil.PanicOnError(admin.SetGroupAdmin(id, requester.GetProfile().Member, true))
			}
			admin.sendText(id, "before the deletion")
			s.runUntilIdle()
			testutil.PanicOnError(requester.DeleteConversation(id))
			s.restartMember(requester)
			s.runOnly(admin, requester)
			s.skipDaysWithExpiry(2)
			if variant == "restored" {
				requester = s.replaceProfile(requester, backup)
			}
			s.acceptRequests(admin)
			s.runOnly(admin, requester)
			expectEqual(t, "roster", admin.describeRoster(id), "Admin*")
			expectEqual(t, "conversation count", len(testutil.RequireValue(requester.ListConversations())), 0)
			expectEqual(t, "the requester has the group's keys", hasMembership(requester.conversations.byID[parseIdentifier(id)]), false)
		})
	}
}

func TestNewRequestRevertsTheDeletionOfAPendingGroup(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin")
	admin, requester := s.members[0], s.addMember("Requester")
	s.requestToJoin(id, admin, requester)
	testutil.PanicOnError(requester.DeleteConversation(id))
	requester.isOffline = true
	s.acceptRequests(admin)
	admin.sendText(id, "after the addition")
	s.requestToJoin(id, admin, requester)
	s.runOnly(admin, requester)
	s.expectRoster(id, "Admin* Requester", admin, requester)
	s.expectTexts(requester, id, "after the addition")
}

func TestDeletedPendingGroupWithoutAnOpenRequestIsErased(t *testing.T) {
	for _, isSent := range []bool{false, true} {
		s, id := newGroupWithAdmins(t, 1, "Admin")
		admin, requester := s.members[0], s.addMember("Requester")
		requester.isOffline = !isSent
		s.requestToJoin(id, admin, requester)
		testutil.PanicOnError(requester.DeleteConversation(id))
		testutil.PanicOnError(admin.LeaveGroup(id)) // It refuses the request.
		s.runOnly(admin, requester)
		expectEqual(t, "notice", requester.hasNoticeKind(NoticeRequestReturned), false)
		s.skipDaysWithExpiry(2)
		expectEqual(t, "stored conversation count", len(requester.conversations.byID), 0)
	}
}

func TestWithdrawnRequestKeepsNoRetiredAuthorKey(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "First", "Second")
	first, second, requester := s.members[0], s.members[1], s.addMember("Requester")
	s.requestToJoin(id, first, requester)
	s.acceptWithoutSnapshot(id, first)
	testutil.PanicOnError(second.RemoveGroupMember(id, requester.GetProfile().Member))
	s.runUntilIdle()
	testutil.PanicOnError(requester.DeleteConversation(id))
	s.joinGroup(id, second, requester)
	expectEqual(t, "state", requester.findConversation(id).State, ConversationReturned)
	s.joinGroup(id, second, requester)
	expectEqual(t, "state after another request", requester.findConversation(id).State, ConversationActive)
}
