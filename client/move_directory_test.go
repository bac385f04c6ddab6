package client

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestMovedBackupIsReplacedOnlyByItsContinuation(t *testing.T) {
	testutil.SkipInQuickTier(t, "derives about 20 keys from passphrases")
	s := newSimulation(t)
	encodeBackup := func(m *member) []byte {
		var backup bytes.Buffer
		testutil.PanicOnError(m.WriteBackup(&backup, "first"))
		return backup.Bytes()
	}
	earlier, foreign := encodeBackup(s.addMember("Alice")), encodeBackup(s.addMember("Bob"))
	home, other := Options{Directory: t.TempDir(), Passphrase: "first"}, Options{Directory: t.TempDir(), Passphrase: "second"}
	original := testutil.RequireValue(Restore(home, bytes.NewReader(earlier), "first"))
	expectError(t, original.MoveProfile("mistyped"), ErrWrongPassphrase)
	testutil.RequireNoError(t, original.MoveProfile("first"))
	expectError(t, getError(Open(home)), ErrNoProfile)

	// A crash after the deletion of the database leaves the backup under its first name.
	testutil.PanicOnError(os.Rename(filepath.Join(home.Directory, "moved.backup"), filepath.Join(home.Directory, "moving.backup")))
	expectError(t, getError(Join(t.Context(), home, "", "Carol")), ErrUnfinishedMove)
	for _, backup := range [][]byte{foreign, earlier} {
		expectError(t, getError(Restore(home, bytes.NewReader(backup), "first")), ErrUnfinishedMove)
	}
	moved := testutil.RequireValue(Restore(other, bytes.NewReader(testutil.RequireValue(ReadMovedBackup(home.Directory))), "first"))
	testutil.RequireNoError(t, moved.MoveProfile("second"))
	returned := testutil.RequireValue(Restore(home, bytes.NewReader(testutil.RequireValue(ReadMovedBackup(other.Directory))), "second"))
	testutil.RequireNoError(t, returned.Close())
	expectEqual(t, "the first device keeps its backup", HasMovedBackup(home.Directory), false)

	// A crash before the deletion leaves the profile, and a backup that later deletions would not reach.
	interruptedPath := filepath.Join(home.Directory, "moving.backup")
	testutil.PanicOnError(os.WriteFile(interruptedPath, earlier, 0o600))
	testutil.RequireNoError(t, testutil.RequireValue(Open(home)).Close())
	expectError(t, getError(os.Stat(interruptedPath)), os.ErrNotExist)
}
