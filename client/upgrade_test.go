package client

import (
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/internal/protocol/hushpb"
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

// loseTextBeforeUpgrade loses "text" of release 1, whose author then runs that release for onlineRoundCount rounds, and upgrades.
func loseTextBeforeUpgrade(t *testing.T, onlineRoundCount int) (recipient *member, conversationID string) {
	s, alice, bob, id := newContactPair(t)
	s.runRounds(4)
	backupRound, message := s.round, alice.sendText(id, "text")
	bob.isOffline = true
	s.runUntilIdle()
	alice.discardEnvelope(message)
	alice.rollback.replyLog = replyLog{} // Release 1 keeps none.
	s.rollBackServers(backupRound)
	s.runRounds(onlineRoundCount)
	s.upgradeMember(alice, 1)
	bob.isOffline = false
	s.runRounds(40)
	return bob, id
}

func TestLostTextOfRelease1IsRenewedByALaterUpgrade(t *testing.T) {
	bob, id := loseTextBeforeUpgrade(t, 0)
	testutil.RequireNoError(t, bob.compareTexts(id, "text"))
}

func TestUpgradeDetectsALossThatRelease1HasIndexed(t *testing.T) {
	bob, id := loseTextBeforeUpgrade(t, 10)
	testutil.ExpectFailure(t, "a client misses a restore of the servers after which it ran the first release", bob.compareTexts(id, "text"))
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

// Release 2 takes a renewal for an envelope that does not decrypt, and asks for it without a DeadlineRound.
func TestRelease2IsToldThatARenewedTextIsLost(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	s.loseRelease1Text(id, alice, bob, false)
	textID := parseIdentifier(testutil.RequireValue(alice.ListMessages(id, Page{}))[0].ID)
	renewalID, sealingKey := deriveIdentifier(append([]byte{typeResendRenewal}, textID[:]...)), ratchet.GenerateKeyPair()
	request := hushpb.Marshal(&hushpb.ResendRequest{SealingKey: sealingKey.Public[:], EnvelopeIds: [][]byte{renewalID[:]}})
	testutil.PanicOnError(alice.updateContact(id, func(conversation *conversationRecord) error {
		alice.direct.receiveFromContact(conversation, &receivedEnvelope{data: append([]byte{typeResendRequest}, request...)})
		return nil
	}))
	plaintext := testutil.RequireValue(openSealed(sealingKey, labelResendAnswer, newSentEnvelope(alice.outbox.entries[0]).joinFragments()[1:]))
	expectEqual(t, "number of LostIds", len(testutil.RequireValue(hushpb.Unmarshal[hushpb.ResendAnswer](plaintext)).LostIds), 1)
}

func TestRenewalThatRelease2DiscardedIsReadAfterTheUpgrade(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	s.runRounds(4)
	backupRound, message := s.round, alice.sendText(id, "text")
	bob.isOffline = true
	s.runUntilIdle()
	alice.discardEnvelope(message)
	s.acceptLoss(backupRound, 0x80)
	s.runUntilIdle()
	bob.isOffline = false
	s.runUntil(func() bool { return len(bob.resends.byConversation) == 1 })
	testutil.PanicOnError(bob.updateContact(id, func(conversation *conversationRecord) error { // Release 2 keeps only a gap.
		conversation.Contact.FirstRound = 0
		bob.timeline.recordLoss(conversation, bob.resends.listUnreadable(conversation.ID)[0].Head.Round)
		bob.resends.deleteResend(conversation.ID)
		return nil
	}))
	s.runUntilIdle()
	s.skipTime(48 * time.Hour)
	s.expectTexts(bob, id)
	s.upgradeMember(bob, 2)
	s.runUntilIdle()
	s.expectTexts(bob, id, "text")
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
