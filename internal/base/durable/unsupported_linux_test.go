package durable

import (
	"testing"
)

// On Linux, fsync of a directory in procfs fails with EINVAL, as on some network file systems.
func TestSyncDirectoryAcceptsAFileSystemWithoutIt(t *testing.T) {
	if err := SyncDirectory("/proc/self"); err != nil {
		t.Error(err)
	}
}
