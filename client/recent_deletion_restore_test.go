package client

import "testing"

func TestRestoreAppliesARecentDeletionForEveryoneWithoutTheContact(t *testing.T) {
	forEachBackupTime(t, []string{"after an own text", "after the contact's text", "before that"}, func(t *testing.T, backupTime string) {
		s, alice, bob, id := newContactPair(t)
		author, backup := alice, bob.takeBackup()
		if backupTime == "after an own text" {
			author = bob
		}
		text := s.sendDelivered(author, id, "secret")
		if backupTime != "before that" {
			backup = bob.takeBackup()
		}
		s.exchangeTexts(id, "later ", 4, bob, alice) // The backup cannot decrypt what follows.
		author.deleteForEveryone(text)
		s.runUntilIdle()
		alice.isOffline = true
		bob = s.replaceProfile(bob, backup)
		expectEqual(t, "the text is deleted after the restore", bob.getMessage(text).IsDeleted, true)
		s.skipDaysWithExpiry(20)
		s.skipDaysWithExpiry(15)
		s.runOnly(alice, bob)
		bob.expectNoPlaintext(t, "secret")
	})
}
