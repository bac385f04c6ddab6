package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/internal/bench"
	"hushmarket.example/hush/internal/bench/overload"
	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/deploy/localcluster"
)

func newOverloadCommand() *cobra.Command {
	var (
		load                 workload.Workload
		nodePattern, cpuList string
		bottleneck           overload.Bottleneck
		isJSON               bool
	)
	command := &cobra.Command{
		Use:   "overload",
		Short: "Measure the peak goodput, then the goodput and the recovery at three times that load",
		Long: `Measure the peak goodput, then the goodput and the recovery at three times that load.

It starts a cluster of local processes, and confines --nodes to --cpus with
taskset, which makes them the bottleneck. Run the command itself on other CPUs.
It exits non-zero if any answer is wrong or missing. See docs/benchmarking.md.`,
		Example: `  taskset -c 1-7 hush-bench overload --nodes 'hop[2-5]-*' --cpus 0
  taskset -c 1-7 hush-bench overload --nodes 'hop1-*' --cpus 0`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			workDirectory, err := os.MkdirTemp("", "hush-bench-")
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, os.RemoveAll(workDirectory)) }()
			ctx, options := command.Context(), runOptions{
				clusterDirectory: filepath.Join(workDirectory, "cluster"),
				historyPath:      filepath.Join(workDirectory, "history.jsonl.zst"),
				slice:            workload.Slice{Count: 1},
			}
			load.Cluster.ActiveMembers = uint64(overload.ActiveMemberFactor * load.Members.Count)
			if options.ownCluster, err = bench.StartCluster(ctx, options.clusterDirectory, &load); err != nil {
				return err
			}
			defer func() { err = errors.Join(err, options.ownCluster.Stop()) }()
			pid, err := confineNodes(ctx, options.ownCluster, nodePattern, cpuList)
			if err != nil {
				return err
			}
			ctx, stopMonitor := context.WithCancel(ctx)
			monitor, ctx := errgroup.WithContext(ctx)
			monitor.Go(func() error { return bottleneck.MonitorCPUs(ctx, pid) })
			result, err := overload.Measure(options.ownCluster.Network, load.Members.Count, &bottleneck, func(load *workload.Workload) (string, error) {
				return options.historyPath, options.runSlice(ctx, load, command.ErrOrStderr())
			})
			stopMonitor()
			if err := errors.Join(err, monitor.Wait()); err != nil {
				return err
			}
			return printResult(command.OutOrStdout(), isJSON, result, result.ViolationCount)
		},
	}
	set := command.Flags()
	set.StringVar(&nodePattern, "nodes", "*", "`pattern` of the names of the nodes to confine")
	set.StringVar(&cpuList, "cpus", "0", "`list` of the CPUs for those nodes, such as 0-1")
	set.IntVar(&load.Members.Count, "members", 2000, "number of members in the first ramp; a good estimate saves further ramps")
	set.Float64Var(&bottleneck.MaxSpeed, "max-speed", 0, "limit each of those CPUs to this `rate` of X25519 operations per second, for a host whose speed varies")
	set.BoolVar(&isJSON, "json", false, "print the result as JSON, with a time series of the rounds")
	return command
}

// confineNodes returns the process ID of one of the nodes.
func confineNodes(ctx context.Context, cluster *localcluster.Cluster, nodePattern, cpuList string) (pid int, err error) {
	nodeNames := slices.DeleteFunc(cluster.ListNodes(), func(name string) bool {
		isMatch, _ := path.Match(nodePattern, name) // A malformed pattern matches nothing.
		return !isMatch
	})
	if len(nodeNames) == 0 {
		return 0, fmt.Errorf("--nodes %q matches none of %v", nodePattern, cluster.ListNodes())
	}
	for _, name := range nodeNames {
		if pid, err = cluster.FindProcess(name); err != nil {
			return 0, err
		}
		if output, err := exec.CommandContext(ctx, "taskset", "--all-tasks", "--pid", "--cpu-list", cpuList, strconv.Itoa(pid)).CombinedOutput(); err != nil {
			return 0, fmt.Errorf("confine node %s to CPUs %q: %w: %s", name, cpuList, err, output)
		}
	}
	return pid, nil
}
