package dbfiles

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DelayedFS emulates a disk with any number of parallel reads, and a page cache that holds only the files of the last
// maxCachedAge. Pebble reads files that are in the real page cache through it. Its sequential reads have no delay.
type DelayedFS struct {
	vfs.FS
	Latency time.Duration
	// ReadCount counts the reads that such a disk serves.
	ReadCount atomic.Int64
}

// Open implements vfs.FS.
func (d *DelayedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(path, options...)
	if err != nil || len(options) == 0 || options[0] != vfs.RandomReadsOption {
		return file, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return delayedFile{file, d, info.ModTime()}, nil
}

type delayedFile struct {
	vfs.File
	disk      *DelayedFS
	writeTime time.Time
}

func (f delayedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if time.Since(f.writeTime) > maxCachedAge {
		if f.disk.ReadCount.Add(1); f.disk.Latency > 0 {
			blockThread(f.disk.Latency)
		}
	}
	return f.File.ReadAt(buffer, offset)
}
