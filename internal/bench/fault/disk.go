package fault

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/node/daemon"
)

const (
	copySuffix = ".old"
	sectorSize = 512
)

func eraseDisk(_ context.Context, fault *injection, nodeName string) error {
	return os.RemoveAll(fault.cluster.GetDataDirectory(nodeName))
}

func copyDisk(_ context.Context, fault *injection, nodeName string) error {
	path := fault.cluster.GetDataDirectory(nodeName)
	err := os.CopyFS(path+copySuffix, os.DirFS(path))
	if errors.Is(err, fs.ErrNotExist) { // A rename or removal was in progress when the node was paused.
		return errors.Join(os.RemoveAll(path+copySuffix), os.CopyFS(path+copySuffix, os.DirFS(path)))
	}
	return err
}

func restoreDisk(_ context.Context, fault *injection, nodeName string) error {
	path := fault.cluster.GetDataDirectory(nodeName)
	return os.Rename(path+copySuffix, path)
}

// bootstrapDisk does what "hush node bootstrap --incarnation N" does.
func bootstrapDisk(_ context.Context, fault *injection, nodeName string) error {
	topology, err := provision.FindNodeTopology(fault.cluster.Store, nodeName)
	if err != nil {
		return err
	}
	options := daemon.BootstrapOptions{Incarnation: daemon.FirstIncarnation + 1 + uint64(fault.newRandom().Uint32())}
	return daemon.Bootstrap(topology, nodeName, fault.cluster.GetDataDirectory(nodeName), options)
}

func corruptDisk(_ context.Context, fault *injection, nodeName string) error {
	var paths []string
	if err := filepath.Walk(fault.cluster.GetDataDirectory(nodeName), func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 && filepath.Ext(path) != ".spare" {
			paths = append(paths, path)
		}
		return err
	}); err != nil {
		return err
	}
	if len(paths) == 0 {
		return fmt.Errorf("node %s has no file to corrupt", nodeName)
	}
	random := fault.newRandom()
	path := drawElement(random, paths)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path, corruptContent(random, content), 0o600)
}

// corruptContent truncates content, zeroes a sector of it or flips a bit, before any trailing zeros.
func corruptContent(random *rand.Rand, content []byte) []byte {
	offset := random.IntN(max(len(bytes.TrimRight(content, "\x00")), 1))
	switch random.IntN(3) {
	case 0:
		return content[:offset]
	case 1:
		sector := content[offset-offset%sectorSize:]
		clear(sector[:min(len(sector), sectorSize)])
	default:
		content[offset] ^= 1 << random.IntN(8)
	}
	return content
}
