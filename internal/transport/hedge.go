package transport

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// IsFinal reports whether err is an answer that every replica would give, so that no retry helps.
// Handlers return these codes for such answers, and any other error to send the caller elsewhere.
func IsFinal(err error) bool {
	switch status.Code(err) {
	case codes.InvalidArgument, codes.FailedPrecondition, codes.PermissionDenied, codes.Aborted:
		return true
	default:
		return false
	}
}

// Attempt is one try of a hedged call on one node.
type Attempt struct {
	NodeName   string
	Connection grpc.ClientConnInterface

	link        *link
	isSlow      atomic.Bool
	isUnwatched atomic.Bool
}

// GetConnection returns one of the ConnectionsPerNode connections to the node. Index 0 is Connection.
func (a *Attempt) GetConnection(index int) (grpc.ClientConnInterface, error) {
	return a.link.getConnection(index)
}

// MarkSlow asks Hedge to start another attempt while this one continues.
func (a *Attempt) MarkSlow() { a.isSlow.Store(true) }

// WatchAfter makes Hedge neither probe nor hedge this attempt until gate ends.
func (a *Attempt) WatchAfter(gate context.Context) {
	a.isUnwatched.Store(true)
	context.AfterFunc(gate, func() { a.isUnwatched.Store(false) })
}

func (a *Attempt) isHealthy() bool {
	return a.isUnwatched.Load() || !a.isSlow.Load() && !a.link.probe()
}

// Call runs a short idempotent call on any of the named replicas, as Hedge does.
func Call[T any](ctx context.Context, pool *Pool, nodeNames []string, call func(context.Context, grpc.ClientConnInterface) (T, error)) (T, error) {
	return Hedge(ctx, pool, nodeNames, func(ctx context.Context, attempt *Attempt) (T, error) {
		defer time.AfterFunc(hedgeDelay, attempt.MarkSlow).Stop()
		return call(ctx, attempt.Connection)
	})
}

// Hedge runs an idempotent call on the first of nodeNames that is not suspected. Whenever every
// running attempt has failed, is marked slow or is on a suspected node, it starts one on the next
// node, in a cycle. It returns the first success or final error, or an error when ctx ends. Before it
// returns, it cancels the other attempts and waits for them.
func Hedge[T any](ctx context.Context, pool *Pool, nodeNames []string, call func(context.Context, *Attempt) (T, error)) (T, error) {
	type outcome struct {
		attempt *Attempt
		value   T
		err     error
	}
	type candidate struct {
		nodeName  string
		notBefore time.Time
	}
	var (
		zero      T
		queue     []candidate
		running   []*Attempt
		workers   sync.WaitGroup
		outcomes  = make(chan outcome, len(nodeNames))
		lastError = status.Errorf(codes.Unavailable, "no answer from nodes %v", nodeNames)
	)
	if len(nodeNames) == 0 {
		return zero, lastError
	}
	for _, name := range pool.sortByHealth(nodeNames) {
		queue = append(queue, candidate{nodeName: name})
	}
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for startedCount := 0; ; {
		if !slices.ContainsFunc(running, (*Attempt).isHealthy) && len(queue) > 0 && time.Now().After(queue[0].notBefore) {
			name := queue[0].nodeName
			queue = queue[1:]
			startedCount++
			link, err := pool.getLink(name)
			if err != nil {
				lastError, queue = err, append(queue, candidate{name, time.Now().Add(retryDelay)})
				continue
			}
			attempt := &Attempt{NodeName: name, Connection: link.connections[0], link: link}
			running = append(running, attempt)
			workers.Go(func() {
				value, err := call(ctx, attempt)
				outcomes <- outcome{attempt, value, err}
			})
		}
		select {
		case result := <-outcomes:
			if result.err == nil || IsFinal(result.err) {
				return result.value, result.err
			}
			running = slices.DeleteFunc(running, func(attempt *Attempt) bool { return attempt == result.attempt })
			queue = append(queue, candidate{result.attempt.NodeName, time.Now().Add(retryDelay)})
			if ctx.Err() == nil {
				lastError = fmt.Errorf("node %s: %w", result.attempt.NodeName, result.err)
			}
		case <-ticker.C:
			if startedCount >= len(nodeNames) {
				pool.reportIsolation(ctx, nodeNames)
			}
		case <-ctx.Done():
			return zero, fmt.Errorf("%w: %w", ctx.Err(), lastError)
		}
	}
}
