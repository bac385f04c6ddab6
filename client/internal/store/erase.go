package store

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"strings"
)

// damagedPrefix starts the name of each subdirectory that holds a damaged store.
const damagedPrefix = "damaged-"

// CheckPassphrase returns ErrWrongPassphrase unless passphrase opens the store in directory, which may be open.
func CheckPassphrase(directory, passphrase string) error {
	if !Exists(directory) {
		return ErrNotFound
	}
	_, err := readKeyFile(directory, passphrase)
	return err
}

// Erase deletes the store in directory and the damaged ones that it has replaced, or returns ErrLocked if it is open.
// The database goes first, so an interruption leaves no store.
func Erase(directory string) error {
	if !Exists(directory) {
		return removeDamagedStores(directory)
	}
	lock := newFileLock(filepath.Join(directory, lockFileName))
	if isLocked, err := lock.TryLock(); !isLocked {
		return cmp.Or(err, ErrLocked)
	}
	return errors.Join(discardInterruptedMove(directory), removeDamagedStores(directory), removeStoreFiles(directory), lock.Close())
}

func removeStoreFiles(directory string) error {
	return removeFiles(directory, databaseFileName, journalFileName, keyFileName, damagedFileName)
}

// removeDamagedStores deletes the files that moveDamagedStore has kept. It leaves any other file, with its subdirectory.
func removeDamagedStores(directory string) error {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if path := filepath.Join(directory, entry.Name()); entry.IsDir() && strings.HasPrefix(entry.Name(), damagedPrefix) {
			err = errors.Join(err, removeFiles(path, storeFileNames...))
			_ = os.Remove(path) // It fails if the member has added a file.
		}
	}
	return err
}
