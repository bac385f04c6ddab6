package pebblestate

import (
	"bytes"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/replicatest"
	"hushmarket.example/hush/internal/testutil"
)

func skipThrottling(int) error { return nil }

func TestScrubDetectsDamagedFile(t *testing.T) {
	original := vfs.NewMem()
	directory, databaseDirectory := writeFixture(t, original)
	for _, extension := range []string{tableExtension, blobExtension} {
		path, content := readMatchingFile(t, original, databaseDirectory, extension)
		for name, damaged := range listFileFaults(content) {
			clone := vfs.NewMem()
			_, err := vfs.Clone(original, clone, databaseDirectory, databaseDirectory)
			testutil.RequireNoError(t, err)
			state := openState(t, directory, newFixtureConfig(clone, false))
			// The view fills the block cache, which must not hide the corruption.
			testutil.RequireNoError(t, errors.Join(fixtureOperations["view"](state, fixtureIndex), state.Scrub(skipThrottling), replaceFile(clone, path, damaged)))
			if err := state.Scrub(skipThrottling); !errors.Is(err, replica.ErrCorrupt) {
				t.Errorf("%s, %s: error = %v, expected ErrCorrupt", extension, name, err)
			}
			testutil.RequireNoError(t, state.Close())
		}
	}
}

func TestScrubDetectsCorruptValueBlock(t *testing.T) {
	const oldValue = "f3Kq9ZxW1bTn7RvYc5Hd" // incompressible, so that it appears verbatim
	state := openState(t, t.TempDir(), Config{Apply: setValue}, oldValue)
	snapshot, err := state.Snapshot() // It makes the flush keep oldValue, in a value block.
	testutil.RequireNoError(t, err)
	_, err = state.Apply(2, []byte("replacement"))
	testutil.RequireNoError(t, errors.Join(err, state.current.flush(), snapshot.Close(), state.Scrub(skipThrottling)))
	path, content := readMatchingFile(t, vfs.Default, state.getPath(1), tableExtension)
	content[bytes.Index(content, []byte(oldValue))] ^= 1
	testutil.RequireNoError(t, replaceFile(vfs.Default, path, content))
	if err := state.Scrub(skipThrottling); !errors.Is(err, replica.ErrCorrupt) {
		t.Errorf("error = %v, expected ErrCorrupt", err)
	}
}

// A replica deletes its directory after ErrCorrupt, so neither cancellation nor an obsolete file may be reported as that.
func TestScrubReportsNoFalseCorruption(t *testing.T) {
	directory, _ := writeFixture(t, vfs.Default)
	state := openState(t, directory, newFixtureConfig(vfs.Default, false))
	scrubWithAction := func(readIndex int, action func() error) error {
		return state.Scrub(func(int) error {
			if readIndex--; readIndex == -1 {
				return action()
			}
			return nil
		})
	}
	for readIndex, err := 0, context.Canceled; err != nil; readIndex++ {
		if err = scrubWithAction(readIndex, func() error { return context.Canceled }); err != nil && !errors.Is(err, context.Canceled) {
			t.Fatalf("cancellation at read %d: error = %v, expected context.Canceled", readIndex, err)
		}
	}
	testutil.RequireNoError(t, scrubWithAction(0, func() error {
		defer state.current.TestOnlyWaitForCleaning()
		return fixtureOperations["compaction"](state, fixtureIndex)
	}))
	testutil.RequireNoError(t, scrubWithAction(0, func() error { return state.Restore(1, encodeState(t, "a")) }))
}

func TestLatentCorruptionIsRepairedBeforeSecondDiskFails(t *testing.T) {
	type runningReplica struct {
		host  *replica.Host
		group *replica.Group
		state *State
	}
	cluster := replicatest.Start(t, func(node *replicatest.Node) (running runningReplica, err error) {
		running.host = node.Host
		running.group, err = node.Host.StartGroup(replica.GroupConfig{
			Name: "test", Directory: node.Directory, Members: node.Members,
			Open: func(directory string) (_ replica.StateMachine, err error) {
				config := newFixtureConfig(vfs.Default, false)
				config.Apply = setValue
				running.state, err = Open(directory, config)
				return running.state, err
			},
		})
		return running, err
	})
	expected := slices.Repeat([]byte("value"), 1000)
	_, err := cluster.Get(0).group.Propose(t.Context(), expected)
	testutil.RequireNoError(t, err)
	cluster.Stop(0)
	path, content := readMatchingFile(t, vfs.Default, filepath.Join(cluster.GetDirectory(0), "state", databasePrefix+"1"), blobExtension)
	content[len(content)/2] ^= 1
	testutil.RequireNoError(t, replaceFile(vfs.Default, path, content))
	cluster.Restart(0)
	select {
	case err := <-cluster.Get(0).host.Failed():
		if status := cluster.Get(0).group.Status(); !errors.Is(err, replica.ErrCorrupt) || status.Scrubbed {
			t.Fatalf("error = %v and Scrubbed = %t, expected ErrCorrupt and false", err, status.Scrubbed)
		}
	case <-time.After(30 * time.Second):
		t.Fatal("the replica did not detect the corrupt blob file")
	}
	cluster.Restart(0)
	cluster.WaitReady()
	if !testutil.PollUntil(time.Minute, time.Millisecond, func() bool { return cluster.Get(0).group.Status().Scrubbed }) {
		t.Fatal("Scrubbed = false after the repair, expected true")
	}
	cluster.Wipe(1)
	cluster.Restart(1)
	cluster.WaitReady()
	for index := range 2 {
		if value, err := readValue(cluster.Get(index).state); value != string(expected) {
			t.Errorf("node %d: value has %d bytes with error %v, expected the %d proposed bytes", index, len(value), err, len(expected))
		}
	}
}
