package store

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"hushmarket.example/hush/internal/base/durable"
)

// An unfinished store may hold the only member key that a redeemed invite admits. So when Open gets another passphrase,
// it archives that store in a subdirectory, and brings it back for its own passphrase. Finish deletes the archives.
const archivePrefix = "unfinished-"

// storeFileNames ends with the database, whose presence marks a complete set of files.
var storeFileNames = []string{keyFileName, journalFileName, databaseFileName}

// copyStore leaves source whole, so a crash during the copy loses nothing.
func copyStore(source, destination string) error {
	for _, name := range storeFileNames {
		contents, err := os.ReadFile(filepath.Join(source, name))
		if err == nil {
			err = durable.WriteFile(filepath.Join(destination, name), contents)
		}
		if err != nil && (name != journalFileName || !errors.Is(err, fs.ErrNotExist)) {
			return err
		}
	}
	return nil
}

func archiveStore(directory string) error {
	archive := filepath.Join(directory, archivePrefix+rand.Text())
	if err := durable.MkdirAll(archive); err != nil {
		return err
	}
	return copyStore(directory, archive)
}

func listArchives(directory string) (archives []string, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.IsDir() && strings.HasPrefix(entry.Name(), archivePrefix) {
			archives = append(archives, filepath.Join(directory, entry.Name()))
		}
	}
	return archives, err
}

// restoreArchive moves the archived store that passphrase opens to directory, which must have no database.
func restoreArchive(directory, passphrase string) (isRestored bool, err error) {
	archives, err := listArchives(directory)
	for _, archive := range archives {
		if !hasFile(archive, databaseFileName) {
			continue
		}
		if _, err := readKeyFile(archive, passphrase); errors.Is(err, ErrWrongPassphrase) || errors.Is(err, ErrDamaged) {
			continue
		} else if err != nil {
			return false, err
		}
		if err := copyStore(archive, directory); err != nil {
			return false, err
		}
		return true, removeArchive(archive)
	}
	return false, err
}

// removeArchive deletes the database first, so that a crash leaves no archive that only appears complete.
func removeArchive(archive string) error {
	if err := removeFiles(archive, databaseFileName); err != nil {
		return err
	}
	entries, err := os.ReadDir(archive)
	for _, entry := range entries {
		err = errors.Join(err, os.Remove(filepath.Join(archive, entry.Name())))
	}
	return errors.Join(err, removeFiles(filepath.Dir(archive), filepath.Base(archive)))
}

// HasArchives reports whether the directory also holds an unfinished store with another passphrase.
func (f *File) HasArchives() bool {
	archives, _ := listArchives(f.directory)
	return len(archives) > 0
}
