package client

import (
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

// restoreServersBriefly is restoreServers with an outage that is shorter than schema.MinInterruption.
func (s *simulation) restoreServersBriefly(backupRound uint64) {
	s.rollBackServers(backupRound)
	s.skipTime(4 * time.Second)
}

// abortRepeatedly makes abortCount brief interruptions that lose no record.
func (s *simulation) abortRepeatedly(abortCount int) {
	for range abortCount {
		s.skipTime(2 * time.Second)
		s.runRounds(4)
	}
}

// commitEmptyRounds is runFor while every member is offline.
func (s *simulation) commitEmptyRounds(duration time.Duration) {
	members := s.members
	s.members = nil
	s.runFor(duration)
	s.members = members
}

// expectOneVersion brings everyone online, and checks that each member gets a new post of each, and has no warning.
func (s *simulation) expectOneVersion(groupID string) {
	s.t.Helper()
	s.runOnly(s.members...)
	for _, author := range s.members {
		sent := s.sendDelivered(author, groupID, "last post of "+author.env.Profile.Name)
		for _, m := range s.members {
			expectError(s.t, getError(m.GetMessage(sent.ID)), nil)
		}
	}
	s.expectRoster(groupID, s.members[0].describeRoster(groupID), s.members...)
}

// loseChangeBeforeItsAuthorReadsIt leaves only the witnesses with a change of admin, and every member offline.
func (s *simulation) loseChangeBeforeItsAuthorReadsIt(groupID string, admin *member, witnesses ...*member) {
	backupRound, conversation := s.round, admin.conversations.Table.ByID[schema.ParseID(groupID)]
	s.runOnly(admin)
	testutil.PanicOnError(admin.SetGroupDescription(groupID, "lost"))
	s.runUntil(func() bool { return !admin.outbox.HasEntry(conversation, schema.RouteChange) })
	s.runOnly(witnesses...)
	s.restoreServersBriefly(backupRound)
	for _, m := range s.members {
		m.isOffline = true
	}
}

// The admin proposes its change again. The witness's retransmission then has the earlier trailer, so the others must read it.
func TestLateWitnessOfABriefLossDoesNotForkTheGroup(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 1, "Admin", "Witness", "Online", "Absent")
	admin, witness, online := s.members[0], s.members[1], s.members[2]
	s.loseChangeBeforeItsAuthorReadsIt(id, admin, witness)
	s.runOnly(admin, online)
	s.abortRepeatedly(10)
	s.runOnly(admin, witness, online)
	s.abortRepeatedly(10)
	s.expectOneVersion(id)
}

// The witness reads the head before the second restore and the last fragment after it. The third restore erases the head's copy.
func TestChangeThatIsAssembledAcrossALossIsRetransmitted(t *testing.T) {
	t.Parallel()
	for writeRoundCount := range 6 {
		for keptRoundCount := range 4 {
			t.Run(fmt.Sprint(writeRoundCount, keptRoundCount), func(t *testing.T) {
				s, id := newGroupWithAdmins(t, 1, "Admin", "First", "Second")
				admin, first, second := s.members[0], s.members[1], s.members[2]
				s.loseChangeBeforeItsAuthorReadsIt(id, admin, first, second)
				s.enableLiveReads()
				first.isOffline, second.isOffline, first.slotCount = false, false, 1
				backupRound := s.round
				s.runRounds(1 + writeRoundCount)
				s.restoreServersBriefly(backupRound)
				s.runRounds(1 + keptRoundCount)
				backupRound = s.round
				s.runOnly(first, second)
				s.restoreServersBriefly(backupRound)
				s.runOnly(first, second)
				s.expectOneVersion(id)
			})
		}
	}
}

