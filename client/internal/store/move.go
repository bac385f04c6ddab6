package store

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"hushmarket.example/hush/internal/base/durable"
)

// A move replaces the store with a backup. The deletion of the database is its commit: before that, Open discards
// the backup, and after it, OpenMovedBackup completes the renaming.
const (
	movedFileName  = "moved.backup"
	movingFileName = "moving.backup"
)

// PrepareMove makes the result of write durable. Close then replaces the store with it, before it releases the lock.
func (f *File) PrepareMove(write func(io.Writer) error) error {
	err := durable.WriteFileFunc(filepath.Join(f.directory, movingFileName), write)
	f.isMoving = err == nil
	return err
}

func commitMove(directory string) error {
	if err := removeStoreFiles(directory); err != nil {
		return err
	}
	return renameMovingFile(directory)
}

func renameMovingFile(directory string) error {
	err := durable.Rename(filepath.Join(directory, movingFileName), filepath.Join(directory, movedFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// discardInterruptedMove requires the lock of a finished store.
func discardInterruptedMove(directory string) error {
	durable.RemoveTemporaryFiles(filepath.Join(directory, movingFileName))
	if !hasFile(directory, movingFileName) {
		return nil
	}
	return removeFiles(directory, movingFileName)
}

// HasMovedBackup reports whether OpenMovedBackup has a result.
func HasMovedBackup(directory string) bool {
	return !Exists(directory) && hasFile(directory, movingFileName) || hasFile(directory, movedFileName)
}

// OpenMovedBackup returns the backup with which a move has replaced the store in directory, or fs.ErrNotExist.
func OpenMovedBackup(directory string) (*os.File, error) {
	if !Exists(directory) && hasFile(directory, movingFileName) {
		if err := renameMovingFile(directory); err != nil {
			return nil, err
		}
	}
	return os.Open(filepath.Join(directory, movedFileName))
}

// RemoveMovedBackup deletes the result of OpenMovedBackup, if there is one.
func RemoveMovedBackup(directory string) error {
	if !HasMovedBackup(directory) {
		return nil
	}
	return removeFiles(directory, movingFileName, movedFileName)
}
