package client

import "testing"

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
