package wal

import (
	"errors"
	"os"
	"syscall"
)

// syncData skips the file's timestamps, so overwriting allocated blocks needs no file system journal commit.
func syncData(file *os.File) error {
	for {
		if err := syscall.Fdatasync(int(file.Fd())); !errors.Is(err, syscall.EINTR) {
			return os.NewSyscallError("fdatasync", err)
		}
	}
}
