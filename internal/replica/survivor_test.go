package replica_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/replicatest"
	"hushmarket.example/hush/internal/testutil"
)

func TestGroupResumesFromSurvivor(t *testing.T) {
	t.Parallel()
	for name, hasSnapshot := range map[string]bool{"log only": false, "snapshot and log": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, members := replicatest.Start(t, startStore), []string{"replica0", "replica1", "replica2"}
			cluster.Get(0).setValue(t, "first", "1")
			if hasSnapshot {
				testutil.RequireNoError(t, cluster.Get(0).group.EraseHistory(newContext(t)))
			}
			cluster.Wipe(1) // This puts membership changes in the survivor's log.
			cluster.Restart(1)
			cluster.WaitReady()
			cluster.Get(0).setValue(t, "second", "2")
			cluster.Stop(0)
			cluster.Wipe(1)
			cluster.Wipe(2)

			for description, err := range map[string]error{
				"the current incarnation":  replica.BootstrapSurvivor(cluster.GetDirectory(0), members[0], members, 1),
				"another node's directory": replica.BootstrapSurvivor(cluster.GetDirectory(0), members[1], members, 2),
				"an empty directory":       replica.BootstrapSurvivor(cluster.GetDirectory(1), members[1], members, 2),
			} {
				if err == nil {
					t.Fatalf("BootstrapSurvivor accepted %s", description)
				}
			}
			testutil.RequireNoError(t, replica.BootstrapSurvivor(cluster.GetDirectory(0), members[0], members, 2))
			for index := 1; index < len(members); index++ {
				testutil.RequireNoError(t, replica.Bootstrap(cluster.GetDirectory(index), members[index], members, 2))
				cluster.Restart(index)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			if err := cluster.Get(1).group.ReadBarrier(ctx); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("ReadBarrier without the survivor: error = %v, expected a timeout", err)
			}
			cluster.Restart(0)
			cluster.WaitReady()
			cluster.Stop(0)
			cluster.Get(1).setValue(t, "third", "3")
			for key, expected := range map[string]string{"first": "1", "second": "2", "third": "3"} {
				cluster.Get(2).requireValue(t, key, expected)
			}
		})
	}
}
