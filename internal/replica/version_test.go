package replica_test

import (
	"slices"
	"testing"

	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/replicatest"
)

func TestReplicasOfDifferentVersionsShareNoCommands(t *testing.T) {
	t.Parallel()
	var versions [replicatest.NodeCount]int
	cluster := replicatest.Start(t, func(node *replicatest.Node) (s *store, err error) {
		s = &store{Values: map[string]string{}, Results: map[string]string{}}
		s.group, err = node.Host.StartGroup(replica.GroupConfig{
			Name: "test", Version: versions[node.Index], Directory: node.Directory, Members: node.Members,
			Open: func(string) (replica.StateMachine, error) { return s, nil },
		})
		return s, err
	})
	cluster.Get(0).setValue(t, "key", "before the upgrade")

	versions[0] = 2
	cluster.Restart(0)
	upgraded := cluster.Get(0)
	cluster.Get(1).setValue(t, "key", "during the upgrade")
	waitUntil(t, "the upgraded replica names the leader as incompatible", func() bool {
		status := upgraded.group.Status()
		if status.Ready {
			t.Fatal("a replica of version 2 is ready among replicas of version 1")
		}
		return slices.Contains(status.IncompatiblePeers, cluster.Get(1).group.Status().Leader)
	})
	upgraded.mutex.Lock()
	value := upgraded.Values["key"]
	upgraded.mutex.Unlock()
	if value == "during the upgrade" {
		t.Fatal("a replica of version 2 applied a command that version 1 committed without it")
	}

	for index := 1; index < replicatest.NodeCount; index++ {
		versions[index] = 2
		cluster.Restart(index)
	}
	cluster.WaitReady()
	for index := range replicatest.NodeCount {
		cluster.Get(index).requireValue(t, "key", "during the upgrade")
		if peers := cluster.Get(index).group.Status().IncompatiblePeers; len(peers) != 0 {
			t.Errorf("IncompatiblePeers of replica %d = %v, expected none", index, peers)
		}
	}
}
