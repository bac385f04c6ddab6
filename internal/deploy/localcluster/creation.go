package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/protocol/directory"
)

// creationMarkerName names a file that exists in a cluster's directory until Create has succeeded.
const creationMarkerName = "hush-cluster-incomplete"

func isIncomplete(rootDirectory string) bool {
	_, err := os.Stat(filepath.Join(rootDirectory, creationMarkerName))
	return err == nil
}

// beginCreation locks the marker, and deletes what an interrupted Create wrote. Open has refused that cluster, so none
// of its nodes has run. The caller closes the lock.
func beginCreation(rootDirectory string) (*flock.Flock, error) {
	rootDirectory = cmp.Or(rootDirectory, ".")
	entries, err := os.ReadDir(rootDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var partialNames []string
	if isIncomplete(rootDirectory) {
		partialNames = []string{"data", "nodes", "public"}
		for _, operator := range directory.Operators {
			partialNames = append(partialNames, directory.FormatOperator(operator))
		}
	}
	for _, entry := range entries {
		// The root of a new file system has lost+found.
		if name := entry.Name(); name != "lost+found" && name != creationMarkerName && !slices.Contains(partialNames, name) {
			return nil, fmt.Errorf("%s holds no cluster and is not empty (it contains %q): choose a new or empty directory", rootDirectory, name)
		}
	}
	if err := durable.MkdirAll(rootDirectory); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(rootDirectory, creationMarkerName))
	if isLocked, err := lock.TryLock(); !isLocked {
		return nil, cmp.Or(err, fmt.Errorf("another process is creating a cluster in %s", rootDirectory))
	}
	for _, name := range partialNames {
		if err := os.RemoveAll(filepath.Join(rootDirectory, name)); err != nil {
			return nil, errors.Join(err, lock.Close())
		}
	}
	return lock, nil
}
