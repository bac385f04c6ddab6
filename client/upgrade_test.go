package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

// upgradeMember opens m's profile without the marks that the given release does not store.
func (s *simulation) upgradeMember(m *member, release int) {
	testutil.PanicOnError(m.db.Run(func() error {
		if m.profile.HasReportCopies = false; release == 1 {
			m.profile.FirstProofRound = 0
			m.db.DeleteRecord(&m.rollback.replyLog)
		}
		m.db.SaveRecord(&m.profile)
		return nil
	}))
	s.restartMember(m)
}

func TestUpgradeWithoutALossChangesNoHistory(t *testing.T) {
	for _, release := range []int{1, 2} {
		s, alice, bob, id := newContactPair(t)
		deleted := []Message{alice.sendText(id, "deleted"), bob.sendText(id, "deleted")}
		s.runUntilIdle()
		texts := s.exchangeTexts(id, "kept ", 1, alice)
		for _, m := range []*member{alice, bob} {
			for _, message := range deleted {
				testutil.PanicOnError(m.DeleteMessage(message.ID))
			}
			s.upgradeMember(m, release)
			s.runUntilIdle()
			s.expectTexts(m, id, texts...)
			expectEqual(t, "notices and gaps", m.formatNotices()+m.formatGaps(id), "")
		}
	}
}

func TestTextOfRelease1ThatRelease2DiscardedIsShown(t *testing.T) {
	for _, isProvenFirst := range []bool{false, true} {
		s := newSimulation(t)
		owner, requester := s.addMember("Owner"), s.addMember("Requester")
		id := testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", "")).ID
		s.runUntilIdle()
		contact := owner.conversations.byID[parseIdentifier(id)].Contact
		requester.isOffline, contact.OwesProof = true, false
		s.acceptRequests(owner)
		message := owner.sendText(id, "unproven")
		s.runUntilIdle()
		owner.discardEnvelope(message)
		requester.isOffline = false
		s.runUntil(func() bool { return len(requester.resends.byConversation) == 1 })
		// Release 2 leaves no open request for the text.
		testutil.PanicOnError(requester.db.Run(func() error { requester.resends.deleteResend(parseIdentifier(id)); return nil }))
		if s.runUntilIdle(); !isProvenFirst {
			s.upgradeMember(requester, 2)
		}
		contact.OwesProof = true
		texts := append([]string{message.Text}, s.exchangeTexts(id, "proven ", 1, owner)...)
		if isProvenFirst {
			s.upgradeMember(requester, 2)
		}
		s.runUntilIdle()
		s.expectTexts(requester, id, texts...)
		s.expectReportable(requester, id)
	}
}

func TestUpgradeShowsNoTextOfABlock(t *testing.T) {
	s := newSimulation(t)
	owner, requester := s.addMember("Owner"), s.addMember("Requester")
	id := testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", "")).ID
	s.acceptRequests(owner)
	s.runUntilIdle()
	requester.setMemberBlocked(owner, true)
	s.runRounds(4)
	owner.clock.SequenceLead = s.round + 10 // An earlier release dates no text.
	s.exchangeTexts(id, "blocked ", 1, owner)
	requester.setMemberBlocked(owner, false)
	texts := s.exchangeTexts(id, "unblocked ", 1, owner)
	s.upgradeMember(requester, 2)
	s.runUntilIdle()
	s.expectTexts(requester, id, texts...)
}
