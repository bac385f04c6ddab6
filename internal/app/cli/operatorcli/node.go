package operatorcli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/node/daemon"
	"hushmarket.example/hush/internal/node/gossip"
	"hushmarket.example/hush/internal/node/heapfloor"
	"hushmarket.example/hush/internal/node/hugepages"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role"
)

const outlierDescription = "much slower than its peers"

// NewNodeCommand returns the node command. A binary that uses package localcluster must mount it at its root.
func NewNodeCommand() *cobra.Command {
	command := &cobra.Command{Use: "node", Short: "Run one server from its configuration file", Example: "  hush node run --config /etc/hush/node.toml"}
	command.AddCommand(newNodeRunCommand(), newNodeCheckCommand(), newNodeBootstrapCommand(), newNodeResumeCommand(), newNodeStatusCommand())
	return command
}

// bindNodeConfig adds --config and --data-dir, and makes command call run with that configuration.
func bindNodeConfig(command *cobra.Command, run func(*provision.NodeConfig) error) *cobra.Command {
	var path, dataDirectory string
	addRequiredFlag(command, &path, "config", "the node's configuration `file`")
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "use this `directory` instead of the file's data_dir")
	command.Args = cobra.NoArgs
	command.RunE = func(*cobra.Command, []string) error {
		config, err := provision.LoadNodeConfig(path)
		if err != nil {
			return err
		}
		config.DataDirectory = cmp.Or(dataDirectory, config.DataDirectory)
		return run(config)
	}
	return command
}

func newNodeRunCommand() *cobra.Command {
	command := &cobra.Command{Use: "run", Short: "Serve until interrupted", Example: "  hush node run --config /etc/hush/node.toml"}
	var options daemon.Options
	command.Flags().StringVar(&options.PIDFile, "pid-file", "", "write the process ID to this `file`")
	command.Flags().StringVar(&options.ClockOffsetFile, "clock-offset-file", "", "for tests: shift the wall clock by the duration in this `file`")
	exitsWithStdin := command.Flags().Bool("exit-with-stdin", false, "stop when standard input closes")
	return bindNodeConfig(command, func(config *provision.NodeConfig) error {
		ctx, cancel := context.WithCancel(command.Context())
		defer cancel()
		if *exitsWithStdin {
			go func() {
				defer cancel()
				_, _ = io.Copy(io.Discard, command.InOrStdin()) // A read error also means that the parent has ended.
			}()
		}
		options.LogOutput = command.ErrOrStderr()
		heapfloor.RaiseHeapGoal()
		// Only the entry accesses much memory at random. Elsewhere, huge pages delay the rounds in which a heap grows.
		if operator, _ := directory.ParseNodeOperator(config.Name); operator == directory.Entry {
			hugepages.AdviseHeap()
		}
		return daemon.Run(ctx, config, options)
	})
}

func newNodeCheckCommand() *cobra.Command {
	command := &cobra.Command{Use: "check", Short: "Validate the configuration and the files that it names", Example: "  hush node check --config /etc/hush/node.toml"}
	return bindNodeConfig(command, func(config *provision.NodeConfig) error {
		files, err := config.LoadFiles()
		if err != nil {
			return err
		}
		if err := gossip.LoadCache(files.Store, config.DataDirectory); err != nil {
			fmt.Fprintf(command.ErrOrStderr(), "Checking only the topology in network_dir, because the cached one is unreadable: %v\n", err)
		}
		if files.Topology, err = provision.FindNodeTopology(files.Store, config.Name); err != nil {
			return err
		}
		if err := config.ValidateRoles(files.Topology); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "The configuration of %s is valid.\nNetwork: %x\nRoles:   %s\n",
			config.Name, files.Store.Network.ID, formatRoles(files.Topology, config.Name, nil))
		return nil
	})
}

// formatRoles lists a node's roles. If status is not nil, a * marks each Raft group that the node leads.
func formatRoles(topology *directory.Topology, nodeName string, status *daemon.Status) string {
	var names []string
	for _, group := range role.ListGroups(topology, nodeName) {
		if status != nil && status.FindReplica(group).Leader == nodeName {
			group.Name += "*"
		}
		names = append(names, group.Name)
	}
	if slices.Contains(topology.Workers, nodeName) {
		names = append(names, "worker")
	}
	if slices.Contains(topology.ShareWorkers, nodeName) {
		names = append(names, "share-worker")
	}
	if slices.Contains(topology.Fronts, nodeName) {
		names = append(names, "front")
	}
	return cmp.Or(strings.Join(names, " "), "none")
}

func newNodeBootstrapCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bootstrap",
		Short: "Write the initial state of new Raft groups",
		Long: `Write the initial state of new Raft groups. Run it once on each replica, while the node is stopped:
for a new network, for a new shard, or with a new --incarnation after a group has lost a majority of its
disks. If a replica has survived, give it --keep-state, and give the others --discard-state.

Never run it for a node that joins or rejoins an existing group. That node starts with an empty
data directory, and copies the state of its peers.`,
		Example: "  hush node bootstrap --config /etc/hush/node.toml\n  hush node bootstrap --config /etc/hush/node.toml --incarnation 2 --discard-state",
	}
	options := daemon.BootstrapOptions{RepeatsUntilStart: true}
	command.Flags().StringSliceVar(&options.RaftGroups, "raft-group", nil,
		"only this `group`: control, rounds, shard-NUMBER or shard-NUMBER/chunks")
	command.Flags().Uint64Var(&options.Incarnation, "incarnation", daemon.FirstIncarnation, "a `number` that the group has never used, the same on each replica")
	command.Flags().BoolVar(&options.DiscardState, "discard-state", false, "first delete what the groups have stored on this node")
	command.Flags().BoolVar(&options.KeepState, "keep-state", false, "start the groups from this node's state; use it on exactly one replica")
	command.MarkFlagsMutuallyExclusive("discard-state", "keep-state")
	return bindNodeConfig(command, func(config *provision.NodeConfig) error {
		files, err := config.LoadFiles()
		if err != nil {
			return err
		}
		daemon.RefreshTopologies(command.Context(), &files)
		if err := daemon.Bootstrap(files.Topology, config.Name, config.DataDirectory, options); err != nil {
			return addDiscardHint(err)
		}
		fmt.Fprintf(command.OutOrStdout(), "Bootstrapped %s with incarnation %d, from version %d of the topology. Both numbers must match its peers'.\n",
			config.Name, options.Incarnation, files.Topology.Version)
		return nil
	})
}

func addDiscardHint(err error) error {
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%w\nif the group cannot recover and its data is to be deleted, add --discard-state; on its one surviving replica, add --keep-state", err)
	}
	return err
}

func newNodeStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "status", Short: "Show the running node's status, and fail unless it is ready",
		Example: "  hush node status --config /etc/hush/node.toml --wait 5m",
	}
	timeout := command.Flags().Duration("wait", 0, "wait up to this `duration` for the node to be ready")
	cli.AddJSONFlag(command)
	return bindNodeConfig(command, func(config *provision.NodeConfig) error {
		ctx, deadline := command.Context(), time.Now().Add(*timeout)
		status, err := daemon.FetchStatus(ctx, config.AdminAddress)
		for (err != nil || !status.Ready) && time.Now().Before(deadline) && notify.Sleep(ctx, 100*time.Millisecond) == nil {
			status, err = daemon.FetchStatus(ctx, config.AdminAddress)
		}
		if err := checkNodeStatus(config, status, err); err != nil {
			return err
		}
		err = cli.Print(command, status, func(output io.Writer) { writeNodeStatus(output, status) })
		if err == nil && !status.Ready {
			return fmt.Errorf("node %s is not ready: %s", status.Name, status.ExplainRecovery())
		}
		return err
	})
}

// checkNodeStatus takes the results of daemon.FetchStatus, and fails unless the node of config has answered.
func checkNodeStatus(config *provision.NodeConfig, status *daemon.Status, err error) error {
	if err != nil {
		return fmt.Errorf("%w\ncheck that node %s is running on this machine", err, config.Name)
	} else if status.Name != config.Name {
		return fmt.Errorf("node %s listens on %s, expected %s: give each node its own admin_address", status.Name, config.AdminAddress, config.Name)
	}
	return nil
}

func writeNodeStatus(output io.Writer, status *daemon.Status) {
	fmt.Fprintf(output, "Node\t%s\nVersion\t%s\nReady\t%t\nOpen round\t%d\n", status.Name, status.Version, status.Ready, status.Round)
	fmt.Fprintf(output, "Free disk\t%d of %d MiB\n", status.DiskFreeBytes>>20, status.DiskSizeBytes>>20)
	if status.RoleProblem != "" {
		fmt.Fprintf(output, "Problem\t%s\n", status.RoleProblem)
	}
	if len(status.Peers) > 0 {
		fmt.Fprintf(output, "Unreachable peers\t%s: a group of 3 pauses while another replica restarts, and after a crash, or an upgrade from the first three releases, needs hush node resume\n", strings.Join(status.Peers, " "))
	}
	if len(status.Operators) > 0 {
		fmt.Fprintf(output, "Unreachable operators\t%s\n", strings.Join(status.Operators, " "))
	}
	if status.IsControlReplica() {
		fmt.Fprintf(output, "Decided round\t%d\nCommitted round\t%d\n", status.DecidedRound, status.CommittedRound)
	}
	if status.OutlierLevel > 0 {
		fmt.Fprintf(output, "Outlier level\t%d, %s\n", status.OutlierLevel, outlierDescription)
	}
	if len(status.OccupiedShards) > 0 {
		fmt.Fprintf(output, "Shards with addresses\t%v\n", status.OccupiedShards)
	}
	for _, replica := range status.Replicas {
		fmt.Fprintf(output, "Group %s\tleader %s, voters %s, scrubbed %t\n",
			replica.RaftGroup, cmp.Or(replica.Leader, "unknown"), strings.Join(replica.Voters, " "), replica.Scrubbed)
	}
	for _, name := range status.StartingGroups {
		fmt.Fprintf(output, "Group %s\tnot started, scrubbed false\n", name)
	}
	for _, task := range status.Tasks {
		fmt.Fprintf(output, "Round %d\t%v\n", task.Round, task)
	}
}
