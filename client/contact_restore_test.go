package client

import (
	"testing"

	"hushmarket.example/hush/client/internal/component/contacts"
	"hushmarket.example/hush/client/internal/component/resends"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

func TestDeletingARequestThatOldFilesShowAsUnsentKeepsTheChannel(t *testing.T) {
	s := newSimulation(t)
	alice, bob := s.addMember("Alice"), s.addMember("Bob")
	id := testutil.RequireValue(alice.AddContact(bob.createContactLink().Code, "", "")).ID
	items := alice.takeBackup()
	s.runUntilIdle()
	alice.isOffline = true
	restored := s.openFileCopy(items)
	testutil.PanicOnError(restored.DeleteConversation(id))
	s.runUntilIdle()
	s.acceptRequests(bob)
	bob.sendText(id, "after the acceptance")
	s.runUntilIdle()
	s.acceptRequests(restored)
	s.expectTexts(restored, id, "after the acceptance")
}

func TestTextToARecoveredPendingContactIsShownAfterItsOwnRequest(t *testing.T) {
	s := newSimulation(t)
	alice, bob := s.addMember("Alice"), s.addMember("Bob")
	items := alice.takeBackup()
	bob.setMemberBlocked(alice, true)
	id := testutil.RequireValue(alice.AddContact(bob.createContactLink().Code, "", "")).ID
	s.runUntilIdle()
	alice.isOffline = true
	restored := s.restoreItems(items)
	s.runUntilIdle()
	bob.setMemberBlocked(restored, false)
	restored.sendText(id, "while pending")
	s.runUntilIdle()
	testutil.RequireValue(bob.AddContact(restored.createContactLink().Code, "", ""))
	s.runUntilIdle()
	s.expectTexts(bob, id, "while pending")
}

func TestDeletedTextThroughARevokedLinkIsAGapWithoutANotice(t *testing.T) {
	s := newSimulation(t)
	alice, bob := s.addMember("Alice"), s.addMember("Bob")
	bobsLink := bob.createContactLink()
	id := testutil.RequireValue(bob.AddContact(alice.createContactLink().Code, "", "")).ID
	testutil.RequireValue(alice.AddContact(bobsLink.Code, "", ""))
	testutil.PanicOnError(bob.RevokeLink(bobsLink.ID))
	bob.isOffline = true
	alice.sendText(id, "deleted")
	s.runUntilIdle()
	testutil.PanicOnError(alice.DeleteConversation(id))
	bob.isOffline = false
	s.runUntilIdle()
	expectEqual(t, "gap count", len(testutil.RequireValue(bob.ListGaps(id))), 1)
	s.expectNoNotices()
}

func TestUnreadableRequestForTheContactsStateIsRepeated(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	items := bob.takeBackup()
	s.exchangeTexts(id, "lost ", 4, alice, bob)
	bob.isOffline = true
	alice.setMemberBlocked(bob, true)
	restored := s.openFileCopy(items)
	s.runUntilIdle()
	// A new session would carry the timer, but the unreadable texts have started one within contacts.MinResetInterval.
	restored.conversations.Table.ByID[schema.ParseID(id)].Contact.NextResetRound = s.round + s.network.CountRounds(contacts.MinResetInterval)
	testutil.PanicOnError(restored.SetTimer(id, MaxTimer))
	s.runUntilIdle()
	alice.setMemberBlocked(bob, false)
	s.runFor(10 * resends.FirstResendTimeout)
	expectEqual(t, "PeerTimerSeconds", alice.findConversation(id).PeerTimerSeconds, uint32(MaxTimer.Seconds()))
}

func TestDeletingAnUnsentRequestKeepsTheChannelOfAnotherCopysRequest(t *testing.T) {
	s := newSimulation(t)
	alice, bob := s.addMember("Alice"), s.addMember("Bob")
	items, link := alice.takeBackup(), bob.createContactLink()
	id := testutil.RequireValue(alice.AddContact(link.Code, "", "")).ID
	s.runUntilIdle()
	alice.isOffline = true
	restored := s.openFileCopy(items)
	testutil.RequireValue(restored.AddContact(link.Code, "", ""))
	testutil.PanicOnError(restored.DeleteConversation(id))
	s.runUntilIdle()
	expectError(t, getError(restored.FindConversation(id)), ErrNotFound)
	s.acceptRequests(bob)
	bob.sendText(id, "after the acceptance")
	s.runUntilIdle()
	s.acceptRequests(restored)
	s.expectTexts(restored, id, "after the acceptance")
}
