package client

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
)

func TestAcceptingAnOfferShowsTheTextsOfAnEarlierRequest(t *testing.T) {
	s, groupID := newGroupWithAdmins(t, 1, "Owner", "Requester")
	owner, requester := s.members[0], s.members[1]
	id := testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", "")).ID
	texts := s.exchangeTexts(id, "text ", 1, requester)
	testutil.RequireValue(requester.RequestGroupContact(groupID, owner.GetProfile().Member, ""))
	s.runUntilIdle()
	s.skipDaysWithExpiry(3)
	s.acceptRequests(owner)
	s.expectTexts(owner, id, texts...)
}

func TestRestoreRecoversAFormerContactsTextAfterAnEndedBlock(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	bob.setMemberBlocked(alice, true)
	testutil.PanicOnError(bob.DeleteConversation(id))
	s.exchangeTexts(id, "blocked ", 1, alice)
	backup := bob.takeBackup()
	bob.setMemberBlocked(alice, false)
	s.runUntilIdle()
	bob.isOffline = true
	texts := s.exchangeTexts(id, "text ", 1, alice)
	s.skipTime(time.Hour)
	bob = s.replaceProfile(bob, backup)
	expectEqual(t, "request count", bob.requests.Count, 1)
	s.acceptRequests(bob)
	s.expectTexts(bob, id, texts...)
}

func TestDeclinedDisappearingTextStaysReportable(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	for _, m := range []*member{alice, bob} {
		testutil.PanicOnError(m.SetTimer(id, MinTimer))
		s.runUntilIdle()
	}
	testutil.PanicOnError(bob.DeleteConversation(id))
	threat := alice.sendText(id, "threat")
	s.runUntilIdle()
	testutil.PanicOnError(bob.DeclineRequest(threat.ID))
	s.skipTime(30 * 24 * time.Hour)
	expectError(t, getError(bob.ExportReport(threat.ID)), nil)
	s.skipTime(3 * 24 * time.Hour)
	expectError(t, getError(bob.GetMessage(threat.ID)), ErrNotFound)
}

func TestSuspendedMemberCannotAcceptARequest(t *testing.T) {
	s := newSimulation(t)
	owner := s.addMember("Owner")
	testutil.RequireValue(s.addMember("Requester").AddContact(owner.createContactLink().Code, "", ""))
	s.runUntilIdle()
	testutil.PanicOnError(sessionHandler{owner.Client}.HandleStatus(session.Status{State: session.StateSuspended}))
	expectError(t, getError(owner.AcceptRequest(s.getOnlyRequest(owner).ID, "")), ErrSuspended)
	expectEqual(t, "request count and outbox size", [2]int{owner.requests.Count, owner.GetStatus().OutboxSize}, [2]int{1, 0})
}

func TestBlockHoldsAQueuedRequest(t *testing.T) {
	s := newSimulation(t)
	owner, requester := s.addMember("Owner"), s.addMember("Requester")
	testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", "note"))
	for expectedCount, isBlocked := range []bool{true, false} {
		requester.setMemberBlocked(owner, isBlocked)
		s.restartMember(requester)
		s.runRounds(10)
		expectEqual(t, "request count", owner.requests.Count, expectedCount)
	}
}

func TestSlowSessionClockDoesNotShortenABlock(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	alice.setMemberBlocked(bob, true)
	s.runRounds(4)
	sleepRound := s.round
	alice.isOffline = true
	s.skipTime(8 * time.Hour)
	s.exchangeTexts(id, "during ", 1, bob)
	s.deliverIndexes(alice)
	alice.setMemberBlocked(bob, false)
	testutil.RequireValue(sessionHandler{alice.Client}.FillSlots(session.Offer{Round: sleepRound + 40, Keys: s.keys}))
	alice.isOffline = false
	s.runRounds(4)
	s.expectTexts(alice, id, s.exchangeTexts(id, "after ", 1, bob)...)
}

func TestOfflineRevocationKeepsEarlierRequests(t *testing.T) {
	for _, clockError := range []time.Duration{0, time.Hour} {
		s := newSimulation(t)
		owner := s.addMember("Owner")
		owner.env.Clock.GetLocalTime = func() time.Time { return s.network.CloseTime(s.round).Add(clockError) }
		link := owner.createContactLink()
		owner.isOffline = true
		testutil.RequireValue(s.addMember("Early").AddContact(link.Code, "", ""))
		s.runRounds(10)
		testutil.PanicOnError(owner.RevokeLink(link.ID))
		owner.isOffline = false
		testutil.RequireValue(s.addMember("Late").AddContact(link.Code, "", ""))
		s.runRounds(20)
		expectEqual(t, "requester", s.getOnlyRequest(owner).Name, "Early")
		expectEqual(t, "stored link count", len(owner.links.ByID), 0)
	}
}
