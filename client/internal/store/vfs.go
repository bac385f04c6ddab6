package store

import (
	"errors"
	"io/fs"
	"os"

	"github.com/ncruces/go-sqlite3/vfs"
	"github.com/ncruces/go-sqlite3/vfs/adiantum"

	"hushmarket.example/hush/internal/base/durable"
)

// vfsName selects the file layer that encrypts every page of the database and its journal.
const vfsName = "hush-profile"

func init() { vfs.Register(vfsName, adiantum.Wrap(journalVFS{getPlatformVFS()}, nil)) }

// syncJournal is a variable so that a test can observe it.
var syncJournal = durable.SyncFile

// journalVFS creates the rollback journal itself. The library would make it world-readable, and fail on
// a file system that cannot sync a directory.
type journalVFS struct{ vfs.VFSFilename }

func (v journalVFS) OpenFilename(name *vfs.Filename, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	if flags&vfs.OPEN_MAIN_JOURNAL == 0 {
		return v.VFSFilename.OpenFilename(name, flags)
	}
	path := name.String()
	file, openedFlags, err := v.VFSFilename.OpenFilename(name, flags&^vfs.OPEN_CREATE)
	if errors.Is(err, fs.ErrNotExist) && flags&vfs.OPEN_CREATE != 0 {
		if err = durable.WriteFile(path, nil); err == nil {
			file, openedFlags, err = v.VFSFilename.OpenFilename(name, flags&^vfs.OPEN_CREATE)
		}
	}
	if err != nil {
		return nil, flags, err
	}
	return &journalFile{File: file, path: path}, openedFlags, nil
}

// restrictJournal corrects the mode that earlier releases gave the journal. It ignores errors, because some file systems have no modes.
func restrictJournal(path string) { _ = os.Chmod(path, 0o600) }

// journalFile makes its truncation, which is the commit, durable. On macOS, the library's Sync of a journal only orders the writes.
type journalFile struct {
	vfs.File
	path        string
	isTruncated bool
}

func (f *journalFile) Truncate(size int64) error {
	f.isTruncated = true
	return f.File.Truncate(size)
}

func (f *journalFile) Sync(flags vfs.SyncFlag) error {
	if !f.isTruncated {
		return f.File.Sync(flags)
	}
	f.isTruncated = false
	return syncJournal(f.path)
}
