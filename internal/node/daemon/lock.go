package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/gofrs/flock"

	"hushmarket.example/hush/internal/base/durable"
)

const (
	// lockTimeout covers a probe by FindProcess, and a killed process that is still closing its files.
	lockTimeout       = 2 * time.Second
	lockRetryInterval = 5 * time.Millisecond
	pidLockSuffix     = ".lock"
)

// pidLock is never released, so that it is held exactly as long as the process lives.
var pidLock *flock.Flock

func acquireLock(lock *flock.Flock) error {
	ctx, cancel := context.WithTimeout(context.Background(), lockTimeout)
	defer cancel()
	_, err := lock.TryLockContext(ctx, lockRetryInterval)
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("a running node holds %s: stop that node first", lock.Path())
	}
	return err
}

func lockDataDirectory(dataDirectory string) (*flock.Flock, error) {
	if err := durable.MkdirAll(dataDirectory); err != nil {
		return nil, fmt.Errorf("data_dir: %w", err)
	}
	lock := flock.New(filepath.Join(dataDirectory, "lock"))
	return lock, acquireLock(lock)
}

func createPIDFile(path string) error {
	pidLock = flock.New(path + pidLockSuffix)
	if err := acquireLock(pidLock); err != nil {
		return err
	}
	return durable.WriteFile(path, []byte(strconv.Itoa(os.Getpid())))
}

// FindProcess returns the ID of the process that maintains pidFile, or 0. It relies on a file lock,
// which a paused process holds, and a zombie or an unrelated process with a reused ID does not.
// Whoever starts a node must remove its old pidFile first.
func FindProcess(pidFile string) (int, error) {
	lock := flock.New(pidFile+pidLockSuffix, flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	var content []byte
	isUnlocked, err := lock.TryRLock()
	if err == nil && !isUnlocked {
		content, err = os.ReadFile(pidFile)
	}
	if isUnlocked || errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(content))
}
