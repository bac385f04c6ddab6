package client

import (
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

// Each member who can read the post must see its own addition before the post in the admin's history, and no other member may.
func TestAdminsHistoryShowsAPostAfterTheAdditionOfItsReaders(t *testing.T) {
	for delayRounds := range 8 {
		s, id := newGroupWithAdmins(t, 1, "Admin")
		admin, joiners := s.members[0], []*member{s.addMember("First"), s.addMember("Second")}
		link := testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id}))
		for _, joiner := range joiners {
			testutil.RequireValue(joiner.JoinGroup(link.Code, "", ""))
			s.runUntilIdle()
		}
		requests := testutil.RequireValue(admin.ListRequests())
		testutil.RequireValue(admin.AcceptRequest(requests[0].ID, ""))
		admin.sendText(id, "post")
		if delayRounds%2 == 1 {
			testutil.RequireValue(admin.CancelMessage(admin.sendText(id, "cancelled").ID))
		}
		s.runRounds(delayRounds)
		testutil.RequireValue(admin.AcceptRequest(requests[1].ID, ""))
		s.runUntilIdle()
		lines := admin.describeHistory(id)
		for _, joiner := range joiners {
			followsAddition := slices.Index(lines, "Admin: post") > slices.Index(lines, "Admin added "+joiner.env.Profile.Name)
			if canRead := len(joiner.listTexts(id)) == 1; canRead != followsAddition {
				t.Errorf("delayRounds=%d: %s can read the post: %t, but the history is %q", delayRounds, joiner.env.Profile.Name, canRead, lines)
			}
		}
	}
}

func TestMembersShowPostsInOneOrder(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Offline", "Reader")
	admin, offline := s.members[0], s.members[1]
	offline.isOffline = true
	offline.sendText(id, "written first")
	s.runRounds(4)
	texts := append(s.exchangeTexts(id, "stored first ", 2, admin), "written first")
	offline.isOffline = false
	s.runUntilIdle()
	for _, m := range s.members {
		s.expectTexts(m, id, texts...)
	}
}

func TestCancelledPostStaysWhereItEnded(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Author")
	admin, author := s.members[0], s.members[1]
	var expected []string
	for _, hasPredecessor := range []bool{false, true} {
		if hasPredecessor {
			expected = append(expected, author.sendText(id, "queued").Text)
		}
		testutil.RequireValue(author.CancelMessage(author.sendText(id, "cancelled").ID))
		s.runRounds(4)
		expected = append(expected, "cancelled", s.exchangeTexts(id, "later ", 1, admin)[0])
		s.expectTexts(author, id, expected...)
	}
}

func TestPostAfterALostRemovalIsLabelled(t *testing.T) {
	s, post := postBeforeRetransmission(t, (*simulation).restoreServers, removeAuthor)
	admin, reader := s.members[0], s.members[2]
	s.runOnly(reader)
	expectEqual(t, "IsAfterRemoval while the removal is lost", testutil.RequireValue(reader.GetMessage(post.ID)).IsAfterRemoval, false)
	s.runOnly(admin, reader)
	expectEqual(t, "IsAfterRemoval", testutil.RequireValue(reader.GetMessage(post.ID)).IsAfterRemoval, true)
	s.expectTexts(reader, post.ConversationID, post.Text)
}

func TestPostsDuringAMembershipAreNotLabelled(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Author")
	admin, author := s.members[0], s.members[1]
	s.exchangeTexts(id, "before the removal ", 1, author)
	testutil.PanicOnError(removeAuthor(id, admin, author))
	s.runUntilIdle()
	s.joinGroup(id, admin, author)
	s.exchangeTexts(id, "after the return ", 1, author)
	messages := testutil.RequireValue(admin.ListMessages(id, Page{}))
	expectEqual(t, "labels", [2]bool{messages[0].IsAfterRemoval, messages[1].IsAfterRemoval}, [2]bool{})
}

func TestUndatedTextAroundABlockIsCollapsedUntilItIsExpanded(t *testing.T) {
	for _, isGroup := range []bool{false, true} {
		s, alice, bob, id := newContactPair(t)
		if isGroup {
			id = s.createGroup(alice, bob)
		}
		bob.isOffline = true
		alice.setMemberBlocked(bob, true)
		s.runRounds(10)
		bob.env.Clock.Estimator.HasOffset = false // As before the first connection of a restored profile.
		text := bob.sendText(id, "during the block")
		s.runRounds(10)
		alice.setMemberBlocked(bob, false)
		bob.isOffline = false
		s.runUntilIdle()
		s.exchangeTexts(id, "after ", 1, bob)
		s.expectHistory(alice, id, "Bob collapsed", "Bob: after 0")
		expectEqual(t, "unread count", alice.findConversation(id).UnreadCount, 1)
		expectEqual(t, "match count", len(testutil.RequireValue(alice.SearchMessages("", "during", 0))), 0)

		events := testutil.RequireValue(alice.ListHistoryEvents(id, Page{Limit: 1}))
		testutil.RequireValue(alice.ExpandMessage(events[0].MessageID))
		expectError(t, getError(alice.ExpandMessage(text.ID)), ErrNotAllowed)
		s.expectTexts(alice, id, "during the block", "after 0")
		expectEqual(t, "the event remains", strings.Contains(strings.Join(alice.describeHistory(id), ""), "collapsed"), false)
	}
}

func TestLateDisappearingTextKeepsOnlyItselfUnread(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	s.exchangeTexts(id, "permanent ", 1, alice)
	s.agreeOnTimer(id, time.Minute, alice, bob)
	s.exchangeTexts(id, "timed ", 3, alice)
	backup, messages := bob.takeBackup(), testutil.RequireValue(bob.ListMessages(id, Page{}))
	testutil.PanicOnError(bob.MarkVisibleRead(id, messages[2].ID, messages[3].ID))
	expectEqual(t, "unread count", bob.findConversation(id).UnreadCount, 1)
	s.runUntilIdle()
	s.skipTime(time.Hour)
	s.expectTexts(bob, id, "permanent 0", "timed 0")
	expectEqual(t, "a restore keeps the unread text", slices.Contains(s.replaceProfile(bob, backup).listTexts(id), "timed 0"), true)
}

func TestConversationCountsItsHeldTexts(t *testing.T) {
	s, alice, _, id := newContactPair(t)
	alice.isOffline = true
	held := alice.sendText(id, "held")
	testutil.PanicOnError(alice.SetDisplayName("Renamed")) // It is held too, and is no text.
	restored := s.restoreItems(alice.takeBackup())
	expectEqual(t, "HeldCount", restored.findConversation(id).HeldCount, 1)
	testutil.RequireValue(restored.RetryMessage(held.ID))
	expectEqual(t, "HeldCount after a retry", restored.findConversation(id).HeldCount, 0)
}

func TestNoteOfAResealedRequestPrecedesItsAuthorsTexts(t *testing.T) {
	s := newSimulation(t)
	owner, requester := s.addMember("Owner"), s.addMember("Requester")
	id := testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", "note")).ID
	requester.sendText(id, "text")
	testutil.PanicOnError(requester.SetDisplayName("Alias"))
	s.acceptRequests(owner)
	s.expectHistory(owner, id, "Alias requested note", "Alias: text")
}
