package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"hushmarket.example/hush/internal/base/durable"
)

const (
	lockFileName = "profile.lock"
	keyFileName  = "profile.key"
	// keyLockFileName orders the changes of keyFileName, which can happen while another process holds lockFileName.
	keyLockFileName  = keyFileName + ".lock"
	databaseFileName = "profile.db"
	journalFileName  = databaseFileName + "-journal"
	// These empty files say, without the passphrase, that the store is not a usable profile.
	unfinishedFileName = "profile.unfinished"
	damagedFileName    = "profile.damaged"
)

// Mode says what Open does with a directory that has no usable store.
type Mode int

// The modes. A created store is unfinished until [File.Finish].
const (
	// OpenExisting returns ErrNotFound or ErrDamaged.
	OpenExisting Mode = iota
	// Create creates a store. It continues an unfinished one that the passphrase opens, and archives any other until Finish.
	Create
	// CreateOverDamaged is Create, and first moves a damaged store to a subdirectory.
	CreateOverDamaged
)

// File is a Store in a directory, which it locks against other processes until Close.
type File struct {
	*sqliteStore
	lock                         fileLock
	isNew, isDiscarded, isMoving bool
}

// Exists reports whether directory holds a finished store.
func Exists(directory string) bool {
	return hasFile(directory, databaseFileName) && !hasFile(directory, unfinishedFileName)
}

func hasFile(directory, name string) bool {
	_, err := os.Stat(filepath.Join(directory, name))
	return !errors.Is(err, fs.ErrNotExist)
}

func removeFiles(directory string, names ...string) error {
	for _, name := range names {
		if err := os.Remove(filepath.Join(directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return durable.SyncDirectory(directory)
}

// Open opens the encrypted store in directory.
func Open(directory, passphrase string, mode Mode) (*File, error) {
	if mode == OpenExisting && !Exists(directory) {
		return nil, ErrNotFound
	}
	if passphrase == "" {
		return nil, errEmptyPassphrase
	}
	if err := durable.MkdirAll(directory); err != nil {
		return nil, err
	}
	f := &File{lock: newFileLock(filepath.Join(directory, lockFileName))}
	if isLocked, err := f.lock.TryLock(); !isLocked {
		return nil, cmp.Or(err, ErrLocked)
	}
	if mode == OpenExisting {
		err := ErrNotFound // A move may have ended since the first check.
		if Exists(directory) {
			err = discardInterruptedMove(directory)
		}
		if err != nil {
			return nil, errors.Join(err, f.lock.Close())
		}
	}
	removeTemporaryKeyFiles(directory)
	restrictJournal(filepath.Join(directory, journalFileName))
	if err := f.openOrCreate(directory, passphrase, mode); err != nil {
		return nil, errors.Join(err, f.lock.Close())
	}
	return f, nil
}

// removeTemporaryKeyFiles leaves those of a running ChangePassphrase, which needs a finished store.
func removeTemporaryKeyFiles(directory string) {
	if Exists(directory) {
		lock := newFileLock(filepath.Join(directory, keyLockFileName))
		defer lock.Close()
		if isLocked, _ := lock.TryLock(); !isLocked {
			return
		}
	}
	durable.RemoveTemporaryFiles(filepath.Join(directory, keyFileName))
}

func (f *File) openOrCreate(directory, passphrase string, mode Mode) (err error) {
	if hasFile(directory, databaseFileName) {
		isMarked := hasFile(directory, damagedFileName)
		if f.sqliteStore, err = openDatabase(directory, passphrase, isMarked || mode == CreateOverDamaged); err == nil {
			if isMarked { // The member has replaced the damaged file.
				f.err = removeFiles(directory, damagedFileName)
			}
			return nil
		}
		isDamaged, isRefused := errors.Is(err, ErrDamaged), errors.Is(err, ErrWrongPassphrase)
		switch {
		case mode != OpenExisting && !Exists(directory) && isDamaged:
		case mode != OpenExisting && !Exists(directory) && isRefused:
			if err := archiveStore(directory); err != nil {
				return err
			}
		case mode == CreateOverDamaged && (isDamaged || isMarked && isRefused):
			if err := moveDamagedStore(directory); err != nil {
				return err
			}
		default:
			return err
		}
	}
	key := generateDatabaseKey()
	if f.isNew, err = createFiles(directory, passphrase, key); err != nil {
		return err
	}
	if f.isNew {
		f.sqliteStore, err = openDatabaseWithKey(directory, key, false)
	} else {
		f.sqliteStore, err = openDatabase(directory, passphrase, false)
	}
	return err
}

// createFiles makes the key file durable before the database exists. isNew is false if the files come from an archive.
func createFiles(directory, passphrase string, key [32]byte) (isNew bool, err error) {
	if err := removeFiles(directory, databaseFileName, journalFileName, damagedFileName); err != nil {
		return false, err
	}
	if err := durable.WriteFile(filepath.Join(directory, unfinishedFileName), nil); err != nil {
		return false, err
	}
	if isRestored, err := restoreArchive(directory, passphrase); isRestored || err != nil {
		return false, err
	}
	if err := writeKeyFile(filepath.Join(directory, keyFileName), passphrase, key); err != nil {
		return false, err
	}
	return true, durable.WriteFile(filepath.Join(directory, databaseFileName), nil) // SQLite would create it world-readable.
}

func moveDamagedStore(directory string) error {
	destination, err := os.MkdirTemp(directory, damagedPrefix)
	for _, name := range storeFileNames {
		if err == nil && hasFile(directory, name) {
			err = durable.Rename(filepath.Join(directory, name), filepath.Join(destination, name))
		}
	}
	return err
}

// markDamaged returns ErrDamaged for the named file, and records that for a later Open without the passphrase.
func markDamaged(directory, name string, cause error) error {
	return errors.Join(fmt.Errorf("%w: %s: %w", ErrDamaged, name, cause), durable.WriteFile(filepath.Join(directory, damagedFileName), nil))
}

// Finish makes the store a profile, for Exists and OpenExisting.
func (f *File) Finish() error {
	f.isNew = false
	archives, err := listArchives(f.directory)
	for _, archive := range archives {
		err = errors.Join(err, removeArchive(archive))
	}
	return errors.Join(err, removeFiles(f.directory, unfinishedFileName))
}

// Discard makes Close delete the store, if Open created it and it is unfinished.
func (f *File) Discard() { f.isDiscarded = f.isNew }

// Close discards uncommitted writes, and releases the lock.
func (f *File) Close() error {
	err := f.sqliteStore.Close()
	if f.isDiscarded {
		err = errors.Join(err, removeFiles(f.directory, databaseFileName, journalFileName, keyFileName, unfinishedFileName))
	}
	if f.isMoving {
		err = errors.Join(err, commitMove(f.directory))
	}
	return errors.Join(err, f.lock.Close())
}

// ChangePassphrase seals the database key under newPassphrase, atomically. The store may be open.
func ChangePassphrase(directory, passphrase, newPassphrase string) error {
	if !Exists(directory) {
		return ErrNotFound
	}
	if newPassphrase == "" {
		return errEmptyPassphrase
	}
	lock := newFileLock(filepath.Join(directory, keyLockFileName))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	key, err := readKeyFile(directory, passphrase)
	if err != nil {
		return err
	}
	return writeKeyFile(filepath.Join(directory, keyFileName), newPassphrase, key)
}
