package mailbox_test

import (
	"os"

	"golang.org/x/sys/unix"
)

// evictFile drops the clean pages of file from the page cache.
func evictFile(file *os.File) error { return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }
