package replica_test

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/pebblestate"
	"hushmarket.example/hush/internal/replica/replicatest"
	"hushmarket.example/hush/internal/testutil"
)

// startPebbleGroup runs the commands of a store on Pebble.
func startPebbleGroup(node *replicatest.Node) (*replica.Group, error) {
	applyCommand := func(batch *pebble.Batch, _ uint64, command []byte) ([]byte, error) {
		fields := bytes.Fields(command)
		return nil, batch.Set(fields[1], fields[2], nil)
	}
	return node.Host.StartGroup(replica.GroupConfig{
		Name: "test", Directory: node.Directory, Members: node.Members,
		Open: func(directory string) (replica.StateMachine, error) {
			return pebblestate.Open(directory, pebblestate.Config{Apply: applyCommand})
		},
	})
}

func startStoreGroup(node *replicatest.Node) (*replica.Group, error) {
	s, err := startStore(node)
	return s.group, err
}

func TestIdleReplicasEraseOverwrittenValues(t *testing.T) {
	replica.SetErasureInterval(t, 200*time.Millisecond)
	for stateDirectory, start := range map[string]func(*replicatest.Node) (*replica.Group, error){"snapshots": startStoreGroup, "state": startPebbleGroup} {
		t.Run(stateDirectory, func(t *testing.T) {
			cluster := replicatest.Start(t, start)
			expired, current := []byte(rand.Text()), []byte(rand.Text())
			for _, value := range [][]byte{expired, current} {
				testutil.RequireValue(cluster.Get(0).Propose(newContext(t), append([]byte("- key "), value...)))
				for index := range replicatest.NodeCount {
					waitUntil(t, "a checkpoint holds the value", func() bool {
						return testutil.CountOnDisk(filepath.Join(cluster.GetDirectory(index), stateDirectory), value) == 1
					})
				}
			}
			for index := range replicatest.NodeCount {
				waitUntil(t, "no file holds the overwritten value", func() bool { return testutil.CountOnDisk(cluster.GetDirectory(index), expired) == 0 })
			}
		})
	}
}

func TestRestartDoesNotPostponeErasure(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, startPebbleGroup)
	expired, directory := rand.Text(), cluster.GetDirectory(0)
	for _, value := range []string{expired, "current"} {
		testutil.RequireValue(cluster.Get(0).Propose(newContext(t), []byte("- key "+value)))
	}
	cluster.Stop(0)
	if testutil.CountOnDisk(directory, []byte(expired)) != 1 {
		t.Fatal("the overwritten value is not on disk before the erasure")
	}
	yesterday := time.Now().Add(-24 * time.Hour)
	testutil.RequireNoError(t, os.Chtimes(filepath.Join(directory, "erased"), yesterday, yesterday))
	cluster.Restart(0)
	waitUntil(t, "no file holds the overwritten value", func() bool { return testutil.CountOnDisk(directory, []byte(expired)) == 0 })
}
