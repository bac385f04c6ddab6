package mailbox_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node/daemon"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// secondShardPartition is the first partition of the second of two shards.
const secondShardPartition = 512

// restartGroup calls whileStopped while all nodes of group are stopped.
func (h *harness) restartGroup(group role.Group, whileStopped func()) {
	for _, name := range h.listMembers(group) {
		h.StopNode(name)
	}
	whileStopped()
	for _, name := range h.listMembers(group) {
		h.StartNode(name)
	}
	h.WaitReady()
}

// editDisks restarts group, and calls edit with each stopped replica's node name and directory.
func (h *harness) editDisks(group role.Group, edit func(nodeName, groupDirectory string) error) {
	h.restartGroup(group, func() {
		for _, name := range h.listMembers(group) {
			testutil.RequireNoError(h.tb, edit(name, filepath.Join(h.GetDataDirectory(name), group.Name)))
		}
	})
}

func saveBackup(_, groupDirectory string) error {
	return os.CopyFS(groupDirectory+".backup", os.DirFS(groupDirectory))
}

func restoreBackup(_, groupDirectory string) error {
	return errors.Join(os.RemoveAll(groupDirectory), os.Rename(groupDirectory+".backup", groupDirectory))
}

// waitForMetric waits until a metric is positive on some replica of group.
func (h *harness) waitForMetric(group role.Group, metricName string) {
	nodetest.WaitUntil(h.tb, metricName+" is positive", func() bool {
		return slices.ContainsFunc(h.listMembers(group), func(name string) bool {
			families, err := h.GetNode(name).Gather()
			testutil.RequireNoError(h.tb, err)
			for _, family := range families {
				if family.GetName() == metricName {
					return family.Metric[0].GetGauge().GetValue()+family.Metric[0].GetCounter().GetValue() > 0
				}
			}
			return false
		})
	})
}

func (h *harness) waitForShardHead(shard uint32, description string, condition func(*hushpb.MailboxShardHead) bool) {
	certificate, err := identitytls.IssueCertificate(h.IdentityKeys[directory.Mailbox], h.ListNodes(directory.Mailbox)[0])
	testutil.RequireNoError(h.tb, err)
	pool := transport.NewPool(h.Store, certificate)
	defer pool.Close()
	nodetest.WaitUntil(h.tb, description, func() bool {
		head, err := transport.Call(h.ctx, pool, h.listMembers(role.ShardGroup(shard)), func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.MailboxShardHead, error) {
			return hushrpc.NewMailboxShardClient(connection).GetShardHead(ctx, &hushpb.GetShardHeadRequest{Shard: shard})
		})
		testutil.RequireNoError(h.tb, err)
		return condition(head)
	})
}

func (h *harness) acceptLoss() {
	h.updateTopology(func(topology *hushpb.Topology) { topology.AcceptedLossRound = h.round })
}

func TestRolledBackShardHaltsUntilLossIsAccepted(t *testing.T) {
	t.Parallel()
	h, group := startHarness(t, 2), role.ShardGroup(2)
	h.runRounds(10)
	h.editDisks(group, saveBackup)
	h.requireCommit(h.openRound(h.newPeelHandler(nil)), nil)
	h.editDisks(group, restoreBackup)
	h.LossRound, h.FirstLostPartition = h.round, secondShardPartition
	h.waitForMetric(group, "hush_mailbox_shard_lost_round")

	blocked := h.openRound(h.newPeelHandler(nil))
	h.waitForShardHead(1, "shard 1 has staged the round", func(head *hushpb.MailboxShardHead) bool { return len(head.StagedRounds) > 0 })
	h.abortRound(blocked)
	h.acceptLoss()
	h.runRounds(10)
}

func TestShardResumesFromSurvivor(t *testing.T) {
	t.Parallel()
	h, group := startHarness(t, 2), role.ShardGroup(2)
	bootstrapFromSurvivor := func(incarnation uint64, editSurvivor func(nodeName, groupDirectory string) error) {
		h.editDisks(group, func(nodeName, groupDirectory string) error {
			isSurvivor := nodeName == h.listMembers(group)[0]
			if isSurvivor {
				testutil.RequireNoError(t, editSurvivor(nodeName, groupDirectory))
			}
			options := daemon.BootstrapOptions{RaftGroups: []string{group.Name}, Incarnation: incarnation, KeepState: isSurvivor, DiscardState: !isSurvivor}
			return daemon.Bootstrap(h.Store.Topology(directory.Mailbox), nodeName, h.GetDataDirectory(nodeName), options)
		})
	}
	h.runRounds(10)
	nodetest.WaitUntil(t, "the replicas have the same applied index", func() bool {
		appliedIndexes := map[uint64]bool{}
		for _, name := range h.listMembers(group) {
			for _, status := range h.GetNode(name).GetStatus().Groups {
				if status.Name == group.Name {
					appliedIndexes[status.AppliedIndex] = true
				}
			}
		}
		return len(appliedIndexes) == 1
	})
	bootstrapFromSurvivor(2, saveBackup)
	h.runRounds(10) // A current survivor loses no record.

	bootstrapFromSurvivor(3, restoreBackup)
	h.waitForMetric(group, "hush_mailbox_shard_lost_round") // A stale survivor halts.
}

