package replica

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"hushmarket.example/hush/internal/base/notify"
)

const (
	// trustMarkerName is an empty file that TrustDisk passes to a running replica. A start deletes it, so it has no
	// effect in a copy of the directory.
	trustMarkerName   = "trusted"
	trustPollInterval = 100 * time.Millisecond
)

// TrustDisk tells the running replica in directory, which may belong to another process, that directory has not been
// rolled back. If it is recovering, it then needs only a quorum to respond. A false assertion can lose committed
// commands. The result deletes the request, and has no effect on a replica that has already read it.
func TrustDisk(directory string) (withdraw func() error, err error) {
	return func() error { return removeTrustMarker(directory) }, os.WriteFile(filepath.Join(directory, trustMarkerName), nil, 0o600)
}

func removeTrustMarker(directory string) error {
	if err := os.Remove(filepath.Join(directory, trustMarkerName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// runTrustWatcher waits for TrustDisk until the replica has recovered.
func (g *Group) runTrustWatcher() error {
	for notify.Sleep(g.ctx, trustPollInterval) == nil {
		if status, _ := g.watchStatus(); status.HasRecovered {
			break
		}
		if _, err := os.Stat(filepath.Join(g.storage.directory, trustMarkerName)); err == nil {
			g.logger.Warn("an operator asserts that the disk has not been rolled back")
			g.updateNode(g.node.TrustDisk)
			break
		}
	}
	return nil
}
