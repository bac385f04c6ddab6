package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/internal/bench"
	"hushmarket.example/hush/internal/bench/wan"
	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/node/hugepages"
)

const (
	// generatorGCPercent trades memory for fewer collections, each of which scans every member's state.
	generatorGCPercent = 300
	// defaultSliceSize keeps a process within a limit of 16,384 file descriptors. Each member has three connections.
	defaultSliceSize = 5_200
	allSlices        = -1
)

type runOptions struct {
	overrides        []string
	clusterDirectory string
	inviteCode       string
	downloadAddress  string
	slice            workload.Slice
	startUnixSeconds int64
	historyPath      string
	profilePath      string
	phasesPath       string
	isKept           bool
	isJSON           bool
	isChild          bool

	// ownCluster is the cluster that this process started, if any.
	ownCluster *localcluster.Cluster
}

func newRunCommand() *cobra.Command {
	var options runOptions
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
			return options.runWorkload(command, arguments[0])
		},
	}
	set := command.Flags()
	set.StringArrayVar(&options.overrides, "set", nil, "override a key of the workload, as TOML `KEY=VALUE` (repeatable)")
	set.StringVar(&options.clusterDirectory, "dir", "", "use the running local cluster in this `directory`")
	set.StringVar(&options.inviteCode, "invite", "", "use the network of this invite `code`, without faults or server figures")
	set.StringVar(&options.downloadAddress, "download-server", "", "phones download their digests' bytes from 'serve-downloads' at this `address`")
	set.IntVar(&options.slice.Count, "slices", 0, "number of processes that share the workload (default one for each 5,200 online members)")
	set.IntVar(&options.slice.Index, "slice", allSlices, "run only the slice with this index, from 0; -1 runs all on this host")
	set.Int64Var(&options.startUnixSeconds, "start-at", 0, "start the warm-up at this Unix `time`, to align the slices")
	set.StringVar(&options.historyPath, "history", "", "write the history to this `file`, or to FILE.0, FILE.1 and so on for several slices")
	set.StringVar(&options.profilePath, "cpu-profile", "", "write a CPU profile of the generator's phases to this `file`")
	set.StringVar(&options.phasesPath, "phases", "", "write the tables of 'hush-bench phases' to this `file`")
	set.BoolVar(&options.isKept, "keep", false, "keep the temporary directory, with the nodes' logs, also after a success")
	set.BoolVar(&options.isJSON, "json", false, "print the summary as JSON")
	set.BoolVar(&options.isChild, "child", false, "run one slice for a parent process")
	set.Lookup("child").Hidden = true
	command.MarkFlagsMutuallyExclusive("dir", "invite")
	command.MarkFlagsMutuallyExclusive("phases", "invite")
	return command
}

func (o *runOptions) runWorkload(command *cobra.Command, workloadPath string) (err error) {
	load, err := o.loadWorkload(workloadPath)
	if err != nil {
		return err
	}
	if o.isChild {
		return o.runSlice(command.Context(), load, command.ErrOrStderr())
	}
	if load.Network.Sites > 0 && o.inviteCode+o.clusterDirectory == "" && !wan.IsActive() {
		return wan.Reexecute(command.Context(), load.Network.BuildConfig())
	}
	workDirectory, err := os.MkdirTemp("", "hush-bench-")
	if err != nil {
		return err
	}
	defer func() {
		if o.isKept || (err != nil && command.Context().Err() == nil) {
			command.PrintErrln("The files of this run are in", workDirectory)
		} else {
			err = errors.Join(err, os.RemoveAll(workDirectory))
		}
	}()
	historyPaths, err := o.recordHistories(command.Context(), load, workloadPath, workDirectory, command.ErrOrStderr())
	if err != nil {
		return err
	}
	return printSummary(command.OutOrStdout(), o.isJSON, historyPaths, 0, 0)
}

