package client

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

func (m *member) describeRoster(groupID string) string {
	var names []string
	for _, entry := range testutil.RequireValue(m.ListGroupMembers(groupID)) {
		if entry.IsAdmin {
			entry.DisplayName += "*"
		}
		names = append(names, entry.DisplayName)
	}
	slices.Sort(names)
	return strings.Join(names, " ")
}

// addOfflineClients returns clients that take no part in rounds.
func (s *simulation) addOfflineClients(count int) (clients []*Client) {
	for range count {
		clients = append(clients, s.addMember("Offline").Client)
	}
	s.members = s.members[:len(s.members)-count]
	return clients
}

// canDecrypt reports whether key opens any stored record that holds text.
func (s *simulation) canDecrypt(key channel.Key, text string) bool {
	for round := uint64(0); round <= s.round; {
		mailbox := channel.Mailbox{Key: key, Period: channel.FindPeriod(s.network, round, true), Guard: channel.Guard{IsGuarded: true}}
		for _, stored := range s.mailboxes[mailbox.DeriveAddress()] {
			if fragment, _ := mailbox.Open(stored.WriteID, stored.Body); strings.Contains(string(fragment.Data), text) {
				return true
			}
		}
		round = mailbox.Period.LastRound + 1
	}
	return false
}

func TestGroupLifecycle(t *testing.T) {
	s := newSimulation(t)
	alice, bob, carol := s.addMember("Alice"), s.addMember("Bob"), s.addMember("Carol")
	id := s.createGroup(alice, bob)
	bob.sendText(id, "before Carol")
	testutil.PanicOnError(alice.RenameGroup(id, "Building 7"))
	expectError(t, alice.LeaveGroup(id), ErrNotAllowed)
	expectError(t, getError(bob.CreateLink(LinkOptions{GroupID: id})), ErrNotAllowed)
	testutil.PanicOnError(alice.SetGroupAdmin(id, bob.GetProfile().Member, true))
	s.runUntilIdle()
	s.joinGroup(id, bob, carol)
	carol.sendText(id, "hello")
	s.runUntilIdle()
	for _, m := range s.members {
		s.restartMember(m)
		expectEqual(t, "roster", m.describeRoster(id), "Alice* Bob* Carol")
		expectEqual(t, "group name", m.findConversation(id).DisplayName, "Building 7")
	}
	s.expectTexts(carol, id, "hello")
	expectEqual(t, "Carol's key opens earlier posts", s.canDecrypt(carol.getGroup(id).State.Key, "before Carol"), false)
	expectEqual(t, "author of the group name", testutil.RequireValue(carol.PreviewReport(carol.findConversation(id).DisplayNameID)).Sender,
		alice.GetProfile().Member)

	departedKey := alice.getGroup(id).State.Key
	alice.sendText(id, "goodbye")
	testutil.PanicOnError(alice.LeaveGroup(id))
	s.runUntilIdle()
	carol.sendText(id, "after Alice")
	s.runUntilIdle()
	expectEqual(t, "roster", carol.describeRoster(id), "Bob* Carol")
	s.expectTexts(bob, id, "before Carol", "hello", "goodbye", "after Alice")
	s.expectTexts(alice, id, "before Carol", "hello", "goodbye")
	expectEqual(t, "the departed key opens", [2]bool{s.canDecrypt(departedKey, "hello"), s.canDecrypt(departedKey, "after Alice")},
		[2]bool{true, false})
	expectEqual(t, "Alice's readers and links", len(alice.readers.Table.ListAll())+len(alice.links.ByID), 0)
	testutil.PanicOnError(alice.DeleteConversation(id))
	s.runRounds(int(s.network.CountRoundsCeil(schema.MaxGroupLag)))
	expectEqual(t, "Carol's reader count", len(carol.readers.Table.ListAll()), 3)
}

