package client

import (
	"slices"
	"testing"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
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

func TestRequestForMissedPostsGetsEachPostOfAMembershipOnce(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Requester")
	admin, requester := s.members[0], s.members[1]
	testutil.PanicOnError(admin.RemoveGroupMember(id, requester.GetProfile().Member))
	admin.sendText(id, "between the memberships")
	s.runUntilIdle()
	s.joinGroup(id, admin, requester)
	admin.sendText(id, "in the membership")
	s.runUntilIdle()
	var writeCounts []int
	for range 2 {
		previousCount := admin.operationCount[onion.OperationWrite]
		testutil.PanicOnError(requester.updateConversation(id, func(conversation *conversationRecord) error {
			requester.composer.sendPayload(conversation, &hushpb.Payload{Control: &hushpb.Payload_MissedPosts{MissedPosts: &hushpb.MissedPosts{LastRound: 1 << 63}}})
			return nil
		}))
		s.runUntilIdle()
		writeCounts = append(writeCounts, admin.operationCount[onion.OperationWrite]-previousCount)
	}
	s.expectTexts(requester, id, "in the membership")
	expectEqual(t, "index of the first request without a copy", slices.Index(writeCounts, 0), 1)
}

func TestChangeDuringCopiesKeepsThePostsDelivered(t *testing.T) {
	for _, isAddition := range []bool{false, true} {
		s, id := newGroupWithAdmins(t, 2, "First", "Second", "Author")
		first, second, author, requester := s.members[0], s.members[1], s.members[2], s.addMember("Requester")
		s.requestToJoin(id, first, requester)
		s.acceptWithoutSnapshot(id, first)
		var posts []Message
		for range 20 {
			posts = append(posts, author.sendText(id, "post"))
		}
		s.requestToJoin(id, second, s.addMember("Other"))
		testutil.PanicOnError(second.SetAnnouncementOnly(id, false))
		s.runOnly(second, requester)
		s.requestToJoin(id, second, requester)
		author.isOffline, author.slotCount = false, 1
		s.runUntil(func() bool { return len(author.outbox.entries) >= len(posts) })
		if isAddition {
			s.acceptRequests(second)
			expectEqual(t, "the requester's text count", len(requester.listTexts(id)), len(posts))
		} else {
			testutil.PanicOnError(second.SetAnnouncementOnly(id, true))
			s.runUntilIdle()
		}
		for _, post := range posts {
			expectEqual(t, "state", author.getState(post), MessageDelivered)
		}
	}
}

// requestSkippedPost has Requester ask for Author's post while Author is offline.
func requestSkippedPost(t *testing.T) (*simulation, Message) {
	s, id := newGroupWithAdmins(t, 2, "First", "Second", "Author")
	first, second, author, requester := s.members[0], s.members[1], s.members[2], s.addMember("Requester")
	s.requestToJoin(id, first, requester)
	s.acceptWithoutSnapshot(id, first)
	post := author.sendText(id, "skipped")
	s.runUntilIdle()
	testutil.PanicOnError(second.SetAnnouncementOnly(id, false))
	s.runOnly(second, requester)
	s.requestToJoin(id, second, requester)
	s.expectTexts(requester, id)
	return s, post
}

func TestLostCopyOfASkippedPostIsWrittenAgain(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
		for onlineRoundCount := 4; onlineRoundCount < 16; onlineRoundCount++ {
			s, post := requestSkippedPost(t)
			author, requester, backupRound := s.members[2], s.members[3], s.round
			author.isOffline, requester.isOffline = false, true
			s.runRounds(onlineRoundCount)
			s.restartMember(author)
			loseRecords(s, backupRound)
			s.runOnly(author, requester)
			s.expectTexts(requester, post.ConversationID, post.Text)
		}
	})
}

func TestSkippedPostIsCopiedAfterARestriction(t *testing.T) {
	for offset := -8; offset < 8; offset++ {
		s, post := requestSkippedPost(t)
		id, second, author, requester := post.ConversationID, s.members[1], s.members[2], s.members[3]
		s.runWithOffset(offset, func() { testutil.PanicOnError(second.SetAnnouncementOnly(id, true)) }, func() { author.isOffline = false })
		testutil.PanicOnError(second.SetAnnouncementOnly(id, false))
		s.runOnly(second, author, requester)
		s.expectTexts(requester, id, post.Text)
	}
}
