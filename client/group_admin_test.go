package client

import (
	"testing"

	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func (s *simulation) addAdmin(groupID string, inviter *member, name string) *member {
	added := s.addMember(name)
	s.joinGroup(groupID, inviter, added)
	testutil.PanicOnError(inviter.SetGroupAdmin(groupID, added.GetProfile().Member, true))
	s.runUntilIdle()
	return added
}

func TestLaterAdminKnowsOfARemoval(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Founder", "Removed", "Leaver")
	founder, removed, leaver := s.members[0], s.members[1], s.members[2]
	testutil.PanicOnError(founder.RemoveGroupMember(id, removed.GetProfile().Member))
	testutil.PanicOnError(leaver.LeaveGroup(id))
	later := s.addAdmin(id, s.addAdmin(id, founder, "Second"), "Third")
	s.restartMember(later)
	expectRequest := func(requester *member, wasRemoved bool) {
		t.Helper()
		s.requestToJoin(id, later, requester)
		expectEqual(t, "WasRemoved of "+requester.env.Profile.Name, s.getOnlyRequest(later).WasRemoved, wasRemoved)
		s.acceptRequests(later)
	}
	expectRequest(leaver, false)
	expectRequest(removed, true)
	testutil.PanicOnError(removed.LeaveGroup(id))
	s.runUntilIdle()
	expectRequest(removed, false)
}

func TestLaterRenameOfAGroupWins(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Reader")
	for _, name := range []string{"Monday", "Tuesday"} {
		testutil.PanicOnError(s.members[0].RenameGroup(id, name))
	}
	s.chooseFault = func(*member) fault { return faultFirstOnionDropped }
	s.runRound()
	s.chooseFault = nil
	s.runUntilIdle()
	for _, m := range s.members {
		expectEqual(t, "name", m.findConversation(id).DisplayName, "Tuesday")
	}
}

func TestNewMemberGetsTheRenameThatItsAdminHadNotRead(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "First", "Second")
	first, second, joiner := s.members[0], s.members[1], s.addMember("Joiner")
	s.requestToJoin(id, first, joiner)
	first.isOffline = true
	s.startGarbageFlood(8*readpolicy.MaxBacklogCount, s.buildPostGarbage(second.findPostReader(id)))
	s.runRound()
	s.listForeignWrites = nil
	testutil.PanicOnError(second.RenameGroup(id, "Friday"))
	s.runUntilIdle()
	first.isOffline = false
	testutil.RequireValue(first.AcceptRequest(s.getOnlyRequest(first).ID, ""))
	s.runUntilIdle()
	for _, m := range s.members {
		expectEqual(t, "group name of "+m.env.Profile.Name, m.findConversation(id).DisplayName, "Friday")
	}
}

func TestSuspendedAdminCannotQueueAChange(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Member")
	admin, other := s.members[0], s.members[1].GetProfile().Member
	s.requestToJoin(id, admin, s.addMember("Joiner"))
	admin.env.Profile.IsSuspended = true
	for _, err := range []error{
		admin.RemoveGroupMember(id, other), admin.SetGroupAdmin(id, other, true), admin.SetAnnouncementOnly(id, true),
		admin.RenameGroup(id, "Other"),
		getError(admin.AcceptRequest(s.getOnlyRequest(admin).ID, "")),
	} {
		expectError(t, err, ErrSuspended)
	}
}

func TestJoinRemovesTheNoticesOfEarlierAttempts(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "First", "Second", "Member")
	first, second, m := s.members[0], s.members[1], s.members[2]
	testutil.PanicOnError(first.RemoveGroupMember(id, m.GetProfile().Member))
	s.runUntilIdle()
	s.requestToJoin(id, first, m)
	s.requestToJoin(id, second, m)
	testutil.PanicOnError(first.SetGroupAdmin(id, second.GetProfile().Member, false))
	s.runUntilIdle()
	expectEqual(t, "both notices", m.hasNoticeKind(NoticeRemoved) && m.hasNoticeKind(NoticeRequestReturned), true)
	s.acceptRequests(first)
	expectEqual(t, "notices", m.formatNotices(), "")
}

func TestRefusalsLeaveSpaceInTheOutbox(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin")
	admin, requester := s.members[0], s.addMember("Requester")
	testutil.PanicOnError(admin.updateConversation(id, func(conversation *schema.Conversation) error {
		for range MaxOutboxSize {
			admin.groupannounce.Welcomer.SendRefusal(conversation, requester.env.Profile.MemberKey, schema.Route{Kind: schema.RouteWelcome},
				hushpb.GroupRefusal_GROUP_REFUSAL_UNABLE)
		}
		return nil
	}))
	expectError(t, getError(admin.Send(id, "post")), nil)
}

