package chunkstore

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"hushmarket.example/hush/internal/replica"
)

// maxUnreadyDuration covers a start and an election, which need no operator.
const maxUnreadyDuration = 30 * time.Second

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

// DescribeProblem is as in role.ProblemReporter.
func (s *Store) DescribeProblem() string {
	if fullNodes := s.listFullNodes(); len(fullNodes) > 0 {
		return fmt.Sprintf("refuses files: %s is below its disk reserve on %s", s.group.Name, strings.Join(fullNodes, ", "))
	}
	s.health.mutex.Lock()
	defer s.health.mutex.Unlock()
	switch {
	case s.health.lastFailure != nil:
		return fmt.Sprintf("cannot run %s on %s: %v", s.group.Name, s.Env.NodeName, s.health.lastFailure)
	case s.health.unreadySince.IsZero() || time.Since(s.health.unreadySince) < maxUnreadyDuration:
		return ""
	case s.current.Load() == nil:
		return fmt.Sprintf("creates %s once all replicas of the shard run this release", s.group.Name)
	}
	return fmt.Sprintf("has a replica of %s that is recovering or has no leader, on %s", s.group.Name, s.Env.NodeName)
}

// ListReplicas is role.ReplicaOwner.ListOwnReplicas.
func (s *Store) ListReplicas() (_ []replica.Status, startingNames []string) {
	if running := s.current.Load(); running != nil {
		return []replica.Status{running.Status()}, nil
	}
	if s.isCreating.Load() {
		return nil, nil
	}
	return nil, []string{s.group.Name}
}

// CheckRemoval is as in role.ReplicaOwner.
func (s *Store) CheckRemoval(ctx context.Context, nodeName string) error {
	running, err := s.getReadyInstance()
	if err == nil {
		err = running.ReadBarrier(ctx)
	}
	if err != nil {
		return err
	}
	if status := running.Status(); !status.Scrubbed || slices.Contains(slices.Concat(status.Voters, status.Learners), nodeName) {
		return fmt.Errorf("group %q is not scrubbed, or has not committed the removal of node %s", s.group.Name, nodeName)
	}
	return nil
}
