package client

import (
	"slices"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestBackupFromBeforeTheLogDoesNotAffectALaterRestore(t *testing.T) {
	s, alice, _, firstID := newContactPair(t)
	secondID := s.connectContacts(alice, s.addMember("Carol"))
	testutil.PanicOnError(alice.SetLocalName(firstID, "lawyer"))
	oldBackup := alice.copyAsRelease1()
	testutil.PanicOnError(alice.SetLocalName(firstID, "former"))
	testutil.PanicOnError(alice.SetLocalName(secondID, "lawyer"))
	testutil.PanicOnError(alice.SetDisplayName("Renamed"))
	alice = s.upgradeFiles(alice, alice.copyAsRelease1())
	for _, backup := range [][]backupItem{oldBackup, alice.takeBackup(), oldBackup} {
		alice = s.replaceProfile(alice, backup)
		expectEqual(t, "conversation of the nickname", alice.findConversation("lawyer").ID, secondID)
		expectEqual(t, "display name", alice.GetProfile().Name, "Renamed")
	}
}

func TestRestoreEndsABlockThatEndedBeforeTheLog(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	carol := s.addMember("Carol")
	alice.setMemberBlocked(bob, true)
	alice.setMemberBlocked(carol, true)
	oldBackup := alice.copyAsRelease1()
	alice.setMemberBlocked(bob, false)
	alice = s.upgradeFiles(alice, alice.copyAsRelease1())
	for _, prefix := range []string{"first ", "second "} {
		alice = s.replaceProfile(alice, oldBackup)
		expectEqual(t, "the ended block applies", isModelBlocking(alice, bob), false)
		expectEqual(t, "the other block applies", isModelBlocking(alice, carol), true)
		text := s.exchangeTexts(id, prefix, 1, bob)[0]
		expectEqual(t, "the new text is shown", slices.Contains(alice.listTexts(id), text), true)
	}
}

func TestLogOfAnOlderBackupEndsNoBlock(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	olderBackup := alice.copyAsRelease1()
	alice.setMemberBlocked(bob, true)
	for _, backup := range [][]backupItem{olderBackup, alice.copyAsRelease1()} {
		alice = s.replaceProfile(alice, backup)
	}
	expectEqual(t, "the block applies", isModelBlocking(alice, bob), true)
}
