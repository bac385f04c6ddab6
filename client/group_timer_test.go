package client

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

// newTimedGroup returns a group of three, whose admin alice has set a timer of a minute.
func newTimedGroup(t tester) (s *simulation, alice, bob, carol *member, id string) {
	s = newSimulation(t)
	alice, bob, carol = s.addMember("Alice"), s.addMember("Bob"), s.addMember("Carol")
	id = s.createGroup(alice, bob, carol)
	testutil.PanicOnError(alice.SetGroupTimer(id, time.Minute))
	s.runUntilIdle()
	return s, alice, bob, carol, id
}

func TestPostDisappearsAfterEachMemberHasReadIt(t *testing.T) {
	s, alice, bob, carol, id := newTimedGroup(t)
	expectError(t, bob.SetGroupTimer(id, 0), ErrNotAllowed)
	expectError(t, alice.SetGroupTimer(id, time.Second), ErrInvalidArgument)
	dan := s.addMember("Dan")
	s.joinGroup(id, alice, dan)
	expectEqual(t, "a new member's TimerSeconds", dan.findConversation(id).TimerSeconds, 60)
	post := s.sendDelivered(bob, id, "secret "+strings.Repeat("long ", 400))
	bob.editText(post, "secret edit")
	carol.sendReaction(post, "🤫")
	s.runUntilIdle()
	for _, m := range []*member{alice, carol} {
		testutil.PanicOnError(m.MarkRead(id, ""))
	}
	s.skipTime(2 * time.Minute)
	s.runRounds(2)
	for _, m := range []*member{alice, bob, carol} {
		expectEqual(t, "tables with the text or the reaction", string(m.listTablesWith("secret"))+string(m.listTablesWith("🤫")), "")
	}
	s.expectTexts(dan, id, "secret edit")
}

func TestAllMembersAgreeOnTheTimerOfAPostThatRacesWithItsChange(t *testing.T) {
	s, alice, bob, carol, id := newTimedGroup(t)
	carol.isOffline = true
	var posts []Message
	for _, timer := range []time.Duration{0, time.Hour, 2 * time.Hour} {
		testutil.PanicOnError(alice.SetGroupTimer(id, timer))
		for range 8 {
			posts = append(posts, bob.sendText(id, "post"))
			s.runRound()
		}
	}
	s.runUntilIdle()
	carol.isOffline = false
	s.runUntilIdle()
	var timers []uint32
	for _, post := range posts {
		timers = append(timers, bob.getMessage(post).TimerSeconds)
		for _, m := range []*member{alice, carol} {
			expectEqual(t, "TimerSeconds", m.getMessage(post).TimerSeconds, bob.getMessage(post).TimerSeconds)
		}
	}
	expectEqual(t, "timers", fmt.Sprint(slices.Compact(timers)), "[60 0 3600 7200]")
	events := testutil.RequireValue(carol.ListHistoryEvents(id, Page{}))
	expectEqual(t, "timer of the last event", events[len(events)-1].TimerSeconds, 7200)
}

func TestRestoreReturnsOnlyTheUnreadDisappearingPosts(t *testing.T) {
	s, alice, bob, _, id := newTimedGroup(t)
	s.sendDelivered(alice, id, "unread in the backup")
	backup := bob.takeBackup()
	s.sendDelivered(alice, id, "read")
	s.sendDelivered(bob, id, "own")
	testutil.PanicOnError(bob.MarkRead(id, ""))
	s.sendDelivered(alice, id, "unread")
	s.skipTime(time.Hour)
	s.runRounds(4)
	bob = s.replaceProfile(bob, backup)
	s.runUntilIdle()
	s.expectTexts(bob, id, "unread")
}

func TestTimerOnADiscardedBranchIsProposedAgain(t *testing.T) {
	s, alice, bob, carol, id := newTimedGroup(t)
	admin := s.addAdmin(id, alice, "Admin")
	backupRound := s.round
	s.runOnly(alice, carol)
	testutil.PanicOnError(alice.SetGroupAdmin(id, carol.GetProfile().Member, true))
	s.runUntilIdle()
	s.restoreServers(backupRound)
	testutil.PanicOnError(admin.SetGroupTimer(id, time.Hour))
	s.runOnly(admin, bob)
	s.runOnly(s.members...)
	for _, m := range s.members {
		expectEqual(t, "TimerSeconds", m.findConversation(id).TimerSeconds, 3600)
	}
	expectEqual(t, "the lost promotion holds", carol.findConversation(id).IsAdmin, true)
}
