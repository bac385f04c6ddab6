package pebblestate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"

	"hushmarket.example/hush/internal/replica"
)

const (
	tableExtension = ".sst"
	blobExtension  = ".blob"
)

func isDataFile(path string) bool {
	extension := filepath.Ext(path)
	return extension == tableExtension || extension == blobExtension
}

// checkedFS detects the corruption that Pebble v2.1.7 mishandles. Pebble panics if a blob file is missing or has an
// invalid footer, and in a compaction no caller can recover from that. It also treats a short read as transient.
// See journal/pebble-corruption.md.
type checkedFS struct {
	vfs.FS
	db *database
}

func (c checkedFS) Unwrap() vfs.FS { return c.FS }

func (c checkedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if !isDataFile(path) {
		return c.FS.Open(path, options...)
	}
	file, err := c.FS.Open(path, options...)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, c.db.reportCorruption(path)
	} else if err != nil {
		return nil, err
	}
	file = checkedFile{file, c.db, path}
	if filepath.Ext(path) == blobExtension {
		if err = checkBlobFooter(file); pebble.IsCorruptionError(err) {
			err = c.db.reportCorruption(path)
		}
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, nil
}

// checkedFile is a table or blob file. Pebble reads only ranges that it wrote, so io.EOF means truncation.
type checkedFile struct {
	vfs.File
	db   *database
	path string
}

func (f checkedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = f.db.reportCorruption(f.path)
	}
	return count, err
}

// checkBlobFooter leaves file open. The readers that it creates hold no other resource.
func checkBlobFooter(file vfs.File) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	return err
}

// checkBlobFilesExist complements pebble.Open, which checks only tables. A blob file's ID is its file number, because
// Config.ConfigureOptions may not enable blob file rewrites. names lists directory before pebble.Open: after it, a
// delete-only compaction can remove files.
func (db *database) checkBlobFilesExist(directory string, names []string) error {
	levels, err := db.SSTables()
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, table := range slices.Concat(levels...) {
		for _, id := range table.GetBlobReferenceFiles() {
			name := formatFileName(uint64(id), blobExtension)
			if _, exists := slices.BinarySearch(names, name); !exists {
				return db.reportCorruption(filepath.Join(directory, name))
			}
		}
	}
	return nil
}

// reportCorruption fails the database. The result does not satisfy pebble.IsCorruptionError.
func (db *database) reportCorruption(path string) error {
	if db.freezingFS.checkFrozen() {
		return fmt.Errorf("%s is incomplete after a write error", path)
	}
	err := fmt.Errorf("%w: %s", replica.ErrCorrupt, path)
	db.fail(err)
	return err
}
