package client

import (
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

// forEachCopyKind runs test with a function that stops a profile and opens its backup, and with one that opens its copied files.
func forEachCopyKind(t *testing.T, test func(t *testing.T, openCopy func(*simulation, *member, []backupItem) *member)) {
	for name, open := range map[string]func(*simulation, []backupItem) *member{
		"backup": (*simulation).restoreItems, "files": (*simulation).openFileCopy,
	} {
		t.Run(name, func(t *testing.T) {
			test(t, func(s *simulation, lost *member, items []backupItem) *member {
				s.runUntilIdle()
				lost.isOffline = true
				s.runRounds(10)
				opened := open(s, items)
				opened.env.Connection.Status.SyncRound = s.round
				return opened
			})
		})
	}
}

func TestRepeatedBlockChangeOutlastsTheReplay(t *testing.T) {
	forEachCopyKind(t, func(t *testing.T, openCopy func(*simulation, *member, []backupItem) *member) {
		for isBlocked, expected := range map[bool]string{true: "before 0", false: "after 0"} {
			s, alice, bob, id := newContactPair(t)
			bob.setMemberBlocked(alice, isBlocked)
			backup := bob.takeBackup()
			s.runRounds(10)
			bob.setMemberBlocked(alice, !isBlocked)
			s.runRounds(10)
			s.exchangeTexts(id, "before ", 1, alice)
			bob = openCopy(s, bob, backup)
			bob.setMemberBlocked(alice, isBlocked)
			s.runUntilIdle()
			s.exchangeTexts(id, "after ", 1, alice)
			expectEqual(t, "IsBlocked", bob.findConversation(id).IsBlocked, isBlocked)
			s.expectTexts(bob, id, expected)
		}
	})
}

func TestRepeatedSettingsOutlastTheReplay(t *testing.T) {
	forEachCopyKind(t, func(t *testing.T, openCopy func(*simulation, *member, []backupItem) *member) {
		s, _, bob, id := newContactPair(t)
		applyChoices := func(name string, isVerified bool, timer time.Duration) {
			testutil.PanicOnError(bob.SetDisplayName(name))
			testutil.PanicOnError(bob.SetLocalName(id, name))
			testutil.PanicOnError(bob.SetVerified(id, isVerified))
			testutil.PanicOnError(bob.SetTimer(id, timer))
		}
		applyChoices("first", false, 0)
		backup := bob.takeBackup()
		s.runRounds(10)
		applyChoices("second", true, time.Minute)
		bob = openCopy(s, bob, backup)
		applyChoices("first", false, 0)
		for range 2 { // The second copy reads the choices from the log.
			s.runUntilIdle()
			conversation := bob.conversations.Table.ByID[schema.ParseID(id)]
			expectEqual(t, "settings", fmt.Sprintln(bob.env.Profile.Name, conversation.Name, conversation.Contact.IsVerified,
				conversation.Contact.OwnTimerSeconds), "first first false 0\n")
			bob = openCopy(s, bob, backup)
		}
	})
}

func TestRenameBeforeTheReplayKeepsTheLoggedTimerAndVerification(t *testing.T) {
	forEachCopyKind(t, func(t *testing.T, openCopy func(*simulation, *member, []backupItem) *member) {
		s, alice, bob, id := newContactPair(t)
		s.agreeOnTimer(id, time.Minute, alice, bob)
		backup := bob.takeBackup()
		s.runRounds(10)
		testutil.PanicOnError(bob.SetTimer(id, 0))
		testutil.PanicOnError(bob.SetVerified(id, true))
		bob = openCopy(s, bob, backup)
		testutil.PanicOnError(bob.SetLocalName(id, "treasurer"))
		for range 2 {
			s.runUntilIdle()
			expectEqual(t, "IsVerified", bob.findConversation("treasurer").IsVerified, true)
			expectEqual(t, "TimerSeconds", bob.sendText(id, "text").TimerSeconds, 0)
			bob = openCopy(s, bob, backup)
		}
	})
}

func TestTimerChangeBeforeTheReplayRevivesNoText(t *testing.T) {
	forEachCopyKind(t, func(t *testing.T, openCopy func(*simulation, *member, []backupItem) *member) {
		for _, timer := range []time.Duration{0, time.Hour} {
			s, alice, bob, id := newContactPair(t)
			backup := bob.takeBackup()
			s.agreeOnTimer(id, time.Minute, alice, bob)
			s.exchangeTexts(id, "text ", 1, alice)
			testutil.PanicOnError(bob.MarkRead(id, ""))
			s.skipTime(time.Hour)
			bob = openCopy(s, bob, backup)
			testutil.PanicOnError(bob.SetTimer(id, timer))
			s.runUntilIdle()
			s.expectTexts(bob, id)
		}
	})
}

func TestRequestBeforeTheReplayKeepsTheLoggedNames(t *testing.T) {
	s := newSimulation(t)
	alice, bob, carol := s.addMember("Alice"), s.addMember("Bob"), s.addMember("Carol")
	backup := bob.takeBackup()
	id := s.connectContacts(alice, bob)
	testutil.PanicOnError(bob.SetLocalName(id, "steward"))
	testutil.PanicOnError(bob.SetDisplayName("Pseudonym"))
	s.runUntilIdle()
	bob.isOffline = true
	s.runRounds(10)
	bob = s.restoreItems(backup)
	testutil.RequireValue(bob.AddContact(alice.createContactLink().Code, "", ""))
	newID := s.connectContacts(carol, bob)
	testutil.PanicOnError(bob.ConfirmRestore())
	s.runUntilIdle()
	expectEqual(t, "local name and display name", bob.findConversation(id).Name+" "+carol.findConversation(newID).DisplayName,
		"steward Pseudonym")
}

func TestCopiedFilesCorrectTheNameOfAnEarlyRequest(t *testing.T) {
	s := newSimulation(t)
	alice, bob := s.addMember("Alice"), s.addMember("Bob")
	files := bob.takeBackup()
	testutil.PanicOnError(bob.SetDisplayName("Pseudonym"))
	s.runUntilIdle()
	bob.isOffline = true
	id := s.connectContacts(alice, s.openFileCopy(files))
	expectEqual(t, "display name", alice.findConversation(id).DisplayName, "Pseudonym")
}

func TestCopiedFilesSendNoTextToANicknamesFormerHolder(t *testing.T) {
	for _, isGroup := range []bool{false, true} {
		s, alice, bob, id := newContactPair(t)
		unchangedID := s.connectContacts(s.addMember("Carol"), bob)
		if isGroup {
			id = s.createGroup(alice, bob)
		}
		testutil.PanicOnError(bob.SetLocalName(id, "steward"))
		testutil.PanicOnError(bob.SetLocalName(unchangedID, "treasurer"))
		bob.takeBackup()
		s.runUntilIdle()
		files := bob.copyItems()
		testutil.PanicOnError(bob.SetLocalName(id, "former"))
		s.runUntilIdle()
		bob.isOffline = true
		bob = s.openFileCopy(files)
		held, sent := bob.sendText(bob.findConversation("steward").ID, "confidential"), bob.sendText(unchangedID, "text")
		s.runUntilIdle()
		s.expectTexts(alice, id)
		expectEqual(t, "states", [2]MessageState{bob.getState(held), bob.getState(sent)}, [2]MessageState{MessageHeld, MessageDelivered})
		testutil.RequireValue(bob.RetryMessage(held.ID))
		s.runUntilIdle()
		s.expectTexts(alice, id, "confidential")
	}
}
