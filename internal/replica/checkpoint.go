package replica

import (
	"errors"
	"fmt"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/consensus"
)

const (
	checkpointInterval = 250 * time.Millisecond
	// A checkpoint is due once a restart would replay this many bytes, or the size of the last snapshot if larger.
	snapshotReplaySize = 4 << 20
	// The same for a DurableStateMachine, whose Sync is cheaper in large batches.
	syncReplaySize = 32 << 20
)

var defaultRetention = consensus.Retention{MinSize: 8 << 20, MaxSize: 256 << 20}

// runCheckpointer makes the state machine durable in the background, so that the log can be truncated.
func (g *Group) runCheckpointer() (err error) {
	ticker := time.NewTicker(checkpointInterval)
	defer ticker.Stop()
	minReplaySize, snapshotSize := uint64(snapshotReplaySize), int64(0)
	if g.storage.durableMachine != nil {
		minReplaySize = syncReplaySize
	}
	for err == nil {
		select {
		case <-g.ctx.Done():
			return nil
		case <-ticker.C:
			if status, _ := g.watchStatus(); status.ReplaySize >= max(minReplaySize, uint64(snapshotSize)) {
				snapshotSize, err = g.writeCheckpoint(g.getRetention())
			}
		case request := <-g.erasureRequests:
			err = g.eraseLog(request)
		}
	}
	return fmt.Errorf("checkpoint: %w", err)
}

func (g *Group) getRetention() consensus.Retention {
	status, _ := g.watchStatus()
	retention, snapshotSize := defaultRetention, g.sentSnapshotSize.Load()
	if machine := g.storage.stagingMachine; machine != nil {
		// Commands are larger than what they store, and a rebuild costs more for each byte than applying them.
		retention.KeepsForAbsent, snapshotSize = true, max(snapshotSize, 2*(machine.GetDiskSize()+status.ReplaySize))
	}
	usage, _ := getDiskUsage(g.storage.directory) // After an error, no space is available.
	// Beyond the size of a snapshot, a new snapshot is cheaper than the entries.
	retention.MaxSpilledSize = min(snapshotSize, computeSpillBudget(usage, status.RetainedSize))
	return retention
}

func (g *Group) writeCheckpoint(retention consensus.Retention) (snapshotSize int64, err error) {
	var index uint64
	if machine := g.storage.durableMachine; machine != nil {
		index, err = machine.Sync()
	} else {
		err = g.useSnapshot(func(snapshot Snapshot) (err error) {
			index = snapshot.Index()
			if status, _ := g.watchStatus(); index > status.CheckpointIndex {
				snapshotSize, err = g.storage.snapshots.writeSnapshot(index, snapshot)
			}
			return err
		})
	}
	if err != nil {
		return 0, err
	}
	return snapshotSize, g.truncateLog(index, retention)
}

// truncateLog reports the checkpoint at index. It first spills the entries that other replicas need, because the
// checkpoint releases their log segments.
func (g *Group) truncateLog(index uint64, retention consensus.Retention) error {
	var overflow *hushpb.ReplicaRecord
	// Sync may have seen an index whose task the applier has not yet reported to the node.
	if err := g.runOnApplier(func() { g.updateNode(func() { overflow = g.node.ListOverflow(index, retention) }) }); err != nil {
		return err
	}
	if overflow != nil {
		if err := g.storage.spill.writeEntries(overflow); err != nil {
			return err
		}
	}
	g.updateNode(func() {
		g.node.MarkSpilled(overflow.GetEntries())
		g.node.Checkpoint(index, retention)
	})
	status, _ := g.watchStatus()
	return g.storage.spill.removeThrough(status.CompactedIndex)
}

// runOnApplier runs action after the tasks that are queued, and waits for it.
func (g *Group) runOnApplier(action func()) error {
	done := make(chan struct{})
	g.applyTasks.push(func() error {
		action()
		close(done)
		return nil
	})
	_, err := receiveValue(g.ctx, g, done)
	return err
}

// useSnapshot takes a snapshot between two Apply calls, passes it to use on the calling goroutine, and closes it.
func (g *Group) useSnapshot(use func(Snapshot) error) error {
	snapshots := make(chan Snapshot)
	g.applyTasks.push(func() error {
		snapshot, err := g.storage.takeSnapshot()
		if err != nil {
			return err
		}
		select {
		case snapshots <- snapshot:
			return nil
		case <-g.ctx.Done():
			return snapshot.Close()
		}
	})
	snapshot, err := receiveValue(g.ctx, g, snapshots)
	if err != nil {
		return err
	}
	return errors.Join(use(snapshot), snapshot.Close())
}
