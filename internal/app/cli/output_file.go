package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/base/durable"
)

// ErrOutputExists means that WriteOutputFile has refused to replace a file.
var ErrOutputExists = errors.New("exists")

// WriteOutputFile atomically writes data to path, or to its target if that is a symbolic link. It replaces only an
// empty file outside a profile, or one for whose content isReplaceable is true. description names such a file.
func WriteOutputFile(path string, data []byte, description string, isReplaceable func(io.Reader) bool) error {
	return StreamOutputFile(path, func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	}, description, isReplaceable)
}

// StreamOutputFile is WriteOutputFile with the content that write produces. If write fails, path is unchanged.
func StreamOutputFile(path string, write func(io.Writer) error, description string, isReplaceable func(io.Reader) bool) error {
	writeFile := func(path string) error {
		durable.RemoveTemporaryFiles(path)
		return durable.WriteFileFunc(path, write)
	}
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return writeFile(path)
	}
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return fmt.Errorf("resolve %s: %w", path, err)
	}
	info, err := os.Stat(target)
	if err != nil {
		return err
	}
	isAllowed := info.Mode().IsRegular() && info.Size() == 0 && !client.HasProfile(filepath.Dir(target))
	if info.Mode().IsRegular() && info.Size() > 0 {
		existing, err := os.Open(target)
		if err != nil {
			return err
		}
		isAllowed = isReplaceable(existing)
		existing.Close()
	}
	if !isAllowed {
		return fmt.Errorf("%s %w, and is not %s: choose another name", path, ErrOutputExists, description)
	}
	return writeFile(target)
}

// SaveFile is WriteOutputFile, which replaces only a file that already holds data.
func SaveFile(path string, data []byte, description string) error {
	return WriteOutputFile(path, data, description, func(existing io.Reader) bool {
		content, err := io.ReadAll(io.LimitReader(existing, int64(len(data))+1))
		return err == nil && bytes.Equal(content, data)
	})
}
