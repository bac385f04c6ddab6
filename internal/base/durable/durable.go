// Package durable makes file system changes survive power loss.
//
// Remaining weakness: after a failed fsync the kernel may drop the dirty pages and report success on the next
// call. Treat every error as leaving the state uncertain, and recover by reading the files again.
package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"syscall"
)

// WriteFile atomically replaces path with data, with mode 0600. After a crash, path holds either its previous
// content or data. The parent directory must exist.
func WriteFile(path string, data []byte) error {
	return WriteFileFunc(path, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
}

// WriteFileFunc is like WriteFile, with the content streamed by write. If write fails, path is unchanged.
// A crash can leave a file named after path with a random infix and the suffix ".tmp".
func WriteFileFunc(path string, write func(io.Writer) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.tmp")
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name())
	}
	return err
}

// WriteSecretFile is WriteFile after RemoveTemporaryFiles.
func WriteSecretFile(path string, data []byte) error {
	RemoveTemporaryFiles(path)
	return WriteFile(path, data)
}

// RemoveTemporaryFiles deletes what interrupted writes of path have left, and so makes a concurrent write fail.
// It ignores errors, because a shared directory can be unlistable or hold another user's files.
func RemoveTemporaryFiles(path string) {
	pattern := `^` + regexp.QuoteMeta(filepath.Base(path)) + `\.\d+\.tmp$`
	entries, _ := os.ReadDir(filepath.Dir(path))
	for _, entry := range entries {
		if isTemporary, _ := regexp.MatchString(pattern, entry.Name()); isTemporary {
			_ = os.Remove(filepath.Join(filepath.Dir(path), entry.Name()))
		}
	}
}

// Rename renames oldPath to newPath, which must be in the same directory, and syncs that directory.
func Rename(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(newPath))
}

// MkdirAll creates path and any missing parents with mode 0700, and syncs the parent of each new directory.
func MkdirAll(path string) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := MkdirAll(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDirectory(parent)
}

// SyncDirectory makes the creation, removal and renaming of the entries of path durable.
// It does nothing where a directory cannot be synced: on Windows, and on some network file systems.
func SyncDirectory(path string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(ignoreUnsupported(directory.Sync()), directory.Close())
}

// ignoreUnsupported drops the errors with which fsync(2) says that a file does not support synchronization.
func ignoreUnsupported(err error) error {
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// SyncFile makes the content and size of the file at path durable. On macOS, it also flushes the drive's cache.
func SyncFile(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
