package replica_test

import (
	"testing"

	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/replicatest"
	"hushmarket.example/hush/internal/testutil"
)

func TestSurvivorBootstrapRepeatsUntilTheFirstStart(t *testing.T) {
	t.Parallel()
	cluster, members := replicatest.Start(t, startStore), []string{"replica0", "replica1", "replica2"}
	cluster.Get(0).setValue(t, "key", "value")
	cluster.Stop(0)
	for range 2 {
		testutil.RequireNoError(t, replica.BootstrapSurvivor(cluster.GetDirectory(0), members[0], members, 2))
	}
	for index := 1; index < len(members); index++ {
		cluster.Wipe(index)
		testutil.RequireNoError(t, replica.Bootstrap(cluster.GetDirectory(index), members[index], members, 2))
	}
	for index := range members {
		cluster.Restart(index)
	}
	cluster.Get(2).requireValue(t, "key", "value")
	cluster.Stop(0)
	if replica.BootstrapSurvivor(cluster.GetDirectory(0), members[0], members, 2) == nil {
		t.Error("BootstrapSurvivor accepted an incarnation that has run")
	}
}
