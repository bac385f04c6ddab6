package client

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/testutil"
)

func TestRestoreRecoversEveryPageOfTheHistory(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	backup := bob.takeBackup()
	alice.slotCount, bob.slotCount = 16, 16
	s.exchangeTexts(id, strings.Repeat("x", 1500), 60, bob, alice)
	bob.isOffline = true
	bob = s.restoreItems(backup)
	bob.slotCount = 16
	s.runUntil(func() bool { return s.isIdle() && len(bob.resends.ByConversation) == 0 })
	expectEqual(t, "text count", len(bob.listTexts(id)), 60)
	s.expectSameHistory(id, bob, alice)
}

func TestRestoreRecoversANewContactsInterruptedText(t *testing.T) {
	s := newSimulation(t)
	alice, bob := s.addMember("Alice"), s.addMember("Bob")
	backup := bob.takeBackup()
	id := s.connectContacts(alice, bob)
	text := alice.sendText(id, strings.Repeat("x", 8000)).Text
	for range 3 {
		s.runRounds(2)
		s.skipTime(time.Hour)
	}
	s.runUntilIdle()
	s.skipTime(time.Hour)
	bob = s.replaceProfile(bob, backup)
	s.runRounds(50)
	s.expectTexts(bob, id, text)
}

func TestRestoreRecoversDirectTextsFromBeforeABlock(t *testing.T) {
	for _, isNewContact := range []bool{false, true} {
		t.Run(fmt.Sprint("new contact=", isNewContact), func(t *testing.T) {
			s := newSimulation(t)
			alice, bob := s.addMember("Alice"), s.addMember("Bob")
			backup := bob.takeBackup()
			id := s.connectContacts(alice, bob)
			if !isNewContact {
				backup = bob.takeBackup()
			}
			texts := s.exchangeTexts(id, "before ", 6, alice, bob)
			bob.setMemberBlocked(alice, true)
			s.runRounds(2)
			s.exchangeTexts(id, "blocked ", 2, alice)
			s.skipTime(time.Hour)
			bob.isOffline = true
			bob = s.restoreItems(backup)
			testutil.PanicOnError(alice.SetDisplayName("Insult"))
			for range 20 {
				alice.sendText(id, "during the recovery")
				s.runRounds(3)
			}
			s.runUntilIdle()
			s.expectTexts(bob, id, texts...)
			expectEqual(t, "name is from the block", bob.findConversation(id).DisplayName == "Insult", false)
			expectEqual(t, "reader is paused again", bob.readpolicy.Policy.IsPaused(bob.readers.Table.FindReader(schema.ParseID(id),
				bob.conversations.Table.ByID[schema.ParseID(id)].Contact.ReceivingKey)), true)
		})
	}
}

func TestTextWithoutAProofIsShownOnceItsAuthorProvesItsKey(t *testing.T) {
	s := newSimulation(t)
	owner, requester := s.addMember("Owner"), s.addMember("Requester")
	id := testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", "")).ID
	s.runUntilIdle()
	owner.conversations.Table.ByID[schema.ParseID(id)].Contact.IsOwnProofPending = false // Release 1 sends no proof.
	s.acceptRequests(owner)
	requester.isOffline = true
	texts := s.exchangeTexts(id, "text ", 1, owner)
	owner.isOffline, requester.isOffline = true, false
	s.runUntilIdle()
	s.expectTexts(requester, id)
	expectEqual(t, "gaps", requester.formatGaps(id), string(GapAwaitingResend))
	owner.isOffline = false
	s.runRounds(20)
	s.expectTexts(requester, id, texts...)
}

func TestShortRunsRefreshEverySetting(t *testing.T) {
	const memberCount = 150
	s := newSimulation(t)
	m := s.addMember("Member")
	backup := m.takeBackup()
	for index := range memberCount {
		testutil.PanicOnError(m.SetBlocked(franking.FormatFingerprint([32]byte{byte(index)}), true))
	}
	s.runUntilIdle()
	for range 16 {
		m.isOffline = true
		s.skipDaysWithExpiry(2)
		s.restartMember(m)
		m.isOffline = false
		s.runRounds(18)
	}
	m.isOffline = true
	m = s.restoreItems(backup)
	s.runUntilIdle()
	expectEqual(t, "block count", len(testutil.RequireValue(m.ListBlocked())), memberCount)
}
