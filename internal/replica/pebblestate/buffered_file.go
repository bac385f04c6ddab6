package pebblestate

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// writeBufferSize replaces Pebble's 4 KiB, with which the kernel takes four times as long for each byte.
const writeBufferSize = 256 << 10

// bufferedFS buffers the writes to tables and blob files, which Pebble reads only after it has closed them.
type bufferedFS struct{ vfs.FS }

func (b bufferedFS) Unwrap() vfs.FS { return b.FS }

func (b bufferedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := b.FS.Create(path, category)
	if err != nil || !isDataFile(path) {
		return file, err
	}
	return bufferedFile{file, bufio.NewWriterSize(file, writeBufferSize)}, nil
}

type bufferedFile struct {
	vfs.File
	writer *bufio.Writer
}

func (f bufferedFile) Write(data []byte) (int, error) { return f.writer.Write(data) }
func (f bufferedFile) Sync() error                    { return errors.Join(f.writer.Flush(), f.File.Sync()) }
func (f bufferedFile) SyncData() error                { return errors.Join(f.writer.Flush(), f.File.SyncData()) }
func (f bufferedFile) Close() error                   { return errors.Join(f.writer.Flush(), f.File.Close()) }

func (f bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	if err := f.writer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
