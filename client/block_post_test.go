package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestPostsFromBeforeABlockAppearAfterIt(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	id := s.createGroup(alice, bob)
	bob.isOffline = true
	texts := s.exchangeTexts(id, "before ", 3, alice)
	s.runRounds(10)
	bob.setMemberBlocked(alice, true)
	bob.isOffline = false
	s.exchangeTexts(id, "during ", 1, alice)
	s.expectTexts(bob, id)
	s.restartMember(bob)
	for _, isBlocked := range []bool{false, true, false} {
		bob.setMemberBlocked(alice, isBlocked)
		s.runUntilIdle()
		s.expectTexts(bob, id, texts...)
	}
}

func TestRequestFromBeforeABlockAppearsAfterIt(t *testing.T) {
	s := newSimulation(t)
	owner, requester := s.addMember("Owner"), s.addMember("Requester")
	owner.isOffline = true
	testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", "threat"))
	s.runRounds(10)
	owner.setMemberBlocked(requester, true)
	owner.isOffline = false
	s.runUntilIdle()
	counts := [2]int{owner.countRequests(), len(testutil.RequireValue(owner.ListDismissedRequests()))}
	expectEqual(t, "open and dismissed request counts", counts, [2]int{0, 1})
	owner.setMemberBlocked(requester, false)
	expectEqual(t, "request count", owner.countRequests(), 1)
}

func TestPostFromBeforeABlockOutlastsADeparture(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	id := s.createGroup(alice, bob)
	bob.isOffline = true
	texts := s.exchangeTexts(id, "before ", 1, alice)
	s.runRounds(10)
	bob.setMemberBlocked(alice, true)
	bob.isOffline = false
	s.runUntilIdle()
	testutil.PanicOnError(bob.LeaveGroup(id))
	s.runUntilIdle()
	s.runRounds(300)
	bob.setMemberBlocked(alice, false)
	testutil.ExpectFailure(t, "a departure erases the posts that wait for an unblocking", bob.compareTexts(id, texts...))
}