func TestRemovedMemberReadsNoLaterPost(t *testing.T) {
	s := newSimulation(t)
	admin, absent, removed := s.addMember("Admin"), s.addMember("Absent"), s.addMember("Removed")
	id := s.createGroup(admin, absent, removed)
	removedKey := removed.getGroup(id).State.Key
	absent.isOffline, removed.isOffline = true, true
	testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
	admin.sendText(id, "secret from the admin")
	s.runUntilIdle()
	s.skipTime(72 * time.Hour)
	absent.sendText(id, "secret queued offline")
	unsent := removed.sendText(id, "still here")
	absent.isOffline, removed.isOffline = false, false
	s.runUntilIdle()

	s.expectTexts(admin, id, "secret from the admin", "secret queued offline")
	expectEqual(t, "the removed member's key opens a later post", s.canDecrypt(removedKey, "secret"), false)
	expectEqual(t, "state", removed.findConversation(id).State, ConversationRemoved)
	expectEqual(t, "message state", removed.getState(unsent), MessageFailed)
	expectError(t, getError(removed.Send(id, "text")), ErrNotAllowed)
}

func TestQueuedPostFailsInAnnouncementOnlyGroup(t *testing.T) {
	s := newSimulation(t)
	admin, absent := s.addMember("Admin"), s.addMember("Absent")
	id := s.createGroup(admin, absent)
	absent.isOffline = true
	post := absent.sendText(id, "queued offline")
	testutil.PanicOnError(admin.SetAnnouncementOnly(id, true))
	s.runRounds(2 * int(s.network.CountRoundsCeil(schema.MaxGroupLag)))
	absent.isOffline = false
	s.runUntilIdle()
	expectEqual(t, "state", absent.getState(post), MessageFailed)
}

func TestConcurrentAdminsConverge(t *testing.T) {
	s := newSimulation(t)
	var m [5]*member
	for i := range m {
		m[i] = s.addMember(fmt.Sprint("M", i))
	}
	id := s.createGroup(m[0], m[1:]...)
	testutil.PanicOnError(m[0].SetGroupAdmin(id, m[1].GetProfile().Member, true))
	s.runUntilIdle()
	testutil.PanicOnError(m[0].RemoveGroupMember(id, m[2].GetProfile().Member))
	testutil.PanicOnError(m[1].SetGroupAdmin(id, m[2].GetProfile().Member, true))
	testutil.PanicOnError(m[1].RemoveGroupMember(id, m[3].GetProfile().Member))
	longText := strings.Repeat("spans several versions ", 350)
	m[4].sendText(id, longText)
	s.runUntilIdle()
	for _, remaining := range []*member{m[0], m[1], m[4]} {
		expectEqual(t, "roster", remaining.describeRoster(id), "M0* M1* M4")
		s.expectTexts(remaining, id, longText)
	}
	for _, admin := range m[:2] {
		testutil.PanicOnError(admin.SetGroupAdmin(id, admin.GetProfile().Member, false))
	}
	s.runUntilIdle()
	expectEqual(t, "admin count", strings.Count(m[4].describeRoster(id), "*"), 1)
}

func TestLargeGroupAnnouncesNamesWithPosts(t *testing.T) {
	s := newSimulation(t)
	admin, author, joiner := s.addMember("Admin"), s.addMember("Author"), s.addMember("Joiner")
	id := testutil.RequireValue(introduceGroup("Large", admin.Client,
		append(s.addOfflineClients(groupannounce.MaxNamedGroupSize), author.Client)))
	author.sendText(id, "early")
	s.joinGroup(id, admin, joiner)
	expectEqual(t, "name is known", strings.Contains(joiner.describeRoster(id), "Author"), false)
	expectEqual(t, "the admin's name", joiner.findGroupMember(id, admin).DisplayName, "Admin")
	testutil.PanicOnError(joiner.SetDisplayName("Renamed"))
	s.runUntilIdle()
	expectEqual(t, "name after a rename", author.findGroupMember(id, joiner).DisplayName, "Renamed")
	post := author.sendText(id, "post")
	s.runUntilIdle()
	expectEqual(t, "sender name", testutil.RequireValue(joiner.GetMessage(post.ID)).SenderName, "Author")
	s.expectTexts(joiner, id, "post")
}

func TestBackgroundMemberPostsAndReads(t *testing.T) {
	s := newSimulation(t)
	admin, background := s.addMember("Admin"), s.addMember("Background")
	id := s.createGroup(admin, background)
	background.SetBackground(true)
	background.slotCount = 1
	s.runRounds(100)
	background.sendText(id, "from the background")
	s.runRounds(5 * int(s.network.Schedule.BackgroundRounds))
	s.expectTexts(admin, id, "from the background")
	admin.sendText(id, "to the background")
	s.runRounds(int(s.network.CountRounds(1400 * time.Second)))
	s.expectTexts(background, id, "from the background", "to the background")
}
