package testutil

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// CountOnDisk returns how many of markers occur in a file under directory. It skips files that are deleted meanwhile.
func CountOnDisk(directory string, markers ...[]byte) (count int) {
	var files [][]byte
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path)
		files = append(files, data)
		return nil
	})
	for _, marker := range markers {
		if slices.ContainsFunc(files, func(data []byte) bool { return bytes.Contains(data, marker) }) {
			count++
		}
	}
	return count
}
