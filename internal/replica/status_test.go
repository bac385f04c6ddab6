package replica_test

import (
	"sync"
	"testing"
	"time"

	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/replicatest"
	"hushmarket.example/hush/internal/replica/wal"
	"hushmarket.example/hush/internal/testutil"
)

func TestEmptyReplicaIsNotScrubbed(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, startStore)
	cluster.Get(0).setValue(t, "key", "value")
	cluster.Stop(1) // The empty replica needs both peers.
	cluster.Wipe(0)
	cluster.Restart(0)
	isScrubbed := func() bool { return cluster.Get(0).group.Status().Scrubbed }
	if testutil.PollUntil(time.Second, 5*time.Millisecond, isScrubbed) {
		t.Fatal("a replica without data is scrubbed")
	}
}

func TestBlockedLogWriteStallsAReplica(t *testing.T) {
	replica.SetStallTimeout(t, 50*time.Millisecond)
	var disk sync.RWMutex
	previous := wal.BeforeSync
	t.Cleanup(func() { wal.BeforeSync = previous })
	wal.BeforeSync = func() {
		disk.RLock()
		defer disk.RUnlock()
	}
	cluster := replicatest.Start(t, startStore)
	leader := cluster.Get(cluster.WaitLeader())
	isStalled := func() bool { return leader.group.Status().IsStalled }

	disk.Lock()
	unblockDisk := sync.OnceFunc(disk.Unlock)
	defer unblockDisk()
	proposed := make(chan error, 1)
	go func() {
		_, err := leader.group.Propose(newContext(t), []byte("- key value"))
		proposed <- err
	}()
	waitUntil(t, "the replica is stalled", isStalled)
	unblockDisk()
	testutil.RequireNoError(t, <-proposed)
	waitUntil(t, "the replica is no longer stalled", func() bool { return !isStalled() })
}
