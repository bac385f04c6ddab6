package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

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
	// Create creates a store. It continues an unfinished one that the passphrase opens, and replaces any other.
	Create
	// CreateOverDamaged is Create, and first moves a damaged store to a subdirectory.
	CreateOverDamaged
)

// File is a Store in a directory, which it locks against other processes until Close.
type File struct {
	*sqliteStore
	lock               *flock.Flock
	isNew, isDiscarded bool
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
	f := &File{lock: flock.New(filepath.Join(directory, lockFileName))}
	if isLocked, err := f.lock.TryLock(); !isLocked {
		return nil, cmp.Or(err, ErrLocked)
	}
	durable.RemoveTemporaryFiles(filepath.Join(directory, keyFileName))
	if err := f.openOrCreate(directory, passphrase, mode); err != nil {
		return nil, errors.Join(err, f.lock.Close())
	}
	return f, nil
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
		case mode != OpenExisting && !Exists(directory) && (isDamaged || isRefused):
		case mode == CreateOverDamaged && (isDamaged || isMarked && isRefused):
			if err := moveDamagedStore(directory); err != nil {
				return err
			}
		default:
			return err
		}
	}
	if err := createFiles(directory, passphrase); err != nil {
		return err
	}
	f.sqliteStore, err = openDatabase(directory, passphrase, false)
	f.isNew = true
	return err
}

// createFiles makes the key file durable before the database exists.
func createFiles(directory, passphrase string) error {
	if err := removeFiles(directory, databaseFileName, journalFileName, damagedFileName); err != nil {
		return err
	}
	if err := durable.WriteFile(filepath.Join(directory, unfinishedFileName), nil); err != nil {
		return err
	}
	if err := writeKeyFile(filepath.Join(directory, keyFileName), passphrase, generateDatabaseKey()); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, databaseFileName), nil) // SQLite would create it world-readable.
}

func moveDamagedStore(directory string) error {
	destination, err := os.MkdirTemp(directory, "damaged-")
	for _, name := range []string{keyFileName, journalFileName, databaseFileName} {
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
	return removeFiles(f.directory, unfinishedFileName)
}

// Discard makes Close delete the store, if Open created it and it is unfinished.
func (f *File) Discard() { f.isDiscarded = f.isNew }

// Close discards uncommitted writes, and releases the lock.
func (f *File) Close() error {
	err := f.sqliteStore.Close()
	if f.isDiscarded {
		err = errors.Join(err, removeFiles(f.directory, databaseFileName, journalFileName, keyFileName, unfinishedFileName))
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
	lock := flock.New(filepath.Join(directory, keyLockFileName))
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
