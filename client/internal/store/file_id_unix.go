//go:build unix

package store

import (
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// GetFileID returns a value that changes when the open profile in directory has been copied from elsewhere, or over itself.
// Nothing writes the lock file, so its change time is that of its creation or its last copy. The value is empty if unknown.
func GetFileID(directory string) string {
	var database, lock unix.Stat_t
	if unix.Stat(filepath.Join(directory, databaseFileName), &database) != nil ||
		unix.Stat(filepath.Join(directory, lockFileName), &lock) != nil {
		return ""
	}
	return fmt.Sprint(database.Ino, " ", lock.Ctim.Nano())
}
