package store

import (
	"errors"
	"syscall"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"

	"hushmarket.example/hush/internal/base/preempt"
)

// A browser has no file locks. The worker that runs this module holds an exclusive Web Lock for the whole profile instead.

// platformStatements keep the journal open between transactions, because opening a file takes several asynchronous calls.
const platformStatements = "PRAGMA locking_mode = EXCLUSIVE;"

// fileLock always succeeds. Its callers in the one worker run in sequence.
type fileLock struct{}

func newFileLock(string) fileLock { return fileLock{} }

func (fileLock) TryLock() (bool, error) { return true, nil }
func (fileLock) Lock() error            { return nil }
func (fileLock) Close() error           { return nil }

// getPlatformVFS does not rely on the URI parameter nolock, with which SQLite still calls CheckReservedLock whenever a journal exists.
func getPlatformVFS() vfs.VFSFilename { return unlockedVFS{vfs.Find("").(vfs.VFSFilename)} }

type unlockedVFS struct{ vfs.VFSFilename }

func (v unlockedVFS) OpenFilename(name *vfs.Filename, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	file, flags, err := v.VFSFilename.OpenFilename(name, flags)
	if err != nil {
		return nil, flags, err
	}
	return unlockedFile{file}, flags, nil
}

type unlockedFile struct{ vfs.File }

func (unlockedFile) Lock(vfs.LockLevel) error         { return nil }
func (unlockedFile) Unlock(vfs.LockLevel) error       { return nil }
func (unlockedFile) CheckReservedLock() (bool, error) { return false, nil }

func (f unlockedFile) Sync(flags vfs.SyncFlag) error {
	preempt.Yield()
	return f.File.Sync(flags)
}

// WriteAt reports a full quota as the library reports a full disk on Unix.
func (f unlockedFile) WriteAt(data []byte, offset int64) (int, error) {
	preempt.Yield()
	size, err := f.File.WriteAt(data, offset)
	if errors.Is(err, syscall.ENOSPC) {
		return size, sqlite3.FULL
	}
	return size, err
}
