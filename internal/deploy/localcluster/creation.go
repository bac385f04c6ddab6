package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/deploy/provision"
)

// stagingPrefix starts the name of a subdirectory in which Create builds a cluster.
const stagingPrefix = ".hush-staging-"

// Create provisions and bootstraps a cluster in rootDirectory, which must be absent or empty. It starts no node.
// An interrupted call can be repeated.
func Create(rootDirectory string, network provision.TestNetwork, options Options) (*Cluster, error) {
	rootDirectory = cmp.Or(rootDirectory, ".")
	entries, err := os.ReadDir(rootDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var stalePaths []string
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), stagingPrefix) {
			stalePaths = append(stalePaths, filepath.Join(rootDirectory, entry.Name()))
		} else if entry.Name() != "lost+found" { // The root of a new file system has it.
			return nil, fmt.Errorf("%s holds no cluster and is not empty (it contains %q): choose a new or empty directory", rootDirectory, entry.Name())
		}
	}
	if err := durable.MkdirAll(rootDirectory); err != nil {
		return nil, err
	}
	stagingDirectory, err := os.MkdirTemp(rootDirectory, stagingPrefix)
	if err != nil {
		return nil, err
	}
	if err := installCluster(stagingDirectory, rootDirectory, network, options); err != nil {
		return nil, errors.Join(err, os.RemoveAll(stagingDirectory))
	}
	for _, path := range append(stalePaths, stagingDirectory) {
		_ = os.RemoveAll(path) // A concurrent call may still write there. It fails, and then removes its own directory.
	}
	return Open(rootDirectory, options)
}

// installCluster builds a cluster in stagingDirectory, and moves it to rootDirectory. Of concurrent calls, only one
// moves the first entry, because a rename replaces no directory that has files.
func installCluster(stagingDirectory, rootDirectory string, network provision.TestNetwork, options Options) error {
	if err := provision.Deployment(stagingDirectory).CreateTestNetwork(network); err != nil {
		return err
	}
	staged, err := Open(stagingDirectory, options)
	if err != nil {
		return err
	}
	if err := staged.Bootstrap(); err != nil {
		return err
	}
	entries, err := os.ReadDir(stagingDirectory)
	if err != nil {
		return err
	}
	for _, entry := range entries { // public/, which Open requires, sorts last.
		if err := os.Rename(filepath.Join(stagingDirectory, entry.Name()), filepath.Join(rootDirectory, entry.Name())); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(rootDirectory)
}
