package client

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestRestoreSendsALoggedDepartureWhilePostsAreQueued(t *testing.T) {
	for _, wordCount := range []int{1, 1000} {
		s, id := newGroupWithAdmins(t, 1, "Admin")
		admin, restored := s.members[0], s.restoreAfterLoggedDeparture(id)
		var posts []Message
		for index := range 200 {
			// Send fails until the group is restored, and once the member has left it.
			if post, err := restored.Send(id, fmt.Sprint(strings.Repeat("post ", wordCount), index)); err == nil {
				posts = append(posts, post)
			}
			s.runRounds(1)
		}
		s.runUntilIdle()
		expectEqual(t, "a post was queued", len(posts) > 0, true)
		expectEqual(t, "state", restored.findConversation(id).State, ConversationLeft)
		expectEqual(t, "roster", admin.describeRoster(id), "Admin*")
		for _, post := range posts {
			if state := restored.getState(post); state != MessageHeld {
				expectEqual(t, "the state is final", state.IsFinal(), true)
				expectEqual(t, fmt.Sprintf("a post in state %s is shown", state), slices.Contains(admin.listTexts(id), post.Text),
					state == MessageDelivered)
			}
		}
	}
}

func TestRestoreSendsADepartureThatWaitedForAPost(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Leaver")
	admin, leaver := s.members[0], s.members[1]
	leaver.sendText(id, "unsent")
	testutil.PanicOnError(leaver.LeaveGroup(id))
	restored := s.restoreItems(leaver.takeBackup())
	s.runOnly(admin, restored)
	expectEqual(t, "roster", admin.describeRoster(id), "Admin*")
	expectEqual(t, "the keys are erased", restored.getGroup(id).State == nil, true)
}

func TestRestoredDepartureOfTheOnlyAdminFails(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Other")
	admin, other, restored := s.members[0], s.members[1], s.restoreAfterLoggedDeparture(id)
	testutil.PanicOnError(admin.SetGroupAdmin(id, restored.GetProfile().Member, true))
	s.runOnly(admin)
	testutil.PanicOnError(admin.LeaveGroup(id))
	s.runOnly(admin, other)
	s.runOnly(other, restored)
	expectEqual(t, "state", restored.findConversation(id).State, ConversationActive)
	expectEqual(t, "notice", restored.hasNoticeKind(NoticeChangeFailed), true)
	restored.sendText(id, "queued before a restart")
	s.restartMember(restored)
	s.runOnly(other, restored)
	s.expectTexts(other, id, "queued before a restart")
}

func TestBackupFromAMembershipRecoversItsLoggedEnd(t *testing.T) {
	for _, isChatDeleted := range []bool{false, true} {
		s, id := newGroupWithAdmins(t, 1, "Admin")
		admin := s.members[0]
		admin.takeBackup()
		s.runUntilIdle()
		backup := admin.takeBackup()
		testutil.PanicOnError(admin.LeaveGroup(id))
		s.runUntilIdle()
		expectEqual(t, "state before the restore", admin.findConversation(id).State, ConversationLeft)
		expected := ConversationLeft
		if isChatDeleted {
			testutil.PanicOnError(admin.DeleteConversation(id))
			expected = ""
		}
		expectEqual(t, "state", findModelConversation(s.replaceProfile(admin, backup), id).State, expected)
	}
}

func TestBackupFromAMembershipSendsItsLoggedDeparture(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Leaver")
	admin, leaver := s.members[0], s.members[1]
	backup := leaver.takeBackup()
	admin.sendText(id, "before the departure")
	s.runUntilIdle()
	testutil.PanicOnError(leaver.LeaveGroup(id))
	for _, entry := range leaver.outbox.Entries { // Only the log's entry is stored before the profile is lost.
		entry.Fragments[0].RetryRound = s.round + 100
	}
	s.runRounds(10)
	restored := s.restoreItems(backup)
	s.runOnly(admin, restored)
	expectEqual(t, "state", restored.findConversation(id).State, ConversationLeft)
	expectEqual(t, "roster", admin.describeRoster(id), "Admin*")
	s.expectTexts(restored, id, "before the departure")
}

func TestRestoredAdminSendsNoPostAfterItsLoggedEnd(t *testing.T) {
	for _, departureDay := range []int{0, 17} {
		t.Run(fmt.Sprint("day ", departureDay), func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 1, "Admin", "Removed")
			admin, removed := s.members[0], s.members[1]
			backup := admin.takeBackup()
			testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
			for day := 0; day < 34; day += 17 {
				if s.runOnly(admin); day == departureDay {
					testutil.PanicOnError(admin.LeaveGroup(id))
					s.runUntilIdle()
				}
				s.deleteRetainedChanges(id)
				s.skipDaysWithExpiry(17)
			}
			restored := s.restoreItems(backup)
			post := restored.sendText(id, "before the log is read")
			s.runOnly(restored, removed)
			s.expectTexts(removed, id)
			expectEqual(t, "state", restored.findConversation(id).State, ConversationLeft)
			expectEqual(t, "state of the post", restored.getState(post), MessageFailed)
		})
	}
}
