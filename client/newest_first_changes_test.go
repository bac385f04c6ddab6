package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
)

func TestNewestPostNamesAnAuthorWhoseFirstPostIsInTheBacklog(t *testing.T) {
	s := newSimulation(t)
	admin, reader, author := s.addMember("Admin"), s.addMember("Reader"), s.addMember("Author")
	id := s.createGroup(admin, reader)
	reader.isOffline = true
	s.joinGroup(id, admin, author)
	author.setSessionState(session.StateOnline)
	backlog := s.sendBacklog(author, id, 90)
	s.returnOnLowData(reader, time.Hour, 1)
	s.runUntil(func() bool { return len(reader.listTexts(id)) > 0 })
	newest := reader.findLastMessage(id)
	expectEqual(t, "the first post to be shown", newest.Text, backlog[len(backlog)-1])
	expectEqual(t, "SenderName", newest.SenderName, "Author")
	s.expectReportable(reader, id)
	s.runUntilIdle()
	expectEqual(t, "SenderName after the backlog", reader.findLastMessage(id).SenderName, "Author")
	expectEqual(t, "stored names", len(testutil.RequireValue(reader.ListNames(id))) <= 6, true)
}

// countPassesToNewestPost applies schedule, with an "a" for each addition and an "r" for each removal, while a member on low is away.
// It returns the rounds with slotCount pages that this member then needs for the newest post.
func countPassesToNewestPost(t *testing.T, schedule string, slotCount int) int {
	s := newSimulation(t)
	admin, reader := s.addMember("Admin"), s.addMember("Reader")
	removed := s.addOfflineClients(len(schedule))
	id := testutil.RequireValue(introduceGroup("Tenants", admin.Client, append(slices.Clone(removed), reader.Client)))
	s.runUntilIdle()
	reader.isOffline = true
	var expected []string
	for index, kind := range schedule {
		if kind == 'r' {
			testutil.PanicOnError(admin.RemoveGroupMember(id, removed[index].GetProfile().Member))
		} else {
			joiner := s.addMember(fmt.Sprint("Joiner ", index))
			s.joinGroup(id, admin, joiner)
			joiner.isOffline = true
		}
		expected = append(expected, admin.sendText(id, fmt.Sprint("post ", index)).Text)
		s.runUntilIdle()
	}
	s.returnOnLowData(reader, time.Hour, slotCount)
	passCount := s.runUntil(func() bool { return slices.Contains(reader.listTexts(id), expected[len(expected)-1]) })
	s.runUntilIdle()
	s.expectTexts(reader, id, expected...)
	expectEqual(t, "key", reader.getGroup(id).State.Key, admin.getGroup(id).State.Key)
	return passCount
}

func TestNewestPostFollowsTenAdditionsWithinTwoPasses(t *testing.T) {
	expectEqual(t, "pass count", countPassesToNewestPost(t, "aaaaaaaaaa", 40), 2)
}

func TestNewestPostFollowsManyRemovalsWithinThreePasses(t *testing.T) {
	expectEqual(t, "pass count with 2 removals among 8 additions", countPassesToNewestPost(t, "aaaraaaraa", 40), 4)
	var checkErr error
	if passCount := countPassesToNewestPost(t, "rrrrrr", 40); passCount > 3 {
		checkErr = fmt.Errorf("the newest post took %d passes, expected at most 3", passCount)
	}
	testutil.ExpectFailure(t, "each removal in a backlog delays the newest posts by a read pass", checkErr)
}

func TestSingleSlotsReadOnePageForEachRemoval(t *testing.T) {
	if passCount := countPassesToNewestPost(t, "rrrrrr", 1); passCount > 8 {
		t.Fatalf("the newest post took %d pages after 6 removals, expected at most 8", passCount)
	}
}

func TestRemovedMemberCannotWatchLaterChanges(t *testing.T) {
	s := newSimulation(t)
	admin, removed := s.addMember("Admin"), s.addMember("Removed")
	id := s.createGroup(admin, removed)
	countWatchedMailboxes := func(state *group.State) (count int) {
		key := state.GetChangeKey()
		mailbox := channel.Mailbox{Key: key, Period: channel.FindPeriod(s.network, s.round, true), Guard: state.FindGuard(key)}
		for range 8 {
			count, mailbox.Guard = count+min(len(s.mailboxes[mailbox.DeriveAddress()]), 1), mailbox.DeriveNextGuard()
		}
		return count
	}
	known := removed.getGroup(id).State
	s.joinGroup(id, admin, s.addMember("Earlier"))
	testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
	s.runUntilIdle()
	s.joinGroup(id, admin, s.addMember("Later"))
	expectEqual(t, "visible changes, up to the removal", countWatchedMailboxes(known), 2)

	state, self := admin.getGroup(id).State, admin.getGroup(id).State.Roster[0]
	change := testutil.RequireValue(state.BuildChange(nil, [][32]byte{state.Roster[1].MemberKey}, false))
	change.KeepsGuard = true
	expectError(t, getError(state.ApplyChange(self, change, nil, self.MemberKey, admin.getGroup(id).AuthorSeed)), group.ErrInvalid)
}
