package client

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

func newTimedContactPair(t tester) (s *simulation, alice, bob *member, id string) {
	s, alice, bob, id = newContactPair(t)
	for _, m := range []*member{alice, bob} {
		testutil.PanicOnError(m.SetTimer(id, time.Minute))
		s.runUntilIdle()
	}
	return s, alice, bob, id
}

func TestRestoreDeletesABackupsUnreadTextThatHasDisappeared(t *testing.T) {
	s, alice, bob, id := newTimedContactPair(t)
	read := alice.sendText(id, "read")
	s.runUntilIdle()
	texts := s.exchangeTexts(id, "unread ", 1, alice)
	backup := bob.takeBackup()
	testutil.PanicOnError(bob.MarkRead(id, read.ID))
	s.skipTime(time.Hour)
	s.expectTexts(s.replaceProfile(bob, backup), id, texts...)
}

func TestDeclinedTextDisappearsAfterAnAcceptanceAndAReading(t *testing.T) {
	s, alice, bob, id := newTimedContactPair(t)
	testutil.PanicOnError(bob.DeleteConversation(id))
	texts := s.exchangeTexts(id, "declined ", 1, alice)
	testutil.PanicOnError(bob.DeclineRequest(s.getOnlyRequest(bob).ID))
	texts = append(texts, s.exchangeTexts(id, "accepted ", 1, alice)...)
	s.acceptRequests(bob)
	s.skipTime(time.Hour)
	s.expectTexts(bob, id, texts...)
	testutil.PanicOnError(bob.MarkRead(id, ""))
	s.skipTime(time.Hour)
	s.expectTexts(bob, id)
}

func TestBlockAfterARestoreDoesNotEndTheRecovery(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	backup := bob.takeBackup()
	texts := s.exchangeTexts(id, "text ", 6, bob, alice)
	alice.isOffline = true
	bob = s.replaceProfile(bob, backup)
	bob.setMemberBlocked(alice, true)
	alice.isOffline = false
	s.exchangeTexts(id, "blocked ", 1, alice)
	s.runRounds(100)
	s.expectTexts(bob, id, texts...)
}

func TestRestoreKeepsADeclinedOrBlockedRequestReportable(t *testing.T) {
	for _, isBlocked := range []bool{false, true} {
		s := newSimulation(t)
		owner, requester := s.addMember("Owner"), s.addMember("Requester")
		link := owner.createContactLink()
		backup := owner.takeBackup()
		testutil.RequireValue(requester.AddContact(link.Code, "", "threat"))
		s.runUntilIdle()
		requestID := s.getOnlyRequest(owner).ID
		if isBlocked {
			owner.setMemberBlocked(requester, true)
		} else {
			testutil.PanicOnError(owner.DeclineRequest(requestID))
		}
		owner = s.replaceProfile(owner, backup)
		testutil.PanicOnError(owner.ConfirmRestore())
		s.runUntilIdle()
		expectError(t, getError(owner.ExportReport(requestID)), nil)
		counts := [2]int{len(testutil.RequireValue(owner.ListRequests())), len(testutil.RequireValue(owner.ListDismissedRequests()))}
		expectEqual(t, "open and dismissed request counts", counts, [2]int{0, 1})
	}
}
