package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"runtime/pprof"
	"time"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/internal/bench"
	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/localcluster"
)

// generatorGCPercent trades memory for fewer collections, each of which scans every member's stacks.
const generatorGCPercent = 300

type runFlags struct {
	overrides        []string
	clusterDirectory string
	inviteCode       string
	slice            workload.Slice
	startUnixSeconds int64
	historyPath      string
	profilePath      string
	isKept           bool
	isJSON           bool
}

func newRunCommand() *cobra.Command {
	var flags runFlags
	command := &cobra.Command{
		Use:   "run WORKLOAD",
		Short: "Run a workload file, check every answer and print the figures",
		Long: `Run a workload file, check every answer and print the figures.

Without --dir or --invite, it starts a cluster of local processes in a temporary directory.
It exits non-zero if any answer is wrong or missing. See docs/benchmarking.md.`,
		Example: `  hush-bench run workloads/baseline.toml
  hush-bench run workloads/baseline.toml --set members.count=500 --set seed=2 --json
  hush-bench run w.toml --invite CODE --slice 0 --slices 4 --start-at 1800000000 --history 0.jsonl.zst`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runWorkload(command, arguments[0])
		},
	}
	set := command.Flags()
	set.StringArrayVar(&flags.overrides, "set", nil, "override a key of the workload, as TOML `KEY=VALUE` (repeatable)")
	set.StringVar(&flags.clusterDirectory, "dir", "", "use the running local cluster in this `directory`")
	set.StringVar(&flags.inviteCode, "invite", "", "use the network of this invite `code`, without faults or server figures")
	set.IntVar(&flags.slice.Count, "slices", 1, "number of processes that share the workload")
	set.IntVar(&flags.slice.Index, "slice", 0, "index of this process, from 0")
	set.Int64Var(&flags.startUnixSeconds, "start-at", 0, "start the warm-up at this Unix `time`, to align the slices")
	set.StringVar(&flags.historyPath, "history", "", "write the history to this `file`")
	set.StringVar(&flags.profilePath, "cpu-profile", "", "write a CPU profile of the generator to this `file`")
	set.BoolVar(&flags.isKept, "keep", false, "keep the temporary directory, with the nodes' logs, also after a success")
	set.BoolVar(&flags.isJSON, "json", false, "print the summary as JSON")
	command.MarkFlagsMutuallyExclusive("dir", "invite")
	return command
}

func (f *runFlags) runWorkload(command *cobra.Command, workloadPath string) (err error) {
	plan, err := f.loadPlan(workloadPath)
	if err != nil {
		return err
	}
	workDirectory, err := os.MkdirTemp("", "hush-bench-")
	if err != nil {
		return err
	}
	defer func() {
		if f.isKept || (err != nil && command.Context().Err() == nil) {
			command.PrintErrln("The files of this run are in", workDirectory)
		} else {
			err = errors.Join(err, os.RemoveAll(workDirectory))
		}
	}()
	f.historyPath = cmp.Or(f.historyPath, filepath.Join(workDirectory, "history.jsonl.zst"))
	if err := f.recordHistory(command.Context(), plan, workDirectory, command.ErrOrStderr()); err != nil {
		return err
	}
	return printSummary(command.OutOrStdout(), f.isJSON, f.historyPath)
}

func (f *runFlags) loadPlan(workloadPath string) (*workload.Plan, error) {
	text, err := os.ReadFile(workloadPath)
	if err != nil {
		return nil, err
	}
	parsed, err := workload.Parse(string(text), f.overrides...)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", workloadPath, err)
	case f.inviteCode != "" && len(parsed.Faults) > 0:
		return nil, errors.New("faults need a local cluster: use --dir, or remove them with --set 'fault=[]'")
	case f.slice.Count > 1 && f.inviteCode == "" && f.clusterDirectory == "":
		return nil, errors.New("slices must share a cluster: use --dir or --invite")
	}
	return parsed.BuildPlan(f.slice)
}

func (f *runFlags) recordHistory(ctx context.Context, plan *workload.Plan, workDirectory string, progress io.Writer) (err error) {
	historyFile, err := os.Create(f.historyPath)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, historyFile.Close()) }()
	options := bench.Options{Plan: plan, InviteCode: f.inviteCode, History: historyFile, Progress: progress}
	if f.startUnixSeconds != 0 {
		options.WarmupStart = time.Unix(f.startUnixSeconds, 0)
	}
	if f.inviteCode == "" {
		var cluster *localcluster.Cluster
		if f.clusterDirectory != "" {
			cluster, err = localcluster.Open(f.clusterDirectory, localcluster.Options{})
		} else if cluster, err = bench.StartCluster(ctx, filepath.Join(workDirectory, "cluster"), plan.Workload); err == nil {
			defer func() { err = errors.Join(err, cluster.Stop()) }()
		}
		if err != nil {
			return err
		}
		if options.InviteCode, err = cluster.CreateInvite(ctx, bench.CountJoins(plan)); err != nil {
			return err
		}
		if plan.Slice.Index == 0 {
			options.Cluster = cluster
		}
	}

	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(generatorGCPercent)
	}
	if f.profilePath != "" {
		profileFile, err := os.Create(f.profilePath)
		if err != nil {
			return err
		}
		defer profileFile.Close()
		if err := pprof.StartCPUProfile(profileFile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	return bench.Run(ctx, options)
}
