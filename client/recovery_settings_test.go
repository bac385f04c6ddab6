package client

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// replaceProfile stops lost once it is idle, and returns its backup after the recovery.
func (s *simulation) replaceProfile(lost *member, backup []backupItem) *member {
	s.t.Helper()
	s.runUntilIdle()
	lost.isOffline = true
	restored := s.restoreItems(backup)
	s.runUntilIdle()
	return restored
}

// skipDaysWithExpiry also deletes the mailboxes whose records have all expired.
func (s *simulation) skipDaysWithExpiry(dayCount int) {
	s.skipTime(time.Duration(dayCount) * 24 * time.Hour)
	s.deleteExpiredMailboxes()
	s.runRounds(4)
	s.runUntilIdle()
}

func (s *simulation) deleteExpiredMailboxes() {
	for address, records := range s.mailboxes {
		if records[len(records)-1].Round < s.members[0].env.Clock.GetFirstLiveRound(s.round) {
			delete(s.mailboxes, address)
		}
	}
}

func TestRestoreRecoversMovedLocalNames(t *testing.T) {
	for _, variant := range []string{"exchanged", "group", "deleted", "changed before the replay"} {
		t.Run(variant, func(t *testing.T) {
			s, alice, bob, formerID := newContactPair(t)
			currentID := s.connectContacts(bob, s.addMember("Carol"))
			if variant == "group" {
				formerID, currentID = s.createGroup(alice, bob), s.createGroup(alice, bob)
			}
			testutil.PanicOnError(bob.SetLocalName(formerID, "steward"))
			testutil.PanicOnError(bob.SetLocalName(currentID, "treasurer"))
			backup := bob.takeBackup()
			testutil.PanicOnError(bob.SetLocalName(currentID, ""))
			testutil.PanicOnError(bob.SetLocalName(formerID, "treasurer"))
			testutil.PanicOnError(bob.SetLocalName(currentID, "steward"))
			if variant == "deleted" {
				testutil.PanicOnError(bob.DeleteConversation(formerID))
			}
			s.runUntilIdle()
			bob.isOffline = true
			if bob = s.restoreItems(backup); variant == "changed before the replay" {
				testutil.PanicOnError(bob.SetTimer(formerID, MaxTimer))
			}
			s.runUntilIdle()
			expectEqual(t, "steward", bob.findConversation("steward").ID, currentID)
			expectEqual(t, "the other has its name", findModelConversation(bob, formerID).Name == "treasurer", variant != "deleted")
		})
	}
}

func TestLateRestoreRecoversSettingsOrSaysSo(t *testing.T) {
	for dayCount, expected := range map[int]string{17: "Pseudonym 1 2 false", 29: "Pseudonym 1 2 false", 31: "Bob 0 1 true"} {
		t.Run(fmt.Sprint(dayCount), func(t *testing.T) {
			s, alice, bob, _ := newContactPair(t)
			backup := bob.takeBackup()
			s.connectContacts(bob, s.addMember("Carol"))
			bob.setMemberBlocked(alice, true)
			testutil.PanicOnError(bob.SetDisplayName("Pseudonym"))
			s.runUntilIdle()
			s.skipDaysWithExpiry(14)
			bob.isOffline = true
			s.skipDaysWithExpiry(dayCount)
			bob = s.replaceProfile(bob, backup)
			expectEqual(t, "name, block count, contact count and notice",
				fmt.Sprintf("%s %d %d %t", bob.GetProfile().Name, len(testutil.RequireValue(bob.ListBlocked())),
					len(testutil.RequireValue(bob.ListConversations())), strings.Contains(bob.formatNotices(), "settings_expired")), expected)
		})
	}
}

func TestOldBackupDoesNotKeepAnEndedBlock(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	bob.setMemberBlocked(alice, true)
	backup := bob.takeBackup()
	bob.setMemberBlocked(alice, false)
	for step := range 7 {
		if s.skipDaysWithExpiry(11); step == 2 {
			bob.setMemberBlocked(s.addMember("Carol"), true) // It drops the expired intervals.
		}
	}
	texts := s.exchangeTexts(id, "text ", 1, alice)
	s.expectTexts(s.replaceProfile(bob, backup), id, texts...)
}

func TestTextDuringTheReplayIsRecovered(t *testing.T) {
	s := newSimulation(t)
	alice, bob := s.addMember("Alice"), s.addMember("Bob")
	backup := bob.takeBackup()
	id := s.connectContacts(alice, bob)
	bob.isOffline = true
	bob = s.restoreItems(backup)
	s.alterSlot = func(m *member, slot *session.Slot) {
		if m == bob && slot.Operation.Kind == onion.OperationRead {
			*slot = session.Slot{}
		}
	}
	s.runUntil(func() bool { return bob.accountsync.Log.StoredRound != 0 })
	sent := alice.sendText(id, "during the replay")
	s.runUntil(func() bool { return alice.getState(sent) == MessageDelivered })
	s.skipTime(time.Hour)
	s.alterSlot = nil
	s.runUntilIdle()
	s.expectTexts(bob, id, sent.Text)
}

func TestRestoreRecoversTheTextOfALaterFormerContact(t *testing.T) {
	s := newSimulation(t)
	alice, bob := s.addMember("Alice"), s.addMember("Bob")
	backup := bob.takeBackup()
	id := s.connectContacts(alice, bob)
	testutil.PanicOnError(bob.DeleteConversation(id))
	s.runUntilIdle()
	bob.isOffline = true
	texts := s.exchangeTexts(id, "text ", 1, alice)
	s.skipTime(time.Hour)
	bob = s.replaceProfile(bob, backup)
	expectEqual(t, "request count", len(testutil.RequireValue(bob.ListRequests())), 1)
	s.acceptRequests(bob)
	s.expectTexts(bob, id, texts...)
	expectEqual(t, "gaps", bob.formatGaps(id), "restored")
}

func TestRestoreRecoversPostsFromBeforeABlock(t *testing.T) {
	for _, isBlockedAgain := range []bool{false, true} {
		t.Run(fmt.Sprint("blocked again before the replay=", isBlockedAgain), func(t *testing.T) {
			s, alice, bob, _ := newContactPair(t)
			id := s.createGroup(alice, bob)
			backup := bob.takeBackup()
			texts := s.exchangeTexts(id, "threat ", 1, alice)
			bob.setMemberBlocked(alice, true)
			s.exchangeTexts(id, "blocked ", 1, alice)
			bob.isOffline = true
			if bob = s.restoreItems(backup); isBlockedAgain {
				bob.setMemberBlocked(alice, true)
			}
			s.runUntilIdle()
			s.exchangeTexts(id, "after ", 1, alice)
			s.expectTexts(bob, id, texts...)
		})
	}
}
