package client

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

// expectUnknownName checks everything in which m can see a name.
func (s *simulation) expectUnknownName(m *member, name string) {
	s.t.Helper()
	shown := fmt.Sprint(testutil.RequireValue(m.ListRequests()))
	for _, conversation := range testutil.RequireValue(m.ListConversations()) {
		shown += fmt.Sprint(conversation.DisplayName, testutil.RequireValue(m.ListNames(conversation.ID)))
		shown += fmt.Sprint(testutil.RequireValue(m.ListMessages(conversation.ID, Page{})))
		shown += fmt.Sprint(testutil.RequireValue(m.ListHistoryEvents(conversation.ID, Page{})))
	}
	if strings.Contains(shown, name) {
		s.t.Fatalf("%s sees the name %q", m.env.Profile.Name, name)
	}
}

// forEachObstacle calls test with functions that keep m from sending while queue runs, and then rename it twice more.
func forEachObstacle(t *testing.T, test func(t *testing.T, renameAround func(s *simulation, m *member, queue func()))) {
	for _, obstacle := range []string{"offline", "restarts", "outage"} {
		t.Run(obstacle, func(t *testing.T) {
			test(t, func(s *simulation, m *member, queue func()) {
				m.isOffline, s.chooseFault = obstacle != "outage", func(*member) fault { return faultAborted }
				testutil.PanicOnError(m.SetDisplayName("Real Name"))
				queue()
				for _, name := range []string{"Real Name 2", "Alias"} {
					if s.runRounds(10); obstacle == "restarts" {
						s.restartMember(m)
					}
					testutil.PanicOnError(m.SetDisplayName(name))
				}
				m.isOffline, s.chooseFault = false, nil
				s.runUntilIdle()
			})
		})
	}
}

func TestReplacedNameDoesNotReachAGroupOrAContact(t *testing.T) {
	forEachObstacle(t, func(t *testing.T, renameAround func(*simulation, *member, func())) {
		s, alice, bob, chatID := newContactPair(t)
		groupID := s.createGroup(alice, bob)
		renameAround(s, bob, func() {
			testutil.RequireValue(bob.SendReply(groupID, "reply", bob.sendText(groupID, "post").ID))
			bob.sendText(chatID, "text")
		})
		s.expectUnknownName(alice, "Real Name")
		s.expectTexts(alice, chatID, "text")
		expectEqual(t, "name of the contact", alice.findConversation(chatID).DisplayName, "Alias")
		for _, m := range []*member{alice, bob} {
			s.expectTexts(m, groupID, "post", "reply")
			posts := testutil.RequireValue(m.ListMessages(groupID, Page{}))
			expectEqual(t, "ReplyTo", posts[1].ReplyTo, posts[0].ID)
			expectEqual(t, "state", posts[1].State, MessageDelivered)
			expectEqual(t, "SenderName", posts[0].SenderName, "Alias")
		}
	})
}

func TestResealedPostIsFoundByItsFirstID(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	groupID := s.createGroup(alice, bob)
	testutil.PanicOnError(bob.SetDisplayName("Real Name"))
	post := bob.sendText(groupID, "post")
	testutil.PanicOnError(bob.SetDisplayName("Alias"))
	s.runUntilIdle()
	delivered := testutil.RequireValue(bob.WaitMessage(t.Context(), post.ID))
	expectEqual(t, "the text with the final ID", testutil.RequireValue(alice.GetMessage(delivered.ID)).Text, "post")
	s.restartMember(bob)
	expectEqual(t, "the ID after a restart", testutil.RequireValue(bob.GetMessage(post.ID)).ID, delivered.ID)
	testutil.RequireNoError(t, bob.DeleteMessage(post.ID))
	s.expectTexts(bob, groupID)
}

func TestReplacedNameIsInNoRequestOfferOrAcceptance(t *testing.T) {
	forEachObstacle(t, func(t *testing.T, renameAround func(*simulation, *member, func())) {
		s := newSimulation(t)
		m, owner, admin := s.addMember("Member"), s.addMember("Owner"), s.addMember("Admin")
		neighbor, requester := s.addMember("Neighbor"), s.addMember("Requester")
		sharedID, otherID := s.createGroup(neighbor, m), s.createGroup(admin)
		testutil.RequireValue(requester.AddContact(m.createContactLink().Code, "", ""))
		contactLink, groupLink := owner.createContactLink(), testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: otherID}))
		s.runUntilIdle()
		var chatID string
		renameAround(s, m, func() {
			chatID = testutil.RequireValue(m.AddContact(contactLink.Code, "", "")).ID
			m.sendText(chatID, "text")
			testutil.RequireValue(m.JoinGroup(groupLink.Code, "", ""))
			testutil.RequireValue(m.RequestGroupContact(sharedID, neighbor.GetProfile().Member, ""))
			testutil.RequireValue(m.AcceptRequest(s.getOnlyRequest(m).ID, ""))
		})
		for _, recipient := range []*member{owner, admin, neighbor} {
			expectEqual(t, "name in the request", s.getOnlyRequest(recipient).Name, "Alias")
			s.acceptRequests(recipient)
			s.expectUnknownName(recipient, "Real Name")
		}
		s.expectTexts(owner, chatID, "text")
		expectEqual(t, "state of the membership", m.findConversation(otherID).State, ConversationActive)
		expectEqual(t, "state of the accepted chat", testutil.RequireValue(requester.ListConversations())[0].State, ConversationActive)
		s.expectUnknownName(requester, "Real Name")
	})
}