func TestPostOfABriefLossReachesAnAbsentMemberAfterAChange(t *testing.T) {
	t.Parallel()
	for name, delay := range map[string]time.Duration{
		"within the window": 2 * schema.MaxGroupLag, "after the window": 2*grouphistory.RetransmissionWindow + time.Hour,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, id := newGroupWithAdmins(t, 1, "Admin", "Author", "Absent")
			admin, author, absent := s.members[0], s.members[1], s.members[2]
			backupRound := s.round
			author.sendText(id, "lost")
			s.runOnly(author)
			s.restoreServersBriefly(backupRound)
			testutil.PanicOnError(admin.SetGroupDescription(id, "change"))
			s.runOnly(admin)
			s.commitEmptyRounds(delay)
			s.runOnly(admin)
			s.runOnly(admin, author)
			s.abortRepeatedly(10)
			s.runOnly(absent)
			s.expectTexts(admin, id, "lost")
			s.expectTexts(absent, id, "lost")
		})
	}
}

// The admin has replies in both losses before it gets an index. The retransmission lies between them.
func TestTwoLossesInOneIndexKeepTheRoundsBetweenThem(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 1, "Admin", "Witness")
	admin, witness := s.members[0], s.members[1]
	s.loseChangeBeforeItsAuthorReadsIt(id, admin, witness)
	s.runOnly(witness)
	backupRound := s.round
	admin.isOffline, admin.isIndexRefused = false, true
	testutil.RequireValue(admin.AddContact(testutil.RequireValue(witness.CreateLink(LinkOptions{})).Code, "", ""))
	s.runRounds(2)
	s.restoreServersBriefly(backupRound)
	admin.isIndexRefused = false
	s.expectOneVersion(id)
}

// An index has shown the round of the row as committed, and a later one as lost. A front still offers the row.
func TestRowIsRefusedAfterTheLossOfItsIndexedRound(t *testing.T) {
	t.Parallel()
	s, alice, bob, id := newContactPair(t)
	s.startLiveReads()
	s.front.chooseFault = func(*member) liveFault { return liveFaultDisconnected }
	backupRound := s.round
	bob.slotCount = 0
	alice.sendText(id, "lost")
	s.runRounds(2)
	s.restoreServersBriefly(backupRound)
	alice.isOffline, bob.slotCount = true, 2
	s.runRound()
	s.front.chooseFault = nil
	s.runRounds(10)
	s.expectTexts(bob, id)
}

// The witness orders the post by its lost round, and the absent member by the round of its copy.
func TestRetransmittedPostHasOnePosition(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 1, "Witness", "Author", "Absent")
	witness, author, absent := s.members[0], s.members[1], s.members[2]
	backupRound := s.round
	author.sendText(id, "lost")
	s.runOnly(witness, author)
	s.restoreServers(backupRound)
	witness.sendText(id, "later")
	s.runOnly(witness)
	s.runOnly(s.members...)
	s.expectTexts(witness, id, "lost", "later")
	s.expectTexts(absent, id, "lost", "later")
}

// The witness has queued its check when the second restore erases the retransmission that had to precede that.
func TestCheckFromBeforeALossCausesNoDivergedNotice(t *testing.T) {
	t.Parallel()
	for roundCount := 1; roundCount < 7; roundCount++ {
		s, id := newGroupWithAdmins(t, 2, "Author", "Admin", "Witness")
		author, admin, witness := s.members[0], s.members[1], s.members[2]
		s.loseChangeBeforeItsAuthorReadsIt(id, author, witness)
		witness.isOffline, witness.slotCount = false, 1
		s.runRound()
		backupRound := s.round
		s.runRounds(roundCount)
		s.restoreServersBriefly(backupRound)
		admin.isOffline, author.isOffline = false, false
		s.runRound()
		witness.isOffline = true
		s.runOnly(admin, author)
		s.runOnly(witness)
		expectEqual(t, fmt.Sprint("the notice after ", roundCount, " rounds"), witness.hasNoticeKind(NoticeGroupDiverged), false)
		s.expectOneVersion(id)
	}
}
