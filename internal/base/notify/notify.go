// Package notify lets goroutines wait for a state change or a delay, under a context.
package notify

import (
	"context"
	"sync"
	"time"
)

// Signal wakes all of its waiters on each Broadcast. The zero value is ready to use.
type Signal struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// Changed returns a channel that the next Broadcast closes. Call it before reading the state.
func (s *Signal) Changed() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	return s.channel
}

// Broadcast wakes the current waiters. Call it after changing the state.
func (s *Signal) Broadcast() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel != nil {
		close(s.channel)
		s.channel = nil
	}
}

// WaitUntil blocks until condition returns true, checking it at once and after each Broadcast.
func (s *Signal) WaitUntil(ctx context.Context, condition func() bool) error {
	for {
		changed := s.Changed()
		if condition() {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Sleep blocks for duration, or returns ctx's error if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}
