package client

import (
	"testing"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// forkWithRemoval has the servers lose the first admin's change. The second admin then removes Target, which only Follower reads.
func forkWithRemoval(t *testing.T, adminCount int, change func(id string, first, second *member) error) (s *simulation, id string) {
	s, id = newGroupWithAdmins(t, adminCount, "First", "Second", "Follower", "Target")
	first, second, backupRound := s.members[0], s.members[1], s.round
	testutil.PanicOnError(change(id, first, second))
	s.runOnly(first)
	s.restoreServers(backupRound)
	testutil.PanicOnError(second.RemoveGroupMember(id, s.members[3].GetProfile().Member))
	s.runOnly(second, s.members[2])
	return s, id
}

func TestMergeSendsNoLaterPostToAMemberWhoseRemovalFails(t *testing.T) {
	s, id := forkWithRemoval(t, 2, func(id string, first, second *member) error {
		return first.SetGroupAdmin(id, second.GetProfile().Member, false)
	})
	first, second, follower, target := s.members[0], s.members[1], s.members[2], s.members[3]
	posts := map[*member]Message{second: second.sendText(id, "by the admin"), follower: follower.sendText(id, "by the follower")}
	s.runUntilIdle()
	s.runOnly(first)
	s.runOnly(first, second, follower)
	for author, post := range posts {
		expectEqual(t, "state", author.getState(post), MessageHeld)
	}
	s.runOnly(s.members...)
	s.expectTexts(target, id)
}

func TestMergeRepeatsNoRemovalOfARemovedAdmin(t *testing.T) {
	for _, adminCount := range []int{2, 3} {
		s, id := forkWithRemoval(t, adminCount, func(id string, first, second *member) error {
			return first.RemoveGroupMember(id, second.GetProfile().Member)
		})
		first, follower := s.members[0], s.members[2]
		s.runOnly(first, follower)
		s.expectRoster(id, map[int]string{2: "First* Follower Target", 3: "First* Follower* Target"}[adminCount], first, follower)
	}
}

func TestLinkAdoptsAVersionThatLacksARemoval(t *testing.T) {
	s, id := forkWithRemoval(t, 2, func(id string, first, _ *member) error { return first.SetAnnouncementOnly(id, false) })
	first, follower := s.members[0], s.members[2]
	s.runOnly(first, follower)
	s.requestToJoin(id, first, follower)
	s.runOnly(first, follower)
	expectEqual(t, "the keys are equal", follower.getGroup(id).State.Key == first.getGroup(id).State.Key, true)
}

// The second admin refuses the check while it is on its own branch, and the refusal is stored after the merge.
func TestLateRefusalAfterAMergeLeavesNoNotice(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "First", "Second")
	first, second := s.members[0], s.members[1]
	first.getGroup(id).IsCheckDue = true
	s.runOnly(first, second)
	destination := schema.Route{
		Kind: schema.RouteWelcome, Key: first.getGroup(id).Joining.WelcomeKey, BucketValue: first.env.Profile.BucketValue,
	}
	second.sendText(id, "on the merged version")
	s.runUntilIdle()
	testutil.PanicOnError(second.updateConversation(id, func(conversation *schema.Conversation) error {
		second.groupannounce.Welcomer.SendRefusal(conversation, first.env.Profile.MemberKey, destination,
			hushpb.GroupRefusal_GROUP_REFUSAL_DIVERGED)
		return nil
	}))
	s.runUntilIdle()
	s.expectRoster(id, "First* Second*", first)
}

func TestRestoredAdminReplaysThePrevailingBranch(t *testing.T) {
	for _, variant := range []string{"before the merge", "after the merge", "restored twice"} {
		t.Run(variant, func(t *testing.T) {
			var backup []backupItem
			s, id := forkWithRemoval(t, 2, func(id string, first, second *member) error {
				backup = first.takeBackup()
				return first.SetGroupAdmin(id, second.GetProfile().Member, false)
			})
			first, second, follower, target := s.members[0], s.members[1], s.members[2], s.members[3]
			s.runOnly(target)
			s.runOnly(first, target)
			target.sendText(id, "before the restore")
			s.runOnly(first, target)
			switch variant {
			case "after the merge":
				s.runOnly(s.members...)
			case "restored twice":
				first = s.replaceProfile(first, backup)
			}
			restored := s.replaceProfile(first, backup)
			s.runOnly(restored, target)
			expectEqual(t, "roster", restored.describeRoster(id), target.describeRoster(id))
			s.runOnly(restored, second, follower, target)
			restored.sendText(id, "after the restore")
			s.runOnly(restored, second, follower, target)
			s.expectRoster(id, "First* Follower Second Target", restored, second, follower, target)
			for _, m := range []*member{restored, target} {
				s.expectTexts(m, id, "before the restore", "after the restore")
			}
		})
	}
}

func TestRestoredMemberSkipsADiscardedRemoval(t *testing.T) {
	for _, isRemoverAdmin := range []bool{false, true} {
		s, id := forkWithRemoval(t, 2, func(id string, first, second *member) error {
			return first.SetGroupAdmin(id, second.GetProfile().Member, isRemoverAdmin)
		})
		first, target := s.members[0], s.members[3]
		backup := target.takeBackup()
		s.runOnly(first)
		s.runOnly(s.members...)
		restored := s.replaceProfile(target, backup)
		s.runOnly(first, restored)
		first.sendText(id, "after the restore")
		s.runOnly(first, restored)
		expectEqual(t, "state", restored.findConversation(id).State, target.findConversation(id).State)
		expectEqual(t, "the post is missing", len(restored.listTexts(id)) == 0, isRemoverAdmin)
	}
}
