package dbfiles

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// evictFile drops the clean pages of file from the page cache.
func evictFile(file *os.File) error { return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }

// blockThread sleeps in a system call, as a read from a disk does.
func blockThread(duration time.Duration) {
	remaining := unix.NsecToTimespec(duration.Nanoseconds())
	for errors.Is(unix.Nanosleep(&remaining, &remaining), unix.EINTR) {
	}
}
