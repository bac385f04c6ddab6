package store

import (
	"cmp"
	"errors"
	"path/filepath"
)

// CheckPassphrase returns ErrWrongPassphrase unless passphrase opens the store in directory, which may be open.
func CheckPassphrase(directory, passphrase string) error {
	if !Exists(directory) {
		return ErrNotFound
	}
	_, err := readKeyFile(directory, passphrase)
	return err
}

// Erase deletes the store in directory, or returns ErrLocked if it is open. The database goes first, so an interruption leaves no store.
func Erase(directory string) error {
	if !Exists(directory) {
		return nil
	}
	lock := newFileLock(filepath.Join(directory, lockFileName))
	if isLocked, err := lock.TryLock(); !isLocked {
		return cmp.Or(err, ErrLocked)
	}
	return errors.Join(discardInterruptedMove(directory), removeStoreFiles(directory), lock.Close())
}

func removeStoreFiles(directory string) error {
	return removeFiles(directory, databaseFileName, journalFileName, keyFileName, damagedFileName)
}