func (o *runOptions) loadWorkload(workloadPath string) (*workload.Workload, error) {
	text, err := os.ReadFile(workloadPath)
	if err != nil {
		return nil, err
	}
	load, err := workload.Parse(string(text), o.overrides...)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", workloadPath, err)
	case o.inviteCode != "" && (len(load.Faults)+len(load.RandomFaults.Kinds) > 0 || load.RandomFaults.OutageInterval > 0):
		return nil, errors.New("faults need a local cluster: use --dir, or remove them with --set 'fault=[]'")
	case o.slice.Index != allSlices && (o.slice.Count == 0 || o.inviteCode+o.clusterDirectory == ""):
		return nil, errors.New("--slice requires --slices, and a shared cluster: use --dir or --invite")
	case o.slice.Count < 0 || o.slice.Count > load.Members.Count/2:
		return nil, fmt.Errorf("--slices is %d, expected 1 to %d", o.slice.Count, load.Members.Count/2)
	case o.slice.Count == 0:
		onlineCount := int(float64(load.Members.Count)*load.Members.OnlineShare) + load.Flood.Members + load.Phones.Count
		o.slice.Count = 1 + onlineCount/defaultSliceSize
	}
	return load, nil
}

// recordHistories starts a cluster if none was named, and runs the selected slices.
func (o *runOptions) recordHistories(ctx context.Context, load *workload.Workload, workloadPath, workDirectory string, progress io.Writer) (historyPaths []string, err error) {
	o.historyPath = cmp.Or(o.historyPath, filepath.Join(workDirectory, "history.jsonl.zst"))
	if o.inviteCode == "" && o.clusterDirectory == "" {
		o.clusterDirectory = filepath.Join(workDirectory, "cluster")
		if o.ownCluster, err = bench.StartCluster(ctx, o.clusterDirectory, load); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, o.ownCluster.Stop()) }()
	}
	if o.slice.Index == allSlices && o.slice.Count > 1 {
		return o.runChildren(ctx, workloadPath, progress)
	}
	if o.slice.Index == allSlices {
		o.slice.Index = 0
	}
	return []string{o.historyPath}, o.runSlice(ctx, load, progress)
}

// runSlice runs one slice in this process.
func (o *runOptions) runSlice(ctx context.Context, load *workload.Workload, progress io.Writer) (err error) {
	plan, err := load.BuildPlan(o.slice)
	if err != nil {
		return err
	}
	historyFile, err := os.Create(o.historyPath)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, historyFile.Close()) }()
	options := bench.Options{Plan: plan, InviteCode: o.inviteCode, DownloadAddress: o.downloadAddress, History: historyFile, Progress: progress}
	if o.isChild {
		ctx, options.WaitForSlices = attachToParent(ctx)
	}
	if o.startUnixSeconds != 0 {
		options.WarmupStart = time.Unix(o.startUnixSeconds, 0)
	}
	if o.inviteCode == "" {
		cluster, err := localcluster.Open(o.clusterDirectory, localcluster.Options{})
		if err != nil {
			return err
		}
		if options.InviteCode, err = cluster.CreateInvite(ctx, bench.CountJoins(plan)); err != nil {
			return err
		}
		console, err := cluster.NewAdminClient()
		if err != nil {
			return err
		}
		defer console.Close()
		options.Console = console
		if plan.Slice.Index == 0 {
			options.Cluster = cmp.Or(o.ownCluster, cluster)
		}
	}

	hugepages.AdviseHeap()
	// Beside a local cluster, the slices divide the cores, so that their bursts do not
	// displace the servers' serial steps.
	if o.isChild && o.inviteCode == "" && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(max(2, runtime.GOMAXPROCS(0)/o.slice.Count))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(generatorGCPercent)
	}
	if o.profilePath != "" {
		profileFile, err := os.Create(o.profilePath)
		if err != nil {
			return err
		}
		defer profileFile.Close()
		options.CPUProfile = profileFile
	}
	if o.phasesPath != "" && options.Cluster != nil {
		phasesFile, err := os.Create(o.phasesPath)
		if err != nil {
			return err
		}
		defer phasesFile.Close()
		options.PhaseTables = phasesFile
	}
	return bench.Run(ctx, options)
}
