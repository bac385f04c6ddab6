package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestEraseRemovesTheDamagedStoreThatARestoreReplaced(t *testing.T) {
	directory := t.TempDir()
	createStore := func() {
		disk := testutil.RequireValue(Open(directory, "passphrase", CreateOverDamaged))
		testutil.PanicOnError(errors.Join(disk.Finish(), disk.Close()))
	}
	listDamaged := func() []string {
		return testutil.RequireValue(filepath.Glob(filepath.Join(directory, damagedPrefix+"*")))
	}
	createStore()
	testutil.PanicOnError(os.WriteFile(filepath.Join(directory, keyFileName), []byte("damaged"), 0o600))
	createStore()
	if kept := listDamaged(); len(kept) != 1 {
		t.Fatalf("the restore kept %q, expected one subdirectory", kept)
	}
	testutil.RequireNoError(t, Erase(directory))
	if kept := listDamaged(); len(kept) != 0 {
		t.Errorf("Erase left %q, expected nothing", kept)
	}
}
