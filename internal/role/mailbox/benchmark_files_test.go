package mailbox_test

import (
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/testutil"
)

// maxCachedAge is how long -evict leaves a new file in the page cache.
const maxCachedAge = 10 * time.Second

var isEvicting = flag.Bool("evict", false, "drop the databases' files from the page cache every second, except for those of the last 10 s")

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

func measureDirectory(directory string) (size float64) {
	visitFiles(directory, func(_ string, info fs.FileInfo) { size += float64(info.Size()) })
	return size
}

// startEviction implements -evict for directories, until the benchmark ends.
func startEviction(b *testing.B, directories ...string) {
	if !*isEvicting {
		return
	}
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
		for notify.Sleep(b.Context(), time.Second) == nil {
			evictFiles()
		}
	})
}
