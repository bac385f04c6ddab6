package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

// The follower adopts only the version that has both removals.
func TestMergeLosesNoPostOfThePrevailingBranch(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
		s, id := newGroupWithAdmins(t, 2, "First", "Second", "Follower", "A", "B")
		first, second, follower, backupRound := s.members[0], s.members[1], s.members[2], s.round
		testutil.PanicOnError(first.RemoveGroupMember(id, s.members[3].GetProfile().Member))
		s.runOnly(first)
		loseRecords(s, backupRound)
		testutil.PanicOnError(second.RemoveGroupMember(id, s.members[4].GetProfile().Member))
		s.runOnly(second, follower)
		first.sendText(id, "on the earlier branch")
		s.runOnly(first)
		s.runOnly(first, second)
		s.runOnly(s.members...)
		s.expectRoster(id, "First* Follower Second*", first, second, follower)
		for _, m := range s.members[:3] {
			s.expectTexts(m, id, "on the earlier branch")
		}
		s.expectReportable(follower, id)
	})
}

func TestSecondAdminsWelcomeLosesNoPost(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "First", "Second")
	first, second, requester, other := s.members[0], s.members[1], s.addMember("Requester"), s.addMember("Other")
	s.requestToJoin(id, first, requester)
	second.sendText(id, "before the addition")
	s.runUntilIdle()
	s.acceptWithoutSnapshot(id, first)
	second.sendText(id, "after the addition")
	s.joinGroup(id, second, other)
	s.requestToJoin(id, second, requester)
	s.expectTexts(requester, id, "after the addition")
	s.expectReportable(requester, id)
	s.expectTexts(other, id)
}

// The first admin stops before its welcome, and the author is offline or restricted by the time of the second admin's.
func TestWelcomeGivesThePostsSinceTheAddition(t *testing.T) {
	for _, isRestricted := range []bool{false, true} {
		s, id := newGroupWithAdmins(t, 2, "First", "Second", "Author")
		first, second, author, requester := s.members[0], s.members[1], s.members[2], s.addMember("Requester")
		author.sendText(id, "before the addition")
		s.requestToJoin(id, first, requester)
		s.acceptWithoutSnapshot(id, first)
		author.sendText(id, "after the addition")
		s.runUntilIdle()
		testutil.PanicOnError(second.SetAnnouncementOnly(id, isRestricted))
		s.runOnly(second, requester)
		s.requestToJoin(id, second, requester)
		s.expectTexts(requester, id, "after the addition")
		expectEqual(t, "gaps", requester.formatGaps(id), "")
		expectEqual(t, "IsAnnouncementOnly", requester.findConversation(id).IsAnnouncementOnly, isRestricted)
	}
}

func TestSecondWelcomeGivesNoPostFromBetweenTwoMemberships(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "First", "Second", "Requester")
	first, second, requester := s.members[0], s.members[1], s.members[2]
	testutil.PanicOnError(first.RemoveGroupMember(id, requester.GetProfile().Member))
	first.sendText(id, "between the memberships")
	s.runUntilIdle()
	s.requestToJoin(id, first, requester)
	s.acceptWithoutSnapshot(id, first)
	second.sendText(id, "in the membership")
	testutil.PanicOnError(second.SetAnnouncementOnly(id, false))
	s.requestToJoin(id, second, requester)
	s.expectTexts(requester, id, "in the membership")
}

func TestSkippedPostIsShownAfterALoss(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
		s, id := newGroupWithAdmins(t, 2, "First", "Second", "Author")
		first, second, author, requester := s.members[0], s.members[1], s.members[2], s.addMember("Requester")
		s.requestToJoin(id, first, requester)
		s.acceptWithoutSnapshot(id, first)
		backupRound := s.round
		author.sendText(id, "skipped")
		s.runUntilIdle()
		testutil.PanicOnError(second.SetAnnouncementOnly(id, false))
		s.runOnly(second, requester)
		loseRecords(s, backupRound)
		s.runOnly(second, requester)
		s.requestToJoin(id, second, requester)
		s.runOnly(author, requester)
		s.expectTexts(requester, id, "skipped")
	})
}
