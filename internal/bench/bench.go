// Package bench runs one slice of a workload against a cluster, and writes its history.
//
//	workload ─▶ load, fault ─▶ history ─▶ summary
//
// Each of these is a subpackage. docs/benchmarking.md is the manual.
package bench

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"hushmarket.example/hush/internal/bench/fault"
	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/load"
	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/localcluster"
	"hushmarket.example/hush/internal/notify"
	"hushmarket.example/hush/internal/session"
)

const (
	progressInterval = 5 * time.Second
	joinTimeout      = 30 * time.Second
)

// Options describes a run.
type Options struct {
	Plan *workload.Plan
	// InviteCode must admit CountJoins(Plan) members.
	InviteCode string
	// Cluster, if not nil, is sampled and gets the faults. Only one slice of a run should set it.
	Cluster *localcluster.Cluster
	// WaitForStart, if not nil, is called between the set-up and the warm-up, to align the slices.
	WaitForStart func(context.Context) error
	History      io.Writer
	Progress     io.Writer
}

// CountJoins returns the number of times that a run uses its invite code.
func CountJoins(plan *workload.Plan) uint64 {
	return uint64(1 + len(plan.Members) + plan.Slice.CountShare(plan.Workload.Flood.Members))
}

type runner struct {
	Options
	faults    *fault.Schedule
	writer    *history.Writer
	generator *load.Generator
	// start is that of the first phase, or nil during the set-up.
	start atomic.Pointer[time.Time]
}

// Run returns an error if the run could not be completed. Wrong answers are only recorded.
func Run(ctx context.Context, options Options) (err error) {
	r := &runner{Options: options}
	if r.Cluster != nil {
		if r.faults, err = fault.NewSchedule(r.Plan.Workload, r.Cluster); err != nil {
			return err
		}
	}
	network, err := discoverNetwork(ctx, r.InviteCode)
	if err != nil {
		return err
	}
	encodedWorkload, err := r.Plan.Workload.Encode()
	if err != nil {
		return err
	}
	if r.writer, err = history.NewWriter(r.History, history.Header{Workload: encodedWorkload, Slice: r.Plan.Slice, Genesis: network.Genesis}); err != nil {
		return err
	}
	r.generator = load.New(load.Config{Plan: r.Plan, Network: network, InviteCode: r.InviteCode, History: r.writer})

	monitorContext, stopMonitors := context.WithCancel(ctx)
	var monitors sync.WaitGroup
	monitors.Go(func() { recordUsage(monitorContext, r.writer, r.listProcesses) })
	monitors.Go(func() { r.showProgress(monitorContext) })
	err = r.runStages(ctx)
	stopMonitors()
	monitors.Wait()
	r.generator.Close()
	if err == nil {
		r.writer.RecordEvent(history.Event{Type: history.TypeEnd})
	}
	return errors.Join(err, r.writer.Close())
}

// discoverNetwork joins with a throwaway key, so that a wrong invite code fails once and early.
func discoverNetwork(ctx context.Context, inviteCode string) (*directory.Network, error) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	_, memberKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	membership, err := session.Join(ctx, session.NewShared(), inviteCode, memberKey)
	if err != nil {
		return nil, err
	}
	return directory.ParseNetwork(membership.Genesis)
}

func (r *runner) runStages(ctx context.Context) error {
	if err := r.generator.SetUp(ctx); err != nil {
		return err
	}
	if r.WaitForStart != nil {
		if err := r.WaitForStart(ctx); err != nil {
			return err
		}
	}
	start := time.Now().Add(r.Plan.Workload.Warmup)
	r.start.Store(&start)
	r.writer.RecordEventAt(start, history.Event{Type: history.TypeStart})

	var injecting sync.WaitGroup
	if r.faults != nil {
		injecting.Go(func() { r.faults.Run(ctx, start, r.writer) })
	}
	err := r.generator.Generate(ctx, start)
	injecting.Wait()
	if err != nil {
		return err
	}
	drainContext, cancel := context.WithTimeout(ctx, r.Plan.Workload.DrainTimeout)
	defer cancel()
	r.generator.Drain(drainContext)
	return ctx.Err()
}

func (r *runner) listProcesses() []sampledProcess {
	processes := []sampledProcess{{fmt.Sprintf("slice-%d", r.Plan.Slice.Index), history.GeneratorRole, os.Getpid()}}
	if r.Cluster == nil {
		return processes
	}
	return append(processes, listNodeProcesses(r.Cluster)...)
}

func listNodeProcesses(cluster *localcluster.Cluster) (processes []sampledProcess) {
	for _, operator := range directory.Operators {
		for _, node := range cluster.Store.Topology(operator).Nodes {
			if pid, err := cluster.FindProcess(node.Name); err == nil && pid != 0 {
				processes = append(processes, sampledProcess{node.Name, directory.FormatOperator(operator), pid})
			}
		}
	}
	return processes
}

func (r *runner) showProgress(ctx context.Context) {
	for notify.Sleep(ctx, progressInterval) == nil {
		fmt.Fprintf(r.Progress, "slice %d, %s: %s\n", r.Plan.Slice.Index, r.formatStage(), r.generator.FormatProgress())
	}
}

func (r *runner) formatStage() string {
	start, duration := r.start.Load(), r.Plan.Workload.SumDurations()
	switch {
	case start == nil:
		return "set-up"
	case time.Since(*start) < 0:
		return "warm-up"
	case time.Since(*start) < duration:
		return fmt.Sprintf("%.0f of %.0f s", time.Since(*start).Seconds(), duration.Seconds())
	default:
		return "drain"
	}
}
