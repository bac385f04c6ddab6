package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestDepartureOfTheLastMemberOfABranchEndsTheNotice(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "Admin", "Leaver", "Reader")
	admin, leaver, reader, backupRound := s.members[0], s.members[1], s.members[2], s.round
	testutil.PanicOnError(leaver.SetGroupAdmin(id, reader.GetProfile().Member, true))
	s.runOnly(leaver)
	s.restoreServers(backupRound)
	testutil.PanicOnError(admin.SetGroupAdmin(id, reader.GetProfile().Member, true))
	s.runOnly(admin)
	testutil.PanicOnError(leaver.LeaveGroup(id))
	s.runOnly(admin, leaver)
	s.runOnly(admin, leaver, reader)
	texts := s.exchangeTexts(id, "text ", 1, admin, reader)
	s.expectRoster(id, "Admin* Reader*", admin, reader)
	for _, m := range []*member{admin, reader} {
		s.expectTexts(m, id, texts...)
	}
}

func TestForkNoticeOutlastsThePostsOfOneBranch(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		s, id := newGroupWithAdmins(t, 2, "First", "Second", "Follower")
		first, second, follower, backupRound := s.members[0], s.members[1], s.members[2], s.round
		testutil.PanicOnError(first.SetGroupAdmin(id, second.GetProfile().Member, false))
		s.runOnly(first)
		if s.restoreServers(backupRound); isRemoved {
			testutil.PanicOnError(second.RemoveGroupMember(id, first.GetProfile().Member))
		} else {
			testutil.PanicOnError(second.SetGroupAdmin(id, first.GetProfile().Member, false))
		}
		s.runOnly(second, follower)
		s.runOnly(s.members...)
		s.exchangeTexts(id, "text ", 1, second, follower)
		expectEqual(t, "notice", follower.hasNoticeKind(NoticeGroupDiverged), true)
	}
}

// A leaver must not withdraw the fork claim of a branch that has other members.
func TestBranchesMergeAfterTheAuthorOfTheLostChangeHasLeft(t *testing.T) {
	s, id := newGroupWithAdmins(t, 3, "Admin", "Leaver", "Reader")
	admin, leaver, reader, backupRound := s.members[0], s.members[1], s.members[2], s.round
	testutil.PanicOnError(leaver.SetAnnouncementOnly(id, true))
	s.runOnly(leaver, reader)
	s.restoreServers(backupRound)
	testutil.PanicOnError(admin.SetAnnouncementOnly(id, true))
	s.runOnly(admin)
	s.runOnly(leaver, reader)
	testutil.PanicOnError(leaver.LeaveGroup(id))
	s.runOnly(leaver, reader)
	s.runOnly(admin, reader)
	s.expectRoster(id, "Admin* Reader*", admin, reader)
	expectEqual(t, "the keys are equal", admin.getGroup(id).state.Key == reader.getGroup(id).state.Key, true)
}

func TestMemberWhoChangesBranchesThroughALinkEndsNoWarning(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "First", "Second", "Follower")
	first, second, follower, backupRound := s.members[0], s.members[1], s.members[2], s.round
	testutil.PanicOnError(first.SetAnnouncementOnly(id, false))
	s.runOnly(first)
	s.restoreServers(backupRound)
	testutil.PanicOnError(second.RemoveGroupMember(id, first.GetProfile().Member))
	s.runOnly(second, follower)
	s.runOnly(s.members...)
	s.requestToJoin(id, first, follower)
	s.runOnly(s.members...)
	expectEqual(t, "the keys are equal", follower.getGroup(id).state.Key == first.getGroup(id).state.Key, true)
	expectEqual(t, "notice", first.hasNoticeKind(NoticeGroupDiverged), true)
}

func TestGapOfADepartedAuthorIncludesItsLostPost(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Author")
	admin, author, backupRound := s.members[0], s.members[1], s.round
	testutil.PanicOnError(admin.SetAnnouncementOnly(id, false))
	s.runOnly(admin)
	s.restoreServers(backupRound)
	post := author.sendText(id, "lost, and written again on the superseded version")
	s.runOnly(author)
	s.restoreServers(backupRound)
	s.runOnly(author)
	testutil.PanicOnError(author.LeaveGroup(id))
	s.runOnly(author)
	s.runOnly(admin)
	gaps, round := testutil.RequireValue(admin.ListGaps(id)), testutil.RequireValue(author.GetMessage(post.ID)).Round
	expectEqual(t, "gap count", len(gaps), 1)
	expectEqual(t, "the gap starts after the post", gaps[0].Start.After(s.network.CloseTime(round)), false)
}
