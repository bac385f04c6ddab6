package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestUnfinishedStoreSurvivesOtherPassphrases(t *testing.T) {
	t.Parallel()
	directory, key := t.TempDir(), []byte("member key")
	for _, passphrase := range []string{"first", "second"} {
		disk := testutil.RequireValue(Open(directory, passphrase, Create))
		disk.Put(key, []byte(passphrase))
		testutil.RequireNoError(t, errors.Join(disk.Commit(), disk.Close()))
	}
	refused := testutil.RequireValue(Open(directory, "third", CreateOverDamaged))
	refused.Discard()
	testutil.RequireNoError(t, refused.Close())

	for index, passphrase := range []string{"second", "first"} {
		disk := testutil.RequireValue(Open(directory, passphrase, Create))
		if value := string(disk.Get(key)); value != passphrase {
			t.Errorf("the store of passphrase %q holds %q", passphrase, value)
		}
		if index == 1 {
			testutil.RequireNoError(t, disk.Finish())
		}
		testutil.RequireNoError(t, disk.Close())
	}
	if left := testutil.RequireValue(filepath.Glob(filepath.Join(directory, "*", keyFileName))); len(left) > 0 {
		t.Errorf("the finished store has the other key files %q", left)
	}
}

func TestOpenKeepsTheTemporaryFileOfARunningPassphraseChange(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	disk := testutil.RequireValue(Open(directory, "passphrase", Create))
	testutil.RequireNoError(t, errors.Join(disk.Finish(), disk.Close()))
	lock, name := newFileLock(filepath.Join(directory, keyLockFileName)), keyFileName+".123.tmp"
	testutil.RequireNoError(t, errors.Join(lock.Lock(), os.WriteFile(filepath.Join(directory, name), nil, 0o600)))
	for _, isChanging := range []bool{true, false} {
		testutil.RequireNoError(t, testutil.RequireValue(Open(directory, "passphrase", OpenExisting)).Close())
		if exists := hasFile(directory, name); exists != isChanging {
			t.Errorf("%s exists: %t, expected %t", name, exists, isChanging)
		}
		testutil.RequireNoError(t, lock.Close())
	}
}
