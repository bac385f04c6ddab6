package server_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

func TestRolledBackEntryWaitsForItsLostRounds(t *testing.T) {
	t.Parallel()
	parameters := directory.NewDefaultParameters()
	parameters.RoundIntervalMs, parameters.RoundTimeoutMs = 250, 60_000
	n := startNetwork(t, nodetest.Options{IsUnreplicated: true, Parameters: parameters})
	dataDirectory, backupDirectory := n.GetDataDirectory("hop1-1"), filepath.Join(t.TempDir(), "backup")
	n.StopNode("hop1-1")
	testutil.RequireNoError(t, os.CopyFS(backupDirectory, os.DirFS(dataDirectory)))
	n.StartNode("hop1-1")
	n.waitForCommit()

	n.StopNode("hop3-1")
	time.Sleep(2 * time.Second) // The entry opens as many rounds as it may.
	decidedRound := n.GetMetric("mailbox-1", "hush_mailbox_decided_round", "")
	n.StopNode("hop1-1")
	testutil.RequireNoError(t, errors.Join(os.RemoveAll(dataDirectory), os.Rename(backupDirectory, dataDirectory)))
	n.StartNode("hop1-1")
	n.WaitReady()
	time.Sleep(3 * time.Second)
	openedCount := n.GetMetric("hop1-1", "hush_entry_rounds_opened_total", "")
	if openedCount > 0 && n.GetMetric("mailbox-1", "hush_mailbox_decided_round", "") == decidedRound {
		t.Errorf("the entry opened %v more rounds while those after round %v were undecided", openedCount, decidedRound)
	}
	n.StartNode("hop3-1")
	n.waitForCommit()
}
