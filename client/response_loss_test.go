package client

import (
	"slices"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestLostResponseOfAFormerMemberCountsForNobody(t *testing.T) {
	t.Parallel()
	for name, isRemovalLost := range map[string]bool{"removal after the loss": false, "removal within the loss": true} {
		t.Run(name, func(t *testing.T) {
			runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
				s, alice, bob, carol, poll := newPollGroup(t)
				bob.castVote(poll, 1)
				s.runUntilIdle()
				backupRound := s.round
				bob.castVote(poll, 2)
				bob.sendReaction(poll, "🔥")
				s.runOnly(alice, bob)
				s.expectTotals(poll, "Yes=0 No=1 🔥=1", alice)
				if !isRemovalLost {
					loseRecords(s, backupRound)
				}
				testutil.PanicOnError(alice.RemoveGroupMember(poll.ConversationID, bob.GetProfile().Member))
				if s.runOnly(alice); isRemovalLost {
					loseRecords(s, backupRound)
					s.runOnly(alice)
				}
				s.runOnly(s.members...)
				s.expectTotals(poll, "Yes=1 No=0", alice, carol)
				expectEqual(t, "the witness can report the reaction", slices.ContainsFunc(testutil.RequireValue(alice.ListResponses(poll.ID)),
					func(response Response) bool { return response.Emoji == "🔥" && response.IsReplaced }), true)
				responses := testutil.RequireValue(alice.ListResponses(poll.ID))
				expectEqual(t, "the option of the first listed response", responses[0].Option, 1)
			})
		})
	}
}

// The loss is of another shard, so the absent member reads the vote, after its author's removal.
func TestResponseOfALostRoundThatItsMailboxKeptCountsForNobody(t *testing.T) {
	t.Parallel()
	s, alice, bob, carol, poll := newPollGroup(t)
	backupRound := s.round
	bob.castVote(poll, 2)
	s.runOnly(alice, bob)
	s.acceptLoss(backupRound, 0)
	testutil.PanicOnError(alice.RemoveGroupMember(poll.ConversationID, bob.GetProfile().Member))
	s.runOnly(alice)
	s.runOnly(alice, carol)
	s.expectTotals(poll, "Yes=0 No=0", alice, carol)
}

func TestLostResponseThatItsAuthorHasRepeatedOutlastsTheRemoval(t *testing.T) {
	t.Parallel()
	runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
		s, alice, bob, carol, poll := newPollGroup(t)
		backupRound := s.round
		bob.castVote(poll, 2)
		s.runOnly(alice, bob)
		loseRecords(s, backupRound)
		s.runOnly(alice, bob)
		testutil.PanicOnError(alice.RemoveGroupMember(poll.ConversationID, bob.GetProfile().Member))
		s.runOnly(s.members...)
		s.expectTotals(poll, "Yes=0 No=1", alice, carol)
	})
}

// Carol reads the vote before the retransmission of the removal, and Dan after it.
func TestResponseAfterALostRemovalCountsForNobody(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 1, "Alice", "Bob", "Carol", "Dan")
	alice, bob, carol, dan := s.members[0], s.members[1], s.members[2], s.members[3]
	poll := alice.createPoll(id)
	s.runUntilIdle()
	backupRound := s.round
	testutil.PanicOnError(alice.RemoveGroupMember(id, bob.GetProfile().Member))
	s.runOnly(alice)
	s.restoreServers(backupRound)
	bob.castVote(poll, 2)
	s.runOnly(bob, carol)
	s.expectTotals(poll, "Yes=0 No=1", carol)
	s.runOnly(alice, carol)
	s.runOnly(s.members...)
	s.expectTotals(poll, "Yes=0 No=0", alice, carol, dan)
}

func TestLostVoteOfARemovedMemberCountsForAllOrForNone(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Voter", "Absent")
	admin, voter, absent := s.members[0], s.members[1], s.members[2]
	poll := admin.createPoll(id)
	s.runUntilIdle()
	backupRound := s.round
	voter.castVote(poll, 1)
	s.runOnly(admin, voter)
	s.restoreServers(backupRound)
	testutil.PanicOnError(admin.RemoveGroupMember(id, voter.GetProfile().Member))
	s.runOnly(admin)
	s.runOnly(admin, voter, absent)
	expectEqual(t, "the absent member's total", absent.getMessage(poll).Poll.Options[0].VoteCount,
		admin.getMessage(poll).Poll.Options[0].VoteCount)
}