func TestRevokedOfferIsNotSentAfterAnotherOffer(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		s := newSimulation(t)
		alice, bob := s.addMember("Alice"), s.addMember("Bob")
		groupID := s.createGroup(alice, bob)
		s.runUntilIdle()
		keptRound := s.round
		bob.isOffline = true
		link := testutil.RequireValue(alice.RequestGroupContact(groupID, bob.GetProfile().Member, "withdrawn"))
		if isLost {
			s.runUntilIdle()
			s.rollBackServers(keptRound)
			s.skipTime(time.Minute)
		}
		testutil.PanicOnError(alice.RevokeLink(link.ID))
		testutil.RequireValue(alice.RequestGroupContact(groupID, bob.GetProfile().Member, "second"))
		bob.isOffline = false
		s.runUntilIdle()
		s.runUntilIdle()
		s.acceptRequests(bob)
		s.expectUnknownName(bob, "withdrawn")
		expectEqual(t, "conversations", len(testutil.RequireValue(alice.ListConversations())), 2)
	}
}

// loseTextDuringABlock returns a delivered text of Alice that the servers have lost, and whose recipient she blocks.
func loseTextDuringABlock(t *testing.T) (s *simulation, alice, bob *member, text Message) {
	s, alice, bob, id := newContactPair(t)
	keptRound := s.round
	bob.isOffline = true
	text = alice.sendText(id, "lost")
	s.runUntilIdle()
	alice.setMemberBlocked(bob, true)
	s.rollBackServers(keptRound)
	s.skipTime(time.Minute)
	bob.isOffline = false
	s.runRounds(20)
	s.runUntilIdle()
	s.expectTexts(bob, id)
	expectEqual(t, "state during the block", alice.getState(text), MessageHeld)
	s.restartMember(alice)
	return s, alice, bob, text
}

func TestTextLostDuringABlockIsHeldUntilTheUnblocking(t *testing.T) {
	s, alice, bob, text := loseTextDuringABlock(t)
	alice.setMemberBlocked(bob, false)
	s.runUntilIdle()
	s.expectTexts(bob, text.ConversationID, "lost")
	expectEqual(t, "state", alice.getState(text), MessageDelivered)
}

func TestDeletedTextIsNotRetransmitted(t *testing.T) {
	for _, isQueued := range []bool{false, true} {
		s, alice, bob, text := loseTextDuringABlock(t)
		alice.setMemberBlocked(bob, !isQueued)
		testutil.PanicOnError(alice.DeleteMessage(text.ID))
		alice.setMemberBlocked(bob, false)
		s.runUntilIdle()
		s.expectTexts(bob, text.ConversationID)
	}
}

func TestOlderCopyOfAProfileDoesNotSendAResealedEnvelope(t *testing.T) {
	for _, cause := range []string{"rename", "slow clock"} {
		for _, isBackup := range []bool{true, false} {
			s, alice, bob, chatID := newContactPair(t)
			groupID, owner := s.createGroup(alice, bob), s.addMember("Owner")
			s.suspendMember(bob, func() { s.skipTime(time.Minute) })
			if cause == "slow clock" {
				s.setClockError(bob, -2*time.Hour)
			}
			s.restartMember(bob)
			testutil.PanicOnError(bob.SetDisplayName("Real Name"))
			testutil.RequireValue(bob.AddContact(owner.createContactLink().Code, "", ""))
			bob.sendText(groupID, "text")
			bob.sendText(chatID, "text")
			items := bob.takeBackup()
			if s.restartMember(bob); cause == "rename" {
				testutil.PanicOnError(bob.SetDisplayName("Alias"))
			}
			bob.isOffline = false
			s.runUntilIdle()
			if bob.isOffline = true; isBackup {
				bob = s.restoreItems(items)
				s.runUntilIdle()
				testutil.PanicOnError(bob.ConfirmRestore())
			} else {
				bob = s.openFileCopy(items)
			}
			s.runUntilIdle()
			for _, id := range []string{groupID, chatID} {
				s.expectTexts(alice, id, "text")
				s.expectTexts(bob, id, "text")
			}
			if cause == "rename" {
				s.expectUnknownName(alice, "Real Name")
				s.expectUnknownName(owner, "Real Name")
			}
		}
	}
}
