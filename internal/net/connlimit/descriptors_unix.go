//go:build unix

package connlimit

import (
	"math"

	"golang.org/x/sys/unix"
)

// GetDescriptorLimit returns the number of files and sockets that the process may hold open.
func GetDescriptorLimit() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}
