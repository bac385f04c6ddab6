package client

import (
	"testing"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

// upgradeMember opens m's profile without the marks that the given release does not store.
func (s *simulation) upgradeMember(m *member, release int) {
	testutil.PanicOnError(m.env.DB.Run(func() error {
		if m.env.Profile.HasReportBackups = false; release == 1 {
			m.env.Profile.FirstProofRound = 0
			m.env.DB.DeleteRecord(&m.rollback.ReplyLog)
		}
		m.env.DB.SaveRecord(&m.env.Profile)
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
		contact := owner.conversations.Table.ByID[schema.ParseID(id)].Contact
		requester.isOffline, contact.IsOwnProofPending = true, false
		s.acceptRequests(owner)
		message := owner.sendText(id, "unproven")
		s.runUntilIdle()
		owner.discardEnvelope(message)
		requester.isOffline = false
		s.runUntil(func() bool { return len(requester.resends.ByConversation) == 1 })
		// Release 2 leaves no open request for the text.
		testutil.PanicOnError(requester.env.DB.Run(func() error { requester.resends.DeleteResend(schema.ParseID(id)); return nil }))
		if s.runUntilIdle(); !isProvenFirst {
			s.upgradeMember(requester, 2)
		}
		contact.IsOwnProofPending = true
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
	owner.env.Clock.SequenceLead = s.round + 10 // An earlier release dates no text.
	s.exchangeTexts(id, "blocked ", 1, owner)
	requester.setMemberBlocked(owner, false)
	texts := s.exchangeTexts(id, "unblocked ", 1, owner)
	s.upgradeMember(requester, 2)
	s.runUntilIdle()
	s.expectTexts(requester, id, texts...)
}
