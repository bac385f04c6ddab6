package client

import (
	"cmp"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

func TestRemovedMemberKeepsTheKeyOfAnOpenRequest(t *testing.T) {
	for _, variant := range []string{"repetition", "accepted first", "refusal", "restored"} {
		t.Run(variant, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 1, "First", "Later", "Removed")
			first, later, removed, backupRound := s.members[0], s.members[1], s.members[2], s.round
			backup := removed.takeBackup()
			testutil.PanicOnError(first.SetGroupAdmin(id, later.GetProfile().Member, true))
			s.runOnly(first, later)
			testutil.PanicOnError(first.RemoveGroupMember(id, removed.GetProfile().Member))
			s.runOnly(first, later)
			link := testutil.RequireValue(later.CreateLink(LinkOptions{GroupID: id}))
			if variant == "refusal" {
				s.deleteRetainedChanges(id)
			}
			s.restoreServers(backupRound)
			s.runOnly(removed)
			removed.getGroup(id).MayBeStale = true
			testutil.RequireValue(removed.JoinGroup(link.Code, "", ""))
			s.runOnly(removed)
			s.runOnly(first, later)
			expectEqual(t, "requests", later.countRequests(), 1)
			if variant != "accepted first" {
				removed.getGroup(id).IsCheckDue = true
				s.runOnly(first, later, removed)
				expectEqual(t, "state before the acceptance", removed.findConversation(id).State, ConversationRemoved)
				s.restartMember(removed)
			}
			first.sendText(id, "before the acceptance")
			s.acceptRequests(later)
			later.sendText(id, "after the acceptance")
			s.runOnly(first, later, removed)
			if variant == "restored" {
				removed = s.replaceProfile(removed, backup)
				s.runOnly(first, later, removed)
			}
			s.expectTexts(removed, id, "after the acceptance")
			s.expectRoster(id, "First* Later* Removed", first, later, removed)
		})
	}
}

func TestMemberWhoReadADiscardedRemovalStays(t *testing.T) {
	s, id := forkWithRemoval(t, 2, func(id string, first, second *member) error {
		return first.SetGroupAdmin(id, second.GetProfile().Member, false)
	})
	first, target := s.members[0], s.members[3]
	backup, name := target.takeBackup(), target.findConversation(id).DisplayName
	s.runOnly(target)
	expectEqual(t, "state", target.findConversation(id).State, ConversationRemoved)
	s.restartMember(target)
	first.sendText(id, "before the merge")
	s.runOnly(s.members...)
	expectEqual(t, "state after the merge", target.findConversation(id).State, ConversationActive)
	expectEqual(t, "name", target.findConversation(id).DisplayName, name)
	expectEqual(t, "notice", target.hasNoticeKind(NoticeRemoved), false)
	target.sendText(id, "after the merge")
	s.runOnly(s.members...)
	s.runOnly(first, s.replaceProfile(target, backup))
	for _, m := range s.members {
		expectEqual(t, "roster of "+m.env.Profile.Name, m.describeRoster(id), "First* Follower Second Target")
		s.expectTexts(m, id, "before the merge", "after the merge")
	}
}

func TestBackupFromBeforeTheJoinRecoversAReadmission(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "First", "Second")
	first, second, target := s.members[0], s.members[1], s.addMember("Target")
	backup := target.takeBackup()
	s.joinGroup(id, first, target)
	first.sendText(id, "before the removal")
	s.runUntilIdle()
	backupRound := s.round
	testutil.PanicOnError(first.SetGroupAdmin(id, second.GetProfile().Member, false))
	s.runOnly(first)
	s.restoreServers(backupRound)
	testutil.PanicOnError(second.RemoveGroupMember(id, target.GetProfile().Member))
	s.runOnly(second, target)
	s.runOnly(first, target)
	restored := s.replaceProfile(target, backup)
	s.restartMember(restored)
	first.sendText(id, "after the restore")
	s.runOnly(first, restored)
	s.expectTexts(restored, id, "before the removal", "after the restore")
}

