package pebblestate

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The layout of the index block in blob.FileFormatV1, whose decoder Pebble does not export.
const (
	blobIndexHeaderSize    = 4
	blobIndexOffsetsColumn = 1
)

// Scrub implements replica.DurableStateMachine. It bypasses the block cache and pins no file, so it delays neither
// compactions nor erasure. It skips the files that a compaction or Restore has replaced since it started.
func (s *State) Scrub(throttle func(byteCount int) error) error {
	var paths []string
	if err := s.useDatabase(func(db *database) (err error) {
		paths, err = s.listLiveFiles(db)
		return err
	}); err != nil {
		return err
	}
	isMissing := map[string]bool{}
	for _, path := range paths {
		if err := s.useDatabase(func(db *database) error {
			if filepath.Dir(path) != s.getPath(db.generation) {
				return nil
			}
			return db.verifyFile(path, throttle)
		}); errors.Is(err, fs.ErrNotExist) {
			isMissing[path] = true
		} else if err != nil {
			return err
		}
	}
	return s.useDatabase(func(db *database) error {
		paths, err := s.listLiveFiles(db)
		for _, path := range paths {
			if isMissing[path] {
				return db.reportCorruption(path)
			}
		}
		return err
	})
}

// listLiveFiles returns the paths of the tables and blob files in use. The directory also holds incomplete ones.
func (s *State) listLiveFiles(db *database) (paths []string, err error) {
	levels, err := db.SSTables()
	directory := s.getPath(db.generation)
	for _, table := range slices.Concat(levels...) {
		paths = append(paths, filepath.Join(directory, formatFileName(uint64(table.BackingSSTNum), tableExtension)))
		for _, id := range table.GetBlobReferenceFiles() {
			paths = append(paths, filepath.Join(directory, formatFileName(uint64(id), blobExtension)))
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths), err
}

func formatFileName(fileNumber uint64, extension string) string {
	return fmt.Sprintf("%06d%s", fileNumber, extension)
}

func (db *database) verifyFile(path string, throttle func(byteCount int) error) error {
	file, err := db.uncheckedFS.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	defer file.Close()
	readable, err := sstable.NewSimpleReadable(throttledFile{checkedFile{file, db, path}, throttle})
	if err != nil {
		return err
	}
	if filepath.Ext(path) == blobExtension {
		err = verifyBlobFile(readable)
	} else {
		err = verifyTable(readable, db.readerOptions)
	}
	if pebble.IsCorruptionError(err) {
		return db.reportCorruption(path)
	}
	return err
}

func verifyTable(readable objstorage.Readable, options sstable.ReaderOptions) error {
	reader, err := sstable.NewReader(context.Background(), readable, options)
	if err != nil {
		return err
	}
	layout, err := reader.Layout()
	if err != nil {
		return err
	}
	for _, handle := range layout.ValueBlock { // ValidateBlockChecksums omits these.
		buffer, err := reader.ReadValueBlockExternal(context.Background(), handle)
		if err != nil {
			return err
		}
		buffer.Release()
	}
	return reader.ValidateBlockChecksums()
}

func verifyBlobFile(readable objstorage.Readable) error {
	ctx := context.Background()
	reader, err := blob.NewFileReader(ctx, readable, blob.FileReaderOptions{})
	if err != nil {
		return err
	}
	index, err := reader.ReadIndexBlock(ctx, block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	var decoder colblk.BlockDecoder
	decoder.Init(index.BlockData(), blobIndexHeaderSize)
	offsets := colblk.DecodeColumn(&decoder, blobIndexOffsetsColumn, decoder.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for i := range decoder.Rows() {
		handle := block.Handle{Offset: offsets.At(i), Length: offsets.At(i+1) - offsets.At(i) - block.TrailerLen}
		buffer, err := reader.ReadValueBlock(ctx, block.NoReadEnv, nil, handle)
		if err != nil {
			return err
		}
		buffer.Release()
	}
	return nil
}

type throttledFile struct {
	vfs.File
	throttle func(byteCount int) error
}

func (f throttledFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.throttle(len(buffer)); err != nil {
		return 0, err
	}
	return f.File.ReadAt(buffer, offset)
}
