package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
)

// sendBacklog delivers count texts from sender, whom it leaves with the foreground schedule.
func (s *simulation) sendBacklog(sender *member, conversationID string, count int) (texts []string) {
	sender.slotCount = s.network.Schedule.SlotLimit
	for index := range count {
		if texts = append(texts, fmt.Sprint("old ", index)); index%100 == 0 {
			s.runUntil(func() bool { return len(sender.outbox.Entries) == 0 })
		}
		sender.sendText(conversationID, texts[index])
	}
	s.runUntil(func() bool { return len(sender.outbox.Entries) == 0 })
	sender.slotCount = s.network.Schedule.ForegroundSlots
	return texts
}

// reconnectMember brings m online with catchUpSlotCount slots.
func (s *simulation) reconnectMember(m *member) {
	m.isOffline, m.slotCount = false, catchUpSlotCount
	testutil.PanicOnError(sessionHandler{m.Client}.HandleStatus(session.Status{State: session.StateOnline, SyncRound: s.round}))
}

func (s *simulation) expectWithin(description string, limit time.Duration, condition func() bool) {
	s.t.Helper()
	for range s.network.CountRounds(limit) {
		if s.runRound(); condition() {
			return
		}
	}
	s.t.Fatalf("%s took more than %v", description, limit)
}

func TestNewMessageOvertakesAWeekOfBacklog(t *testing.T) {
	s, alice, bob, contactID, groupID := newSingleSlotPair(t)
	bob.isOffline = true
	direct, posts := s.sendBacklog(alice, contactID, 1000), s.sendBacklog(alice, groupID, 60)
	s.skipTime(7 * 24 * time.Hour)
	s.reconnectMember(bob)
	s.runRound()

	alice.sendText(contactID, "new")
	own, post := bob.sendText(contactID, "own"), bob.sendText(groupID, "own post")
	s.expectWithin("the new message and the member's own", 1500*time.Millisecond, func() bool {
		return slices.Contains(bob.listTexts(contactID), "new") && bob.getState(own) == MessageDelivered
	})
	s.expectWithin("the member's post", 2*time.Second, func() bool { return bob.getState(post) == MessageDelivered })
	expectEqual(t, "IsCatchingUp", bob.GetStatus().IsCatchingUp, true)
	s.expectWithin("the backlog", 8*time.Second, func() bool { return !bob.GetStatus().IsCatchingUp })

	s.expectTexts(bob, groupID, append(posts, "own post")...)
	received := slices.DeleteFunc(bob.listTexts(contactID), func(text string) bool { return text == "own" })
	expectEqual(t, "the contact's texts are in order", slices.Equal(received, append(direct, "new")), true)
	expectEqual(t, "the member's own text follows the backlog", slices.Index(bob.listTexts(contactID), "own") >= len(direct), true)
}

func TestGroupBacklogIsReadAtThePeakRate(t *testing.T) {
	s, alice, bob, _, groupID := newSingleSlotPair(t)
	bob.isOffline = true
	posts := s.sendBacklog(alice, groupID, 500)
	s.runRound() // The member's post must be later than the last of those, and not simultaneous.
	s.reconnectMember(bob)
	own := bob.sendText(groupID, "own")
	s.expectWithin("the member's own post", 2*time.Second, func() bool { return bob.getState(own) == MessageDelivered })
	s.expectWithin("500 posts", 4*time.Second, func() bool { return len(bob.listTexts(groupID)) == len(posts)+1 })
	s.expectTexts(bob, groupID, append(posts, "own")...)
}

func TestDataSaverReadsAndPostsWithinThreeMinutes(t *testing.T) {
	s := newSimulation(t)
	admin, saver := s.addMember("Admin"), s.addMember("Saver")
	var groupIDs []string
	for range 10 {
		groupIDs = append(groupIDs, s.createGroup(admin, saver))
	}
	s.skipTime(48 * time.Hour)
	for _, id := range groupIDs[:3] {
		admin.sendText(id, "first")
	}
	s.runUntilIdle()
	testutil.PanicOnError(saver.SetDataUsage(DataSaver))
	s.restartMember(saver)
	saver.slotCount = 1
	expectEqual(t, "IsBackground after a restart", saver.GetStatus().IsBackground, true)

	// The steps have no common period with the slots or the probes of all channels.
	for step := range 12 {
		s.runRounds(701 + 37*step)
		id, text := groupIDs[step%3], fmt.Sprint("post ", step)
		admin.sendText(id, text)
		s.expectWithin(text, 3*time.Minute, func() bool { return slices.Contains(saver.listTexts(id), text) })
		own := saver.sendText(groupIDs[step%2], "own")
		s.expectWithin("the member's own "+text, 3*time.Minute, func() bool { return saver.getState(own) == MessageDelivered })
	}
	admin.sendText(groupIDs[9], "in a quiet group")
	s.expectWithin("a post in a quiet group", 30*time.Minute, func() bool { return len(saver.listTexts(groupIDs[9])) == 1 })
}

func TestDataUsageIsKept(t *testing.T) {
	s := newSimulation(t)
	m := s.addMember("Member")
	expectError(t, m.SetDataUsage("none"), ErrInvalidArgument)
	for _, usage := range []DataUsage{DataLow, DataSaver, DataNormal} {
		testutil.PanicOnError(m.SetDataUsage(usage))
		s.restartMember(m)
		s.reconnectMember(m)
		m.SetBackground(false)
		expectEqual(t, "DataUsage", m.GetStatus().DataUsage, usage)
		expectEqual(t, "IsBackground", m.GetStatus().IsBackground, usage == DataSaver)
		expectEqual(t, "needsLiveReads", m.env.Connection.NeedsLiveReads(), usage == DataNormal)
	}
}

// With low data, each page beyond the catch-up takes 2 s.
func TestCatchUpReadsEachGroupsPostsBeforeItsChanges(t *testing.T) {
	const groupCount = 10
	s := newSimulation(t)
	admin, reader := s.addMember("Admin"), s.addMember("Reader")
	var groupIDs []string
	for range groupCount {
		groupIDs = append(groupIDs, s.createGroup(admin, reader))
	}
	testutil.PanicOnError(reader.SetDataUsage(DataLow))
	reader.isOffline = true
	for _, id := range groupIDs {
		admin.sendText(id, "post")
	}
	s.runUntilIdle()
	s.reconnectMember(reader)
	reader.slotCount = 1
	s.runRound()
	s.expectWithin("the posts", groupCount*s.network.RoundInterval, func() bool {
		return !slices.ContainsFunc(groupIDs, func(id string) bool { return len(reader.listTexts(id)) == 0 })
	})
	s.expectWithin("the changes", groupCount*s.network.RoundInterval, func() bool { return !reader.GetStatus().IsCatchingUp })
}
