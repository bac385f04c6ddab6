package client

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

// erasePendingGroup is DeleteConversation of the earlier releases, which erases the author key of open requests.
func (m *member) erasePendingGroup(groupID string) {
	testutil.PanicOnError(m.updateConversation(groupID, func(conversation *schema.Conversation) error {
		m.contacts.Sync.EraseConversation(conversation)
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
			expectEqual(t, "the requester has the group's keys", len(requester.env.DB.ListKeys(schema.TableGroupHistory.BuildKey())) > 0, false)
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
		expectEqual(t, "stored conversation count", len(requester.conversations.Table.ByID), 0)
	}
}

func TestRequestAfterAnUnreadRemovalAndAWithdrawalIsAccepted(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "First", "Second")
	first, second, requester := s.members[0], s.members[1], s.addMember("Requester")
	s.requestToJoin(id, first, requester)
	s.acceptWithoutSnapshot(id, first)
	testutil.PanicOnError(second.RemoveGroupMember(id, requester.GetProfile().Member))
	s.runUntilIdle()
	testutil.PanicOnError(requester.DeleteConversation(id))
	s.joinGroup(id, second, requester)
	expectEqual(t, "state", requester.findConversation(id).State, ConversationActive)
	s.runOnly(s.members...)
	s.expectOneGroup(id, "First* Requester Second*", s.members...)
}

func TestAdminSeesAWithdrawal(t *testing.T) {
	for _, variant := range []string{"listed", "unread", "single use", "revoked link", "accepted offline", "lost"} {
		t.Run(variant, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 1, "Admin")
			admin, requester := s.members[0], s.addMember("Requester")
			link := testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id, IsSingleUse: variant == "single use"}))
			s.runUntilIdle()
			request := testutil.RequireValue(requester.JoinGroup(link.Code, "", "threat"))
			admin.isOffline = variant == "unread"
			if s.runUntilIdle(); variant == "revoked link" {
				testutil.PanicOnError(admin.RevokeLink(link.ID))
			}
			backupRound := s.round
			testutil.PanicOnError(requester.WithdrawGroupRequest(request.ID))
			s.runOnly(requester)
			switch variant {
			case "accepted offline":
				testutil.RequireValue(admin.AcceptRequest(s.getOnlyRequest(admin).ID, ""))
			case "lost":
				s.restoreServers(backupRound)
				s.runOnly(requester)
			}
			s.restartMember(admin)
			s.runOnly(admin)
			expectEqual(t, "request count", admin.countRequests(), 0)
			s.expectDismissed(admin, "threat")
			expectEqual(t, "version", admin.getGroup(id).State.Version, 0)
			if variant == "accepted offline" {
				s.expectHistory(admin, id, "Requester request_withdrawn", "change_failed Requester")
				expectEqual(t, "outcome", admin.describeOutcome(id, ChangeAdd), "failed withdrawn")
			} else {
				s.expectHistory(admin, id, "Requester request_withdrawn")
			}
			s.runOnly(admin, requester)
			testutil.RequireValue(requester.JoinGroup(testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id})).Code, "", ""))
			s.acceptRequests(admin)
			s.expectOneGroup(id, "Admin* Requester", admin, requester)
		})
	}
}

var withdrawalSeedCount = flag.Uint("withdrawal-seeds", 20, "number of schedules in TestRosterListsNoMemberWithoutAKey")

// Each order of requests, deletions, departures and answers ends with a roster that lists the requester exactly if it is active.
func TestRosterListsNoMemberWithoutAKey(t *testing.T) {
	seeds := []uint64{77, 286, 401, 802, 1295, 1433, 1485} // These have repeated requests through one link.
	for seed := range uint64(*withdrawalSeedCount) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		s, id := newGroupWithAdmins(t, 2, "First", "Second")
		admins, requester, random := s.members[:2:2], s.addMember("Requester"), rand.New(rand.NewPCG(seed, 0))
		var links, schedule []string
		for _, admin := range admins {
			links = append(links, testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id})).Code)
		}
		acceptRequests := func(admin *member) {
			for _, request := range testutil.RequireValue(admin.ListRequests()) {
				testutil.RequireValue(admin.AcceptRequest(request.ID, ""))
			}
		}
		for range 24 { // An action that the state rules out returns an error.
			index := random.IntN(2)
			admin, action := admins[index], []string{"join", "join", "delete", "leave", "accept", "accept", "remove", "run"}[random.IntN(8)]
			actor := map[bool]*member{false: admin, true: requester}[action == "join" || action == "delete" || action == "leave" || action == "run"]
			switch action {
			case "join":
				_, _ = requester.JoinGroup(links[index], "", "")
			case "delete":
				_ = requester.DeleteConversation(id)
			case "leave":
				_ = requester.LeaveGroup(id)
			case "accept":
				acceptRequests(admin)
			case "remove":
				_ = admin.RemoveGroupMember(id, requester.GetProfile().Member)
			}
			if schedule = append(schedule, fmt.Sprint(action, index)); random.IntN(4) > 0 {
				schedule = append(schedule, "online")
				s.runOnly(actor)
			}
		}
		for range 2 {
			s.runOnly(s.members...)
			acceptRequests(admins[0])
			acceptRequests(admins[1])
		}
		s.runOnly(s.members...)
		conversation, _ := requester.FindConversation(id)
		isListed := admins[0].getGroup(id).HasMember(requester.env.Profile.MemberKey)
		if isActive := conversation.State == ConversationActive; isListed != isActive ||
			isActive && requester.getGroup(id).State.Key != admins[0].getGroup(id).State.Key {
			t.Errorf("after %v of seed %d, isListed is %t and the state is %q", schedule, seed, isListed, conversation.State)
		}
	}
}

