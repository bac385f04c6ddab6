package membercli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/base/durable"
)

// writeOutputFile atomically writes data to path, or to its target if that is a symbolic link. It replaces only an
// empty file outside a profile, or one for whose content isReplaceable is true. description names such a file.
func writeOutputFile(path string, data []byte, description string, isReplaceable func(io.Reader) bool) error {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return durable.WriteSecretFile(path, data)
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
		return fmt.Errorf("%s exists, and is not %s: choose another name", path, description)
	}
	return durable.WriteSecretFile(target, data)
}
