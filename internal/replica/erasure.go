package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/replica/consensus"
)

// erasureMarkerName is a file whose modification time is the start of the last complete erasure. With it, a restart
// neither postpones nor repeats an erasure. It is empty, or holds the checkpoint index after that erasure in decimal.
const erasureMarkerName = "erased"

// erasureInterval is the longest time from the start of one erasure to the start of the next.
var erasureInterval = 24 * time.Hour

// An erasureRequest asks the checkpointer to erase the log, spill files and snapshots, and then to close done.
type erasureRequest struct {
	retention consensus.Retention
	done      chan struct{}
}

// EraseHistory deletes from the local files whatever the applied commands have deleted or overwritten, and the commands
// up to the state machine's snapshot index. Each replica does so daily by itself. Call it for data that cannot wait.
// Unlike the daily erasure, it keeps no entry for a lagging follower, which then needs a snapshot.
func (g *Group) EraseHistory(ctx context.Context) error {
	ctx, cancel := g.cancelOnStatus(ctx, func(consensus.Status) bool { return false })
	defer cancel()
	return g.eraseFiles(ctx, consensus.Retention{})
}

// runEraser bounds how long deleted data stays on disk. Otherwise only new writes would displace it.
func (g *Group) runEraser() error {
	markerPath := filepath.Join(g.storage.directory, erasureMarkerName)
	startTime, previousIndex, err := loadErasureMarker(markerPath)
	for err == nil {
		// The jitter keeps a group's replicas from erasing at the same time.
		delay := erasureInterval - rand.N(erasureInterval/8) - max(time.Since(startTime), 0)
		if notify.Sleep(g.ctx, delay) != nil {
			return nil
		}
		retention := g.getRetention()
		retention.DiscardIndex = previousIndex
		if time.Since(startTime) > erasureInterval { // Later entries would be too old by the next erasure.
			retention.DiscardIndex = math.MaxUint64
		}
		startTime = time.Now()
		timer := g.host.metrics.startTimer(g.name, "erase")
		if err = g.eraseFiles(g.ctx, retention); err == nil {
			timer.ObserveDuration()
			status, _ := g.watchStatus()
			previousIndex = status.CheckpointIndex // A spill file ends here.
			err = errors.Join(os.WriteFile(markerPath, strconv.AppendUint(nil, previousIndex, 10), 0o600), os.Chtimes(markerPath, startTime, startTime))
		}
	}
	return fmt.Errorf("erase: %w", err)
}

func loadErasureMarker(markerPath string) (startTime time.Time, checkpointIndex uint64, err error) {
	info, err := os.Stat(markerPath)
	if errors.Is(err, fs.ErrNotExist) {
		return time.Now(), 0, os.WriteFile(markerPath, nil, 0o600)
	} else if err != nil {
		return time.Time{}, 0, err
	}
	content, err := os.ReadFile(markerPath)
	checkpointIndex, _ = strconv.ParseUint(string(content), 10, 64) // It is 0 for an empty file.
	return info.ModTime(), checkpointIndex, err
}

// eraseFiles needs a ctx that ends when the group stops.
func (g *Group) eraseFiles(ctx context.Context, retention consensus.Retention) error {
	request := erasureRequest{retention, make(chan struct{})}
	select {
	case g.erasureRequests <- request:
	case <-ctx.Done():
	}
	if _, err := receiveValue(ctx, g, request.done); err != nil || g.storage.durableMachine == nil {
		return err
	}
	return errors.Join(g.discardAbandonedSnapshot(), g.storage.durableMachine.EraseDeleted(ctx, g.newThrottle()))
}

// eraseLog runs on the checkpointer.
func (g *Group) eraseLog(request erasureRequest) error {
	if _, err := g.writeCheckpoint(request.retention); err != nil {
		return err
	}
	rewritten := make(chan struct{})
	g.writes.push(logWrite{rewritten: rewritten})
	if _, err := receiveValue(g.ctx, g, rewritten); err != nil {
		return err
	}
	// The task that deletes older snapshots was queued when the checkpoint became durable, before the rewrite.
	return g.runOnApplier(func() { close(request.done) })
}
