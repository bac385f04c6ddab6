package store

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestOnlyTheOwnerCanReadTheJournal(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := filepath.Join(directory, journalFileName)
	for range 2 {
		disk := testutil.RequireValue(Open(directory, "passphrase", Create))
		disk.Put([]byte("key"), []byte("value"))
		testutil.RequireNoError(t, errors.Join(disk.Commit(), disk.Close()))
		if mode := testutil.RequireValue(os.Stat(path)).Mode(); mode != 0o600 && runtime.GOOS != "windows" {
			t.Errorf("the journal has mode %v, expected 0600", mode)
		}
		testutil.RequireNoError(t, os.Chmod(path, 0o644)) // Earlier releases left this mode.
	}
}

func TestCommitEndsWithAFullSyncOfTheEmptyJournal(t *testing.T) {
	disk := testutil.RequireValue(Open(t.TempDir(), "passphrase", Create))
	defer disk.Close()
	defer func(original func(string) error) { syncJournal = original }(syncJournal)
	var syncedSizes []int64
	syncJournal = func(path string) error {
		syncedSizes = append(syncedSizes, testutil.RequireValue(os.Stat(path)).Size())
		return errors.New("injected failure")
	}
	disk.Put([]byte("key"), []byte("value"))
	if err := disk.Commit(); err == nil || len(syncedSizes) == 0 || syncedSizes[0] != 0 {
		t.Errorf("Commit returned %v after full syncs at the sizes %v, expected the injected failure at size 0", err, syncedSizes)
	}
}
