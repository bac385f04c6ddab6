//go:build unix

package impairment

import "syscall"

// fullDiskFileSize admits a PID file, so that a node can start on a full disk. It also tears the first
// write to each new file.
const fullDiskFileSize = 16

func setDiskFull(isFull bool) error {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit); err != nil {
		return err
	}
	if limit.Cur = limit.Max; isFull {
		limit.Cur = fullDiskFileSize
	}
	return syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit)
}
