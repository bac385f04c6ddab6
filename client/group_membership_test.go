package client

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

// requestToJoin sends requester's request through a new link of admin.
func (s *simulation) requestToJoin(groupID string, admin, requester *member) {
	testutil.RequireValue(requester.JoinGroup(testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: groupID})).Code, "", ""))
	s.runUntilIdle()
}

// acceptWithoutSnapshot takes admin offline between its change and the snapshot.
func (s *simulation) acceptWithoutSnapshot(groupID string, admin *member) {
	testutil.RequireValue(admin.AcceptRequest(s.getOnlyRequest(admin).ID, ""))
	s.runUntil(func() bool {
		return admin.outbox.HasEntry(admin.conversations.Table.ByID[schema.ParseID(groupID)], schema.RouteSnapshot)
	})
	admin.isOffline = true
	s.runUntilIdle()
}

func TestNewMemberShowsAPostUnderThePreviousKey(t *testing.T) {
	for _, size := range []int{1, 4000} {
		for restartDelay := range 8 {
			s, id := newGroupWithAdmins(t, 1, "Admin", "Author")
			admin, author, added := s.members[0], s.members[1], s.addMember("Added")
			author.sendText(id, "before")
			s.runUntilIdle()
			author.isOffline = true
			s.joinGroup(id, admin, added)
			post := author.sendText(id, strings.Repeat("x", size))
			author.isOffline = false
			s.runRounds(restartDelay)
			s.restartMember(author)
			s.runUntil(func() bool { return author.getState(post) == MessageDelivered })
			author.isOffline = true
			s.runUntilIdle()
			s.expectTexts(added, id, post.Text)
			s.expectTexts(admin, id, "before", post.Text)
		}
	}
}

func TestSecondAdminSkipsNoPostOfANewMember(t *testing.T) {
	for _, variant := range []string{"unread request", "stored request", "queued approval", "later request"} {
		t.Run(variant, func(t *testing.T) {
			for range 8 { // The requester reads its channels in random order.
				s, id := newGroupWithAdmins(t, 2, "First", "Second")
				first, second, requester := s.members[0], s.members[1], s.addMember("Requester")
				s.requestToJoin(id, first, requester)
				if second.isOffline = variant == "unread request"; variant != "later request" {
					s.requestToJoin(id, second, requester)
				}
				if requester.isOffline, second.isOffline = true, true; variant == "queued approval" {
					testutil.RequireValue(second.AcceptRequest(s.getOnlyRequest(second).ID, ""))
				}
				s.acceptRequests(first)
				first.sendText(id, "between")
				s.runUntilIdle()
				s.joinGroup(id, first, s.addMember("Other"))
				if variant == "later request" {
					testutil.RequireValue(requester.JoinGroup(testutil.RequireValue(second.CreateLink(LinkOptions{GroupID: id})).Code, "", ""))
					requester.isOffline, requester.isIndexRefused = false, true
					s.runRounds(5)
					requester.isOffline, requester.isIndexRefused = true, false
				}
				second.isOffline = false
				s.acceptRequests(second)
				requester.isOffline = false
				s.runUntilIdle()
				s.expectTexts(requester, id, "between")
				expectEqual(t, "gaps", requester.formatGaps(id), "")
			}
		})
	}
}

// An admin who joined after the requester's addition lacks that version.
func TestWelcomeToALaterVersionMarksAGap(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "First", "Second")
	first, second, requester, later := s.members[0], s.members[1], s.addMember("Requester"), s.addMember("Later")
	s.requestToJoin(id, first, requester)
	s.acceptWithoutSnapshot(id, first)
	s.joinGroup(id, second, later)
	testutil.PanicOnError(second.SetGroupAdmin(id, later.GetProfile().Member, true))
	s.runUntilIdle()
	s.requestToJoin(id, later, requester)
	expectEqual(t, "state", requester.findConversation(id).State, ConversationActive)
	expectEqual(t, "gaps", requester.formatGaps(id), "late_welcome")
}

func TestEarlierRequestCannotExpelItsMember(t *testing.T) {
	for _, variant := range []string{"unread request", "stored request", "queued approval"} {
		t.Run(variant, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 2, "First", "Second")
			first, second, requester := s.members[0], s.members[1], s.addMember("Requester")
			first.isOffline = variant == "unread request"
			s.requestToJoin(id, first, requester)
			if first.isOffline = true; variant == "queued approval" {
				testutil.RequireValue(first.AcceptRequest(s.getOnlyRequest(first).ID, ""))
			}
			requester.erasePendingGroup(id)
			s.joinGroup(id, second, requester)
			first.isOffline = false
			s.acceptRequests(first)
			first.sendText(id, "post")
			s.runUntilIdle()
			s.expectTexts(requester, id, "post")
		})
	}
}

