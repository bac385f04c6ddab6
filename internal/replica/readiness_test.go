package replica_test

import (
	"sync/atomic"
	"testing"
	"time"

	"hushmarket.example/hush/internal/replica/replicatest"
	"hushmarket.example/hush/internal/testutil"
)

// slowStore takes applyDelay for each command.
type slowStore struct {
	*store
	applyDelay time.Duration
}

func (s slowStore) Apply(index uint64, command []byte) ([]byte, error) {
	time.Sleep(s.applyDelay)
	return s.store.Apply(index, command)
}

func TestReadyCoversCommandsCommittedDuringCatchUp(t *testing.T) {
	t.Parallel()
	var applyDelay atomic.Int64
	cluster := replicatest.Start(t, func(node *replicatest.Node) (s *store, err error) {
		s = &store{Values: map[string]string{}, Results: map[string]string{}}
		s.group, err = startGroup(node, slowStore{s, time.Duration(applyDelay.Load())})
		return s, err
	})
	leaderIndex := cluster.WaitLeader()
	leader, target := cluster.Get(leaderIndex), (leaderIndex+1)%replicatest.NodeCount
	leader.setValue(t, "key", "first")
	cluster.Get(target).requireValue(t, "key", "first")
	testutil.RequireNoError(t, cluster.Get(target).group.EraseHistory(newContext(t)))
	cluster.Stop(target)
	for range 20 {
		leader.setValue(t, "key", "before the restart")
	}
	applyDelay.Store(int64(200 * time.Millisecond))
	cluster.Restart(target)
	restarted := cluster.Get(target)
	getLocalValue := func() string {
		restarted.mutex.Lock()
		defer restarted.mutex.Unlock()
		return restarted.Values["key"]
	}
	waitUntil(t, "the catch-up starts", func() bool { return getLocalValue() == "before the restart" })
	const expected = "during the catch-up"
	leader.setValue(t, "key", expected)
	testutil.RequireNoError(t, restarted.group.WaitReady(newContext(t)))
	if value := getLocalValue(); value != expected {
		t.Fatalf("the replica is ready with value %q, expected %q", value, expected)
	}
}
