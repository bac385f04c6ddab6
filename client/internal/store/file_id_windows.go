package store

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// GetFileID returns the creation time of the profile's database, which a copy does not keep. It is empty if unknown.
func GetFileID(directory string) string {
	info, err := os.Stat(filepath.Join(directory, databaseFileName))
	if err != nil {
		return ""
	}
	return fmt.Sprint(info.Sys().(*syscall.Win32FileAttributeData).CreationTime.Nanoseconds())
}
