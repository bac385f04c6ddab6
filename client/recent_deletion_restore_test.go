package client

import (
	"fmt"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestRestoreAppliesARecentDeletionForEveryoneWithoutTheContact(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	text := s.sendDelivered(bob, id, "secret")
	backup := bob.takeBackup()
	bob.deleteForEveryone(text)
	s.runUntilIdle()
	alice.isOffline = true
	bob = s.replaceProfile(bob, backup)
	s.skipDaysWithExpiry(20)
	s.skipDaysWithExpiry(15)
	s.runOnly(alice, bob)
	var err error
	if texts := fmt.Sprint(bob.listTexts(id)); texts == "[secret]" {
		err = fmt.Errorf("the history is %s, expected the text to be deleted", texts)
	}
	testutil.ExpectFailure(t, "a restore within 30 days of a deletion for everyone returns its text if the contact stays offline", err)
}
