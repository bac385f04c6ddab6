package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestAdminWhoReadADiscardedRemovalIsReadmitted(t *testing.T) {
	for _, isChatDeleted := range []bool{false, true} {
		s, id := forkWithRemoval(t, 4, func(id string, first, second *member) error {
			return first.SetGroupAdmin(id, second.GetProfile().Member, false)
		})
		first, second, follower, target := s.members[0], s.members[1], s.members[2], s.members[3]
		s.runOnly(target)
		expectEqual(t, "state before the merge", target.findConversation(id).State, ConversationRemoved)
		s.runOnly(first, second, follower)
		testutil.PanicOnError(follower.LeaveGroup(id))
		s.runOnly(first, second, follower)
		s.restartMember(first)
		if isChatDeleted {
			testutil.PanicOnError(target.DeleteConversation(id))
			s.runOnly(s.members...)
			s.expectRoster(id, "First* Second", first, second)
			continue
		}
		s.runOnly(s.members...)
		expectEqual(t, "state after the merge", target.findConversation(id).State, ConversationActive)
		testutil.PanicOnError(first.LeaveGroup(id))
		s.runOnly(s.members...)
		s.expectRoster(id, "Second Target*", second, target)
	}
}

func TestMemberWhoReadADiscardedRemovalReturnsWithoutAnAdmin(t *testing.T) {
	for _, returnsEarly := range []bool{true, false} {
		s, id := newGroupWithAdmins(t, 2, "First", "Second", "Follower", "Target")
		first, second, follower, target, backupRound := s.members[0], s.members[1], s.members[2], s.members[3], s.round
		testutil.PanicOnError(first.SetGroupAdmin(id, second.GetProfile().Member, false))
		testutil.PanicOnError(first.SetGroupAdmin(id, follower.GetProfile().Member, true))
		s.runOnly(first, follower)
		s.restoreServers(backupRound)
		testutil.PanicOnError(second.RemoveGroupMember(id, target.GetProfile().Member))
		s.runOnly(second, target)
		expectEqual(t, "state before the merge", target.findConversation(id).State, ConversationRemoved)
		s.runOnly(follower)
		if returnsEarly {
			s.runOnly(s.members...)
			expectEqual(t, "state after the merge", target.findConversation(id).State, ConversationActive)
		}
		testutil.PanicOnError(follower.SetGroupAdmin(id, first.GetProfile().Member, false))
		s.runOnly(follower)
		expectEqual(t, "the roster has the target", follower.getGroup(id).HasMember(target.env.Profile.MemberKey), true)
		s.runOnly(s.members...)
		follower.sendText(id, "after the demotion")
		s.runOnly(s.members...)
		expectEqual(t, "the target's text count", len(target.listTexts(id)), 1)
	}
}

func TestValidRemovalOfAnAdminOnADiscardedBranchHolds(t *testing.T) {
	for _, variant := range []string{"remover stays", "remover leaves", "demoted later"} {
		t.Run(variant, func(t *testing.T) {
			s, id := forkWithRemoval(t, 4, func(id string, first, _ *member) error { return first.SetAnnouncementOnly(id, false) })
			first, second, target := s.members[0], s.members[1], s.members[3]
			switch variant {
			case "remover leaves":
				testutil.PanicOnError(second.LeaveGroup(id))
				s.runOnly(second)
			case "demoted later":
				testutil.PanicOnError(first.SetGroupAdmin(id, second.GetProfile().Member, false))
			}
			s.runOnly(first)
			s.runOnly(target)
			first.sendText(id, "after the removal")
			s.runOnly(first, target)
			expectEqual(t, "state", target.findConversation(id).State, ConversationRemoved)
			expectEqual(t, "the roster has the target", first.getGroup(id).HasMember(target.env.Profile.MemberKey), false)
			s.expectTexts(target, id)
		})
	}
}
