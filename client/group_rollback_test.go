package client

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/testutil"
)

// restoreServers rolls the servers back to backupRound, after an outage of a minute.
func (s *simulation) restoreServers(backupRound uint64) {
	s.rollBackServers(backupRound)
	s.skipTime(time.Minute)
}

func (m *member) checkNotListed(groupID string, former *member) error {
	g := m.conversations.byID[parseIdentifier(groupID)].Group
	if g.hasMember(former.profile.MemberKey) && !slices.Contains(g.Departed, former.profile.MemberKey) {
		return fmt.Errorf("%s lists %s as a member", m.profile.Name, former.profile.Name)
	}
	return nil
}

func TestLostPostFromBeforeAJoinIsShownOrNotDelivered(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Author", "Reader")
	author, reader, newcomer := s.members[0], s.members[1], s.addMember("Newcomer")
	backupRound := s.round
	reader.isOffline = true
	post := author.sendText(id, "before the join")
	s.runUntilIdle()
	s.joinGroup(id, author, newcomer)
	s.restoreServers(backupRound)
	reader.isOffline = false
	s.runRounds(200)
	s.expectTexts(newcomer, id)
	var err error
	if author.getState(post) == MessageDelivered && len(reader.listTexts(id)) == 0 {
		err = errors.New("the post is delivered, and the reader does not show it")
	}
	testutil.ExpectFailure(t, "a lost post from before a join is not written again", err)
}

func TestDepartureSurvivesRestoreOfServers(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Leaver")
	admin, leaver, backupRound := s.members[0], s.members[1], s.round
	admin.isOffline = true
	testutil.PanicOnError(leaver.LeaveGroup(id))
	s.runRounds(20)
	s.restoreServers(backupRound)
	admin.isOffline = false
	s.runRounds(200)
	testutil.ExpectFailure(t, "a restore of the servers erases a departure", admin.checkNotListed(id, leaver))
}

func TestRemovalSurvivesRestoreOfServers(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Poster", "Removed")
	admin, poster, removed, backupRound := s.members[0], s.members[1], s.members[2], s.round
	poster.isOffline, removed.isOffline = true, true
	testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
	s.runRounds(20)
	s.restoreServers(backupRound)
	s.runRounds(40)
	admin.isOffline, poster.isOffline, removed.isOffline = true, false, false
	s.runRounds(40)
	poster.sendText(id, "after the removal")
	s.runRounds(40)
	var err error
	if texts := removed.listTexts(id); len(texts) > 0 {
		err = fmt.Errorf("the removed member shows %q", texts)
	}
	testutil.ExpectFailure(t, "a restore of the servers erases a removal until an admin answers", err)
}

func TestSnapshotRevertsNoRemoval(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "First", "Second", "Removed")
	first, second, removed, newcomer, backupRound := s.members[0], s.members[1], s.members[2], s.addMember("Newcomer"), s.round
	second.isOffline, removed.isOffline = true, true
	s.joinGroup(id, first, newcomer)
	s.restoreServers(backupRound)
	first.isOffline, newcomer.isOffline, second.isOffline = true, true, false
	s.runRounds(40)
	testutil.PanicOnError(second.RemoveGroupMember(id, removed.GetProfile().Member))
	s.runRounds(40)
	first.isOffline = false
	s.runRounds(200)
	testutil.ExpectFailure(t, "a restore of the servers can fork a group", errors.Join(second.checkNotListed(id, removed), first.checkNotListed(id, removed)))
}

func TestCopiesOfResentPostHaveOneCase(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Author", "Early", "Late")
	author, early, late, backupRound := s.members[0], s.members[1], s.members[2], s.round
	late.isOffline = true
	post := author.sendText(id, "posted once")
	s.runUntilIdle()
	s.restoreServers(backupRound)
	late.isOffline = false
	s.runRounds(100)
	// Moderation derives a case's ID from this value.
	getMessageID := func(m *member) [32]byte {
		report := testutil.RequireValue(franking.ParseReport(testutil.RequireValue(m.ExportReport(post.ID))))
		return s.chain.NewVerifier().VerifyReport(report, s.chain.EnvelopeKey).MessageID
	}
	var err error
	if getMessageID(early) != getMessageID(late) {
		err = errors.New("the two readers' reports have different message IDs")
	}
	testutil.ExpectFailure(t, "a post that is written again can open two cases", err)
}
