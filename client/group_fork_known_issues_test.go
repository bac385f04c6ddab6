package client

import (
	"errors"
	"fmt"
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
	var err error
	for _, m := range []*member{admin, reader} {
		expectEqual(t, "roster of "+m.profile.Name, m.describeRoster(id), "Admin* Reader*")
		s.expectTexts(m, id, texts...)
		if mayBeStale, hasNotice := m.findConversation(id).MayBeStale, m.hasNoticeKind(NoticeGroupDiverged); mayBeStale || hasNotice {
			err = errors.Join(err, fmt.Errorf("%s has MayBeStale %t and NoticeGroupDiverged %t, expected neither", m.profile.Name, mayBeStale, hasNotice))
		}
	}
	testutil.ExpectFailure(t, "a fork claim remains after the last member of its branch has left", err)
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