func TestDepartureCannotBeReplayedAfterAReturn(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Replayer", "Leaver")
	admin, replayer, leaver := s.members[0], s.members[1], s.members[2]
	seed := leaver.getGroup(id).AuthorSeed
	testutil.PanicOnError(leaver.LeaveGroup(id))
	departure := schema.NewSentEnvelope(
		leaver.outbox.ListEntries(leaver.conversations.Table.ByID[schema.ParseID(id)], schema.RouteChange)[0]).JoinFragments()
	s.runUntilIdle()
	s.joinGroup(id, admin, leaver)
	expectEqual(t, "the author seed is the same", leaver.getGroup(id).AuthorSeed == seed, true)
	// As after 32 days.
	testutil.PanicOnError(admin.env.DB.Run(func() error { admin.env.DB.DeletePrefix(schema.TableReceived.BuildKey()); return nil }))
	testutil.PanicOnError(replayer.updateConversation(id, func(conversation *schema.Conversation) error {
		replayer.outbox.EnqueueEnvelope(conversation, schema.Route{
			Kind: schema.RouteAnnouncement, Key: conversation.Group.State.Key,
		}, departure, nil)
		return nil
	}))
	s.runUntilIdle()
	s.expectOneGroup(id, "Admin* Leaver Replayer", s.members...)
}

func TestAuthorSeedIsErased60DaysAfterItsLastUse(t *testing.T) {
	for _, isPending := range []bool{false, true} {
		s, id := newGroupWithAdmins(t, 1, "Admin")
		admin, m := s.members[0], s.addMember("Member")
		if s.requestToJoin(id, admin, m); isPending {
			testutil.PanicOnError(m.DeleteConversation(id))
		} else {
			s.acceptRequests(admin)
			testutil.PanicOnError(m.LeaveGroup(id))
		}
		s.runUntilIdle()
		hasSeed := func() bool {
			conversation := m.conversations.Table.ByID[schema.ParseID(id)]
			return conversation != nil && conversation.Group.AuthorSeed != [32]byte{}
		}
		for range 3 {
			s.skipDaysWithExpiry(19)
		}
		expectEqual(t, "hasSeed after 57 days", hasSeed(), true)
		s.skipDaysWithExpiry(5)
		expectEqual(t, "hasSeed after 62 days", hasSeed(), false)
	}
}

func TestRestoreSendsALoggedWithdrawal(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin")
	admin, requester := s.members[0], s.addMember("Requester")
	backup := requester.takeBackup()
	s.requestToJoin(id, admin, requester)
	testutil.PanicOnError(requester.WithdrawGroupRequest(id))
	testutil.PanicOnError(requester.env.DB.Run(func() error {
		requester.outbox.RemoveEntries(requester.outbox.ListEntries(requester.conversations.Table.ByID[schema.ParseID(id)],
			schema.RouteWelcome)...)
		return nil
	}))
	s.runUntilIdle()
	expectEqual(t, "request count before the restore", admin.countRequests(), 1)
	s.runOnly(admin, s.replaceProfile(requester, backup))
	expectEqual(t, "request count", admin.countRequests(), 0)
}

// The admin accepts the first request before any withdrawal is written.
func TestSecondDeletionKeepsTheKeyOfAnAcceptedRequest(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin")
	admin, requester := s.members[0], s.addMember("Requester")
	link := testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id})).Code
	testutil.RequireValue(requester.JoinGroup(link, "", ""))
	s.runUntilIdle()
	requester.isOffline = true
	testutil.PanicOnError(requester.DeleteConversation(id))
	testutil.RequireValue(requester.JoinGroup(link, "", ""))
	testutil.PanicOnError(requester.DeleteConversation(id))
	s.acceptRequests(admin)
	expectEqual(t, "member count after the acceptance", admin.findConversation(id).MemberCount, 2)
	s.runOnly(admin, requester)
	s.expectRoster(id, "Admin*", admin)
}
