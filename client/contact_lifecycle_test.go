package client

import (
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func (m *member) createContactLink() Link { return testutil.RequireValue(m.CreateLink(LinkOptions{})) }

func (m *member) setMemberBlocked(other *member, isBlocked bool) {
	testutil.PanicOnError(m.SetBlocked(other.GetProfile().Member, isBlocked))
}

func (s *simulation) getOnlyRequest(m *member) Request {
	s.t.Helper()
	requests := testutil.RequireValue(m.ListRequests())
	expectEqual(s.t, "request count", len(requests), 1)
	return requests[0]
}

func (s *simulation) expectNoNotices() {
	s.t.Helper()
	for _, m := range s.members {
		expectEqual(s.t, "notices of "+m.env.Profile.Name, fmt.Sprint(testutil.RequireValue(m.ListNotices())), "[]")
	}
}

// expectDismissed checks the texts of ListDismissedRequests, and that each has evidence.
func (s *simulation) expectDismissed(m *member, expected ...string) {
	s.t.Helper()
	var texts []string
	for _, message := range testutil.RequireValue(m.ListDismissedRequests()) {
		texts = append(texts, testutil.RequireValue(m.PreviewReport(message.ID)).Text)
	}
	expectEqual(s.t, "dismissed requests", fmt.Sprintf("%q", texts), fmt.Sprintf("%q", expected))
}

func TestShownRequestsStayReportable(t *testing.T) {
	for _, isGroup := range []bool{false, true} {
		s := newSimulation(t)
		victim, stranger := s.addMember("Victim"), s.addMember("Stranger")
		link, sendRequest := victim.createContactLink(), stranger.AddContact
		if isGroup {
			link, sendRequest = testutil.RequireValue(victim.CreateLink(LinkOptions{GroupID: s.createGroup(victim)})), stranger.JoinGroup
		}
		for _, note := range []string{"threat", "hello"} {
			id := testutil.RequireValue(sendRequest(link.Code, "", note)).ID
			if s.runUntilIdle(); !isGroup { // Deleting a group withdraws its request: see TestAdminSeesAWithdrawal.
				testutil.PanicOnError(stranger.DeleteConversation(id))
			}
		}
		request := s.getOnlyRequest(victim)
		expectEqual(t, "notes", [2]string{testutil.RequireValue(victim.PreviewReport(request.Earlier[0].ID)).Text, request.Note},
			[2]string{"threat", "hello"})
		s.expectDismissed(victim)

		victim.setMemberBlocked(stranger, true)
		s.expectDismissed(victim, "hello", "threat")
		victim.setMemberBlocked(stranger, false)
		testutil.PanicOnError(victim.DeclineRequest(request.ID))
		s.skipTime(29 * 24 * time.Hour)
		s.runUntilIdle()
		s.restartMember(victim)
		s.expectDismissed(victim, "hello", "threat")
		s.skipTime(4 * 24 * time.Hour)
		s.runRounds(2)
		s.expectDismissed(victim)
		expectEqual(t, "conversation record exists", len(victim.conversations.Table.ByID) == 1, isGroup)
	}
}

func TestUnblockSkipsWhatWasSentDuringTheBlock(t *testing.T) {
	for _, laterCount := range []int{1, 100} {
		s, alice, bob, id := newContactPair(t)
		groupID := s.createGroup(alice, bob)
		alice.isOffline = true
		expected := []string{bob.sendText(id, "before").Text}
		s.runUntilIdle()
		alice.setMemberBlocked(bob, true)
		for range 200 {
			bob.sendText(id, "blocked")
		}
		bob.sendText(groupID, "blocked")
		testutil.PanicOnError(bob.SetDisplayName("Robert"))
		s.runUntilIdle()
		alice.setMemberBlocked(bob, false)
		for index := range laterCount {
			expected = append(expected, bob.sendText(id, fmt.Sprint(index)).Text)
		}
		s.runUntilIdle()
		s.restartMember(alice)
		alice.isOffline = false
		clear(alice.operationCount)
		s.runUntilIdle()
		s.expectTexts(alice, id, expected...)
		s.expectTexts(alice, groupID)
		expectEqual(t, "display name", alice.findConversation(id).DisplayName, "Robert")
		if readCount := alice.operationCount[onion.OperationRead]; readCount > laterCount+25 {
			t.Fatalf("Alice needed %d reads for %d texts after 200 blocked texts", readCount, laterCount)
		}
		s.expectNoNotices()
	}
}

func TestFastClockDoesNotExtendBlock(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	alice.isOffline = true
	alice.setMemberBlocked(bob, true)
	getLocalTime := alice.env.Clock.GetLocalTime
	alice.env.Clock.GetLocalTime = func() time.Time { return getLocalTime().Add(time.Hour) }
	alice.setMemberBlocked(bob, false)
	s.runRounds(2)
	alice.isOffline, alice.env.Clock.GetLocalTime = false, getLocalTime
	s.runUntilIdle()
	bob.sendText(id, "after")
	s.runUntilIdle()
	s.expectTexts(alice, id, "after")
}

func TestAcceptanceDuringBlockIsRecovered(t *testing.T) {
	s := newSimulation(t)
	alice, bob := s.addMember("Alice"), s.addMember("Bob")
	id := testutil.RequireValue(bob.AddContact(alice.createContactLink().Code, "", "")).ID
	s.runUntilIdle()
	bob.setMemberBlocked(alice, true)
	s.acceptRequests(alice)
	s.skipTime(time.Hour)
	bob.setMemberBlocked(alice, false)
	s.runUntilIdle()
	conversation := bob.findConversation(id)
	expectEqual(t, "state and name", [2]string{string(conversation.State), conversation.DisplayName}, [2]string{"active", "Alice"})
	s.expectNoNotices()
}

func TestDeletedContactArrivesAsRequest(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	bob.sendText(id, "erased")
	s.runUntilIdle()
	testutil.PanicOnError(alice.DeleteConversation(id))
	s.restartMember(alice)
	s.skipTime(time.Hour)
	expectError(t, getError(alice.FindConversation("Bob")), ErrNotFound)
	bob.sendText(id, "first")
	bob.sendText(id, "second")
	s.runUntilIdle()
	request := s.getOnlyRequest(alice)
	expectEqual(t, "request", [3]string{request.Name, request.Earlier[0].Text, request.Note}, [3]string{"Bob", "first", "second"})
	expectEqual(t, "conversation count", len(testutil.RequireValue(alice.ListConversations())), 0)

	testutil.PanicOnError(alice.DeclineRequest(request.ID))
	bob.sendText(id, "third")
	s.acceptRequests(alice)
	alice.sendText(id, "answer")
	s.runUntilIdle()
	s.expectTexts(alice, id, "first", "second", "third", "answer")
	s.expectTexts(bob, id, "erased", "first", "second", "third", "answer")
	s.expectNoNotices()
}

func TestGoodLinkFollowsFailedRequest(t *testing.T) {
	for _, cause := range []string{"declined", "used", "revoked"} {
		for _, isReversed := range []bool{false, true} {
			t.Run(fmt.Sprint(cause, " reversed=", isReversed), func(t *testing.T) {
				s := newSimulation(t)
				alice, bob := s.addMember("Alice"), s.addMember("Bob")
				link := testutil.RequireValue(alice.CreateLink(LinkOptions{IsSingleUse: true}))
				switch cause {
				case "used":
					testutil.RequireValue(s.addMember("Carol").AddContact(link.Code, "", ""))
					s.acceptRequests(alice)
				case "revoked":
					testutil.PanicOnError(alice.RevokeLink(link.ID))
				}
				id := testutil.RequireValue(bob.AddContact(link.Code, "Ali", "")).ID
				old := bob.sendText(id, "over a day before the good link")
				s.runUntilIdle()
				if cause == "declined" {
					testutil.PanicOnError(alice.DeclineRequest(s.getOnlyRequest(alice).ID))
				}
				s.skipTime(30 * time.Hour)
				bob.sendText(id, "early")
				s.runUntilIdle()
				s.skipTime(12 * time.Hour)
				if isReversed {
					testutil.RequireValue(alice.AddContact(bob.createContactLink().Code, "", ""))
				} else {
					testutil.RequireValue(bob.AddContact(alice.createContactLink().Code, "", ""))
				}
				s.acceptRequests(alice)
				bob.sendText(id, "late")
				s.runUntilIdle()
				s.expectTexts(alice, id, "early", "late")
				expectEqual(t, "state of the text that was not shown", bob.getState(old), MessageFailed)
				expectEqual(t, "state", bob.findConversation("Ali").State, ConversationActive)
				s.expectNoNotices()
			})
		}
	}
}

func TestDeletedPendingConversationCausesNoNotice(t *testing.T) {
	for _, isReversed := range []bool{false, true} {
		s := newSimulation(t)
		alice, bob := s.addMember("Alice"), s.addMember("Bob")
		link := alice.createContactLink()
		testutil.PanicOnError(alice.RevokeLink(link.ID))
		id := testutil.RequireValue(bob.AddContact(link.Code, "", "")).ID
		bob.sendText(id, "deleted")
		s.runUntilIdle()
		s.runRounds(2)
		testutil.PanicOnError(bob.DeleteConversation(id))
		if isReversed {
			s.connectContacts(bob, alice)
		} else {
			s.connectContacts(alice, bob)
		}
		bob.sendText(id, "kept")
		s.runUntilIdle()
		s.expectTexts(alice, id, "kept")
		s.expectNoNotices()
	}
}

func TestAddingARequesterAcceptsTheRequest(t *testing.T) {
	s := newSimulation(t)
	alice, bob := s.addMember("Alice"), s.addMember("Bob")
	id := testutil.RequireValue(bob.AddContact(alice.createContactLink().Code, "", "")).ID
	bob.sendText(id, "early")
	s.runUntilIdle()
	expectEqual(t, "state", testutil.RequireValue(alice.AddContact(bob.createContactLink().Code, "", "")).State, ConversationActive)
	s.runUntilIdle()
	s.expectTexts(alice, id, "early")
	expectEqual(t, "request count", len(testutil.RequireValue(alice.ListRequests())), 0)
}

func TestAddingAContactAgainKeepsTheConversation(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	link := alice.createContactLink()
	testutil.PanicOnError(alice.RevokeLink(link.ID))
	testutil.RequireValue(bob.AddContact(link.Code, "", ""))
	bob.sendText(id, "after a revoked link")
	s.runUntilIdle()
	s.expectTexts(alice, id, "after a revoked link")
	expectEqual(t, "state", bob.findConversation(id).State, ConversationActive)
	s.expectNoNotices()
}

func TestNoteStaysInTheHistory(t *testing.T) {
	s := newSimulation(t)
	alice, bob := s.addMember("Alice"), s.addMember("Bob")
	id := testutil.RequireValue(bob.AddContact(alice.createContactLink().Code, "", "from 4B")).ID
	bob.sendText(id, "early")
	s.acceptRequests(alice)
	for _, m := range s.members {
		s.expectHistory(m, id, "Bob requested from 4B", "Bob: early")
	}
	note := testutil.RequireValue(alice.ListHistoryEvents(id, Page{}))[0]
	expectEqual(t, "reported text", testutil.RequireValue(alice.PreviewReport(note.MessageID)).Text, "from 4B")
}

func TestTextThatExpiredBeforeAcceptanceFails(t *testing.T) {
	s := newSimulation(t)
	alice, bob := s.addMember("Alice"), s.addMember("Bob")
	id := testutil.RequireValue(bob.AddContact(alice.createContactLink().Code, "", "")).ID
	var sent []Message
	for _, text := range []string{"expired", "shown"} {
		sent = append(sent, bob.sendText(id, text))
		s.runUntilIdle()
		s.skipTime(20 * 24 * time.Hour)
	}
	s.acceptRequests(alice)
	s.expectTexts(alice, id, "shown")
	expectEqual(t, "states", [2]MessageState{bob.getState(sent[0]), bob.getState(sent[1])}, [2]MessageState{MessageFailed, MessageDelivered})
}