func TestApprovalOfAnErasedKeyReturnsTheLaterRequest(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "First", "Second")
	first, second, requester := s.members[0], s.members[1], s.addMember("Requester")
	s.requestToJoin(id, first, requester)
	requester.erasePendingGroup(id)
	s.requestToJoin(id, second, requester)
	s.acceptRequests(first)
	expectEqual(t, "state", requester.findConversation(id).State, ConversationReturned)
	s.joinGroup(id, second, requester)
	expectEqual(t, "state after another request", requester.findConversation(id).State, ConversationActive)
}

func TestFailedDepartureKeepsUnreadPosts(t *testing.T) {
	for name, leave := range map[string]func(*Client, string) error{"leave": (*Client).LeaveGroup, "delete": (*Client).DeleteConversation} {
		t.Run(name, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 1, "Admin", "Promoted", "Author")
			admin, promoted, author := s.members[0], s.members[1], s.members[2]
			promoted.isOffline = true
			if name == "delete" {
				testutil.PanicOnError(promoted.LeaveGroup(id))
			}
			testutil.PanicOnError(leave(promoted.Client, id))
			author.sendText(id, "unread")
			testutil.PanicOnError(admin.SetGroupAdmin(id, promoted.GetProfile().Member, true))
			s.runUntilIdle()
			testutil.PanicOnError(admin.LeaveGroup(id))
			s.runUntilIdle()
			promoted.isOffline = false
			s.runUntilIdle()
			expectEqual(t, "outcome", promoted.describeOutcome(id, ChangeLeave), "failed only_admin")
			s.expectTexts(promoted, id, "unread")
		})
	}
}

func TestLateSnapshotLosesNoPost(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Author")
	admin, author, added := s.members[0], s.members[1], s.addMember("Added")
	s.requestToJoin(id, admin, added)
	s.acceptWithoutSnapshot(id, admin)
	post := author.sendText(id, "from the author")
	s.runUntilIdle()
	admin.outbox.ListEntries(admin.conversations.Table.ByID[schema.ParseID(id)],
		schema.RouteSnapshot)[0].Fragments[0].RetryRound = math.MaxUint64
	admin.sendText(id, "from the admin")
	admin.isOffline = false
	s.runRounds(10)
	s.skipTime(72 * time.Hour)
	s.restartMember(admin)
	s.runUntilIdle()
	s.expectTexts(added, id, "from the author", "from the admin")
	expectEqual(t, "sender name", testutil.RequireValue(added.GetMessage(post.ID)).SenderName, "Author")
}

func TestRemovalAppliesToEveryEarlierChannel(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Author", "Removed", "Absent")
	admin, author, removed, absent := s.members[0], s.members[1], s.members[2], s.members[3]
	author.isOffline, removed.isOffline, absent.isOffline = true, true, true
	for _, isAdmin := range []bool{true, false} {
		testutil.PanicOnError(admin.SetGroupAdmin(id, author.GetProfile().Member, isAdmin))
		s.runUntilIdle()
	}
	testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
	s.runUntilIdle()
	refused := removed.sendText(id, "from the removed member")
	author.sendText(id, "after the removal")
	author.isOffline, removed.isOffline = false, false
	s.runUntilIdle()
	absent.isOffline = false
	s.runUntilIdle()
	expectEqual(t, "state", removed.getState(refused), MessageFailed)
	s.expectTexts(removed, id, refused.Text)
	for _, m := range []*member{admin, author, absent} {
		s.expectTexts(m, id, "after the removal")
	}
}

func TestStoredRequestOfRelease1CanBeAccepted(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin")
	admin, requester := s.members[0], s.addMember("Requester")
	s.claimMemberKey(requester, s.addMember("Claimed")) // Its MACs are invalid, as if they were absent.
	admin.isOffline = true
	s.requestToJoin(id, admin, requester)
	admin.env.Profile.FirstProofRound, admin.isOffline = s.round+1, false
	s.runRounds(40)
	testutil.RequireValue(admin.AcceptRequest(s.getOnlyRequest(admin).ID, ""))
	s.runRounds(40)
	members := testutil.RequireValue(admin.ListGroupMembers(id))
	expectEqual(t, "member count and IsUnauthenticated", fmt.Sprint(len(members), members[len(members)-1].IsUnauthenticated), "2 true")
}

func TestSecondWelcomeCannotOvertakeTheFirst(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "First", "Second")
	first, second, requester := s.members[0], s.members[1], s.addMember("Requester")
	s.requestToJoin(id, first, requester)
	s.requestToJoin(id, second, requester)
	s.acceptWithoutSnapshot(id, first)
	second.sendText(id, "between")
	s.acceptRequests(second)
	first.isOffline = false
	s.runUntilIdle()
	s.expectTexts(requester, id, "between")
}
