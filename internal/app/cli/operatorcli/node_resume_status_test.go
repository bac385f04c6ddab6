package operatorcli

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/node/daemon"
	"hushmarket.example/hush/internal/testutil"
)

func TestResumeWaitsForTheChunkStore(t *testing.T) {
	const timeout, chunkGroup = time.Minute, "chunks-1"
	for _, test := range []struct {
		name, controlLeader, expectedError string
		startDelay                         time.Duration
		hasQuorum                          bool
	}{
		{name: "the other groups have leaders", controlLeader: "mailbox-2", startDelay: time.Second, hasQuorum: true},
		{name: "it starts after the wait for a leader", startDelay: 2 * resumeLeaderTimeout, hasQuorum: true},
		{name: "it does not start", startDelay: 2 * timeout, expectedError: "resumed: chunks-1 has not started"},
		{name: "it has no quorum", expectedError: "resumed: chunks-1 waits for its peers"},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config, start := &provision.NodeConfig{Name: "mailbox-1", DataDirectory: t.TempDir()}, time.Now()
				for _, group := range []string{"control", chunkGroup} {
					testutil.RequireNoError(t, os.Mkdir(filepath.Join(config.DataDirectory, group), 0o700))
				}
				voters := []string{"mailbox-1", "mailbox-2", "mailbox-3"}
				control := daemon.ReplicaStatus{RaftGroup: "control", Voters: voters, Leader: test.controlLeader, HasRecovered: true}
				chunks := daemon.ReplicaStatus{RaftGroup: chunkGroup, Voters: voters}
				_, err := resumeNode(t.Context(), config, timeout, func(context.Context, string) (*daemon.Status, error) {
					if time.Since(start) < test.startDelay {
						return &daemon.Status{Name: config.Name, Replicas: []daemon.ReplicaStatus{control}, StartingGroups: []string{chunkGroup}}, nil
					}
					trustMarkers := testutil.RequireValue(os.ReadDir(filepath.Join(config.DataDirectory, chunkGroup)))
					chunks.HasRecovered = test.hasQuorum && len(trustMarkers) > 0
					return &daemon.Status{Name: config.Name, Replicas: []daemon.ReplicaStatus{control, chunks}}, nil
				})
				if test.expectedError == "" && (err != nil || !chunks.HasRecovered) {
					t.Errorf("got the error %v with the chunk store's HasRecovered %t, expected nil and true", err, chunks.HasRecovered)
				}
				if test.expectedError != "" && (err == nil || !strings.Contains(err.Error(), test.expectedError)) {
					t.Errorf("got the error %v, expected one with %q", err, test.expectedError)
				}
			})
		})
	}
}
