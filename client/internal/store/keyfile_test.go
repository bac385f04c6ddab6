package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/testutil"
)

func TestRestoreMovesADamagedKeyFileAndNoIntactOne(t *testing.T) {
	directory := t.TempDir()
	disk := testutil.RequireValue(Open(directory, "passphrase", Create))
	testutil.PanicOnError(errors.Join(disk.Finish(), disk.Close()))
	if _, err := Open(directory, "other", CreateOverDamaged); !errors.Is(err, ErrWrongPassphrase) {
		t.Fatalf("Open of an intact store returned %v, expected %v", err, ErrWrongPassphrase)
	}
	path := filepath.Join(directory, keyFileName)
	intact := testutil.RequireValue(os.ReadFile(path))
	damagedFiles := [][]byte{make([]byte, len(intact)), intact[:keyFileBodySize]}
	for index := range intact {
		damagedFiles = append(damagedFiles, slices.Concat(intact[:index], []byte{intact[index] ^ 3}, intact[index+1:]))
	}
	for index, damaged := range damagedFiles {
		testutil.PanicOnError(os.WriteFile(path, damaged, 0o600))
		if _, err := readKeyFile(directory, "passphrase"); !errors.Is(err, ErrDamaged) {
			t.Fatalf("damaged file %d gave %v, expected %v", index, err, ErrDamaged)
		}
	}
	testutil.PanicOnError(testutil.RequireValue(Open(directory, "other", CreateOverDamaged)).Close())
	if moved := testutil.RequireValue(filepath.Glob(filepath.Join(directory, "damaged-*", keyFileName))); len(moved) != 1 {
		t.Errorf("the restore kept the key files %q, expected one", moved)
	}
}

func TestKeyFileOfVersion1GetsAChecksum(t *testing.T) {
	directory, databaseKey := t.TempDir(), generateDatabaseKey()
	contents := slices.Concat([]byte{1}, make([]byte, 16+symmetric.Overhead), databaseKey[:])
	wrappingKey := testutil.RequireValue(deriveWrappingKey("passphrase", contents[:keyFileHeaderSize]))
	symmetric.Seal(wrappingKey, contents[:keyFileHeaderSize], contents[keyFileHeaderSize:])
	path := filepath.Join(directory, keyFileName)
	testutil.PanicOnError(os.WriteFile(path, contents, 0o600))
	for range 2 {
		key := testutil.RequireValue(readKeyFile(directory, "passphrase"))
		if version := testutil.RequireValue(os.ReadFile(path))[0]; key != databaseKey || version != keyFileVersion {
			t.Fatalf("the key is equal: %t, and the version is %d, expected true and %d", key == databaseKey, version, keyFileVersion)
		}
	}
}

// After a killed change of the passphrase, the temporary file opens the store under a passphrase that was never in effect.
func TestOpenRemovesATemporaryKeyFile(t *testing.T) {
	directory := t.TempDir()
	testutil.RequireNoError(t, testutil.RequireValue(Open(directory, "passphrase", Create)).Close())
	path := filepath.Join(directory, keyFileName+".123.tmp")
	testutil.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	testutil.RequireNoError(t, testutil.RequireValue(Open(directory, "passphrase", Create)).Close())
	if hasFile(directory, filepath.Base(path)) {
		t.Errorf("%s still exists", path)
	}
}

func TestOneOfConcurrentPassphraseChangesSucceeds(t *testing.T) {
	directory := t.TempDir()
	disk := testutil.RequireValue(Open(directory, "passphrase", Create))
	defer disk.Close()
	testutil.RequireNoError(t, disk.Finish())
	firstResult := make(chan error)
	go func() { firstResult <- ChangePassphrase(directory, "passphrase", "first") }()
	secondErr := ChangePassphrase(directory, "passphrase", "second")
	firstErr := <-firstResult
	if _, err := readKeyFile(directory, "first"); (firstErr == nil) == (secondErr == nil) || (err == nil) != (firstErr == nil) {
		t.Errorf("the changes returned %v and %v, and the first passphrase %v, expected one success that holds", firstErr, secondErr, err)
	}
}
