package mailbox_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func blockUntilCanceled(ctx context.Context, _ *hushpb.RoundPlan, _ uint32) (dataflow.Output, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// wipeGroups restarts groups, which share their nodes, with empty disks.
func (h *harness) wipeGroups(groups ...role.Group) {
	h.editDisks(groups[0], func(nodeName, _ string) (err error) {
		for _, group := range groups {
			dataDirectory := h.GetDataDirectory(nodeName)
			err = errors.Join(err, os.RemoveAll(filepath.Join(dataDirectory, group.Name)), group.Bootstrap(h.Store.Topology(directory.Mailbox), nodeName, dataDirectory, 2))
		}
		return err
	})
}

// commitWrite stores a new record at address, and returns its round and its index.
func (h *harness) commitWrite(address [onion.AddressSize]byte) (round, index uint64) {
	write := h.GenerateWrite(h.random, address, 0)
	write.WriteID = [onion.WriteIDSize]byte(mailboxtest.GenerateBytes(h.random, onion.WriteIDSize))
	plan := h.publishPlan(h.newPeelHandler([]mailboxtest.Operation{write}))
	decision, _ := h.waitForDecision(plan, true)
	elements, err := h.fetchResults(plan, decision.MailboxShards...)
	testutil.RequireNoError(h.tb, err)
	var result onion.Result
	testutil.RequireNoError(h.tb, h.Layout.ParseResult(elements[0][4:], &result))
	return plan.Round, result.RecordCount - 1
}

func (h *harness) setOnlyActiveShard(number uint32) {
	h.updateTopology(func(topology *hushpb.Topology) {
		for _, shard := range topology.Shards {
			shard.Draining = shard.Number != number
		}
	})
}

func (h *harness) drainFirstShard() {
	h.setOnlyActiveShard(2)
	nodetest.WaitUntil(h.tb, "shard 1 has drained", func() bool { return h.requireCommit(h.openRound(h.newPeelHandler(nil)), nil).MailboxShards[0] == 2 })
	h.runRounds(4 * directory.MaxUndecidedRounds) // The migration ends.
}

// isLossAnnounced reports whether the indexes after indexedRound announce the loss of lostRound.
func (h *harness) isLossAnnounced(lostRound, indexedRound uint64) bool {
	response := callMailbox(h, directory.Entry, role.ControlGroup, func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.GetIndexesResponse, error) {
		return hushrpc.NewMailboxRoundsClient(connection).GetIndexes(ctx, &hushpb.GetIndexesRequest{FirstRound: indexedRound + 1, LastRound: h.round})
	})
	return slices.ContainsFunc(response.Indexes, func(signed *hushpb.Signed) bool {
		index := new(hushpb.Index)
		testutil.RequireNoError(h.tb, h.Network.Verify(directory.Mailbox, signed, index))
		return slices.ContainsFunc(index.Losses, func(loss *hushpb.AcceptedLoss) bool {
			return loss.FirstRound <= lostRound && lostRound <= loss.LastRound && loss.LastRound <= index.LastRound
		})
	})
}

func TestEveryLostRoundIsAnnouncedAndNoIndexIsReused(t *testing.T) {
	t.Parallel()
	firstShard, secondShard := role.ShardGroup(1), role.ShardGroup(2)
	restoreNodes := func(h *harness) { h.editControlNodes(restoreBackup) }
	for name, scenario := range map[string]struct {
		loseState func(*harness)
		// isBackupKept is set if the records from before the backup survive.
		isBackupKept bool
	}{
		"control and shard are rolled back": {restoreNodes, true},
		"control and shard are rolled back after an abort": {func(h *harness) {
			h.abortRound(h.publishPlan(blockUntilCanceled))
			restoreNodes(h)
		}, true},
		"control and shard are wiped": {func(h *harness) { h.wipeGroups(role.ControlGroup, firstShard) }, false},
		"control is wiped":            {func(h *harness) { h.wipeGroups(role.ControlGroup) }, false},
		"shard is wiped after control": {func(h *harness) {
			h.wipeGroups(role.ControlGroup)
			h.acceptLoss()
			h.runRounds(3)
			h.wipeGroups(firstShard)
		}, false},
		"importing shard is wiped": {func(h *harness) {
			h.drainFirstShard()
			h.wipeGroups(secondShard)
		}, false},
		"importing shard is rolled back": {func(h *harness) {
			h.editDisks(secondShard, saveBackup)
			h.drainFirstShard()
			h.editDisks(secondShard, restoreBackup)
		}, false},
		"control and draining shard are wiped": {func(h *harness) {
			h.wipeGroups(role.ControlGroup, firstShard)
			h.setOnlyActiveShard(2)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, address := startHarness(t, 2), [onion.AddressSize]byte{31: 1}
			h.setOnlyActiveShard(1)
			backupRound, _ := h.commitWrite(address)
			h.runRounds(2)
			h.editControlNodes(saveBackup)
			lostRound, lostIndex := h.commitWrite(address)
			h.runRounds(3)
			if h.isLossAnnounced(backupRound, 0) {
				t.Fatal("a loss is announced before any state is lost")
			}
			scenario.loseState(h)
			indexedRound := h.round
			h.acceptLoss()
			if _, index := h.commitWrite(address); index <= lostIndex {
				t.Errorf("a new record has index %d, expected more than %d", index, lostIndex)
			}
			if !h.isLossAnnounced(lostRound, indexedRound) {
				t.Errorf("no index after round %d announces the loss of round %d", indexedRound, lostRound)
			}
			if isAnnounced := h.isLossAnnounced(backupRound, indexedRound); isAnnounced == scenario.isBackupKept {
				t.Errorf("the loss of round %d is announced: %t, expected %t", backupRound, isAnnounced, !isAnnounced)
			}
		})
	}
}