func TestRestoredAdminWelcomesTheMemberThatItHadAdded(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Member")
	admin, joiner := s.members[0], s.addMember("Joiner")
	s.requestToJoin(id, admin, joiner)
	backup := admin.takeBackup()
	testutil.RequireValue(admin.AcceptRequest(s.getOnlyRequest(admin).ID, ""))
	s.runUntil(func() bool { return admin.getGroup(id).HasMember(joiner.env.Profile.MemberKey) })
	admin.isOffline = true
	s.restoreItems(backup)
	s.runUntilIdle()
	expectEqual(t, "state", joiner.findConversation(id).State, ConversationActive)
}

func TestRestoredAdminWelcomesForARequestAfterItsBackup(t *testing.T) {
	for _, isSingleUse := range []bool{false, true} {
		for _, unconfirmedRoundCount := range []int{0, 50} {
			s, id := newGroupWithAdmins(t, 1, "Admin")
			admin, joiner, declined := s.members[0], s.addMember("Joiner"), s.addMember("Declined")
			backup := admin.takeBackup()
			s.requestToJoin(id, admin, declined)
			testutil.PanicOnError(admin.DeclineRequest(s.getOnlyRequest(admin).ID))
			testutil.RequireValue(joiner.JoinGroup(testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id, IsSingleUse: isSingleUse})).Code,
				"", ""))
			s.runUntilIdle()
			s.acceptWithoutSnapshot(id, admin)
			restored := s.restoreItems(backup)
			s.runRounds(unconfirmedRoundCount)
			testutil.PanicOnError(restored.ConfirmRestore())
			s.runUntilIdle()
			expectEqual(t, "state of the added member", joiner.findConversation(id).State, ConversationActive)
			expectEqual(t, "state of the declined member", declined.findConversation(id).State, ConversationPending)
			expectEqual(t, "request count", restored.countRequests(), 0)
		}
	}
}

// The requester has erased the key of its first request.
func TestApprovalOfAnOlderRequestKeepsTheNewerOne(t *testing.T) {
	for offset := range 6 {
		s, id := newGroupWithAdmins(t, 1, "Admin")
		admin, requester := s.members[0], s.addMember("Requester")
		link := testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id}))
		s.requestToJoin(id, admin, requester)
		testutil.RequireValue(admin.AcceptRequest(s.getOnlyRequest(admin).ID, ""))
		requester.erasePendingGroup(id)
		s.runRounds(offset)
		testutil.RequireValue(requester.JoinGroup(link.Code, "", ""))
		s.acceptRequests(admin)
		expectEqual(t, "state", requester.findConversation(id).State, ConversationActive)
	}
}

func TestSuspensionFailsTheUnwrittenChanges(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Member")
	admin, other := s.members[0], s.members[1]
	testutil.PanicOnError(admin.RenameGroup(id, "Other"))
	testutil.PanicOnError(admin.RemoveGroupMember(id, other.GetProfile().Member))
	admin.setSessionState(session.StateSuspended)
	admin.setSessionState(session.StateOnline)
	s.runOnly(admin, other)
	for _, kind := range []GroupChangeKind{ChangeRename, ChangeRemove} {
		expectEqual(t, "outcome", admin.describeOutcome(id, kind), "failed suspended")
	}
	s.expectRoster(id, "Admin* Member", admin, other)
	expectEqual(t, "name", other.findConversation(id).DisplayName, "Tenants")
}

func TestRemovalCancelsAQueuedAddition(t *testing.T) {
	for delayRoundCount := range 12 {
		s, id := newGroupWithAdmins(t, 1, "Admin", "Reader")
		admin, reader, requester := s.members[0], s.members[1], s.addMember("Requester")
		s.requestToJoin(id, admin, requester)
		testutil.RequireValue(admin.AcceptRequest(s.getOnlyRequest(admin).ID, ""))
		s.runRounds(delayRoundCount)
		testutil.RequireNoError(t, admin.RemoveGroupMember(id, requester.GetProfile().Member))
		admin.sendText(id, "after the removal")
		s.runOnly(s.members...)
		s.expectRoster(id, "Admin* Reader", admin, reader)
		s.expectTexts(reader, id, "after the removal")
		s.joinGroup(id, admin, requester)
		expectEqual(t, "state after another request", requester.findConversation(id).State, ConversationActive)
		s.expectTexts(requester, id)
	}
}
