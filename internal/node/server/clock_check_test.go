package server_test

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
)

// After a gap, the entry confirms its clock with the mailbox tier. Here only one replica's wall clock can confirm it.
func TestRoundsResumeAfterAGapDespiteMinorityFaults(t *testing.T) {
	t.Parallel()
	parameters := directory.NewDefaultParameters()
	parameters.RoundIntervalMs, parameters.RoundTimeoutMs = 250, 5000
	n := startNetwork(t, nodetest.Options{ReplicatedOperators: []directory.Operator{directory.Mailbox}, Parameters: parameters})
	n.GetNode("mailbox-2").Clock.SetWallOffset(-time.Minute)
	n.StopNode("hop1-1")
	n.partitionNode("hop1-1", "mailbox-3")
	time.Sleep(n.Network.RoundTimeout + time.Second)
	n.StartNode("hop1-1")
	n.waitForCommit()
}
