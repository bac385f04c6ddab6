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

	"hushmarket.example/hush/internal/base/notify"
)

var errNoAnswer = status.Error(codes.Unavailable, "no node answered")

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

	link   *link
	isSlow atomic.Bool
}

// MarkSlow asks Hedge to start another attempt while this one continues.
func (a *Attempt) MarkSlow() { a.isSlow.Store(true) }

// isHealthy ignores avoidance: the attempt itself may be why the node lags, and a copy would repeat its work.
func (p *Pool) isHealthy(attempt *Attempt) bool {
	return !attempt.isSlow.Load() && !attempt.link.probe() && !p.isSiteDown(attempt.link)
}

// Call runs a short idempotent call on any of the named replicas, as Hedge does. It starts in this node's site.
func Call[T any](ctx context.Context, pool *Pool, nodeNames []string, call func(context.Context, grpc.ClientConnInterface) (T, error)) (T, error) {
	return CallInOrder(ctx, pool, pool.PreferOwnSite(nodeNames), call)
}

// CallInOrder is Call without the preference for this node's site.
func CallInOrder[T any](ctx context.Context, pool *Pool, nodeNames []string, call func(context.Context, grpc.ClientConnInterface) (T, error)) (T, error) {
	return Hedge(ctx, pool, nodeNames, nil, func(ctx context.Context, attempt *Attempt) (T, error) {
		defer time.AfterFunc(hedgeDelay, attempt.MarkSlow).Stop()
		return call(ctx, attempt.Connection)
	})
}

// candidate is a node on which a hedged call has no running attempt.
type candidate struct {
	nodeName string
	// retryTime is zero until an attempt on the node has failed.
	retryTime time.Time
}

// selectCandidate returns the index of the first of the healthiest candidates on which an attempt may start, or -1.
// A retry also waits for the node to answer a probe, which all calls share, so that the load on an unreachable node
// does not grow with the number of calls.
func (p *Pool) selectCandidate(queue []candidate, work Work) int {
	selected, bestRank := -1, rankSuspected+1
	for index, next := range queue {
		rank := p.rankNode(next.nodeName, work)
		if isReady := next.retryTime.IsZero() || time.Now().After(next.retryTime) && rank != rankSuspected; isReady && rank < bestRank {
			selected, bestRank = index, rank
		}
	}
	return selected
}

// Work describes the piece of work of which a call is one step, so that all of its steps go to the same node.
type Work struct {
	// Age makes Hedge prefer the nodes that have been available for at least that long.
	Age time.Duration
	// IsAssigned means that the order of the nodes already allows for their requests to be avoided.
	IsAssigned bool
}

type workKey struct{}

// WithWork returns a context under which Hedge's calls are steps of work.
func WithWork(ctx context.Context, work Work) context.Context {
	return context.WithValue(ctx, workKey{}, work)
}

// computeRetryTime backs off in proportion to a call's age, and so lengthens the call by at most that share.
func computeRetryTime(callStart time.Time) time.Time {
	return time.Now().Add(min(max(time.Since(callStart)/4, minRetryDelay), maxRetryDelay))
}

// Hedge runs an idempotent call on the first of nodeNames that is neither suspected nor avoided. Whenever
// every running attempt has failed, is marked slow or is on a suspected node, it starts one on the next
// node, in a cycle. It returns the first success or final error, or an error when ctx ends. Before it
// returns, it cancels the other attempts and waits for them.
//
// If gate is not nil, Hedge neither probes nor hedges the first attempt until gate is closed, that attempt
// fails, or the pool's background probes find its node unresponsive (see WatchNodes).
func Hedge[T any](ctx context.Context, pool *Pool, nodeNames []string, gate <-chan struct{}, call func(context.Context, *Attempt) (T, error)) (T, error) {
	type outcome struct {
		attempt *Attempt
		value   T
		err     error
	}
	var (
		zero         T
		queue        []candidate
		running      []*Attempt
		unresponsive <-chan struct{}
		workers      sync.WaitGroup
		outcomes     = make(chan outcome, len(nodeNames))
		start        = time.Now()
		lastError    = errNoAnswer
	)
	if len(nodeNames) == 0 {
		return zero, lastError
	}
	for _, name := range nodeNames {
		queue = append(queue, candidate{nodeName: name})
	}
	work, _ := ctx.Value(workKey{}).(Work)
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for startedCount := 0; ; {
		index := -1
		if isStalled := len(running) == 0 || gate == nil && !slices.ContainsFunc(running, pool.isHealthy); isStalled {
			index = pool.selectCandidate(queue, work)
		}
		if index >= 0 {
			attempt := &Attempt{NodeName: queue[index].nodeName}
			queue = slices.Delete(queue, index, index+1)
			startedCount++
			var err error
			if attempt.link, err = pool.getLink(attempt.NodeName); err != nil {
				outcomes <- outcome{attempt, zero, err}
			} else {
				attempt.Connection, running = attempt.link.connection, append(running, attempt)
				pool.watchLink(attempt.link)
				if gate != nil {
					unresponsive = attempt.link.unresponsive.Changed()
				}
				workers.Go(func() {
					defer time.AfterFunc(paddedProbeInterval, attempt.link.probePath).Stop()
					value, err := call(ctx, attempt)
					outcomes <- outcome{attempt, value, err}
				})
			}
		}
		var poll <-chan time.Time
		if gate == nil {
			poll = time.After(computePollDelay())
		}
		select {
		case result := <-outcomes:
			if result.err == nil || IsFinal(result.err) {
				return result.value, result.err
			}
			running = slices.DeleteFunc(running, func(attempt *Attempt) bool { return attempt == result.attempt })
			gate, queue = nil, append(queue, candidate{result.attempt.NodeName, computeRetryTime(start)})
			if ctx.Err() == nil {
				lastError = fmt.Errorf("node %s: %w", result.attempt.NodeName, result.err)
			}
		case <-gate:
			gate = nil
		case <-unresponsive:
			gate, unresponsive = nil, nil
		case <-poll:
			if startedCount >= len(nodeNames) {
				pool.reportIsolation(ctx, nodeNames)
			}
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return zero, fmt.Errorf("call to nodes %v: %w: %w", nodeNames, ctx.Err(), lastError)
		}
	}
}

// computePollDelay skips an imminent tick, so that a short call causes no probe.
func computePollDelay() time.Duration {
	delay := notify.ComputeTickDelay(pollInterval)
	if delay < pollInterval/2 {
		delay += pollInterval
	}
	return delay
}