func TestIndexesOfLostRecordsAreNotReused(t *testing.T) {
	t.Parallel()
	h, address := startHarness(t, 2), [32]byte{0xff}
	// appendAndRead writes a record, reads it at startIndex, and returns the reader's next index.
	appendAndRead := func(startIndex uint64) uint64 {
		write := h.GenerateWrite(h.random, address, 0)
		write.WriteID = [16]byte(mailboxtest.GenerateBytes(h.random, 16))
		plan := h.openRound(h.newPeelHandler([]mailboxtest.Operation{{Operation: onion.Operation{Kind: onion.OperationRead, Address: address, StartIndex: startIndex}}, write}))
		decision, _ := h.waitForDecision(plan, true)
		elements, err := h.fetchResults(plan, decision.MailboxShards...)
		testutil.RequireNoError(t, err)
		var result onion.Result
		testutil.RequireNoError(t, h.Layout.ParseResult(elements[0][4:], &result))
		if len(result.Records) != 1 || result.Records[0].WriteID != write.WriteID || result.RecordCount != result.Records[0].Index+1 {
			t.Fatalf("the read at index %d returned %s, expected the new record", startIndex, mailboxtest.FormatResult(result))
		}
		return result.RecordCount
	}
	nextIndex := appendAndRead(0)
	h.editDisks(role.ShardGroup(2), saveBackup)
	nextIndex = appendAndRead(appendAndRead(nextIndex))
	h.editDisks(role.ShardGroup(2), restoreBackup)
	h.LossRound, h.FirstLostPartition = h.round, secondShardPartition
	h.acceptLoss()
	nextIndex = appendAndRead(appendAndRead(nextIndex))

	h.updateTopology(func(topology *hushpb.Topology) { topology.Shards[1].Draining = true })
	nodetest.WaitUntil(t, "shard 2 has drained", func() bool { return len(h.requireCommit(h.openRound(h.newPeelHandler(nil)), nil).MailboxShards) == 1 })
	appendAndRead(nextIndex)
}

func TestControlHaltsUntilLossIsAccepted(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct{ isWiped, hasEntryEvidence bool }{
		"rolled back":            {false, true},
		"wiped, as is the entry": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := startHarness(t, 2)
			h.runRounds(5)
			h.editDisks(role.ControlGroup, saveBackup)
			h.runRounds(5)
			if !scenario.hasEntryEvidence {
				h.chain.updateState(func() { h.chain.lastDecision = nil })
			}
			h.editDisks(role.ControlGroup, func(nodeName, groupDirectory string) error {
				if !scenario.isWiped {
					return restoreBackup(nodeName, groupDirectory)
				}
				return errors.Join(os.RemoveAll(groupDirectory), role.ControlGroup.Bootstrap(h.Store.Topology(directory.Mailbox), nodeName, h.GetDataDirectory(nodeName), 2))
			})
			// A decision made before the loss is accepted would have the wrong previous_round.
			delayed := h.openRound(h.newPeelHandler(nil))
			h.waitForMetric(role.ControlGroup, "hush_mailbox_control_lost_round")
			h.acceptLoss()
			h.requireCommit(delayed, nil)
			h.runRounds(10)
		})
	}
}

func TestEntryExposesRollbackOfWholeTier(t *testing.T) {
	t.Parallel()
	h := startHarness(t, 1)
	h.runRounds(3)
	h.editDisks(role.ControlGroup, func(nodeName, _ string) error { return saveBackup(nodeName, h.GetDataDirectory(nodeName)) })
	h.requireCommit(h.openRound(h.newPeelHandler(nil)), nil)
	h.editDisks(role.ControlGroup, func(nodeName, _ string) error { return restoreBackup(nodeName, h.GetDataDirectory(nodeName)) })
	h.LossRound = h.round
	h.waitForMetric(role.ControlGroup, "hush_mailbox_control_lost_round")
	h.acceptLoss()
	h.runRounds(10)
}
