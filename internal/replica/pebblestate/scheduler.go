package pebblestate

import (
	"context"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// compactionScheduler runs one compaction at a time, like Pebble's default, but none before start. Otherwise
// pebble.Open would start a compaction on unverified files, and wait for it to finish.
type compactionScheduler struct {
	// requested and finished have capacity 1. Unregister closes stopped.
	requested, finished, stopped chan struct{}
	loop                         sync.WaitGroup
}

func newCompactionScheduler() *compactionScheduler {
	return &compactionScheduler{requested: make(chan struct{}, 1), finished: make(chan struct{}, 1), stopped: make(chan struct{})}
}

// start schedules compactions until ctx ends or db closes. The returned context ends after the last is scheduled.
func (s *compactionScheduler) start(ctx context.Context, db pebble.DBForCompaction) context.Context {
	scheduling, endScheduling := context.WithCancel(context.WithoutCancel(ctx))
	s.loop.Go(func() {
		defer endScheduling()
		// After a refused TrySchedule, Pebble does not call it again until Schedule has returned false.
		for event := s.requested; ; {
			select {
			case <-event:
			case <-ctx.Done():
				return
			case <-s.stopped:
				return
			}
			if event = s.requested; db.Schedule(s) {
				event = s.finished
			}
		}
	})
	return scheduling
}

// TrySchedule always refuses, which leaves the compaction to the loop.
func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	select {
	case s.requested <- struct{}{}:
	default:
	}
	return false, nil
}

func (s *compactionScheduler) Unregister() {
	close(s.stopped)
	s.loop.Wait()
}

func (s *compactionScheduler) Done() { s.finished <- struct{}{} }

func (*compactionScheduler) Register(int, pebble.DBForCompaction)              {}
func (*compactionScheduler) UpdateGetAllowedWithoutPermission()                {}
func (*compactionScheduler) Started()                                          {}
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
