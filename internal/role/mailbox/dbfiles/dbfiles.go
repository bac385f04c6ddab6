// Package dbfiles copies, measures and evicts the files of the benchmarks' databases.
package dbfiles

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/testutil"
)

// maxCachedAge is how long StartEviction leaves a new file in the page cache.
const maxCachedAge = 10 * time.Second

// CloneDatabase copies a database, with hard links for its immutable files.
func CloneDatabase(b *testing.B, source, destination string) {
	testutil.RequireNoError(b, fs.WalkDir(os.DirFS(source), ".", func(name string, entry fs.DirEntry, err error) error {
		sourcePath, path := filepath.Join(source, name), filepath.Join(destination, name)
		if extension := filepath.Ext(name); err != nil || entry.IsDir() {
			return errors.Join(err, os.MkdirAll(path, 0o700))
		} else if extension == ".sst" || extension == ".blob" {
			return os.Link(sourcePath, path)
		}
		content, err := os.ReadFile(sourcePath)
		return errors.Join(err, durable.WriteFile(path, content))
	}))
}

// visitFiles skips the files that are deleted concurrently. directory may be a symbolic link.
func visitFiles(directory string, visit func(path string, info fs.FileInfo)) {
	_ = fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				visit(filepath.Join(directory, name), info)
			}
		}
		return nil
	})
}

// MeasureDirectory returns the bytes of its files.
func MeasureDirectory(directory string) (size float64) {
	visitFiles(directory, func(_ string, info fs.FileInfo) { size += float64(info.Size()) })
	return size
}

// StartEviction drops the files of directories from the page cache every second, until the benchmark ends. With
// thousands of files it does so less often, to use at most 5% of a core.
func StartEviction(b *testing.B, directories ...string) {
	evictFiles := func() {
		for _, directory := range directories {
			visitFiles(directory, func(path string, info fs.FileInfo) {
				if time.Since(info.ModTime()) < maxCachedAge {
					return
				}
				if file, err := os.Open(path); err == nil {
					defer file.Close()
					testutil.PanicOnError(evictFile(file))
				}
			})
		}
	}
	evictFiles()
	var running sync.WaitGroup
	b.Cleanup(running.Wait)
	running.Go(func() {
		for delay := time.Second; notify.Sleep(b.Context(), delay) == nil; {
			startTime := time.Now()
			evictFiles()
			delay = max(time.Second, 20*time.Since(startTime))
		}
	})
}
