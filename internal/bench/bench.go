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
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/bench/fault"
	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/load"
	"hushmarket.example/hush/internal/bench/phases"
	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushrpc"
)

const (
	progressInterval = 5 * time.Second
	joinTimeout      = 30 * time.Second
	// The ramp precedes the warm-up, and is shorter by a factor of rampDivisor.
	rampDivisor = 3
)

// Options describes a run.
type Options struct {
	Plan *workload.Plan
	// InviteCode must admit CountJoins(Plan) members.
	InviteCode string
	// Cluster, if not nil, is sampled and gets the faults. Only one slice of a run should set it.
	Cluster *localcluster.Cluster
	// Console, if not nil, lists the cases after the drain.
	Console hushrpc.ModerationConsoleV2Client
	// WaitForSlices, if not nil, is a barrier that follows the set-up.
	WaitForSlices func(context.Context) error
	// WarmupStart, if not zero, aligns slices by their wall clocks. A slice that is late for it starts at once.
	WarmupStart time.Time
	// DownloadAddress is that of load.Config.
	DownloadAddress string
	// CPUProfile, if not nil, gets this process's CPU profile of the phases.
	CPUProfile io.Writer
	// PhaseTables, if not nil, gets the tables of package phases. It needs Cluster.
	PhaseTables io.Writer
	History     io.Writer
	Progress    io.Writer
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
	shared := session.NewShared()
	network, err := discoverNetwork(ctx, shared, r.InviteCode)
	if err != nil {
		return err
	}
	encodedWorkload, err := r.Plan.Workload.Encode()
	if err != nil {
		return err
	}
	header := history.Header{Workload: encodedWorkload, Slice: r.Plan.Slice, Genesis: network.Genesis, AwaitsDownloads: true}
	if r.writer, err = history.NewWriter(r.History, header); err != nil {
		return err
	}
	r.generator = load.New(load.Config{
		Plan: r.Plan, Network: network, InviteCode: r.InviteCode, History: r.writer, Shared: shared, DownloadAddress: r.DownloadAddress,
	})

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
func discoverNetwork(ctx context.Context, shared *session.Shared, inviteCode string) (*directory.Network, error) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	_, memberKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	membership, err := session.Join(ctx, shared, inviteCode, memberKey)
	if err != nil {
		return nil, err
	}
	return directory.ParseNetwork(membership.Genesis)
}

// prepareMembers returns at the start of the warm-up.
func (r *runner) prepareMembers(ctx context.Context) error {
	setupStart := time.Now()
	if err := r.generator.SetUp(ctx); err != nil {
		return err
	}
	fmt.Fprintf(r.Progress, "slice %d: the set-up took %.1f s\n", r.Plan.Slice.Index, time.Since(setupStart).Seconds())
	if r.WaitForSlices != nil {
		if err := r.WaitForSlices(ctx); err != nil {
			return err
		}
	}
	rampDuration, rampEnd := time.Duration(r.Plan.Workload.Warmup)/rampDivisor, r.WarmupStart
	if rampEnd.IsZero() {
		rampEnd = time.Now().Add(rampDuration)
	} else if delay := time.Since(rampEnd); delay > 0 {
		fmt.Fprintf(r.Progress, "slice %d: starting %.1f s late\n", r.Plan.Slice.Index, delay.Seconds())
	}
	if err := notify.Sleep(ctx, time.Until(rampEnd)-rampDuration); err != nil {
		return err
	}
	return r.generator.RampUp(ctx, rampEnd)
}

func (r *runner) profilePhases(ctx context.Context, start time.Time) error {
	if err := notify.Sleep(ctx, time.Until(start)); err != nil {
		return err
	}
	if err := pprof.StartCPUProfile(r.CPUProfile); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()
	return notify.Sleep(ctx, r.Plan.Workload.SumDurations())
}

func (r *runner) writePhaseTables(ctx context.Context, start time.Time) error {
	statuses, err := r.Cluster.GetStatus(ctx)
	if err != nil {
		return err
	}
	var adminAddresses []string
	for _, status := range statuses {
		adminAddresses = append(adminAddresses, status.AdminAddress)
	}
	if err := notify.Sleep(ctx, time.Until(start)); err != nil {
		return err
	}
	nodes, err := phases.Collect(ctx, adminAddresses, r.Plan.Workload.SumDurations())
	if err != nil {
		return err
	}
	return phases.WriteTables(r.PhaseTables, nodes)
}

func (r *runner) runStages(ctx context.Context) error {
	if err := r.prepareMembers(ctx); err != nil {
		return err
	}
	start := time.Now().Add(time.Duration(r.Plan.Workload.Warmup))
	r.start.Store(&start)
	r.writer.RecordEventAt(start, history.Event{Type: history.TypeStart})

	var group errgroup.Group
	if r.faults != nil {
		group.Go(func() error { r.faults.Run(ctx, start, r.writer); return nil })
	}
	if r.CPUProfile != nil {
		group.Go(func() error { return r.profilePhases(ctx, start) })
	}
	if r.PhaseTables != nil {
		group.Go(func() error { return r.writePhaseTables(ctx, start) })
	}
	group.Go(func() error { return r.generator.Generate(ctx, start) })
	if err := group.Wait(); err != nil {
		return err
	}
	drainContext, cancel := context.WithTimeout(ctx, time.Duration(r.Plan.Workload.DrainTimeout))
	defer cancel()
	r.generator.Drain(drainContext)
	if r.Console != nil {
		r.generator.RecordCases(ctx, drainContext, r.Console)
	}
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
