package replica_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/replicatest"
	"hushmarket.example/hush/internal/testutil"
)

func TestPeriodicScrubDetectsCorruption(t *testing.T) {
	replica.SetScrubInterval(t, 5*time.Millisecond)
	for _, pattern := range []string{"log/*.wal", "snapshots/*.snapshot"} {
		t.Run(pattern, func(t *testing.T) {
			cluster := replicatest.Start(t, startStore)
			cluster.Get(0).setValue(t, "key", "old")
			testutil.RequireNoError(t, cluster.Get(0).group.EraseHistory(newContext(t))) // It writes a snapshot.
			cluster.Get(0).setValue(t, "key", "new")
			cluster.Restart(0) // The next write closes the segment.
			cluster.Get(0).setValue(t, "other", "value")
			waitUntil(t, "the first scrub finishes", func() bool { return cluster.Get(0).group.Status().Scrubbed })

			paths, err := filepath.Glob(filepath.Join(cluster.GetDirectory(0), pattern))
			testutil.RequireNoError(t, errors.Join(err, os.Truncate(paths[0], 20)))
			select {
			case err := <-cluster.Get(0).host.Failed():
				if !errors.Is(err, replica.ErrCorrupt) {
					t.Fatalf("error = %v, expected ErrCorrupt", err)
				}
			case <-time.After(testTimeout):
				t.Fatalf("the replica did not detect the truncation of %s", paths[0])
			}
			cluster.Restart(0)
			cluster.Get(0).requireValue(t, "key", "new")
		})
	}
}
