package operatorcli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/protocol/directory"
)

const defaultReadyTimeout = 3 * time.Minute

func newClusterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cluster",
		Short: "Run a whole test network",
		Long: `Run a whole test network, on this machine or on a list of hosts. Its directory holds the keys of
every operator, so it gives members no privacy. For a real network, see 'hush operator'.`,
		Example: "  hush cluster up --dir ./cluster --detach\n  hush cluster status --dir ./cluster --watch\n  hush cluster down --dir ./cluster",
	}
	command.AddCommand(newClusterUpCommand(), newClusterStatusCommand(), newClusterDownCommand(), newClusterClockCommand(),
		newClusterProvisionCommand(), newClusterStartCommand(), newClusterApplyCommand(), newClusterRestartCommand(), newClusterRebootstrapCommand())
	return command
}

// bindCluster adds the flags that locate a cluster, and makes command call run with that cluster.
// The arguments are names of nodes or groups, which it puts in lower case.
func bindCluster(command *cobra.Command, run func(cluster *localcluster.Cluster, arguments []string) error) *cobra.Command {
	var rootDirectory string
	var options localcluster.Options
	addRequiredFlag(command, &rootDirectory, "dir", "the cluster's `directory`")
	command.Flags().StringVar(&options.Host, "host", "", "this machine's `name` in a network that spans several hosts")
	command.Flags().StringVar(&options.StateDirectory, "state-dir", "", "`directory` for this machine's data and logs (default: --dir)")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		cluster, err := localcluster.Open(rootDirectory, options)
		if err != nil {
			return err
		}
		for index, argument := range arguments {
			arguments[index] = normalizeName(argument)
		}
		return run(cluster, arguments)
	}
	return command
}

func normalizeName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

// selectNodes returns names, or all of this machine's nodes if names is empty.
func selectNodes(cluster *localcluster.Cluster, names []string) ([]string, error) {
	local := cluster.ListNodes()
	if len(local) == 0 {
		return nil, errors.New("no node of this network is on this machine: give --host a host that 'hush cluster status' lists")
	}
	for _, name := range names {
		if !slices.Contains(local, name) {
			return nil, fmt.Errorf("this machine has no node %q: 'hush cluster status' lists the nodes", name)
		}
	}
	if len(names) == 0 {
		return local, nil
	}
	return names, nil
}

func withTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timed out after %v", timeout))
}

func waitUntilReady(ctx context.Context, cluster *localcluster.Cluster, timeout time.Duration) error {
	ctx, cancel := withTimeout(ctx, timeout)
	defer cancel()
	return cluster.WaitReady(ctx)
}

func newClusterUpCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "up",
		Short: "Create or restart a cluster on loopback ports",
		Long: `Create or restart a cluster on free loopback ports, with one process for each node. On a running
cluster, start the nodes that are down. Without --detach, the whole cluster stops on Ctrl-C.

The flags after --timeout describe a new cluster.`,
		Example: "  hush cluster up --dir ./cluster --detach\n  hush cluster up --dir ./sharded --entry-shards 2 --mailbox-shards 2 --partitions 2",
		Args:    cobra.NoArgs,
	}
	var rootDirectory string
	var network provision.TestNetwork
	addRequiredFlag(command, &rootDirectory, "dir", "the cluster's `directory`")
	isDetached := command.Flags().Bool("detach", false, "return once rounds commit, and leave the nodes running")
	timeout := command.Flags().Duration("timeout", defaultReadyTimeout, "how long to wait for rounds to commit")
	creationFlags := newTestNetworkFlags(&network)
	sites := creationFlags.StringSlice("sites", nil, "label the nodes with these `names` in turn")
	command.Flags().SortFlags = false
	command.Flags().AddFlagSet(creationFlags)
	command.RunE = func(*cobra.Command, []string) error {
		ctx, options := command.Context(), localcluster.Options{Attached: !*isDetached}
		cluster, err := localcluster.Open(rootDirectory, options)
		if errors.Is(err, localcluster.ErrNoCluster) {
			network.Allocate = provision.NewLoopbackAllocator(*sites)
			cluster, err = localcluster.Create(rootDirectory, network, options)
		} else {
			creationFlags.VisitAll(func(flag *pflag.Flag) {
				if flag.Changed {
					command.PrintErrf("warning: --%s has no effect, because the cluster in %s exists\n", flag.Name, rootDirectory)
				}
			})
		}
		if err != nil {
			return err
		}
		if len(cluster.ListNodes()) == 0 {
			return errors.New("this network was provisioned for other hosts: run 'hush cluster start --host NAME' on each")
		}
		changedOperators := completeChangesOrWarn(command, cluster)
		if err = cluster.Start(); err == nil {
			err = waitUntilReady(ctx, cluster, *timeout)
		}
		if err == nil {
			eraseRemovedNodesOrWarn(command, cluster, changedOperators...)
			fmt.Fprintf(command.OutOrStdout(), "%d nodes are ready, and rounds commit.\n", len(cluster.ListNodes()))
		}
		if *isDetached {
			return err
		}
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), "Press Ctrl-C to stop the cluster.")
			<-ctx.Done()
		}
		return errors.Join(err, cluster.Stop())
	}
	return command
}

func newClusterDownCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "down [NODE...]", Short: "Stop the cluster, or the named nodes, and keep the data",
		Example: "  hush cluster down --dir ./cluster\n  hush cluster down --dir ./cluster hop3-1 --kill",
	}
	isKill := command.Flags().Bool("kill", false, "end the processes at once, as a crash does")
	return bindCluster(command, func(cluster *localcluster.Cluster, arguments []string) error {
		names, err := selectNodes(cluster, arguments)
		if err != nil {
			return err
		}
		stopNode := cluster.StopNode
		if *isKill {
			stopNode = cluster.KillNode
		} else if len(arguments) == 0 {
			return cluster.Stop()
		}
		for _, name := range names {
			err = errors.Join(err, stopNode(name))
		}
		return err
	})
}

func newClusterStartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "start [NODE...]",
		Short: "Start one host's nodes, or the named nodes, in the background",
		Long: `Start this host's nodes that are down, or the named ones, in the background. With --state-dir,
nothing is written under --dir.`,
		Example: "  hush cluster start --dir ./network --host server7 --state-dir /srv/hush --bootstrap\n  hush cluster start --dir ./cluster hop3-1",
	}
	isFirstStart := command.Flags().Bool("bootstrap", false, "first write the initial state of this host's nodes; only for a network's first start")
	timeout := command.Flags().Duration("wait", 0, "wait up to this `duration` for this host's nodes to be ready")
	return bindCluster(command, func(cluster *localcluster.Cluster, arguments []string) error {
		changedOperators := completeChangesOrWarn(command, cluster)
		names, err := selectNodes(cluster, arguments)
		if err != nil {
			return err
		}
		if *isFirstStart {
			if err := cluster.BeginFirstStart(names); err != nil {
				return fmt.Errorf("%w\n--bootstrap is only for a network's first start", err)
			}
		}
		if err := cluster.Start(names...); err != nil {
			return err
		}
		fmt.Fprintln(command.OutOrStdout(), "Running:", strings.Join(names, " "))
		if *timeout != 0 {
			if err := waitUntilReady(command.Context(), cluster, *timeout); err != nil {
				return err
			}
		}
		eraseRemovedNodesOrWarn(command, cluster, changedOperators...)
		if *isFirstStart {
			return cluster.EndFirstStart(names)
		}
		return nil
	})
}

func newClusterProvisionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "provision [HOST...]",
		Short: "Create a test network for a list of hosts",
		Long: `Create a test network for a list of hosts, in one directory that can be copied anywhere. Nodes go
to the hosts round-robin, so with enough hosts no group has two replicas on one. Write each
host as HOST@SITE to spread every group over sites, which should have equal numbers of hosts. Then run
'hush cluster start --bootstrap' on each host that has a node.`,
		Example: "  hush cluster provision --dir ./network server{1..53} --dedicated-control --extra-workers 4 \\\n" +
			"      --partitions 4 --entry-shards 2 --mailbox-shards 2 --expose-admin",
	}
	var rootDirectory string
	var network provision.TestNetwork
	addRequiredFlag(command, &rootDirectory, "dir", "the `directory` to create")
	hostsFile := command.Flags().String("hosts-file", "", "read the hosts from this `file`, one on each line")
	firstPort := command.Flags().Uint16("first-port", 7400, "each host's first `port`; a node takes 2 or 3")
	command.Flags().BoolVar(&network.ExposeAdmin, "expose-admin", false, "serve metrics and status to other hosts, as 'cluster status' needs")
	cli.AddJSONFlag(command)
	command.Flags().SortFlags = false
	command.Flags().AddFlagSet(newTestNetworkFlags(&network))
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		hostList := []byte(strings.Join(arguments, "\n"))
		if (*hostsFile == "") == (len(arguments) == 0) {
			return errors.New("give the hosts either as arguments or with --hosts-file")
		} else if *hostsFile != "" {
			if hostList, err = os.ReadFile(*hostsFile); err != nil {
				return err
			}
		}
		hosts, err := provision.ParseHosts(hostList)
		if err != nil {
			return err
		}
		deployment := provision.Deployment(rootDirectory)
		network.Allocate = provision.NewHostAllocator(hosts, *firstPort)
		if err := deployment.CreateTestNetwork(network); err != nil {
			return err
		}
		store, err := deployment.LoadStore()
		if err != nil {
			return err
		}
		return printAssignments(command, store, hosts)
	}
	return command
}

func printAssignments(command *cobra.Command, store *directory.Store, hosts []provision.Host) error {
	type assignment struct {
		Name    string `json:"name"`
		Address string `json:"address"`
		Site    string `json:"site,omitempty"`
		Roles   string `json:"roles"`
	}
	var rows []assignment
	for _, operator := range directory.Operators {
		topology := store.Topology(operator)
		for _, node := range topology.Nodes {
			rows = append(rows, assignment{node.Name, node.Address, node.Site, formatRoles(topology, node.Name, nil)})
		}
	}
	if len(rows) < len(hosts) {
		command.PrintErrf("warning: there are only %d nodes, so %d of the hosts have none\n", len(rows), len(hosts)-len(rows))
	}
	return cli.PrintTable(command, rows, "NODE\tADDRESS\tROLES", func(row assignment) []any { return []any{row.Name, row.Address, row.Roles} })
}
