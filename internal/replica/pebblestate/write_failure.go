package pebblestate

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const manifestPrefix = "MANIFEST-"

var errClosing = errors.New("the database is closing")

// freezingFS hides the write errors that Pebble v2.1.7 cannot return: it panics if it cannot finish a blob file, write
// its manifest or sync a directory. Such an error fails the database instead, and freezes the file system: that change
// and every later one report success and do nothing. The directory thus stays as a crash would have left it.
//
// Errors of tables reach Pebble, which then deletes the incomplete output. The methods that are not overridden serve
// only the write-ahead log and ingestion, which this package does not use.
type freezingFS struct {
	vfs.FS
	fail func(cause error)
	// isClosing makes writes to tables return errClosing.
	isClosing atomic.Bool

	mutex    sync.Mutex
	isFrozen bool
	// unlistedPaths holds the tables and blob files that were created after the last write to a manifest.
	unlistedPaths []string
}

func (f *freezingFS) Unwrap() vfs.FS { return f.FS }

// runChange calls change, which writes to path, unless the file system is frozen.
func (f *freezingFS) runChange(path string, change func() error) error {
	f.mutex.Lock()
	isFrozen := f.isFrozen
	if !isFrozen && strings.HasPrefix(filepath.Base(path), manifestPrefix) {
		f.unlistedPaths = nil
	}
	f.mutex.Unlock()
	if isFrozen {
		return nil
	}
	return f.hideError(path, change())
}

func (f *freezingFS) hideError(path string, err error) error {
	if err == nil || filepath.Ext(path) == tableExtension {
		return err
	}
	f.fail(err)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isFrozen = true
	return nil
}

func (f *freezingFS) checkFrozen() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.isFrozen
}

func (f *freezingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !f.checkFrozen() {
		file, err := f.FS.Create(path, category)
		if err == nil {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			if isDataFile(path) {
				f.unlistedPaths = append(f.unlistedPaths, path)
			}
			return freezingFile{file, f, path}, nil
		}
		if err = f.hideError(path, err); err != nil {
			return nil, err
		}
	}
	placeholder, err := vfs.NewMem().Create(filepath.Base(path), category)
	return freezingFile{placeholder, f, path}, err
}

func (f *freezingFS) OpenDir(path string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return freezingFile{directory, f, path}, nil
}

func (f *freezingFS) Rename(oldPath, newPath string) error {
	return f.runChange(newPath, func() error { return f.FS.Rename(oldPath, newPath) })
}

// Remove keeps the file once the file system is frozen, since the manifest on the disk may still list it.
func (f *freezingFS) Remove(path string) error {
	if f.checkFrozen() {
		return nil
	}
	return f.FS.Remove(path)
}

// removeUnlistedFiles frees the space of the output that a freeze has abandoned. Pebble must be closed.
func (f *freezingFS) removeUnlistedFiles() (err error) {
	if !f.checkFrozen() {
		return nil
	}
	for _, path := range f.unlistedPaths {
		if removeErr := f.FS.Remove(path); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	return err
}

type freezingFile struct {
	vfs.File
	owner *freezingFS
	path  string
}

func (f freezingFile) Write(data []byte) (int, error) {
	if f.owner.isClosing.Load() && filepath.Ext(f.path) == tableExtension {
		return 0, errClosing
	}
	if err := f.owner.runChange(f.path, func() error { _, err := f.File.Write(data); return err }); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f freezingFile) Sync() error     { return f.owner.runChange(f.path, f.File.Sync) }
func (f freezingFile) SyncData() error { return f.owner.runChange(f.path, f.File.SyncData) }
func (f freezingFile) Close() error    { return f.owner.hideError(f.path, f.File.Close()) }

func (f freezingFile) SyncTo(length int64) (isFullSync bool, err error) {
	err = f.owner.runChange(f.path, func() (err error) {
		isFullSync, err = f.File.SyncTo(length)
		return err
	})
	return isFullSync, err
}