func TestValidRemovalOnADiscardedBranchHolds(t *testing.T) {
	for _, variant := range []string{
		"remover stays", "remover leaves", "demoted later", "later demotion lost", "promoted again", "open request",
	} {
		t.Run(variant, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 2, "First", "Second", "Target")
			first, second, target, backupRound := s.members[0], s.members[1], s.members[2], s.round
			setRole := func(isAdmin bool) {
				testutil.PanicOnError(first.SetGroupAdmin(id, second.GetProfile().Member, isAdmin))
				s.runOnly(first)
			}
			if variant == "promoted again" {
				setRole(false)
			}
			setRole(true)
			s.restoreServers(backupRound)
			if variant == "open request" {
				s.runOnly(target)
				target.getGroup(id).MayBeStale = true
				s.requestToJoin(id, first, target)
				testutil.PanicOnError(second.SetAnnouncementOnly(id, false))
				s.runOnly(second, target)
			}
			testutil.PanicOnError(second.RemoveGroupMember(id, target.GetProfile().Member))
			s.runOnly(second)
			switch variant {
			case "remover leaves":
				testutil.PanicOnError(second.LeaveGroup(id))
				s.runOnly(second)
			case "demoted later", "promoted again":
				setRole(false)
			case "later demotion lost":
				backupRound = s.round
				setRole(false)
				s.restoreServers(backupRound)
			}
			s.runOnly(first)
			s.runOnly(target)
			first.sendText(id, "after the removal")
			s.runOnly(first, target)
			expectEqual(t, "state", target.findConversation(id).State, ConversationRemoved)
			rosters := map[string]string{"remover stays": "First* Second*", "remover leaves": "First*", "open request": "First* Second*"}
			expectEqual(t, "roster", first.describeRoster(id), cmp.Or(rosters[variant], "First* Second"))
			s.expectTexts(target, id)
			s.skipTime(31 * 24 * time.Hour)
			s.runOnly(target)
			expectEqual(t, "count of stored versions and changes", len(target.env.DB.ListKeys(schema.TableGroupHistory.BuildKey())), 0)
		})
	}
}

func TestRosterDropsAMemberWhoGaveUpAfterADiscardedRemoval(t *testing.T) {
	for _, variant := range []string{"deleted", "new request", "successor", "admin"} {
		t.Run(variant, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 2, "First", "Second", "Follower", "Target")
			first, second, follower, target, backupRound := s.members[0], s.members[1], s.members[2], s.members[3], s.round
			testutil.PanicOnError(first.SetGroupAdmin(id, second.GetProfile().Member, false))
			if promoted := map[string]*member{"successor": follower, "admin": target}[variant]; promoted != nil {
				testutil.PanicOnError(first.SetGroupAdmin(id, promoted.GetProfile().Member, true))
			}
			s.runOnly(first, follower)
			if variant == "successor" {
				testutil.PanicOnError(first.LeaveGroup(id))
				s.runOnly(first, follower)
			}
			s.restoreServers(backupRound)
			testutil.PanicOnError(second.RemoveGroupMember(id, target.GetProfile().Member))
			s.runOnly(second, target)
			switch variant {
			case "admin":
				s.runOnly(first, follower)
				testutil.PanicOnError(target.DeleteConversation(id))
			case "deleted":
				testutil.PanicOnError(target.DeleteConversation(id))
			case "new request":
				s.requestToJoin(id, first, target)
			}
			s.runOnly(target)
			s.runOnly(first, follower)
			s.runOnly(target)
			expectEqual(t, "the roster has the target", follower.getGroup(id).HasMember(target.env.Profile.MemberKey), variant == "successor")
			conversation, _ := target.FindConversation(id)
			expectEqual(t, "the target is active", conversation.State == ConversationActive, variant == "successor")
		})
	}
}

func TestLaterPromotionDoesNotEndAReadmission(t *testing.T) {
	for _, variant := range []string{"follower", "target", "restored target"} {
		t.Run(variant, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 2, "First", "Second", "Follower", "Target")
			first, second, follower, target, backupRound := s.members[0], s.members[1], s.members[2], s.members[3], s.round
			backup := target.takeBackup()
			testutil.PanicOnError(first.SetGroupAdmin(id, second.GetProfile().Member, false))
			s.runOnly(first, follower)
			s.restoreServers(backupRound)
			testutil.PanicOnError(second.RemoveGroupMember(id, target.GetProfile().Member))
			s.runOnly(second, target)
			s.runOnly(first, target)
			promoted := target
			if variant == "follower" {
				promoted = follower
			}
			testutil.PanicOnError(first.SetGroupAdmin(id, promoted.GetProfile().Member, true))
			s.runOnly(first, target)
			s.runOnly(first, follower, target)
			if variant == "restored target" {
				target = s.replaceProfile(target, backup)
			}
			s.runOnly(first, follower, target)
			for _, m := range []*member{first, follower, target} {
				expectEqual(t, "member count of "+m.env.Profile.Name, m.findConversation(id).MemberCount, 4)
			}
		})
	}
}
