package chunkstore

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/mailbox/chunkstate"
)

// maxUnreadyDuration covers a start and an election, which need no operator.
const maxUnreadyDuration = 30 * time.Second

// probeInterval separates the calls of probeDisks.
const probeInterval = 5 * time.Second

// health remembers why and since when the replica has not been ready.
type health struct {
	mutex       sync.Mutex
	lastFailure error
	// unreadySince is zero while the replica is ready.
	unreadySince time.Time
}

func (h *health) recordFailure(err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.lastFailure = err
}

// checkHealth is a background step.
func (s *Store) checkHealth(context.Context) error {
	_, err := s.getReadyInstance()
	s.health.mutex.Lock()
	defer s.health.mutex.Unlock()
	if err == nil {
		s.health.lastFailure, s.health.unreadySince = nil, time.Time{}
	} else if s.health.unreadySince.IsZero() {
		s.health.unreadySince = time.Now()
	}
	return nil
}

// probeDisks commits a command without effect, so that a failed or hung disk shows while nobody uploads.
func (i *instance) probeDisks(ctx context.Context) error {
	if err := notify.Sleep(ctx, probeInterval); err != nil {
		return err
	}
	_, err := i.proposeCommand(ctx, &chunkstate.Command{Command: &hushpb.ChunkCommand_CloseRound{}})
	return err
}

// DescribeProblem is as in role.ProblemReporter.
func (s *Store) DescribeProblem() string {
	if fullNodes := s.listFullNodes(); len(fullNodes) > 0 {
		return fmt.Sprintf("refuses files: %s is below its disk reserve on %s", s.group.Name, strings.Join(fullNodes, ", "))
	}
	s.health.mutex.Lock()
	defer s.health.mutex.Unlock()
	switch running := s.current.Load(); {
	case running != nil && running.Status().IsStalled:
		return fmt.Sprintf("cannot write %s on %s: its disk has stalled", s.group.Name, s.Env.NodeName)
	case s.health.lastFailure != nil:
		return fmt.Sprintf("cannot run %s on %s: %v", s.group.Name, s.Env.NodeName, s.health.lastFailure)
	case s.health.unreadySince.IsZero() || time.Since(s.health.unreadySince) < maxUnreadyDuration:
		return ""
	case s.isCreating.Load():
		return s.describeCreation()
	}
	return fmt.Sprintf("has a replica of %s that is recovering or has no leader, on %s", s.group.Name, s.Env.NodeName)
}

// DescribeWait is as in role.Waiter.
func (s *Store) DescribeWait() string {
	if s.isCreating.Load() {
		return s.describeCreation()
	}
	return ""
}

func (s *Store) describeCreation() string {
	return fmt.Sprintf("creates %s once all replicas of the shard run this release", s.group.Name)
}
