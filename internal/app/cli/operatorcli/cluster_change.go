package operatorcli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/protocol/directory"
)

const erasureTimeout = time.Minute

func newClusterApplyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply GROUP",
		Short: "Apply an edited GROUP/topology.toml to the running cluster",
		Long: `Sign and publish GROUP/topology.toml, where GROUP is hop1 to hop5, mailbox or moderation. Then,
on this machine, bootstrap the new shards, start the new nodes and stop the removed ones. Erase
their replicas once the remaining ones confirm that they have the state.`,
		Example: "  $EDITOR ./cluster/hop2/topology.toml\n  hush cluster apply --dir ./cluster hop2",
		Args:    cobra.ExactArgs(1),
	}
	return bindCluster(command, func(cluster *localcluster.Cluster, arguments []string) error {
		operator, err := directory.ParseOperator(arguments[0])
		if err != nil {
			return err
		}
		if err := cluster.ApplyTopology(command.Context(), operator); err != nil {
			return err
		}
		printPublished(command, cluster.Store.Topology(operator))
		eraseRemovedNodesOrWarn(command, cluster, operator)
		return nil
	})
}

func newClusterRestartCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restart [NODE...]", Short: "Restart all nodes, or the named ones, one at a time",
		Example: "  hush cluster restart --dir ./cluster",
	}
	timeout := command.Flags().Duration("timeout", 30*time.Minute, "how long the whole restart may take")
	return bindCluster(command, func(cluster *localcluster.Cluster, arguments []string) error {
		eraseRemovedNodesOrWarn(command, cluster, completeChangesOrWarn(command, cluster)...)
		names, err := selectNodes(cluster, arguments)
		if err != nil {
			return err
		}
		ctx, cancel := withTimeout(command.Context(), *timeout)
		defer cancel()
		return cluster.RestartNodes(ctx, names, func(nodeName string) { fmt.Fprintln(command.OutOrStdout(), "Restarting", nodeName) })
	})
}

func newClusterRebootstrapCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rebootstrap GROUP",
		Short: "Return a group to service after it has lost every disk",
		Long: `Stop the replicas of GROUP (hop1 to hop5, mailbox or moderation), delete their state, and start them
as a new, empty group. A hop loses only keys and publishes new ones; earlier reports still verify.
The mailbox tier and moderation lose data: see docs/operations.md.`,
		Example: "  hush cluster rebootstrap --dir ./cluster hop3 --discard-state",
		Args:    cobra.ExactArgs(1),
	}
	raftGroup := command.Flags().String("raft-group", "", "only this `group`: control, rounds or shard-NUMBER")
	incarnation := command.Flags().Uint64("incarnation", 0, "a `number` that the group has never used, the same on each host (default: the time)")
	isConfirmed := command.Flags().Bool("discard-state", false, "confirm that the group's state is to be deleted")
	return bindCluster(command, func(cluster *localcluster.Cluster, arguments []string) error {
		operator, err := directory.ParseOperator(arguments[0])
		switch {
		case err != nil:
			return err
		case !*isConfirmed:
			return fmt.Errorf("this deletes what the replicas of %s have stored: add --discard-state to confirm", arguments[0])
		case command.Flags().Changed("host") && *incarnation == 0:
			return errors.New("with --host, give the same new --incarnation on each of the group's hosts")
		}
		if err := cluster.Rebootstrap(operator, normalizeName(*raftGroup), cmp.Or(*incarnation, uint64(time.Now().UnixMilli()))); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Restarted %s with empty state. 'hush cluster status' shows when it is ready.\n", arguments[0])
		return nil
	})
}

// completeChangesOrWarn lets the other nodes start after a failure, because only a running cluster can revert the change.
// It returns the operators whose changes it has completed.
func completeChangesOrWarn(command *cobra.Command, cluster *localcluster.Cluster) []directory.Operator {
	pending := cluster.ListPendingChanges()
	if err := cluster.CompleteChanges(command.Context()); err != nil {
		command.PrintErrln("warning:", err)
	}
	failed := cluster.ListPendingChanges()
	return slices.DeleteFunc(pending, func(operator directory.Operator) bool { return slices.Contains(failed, operator) })
}

// eraseRemovedNodesOrWarn does not fail the command, because a confirming replica may be down, or on a host that starts it later.
func eraseRemovedNodesOrWarn(command *cobra.Command, cluster *localcluster.Cluster, operators ...directory.Operator) {
	for _, operator := range operators {
		ctx, cancel := withTimeout(command.Context(), erasureTimeout)
		if err := cluster.EraseRemovedNodes(ctx, operator); err != nil {
			command.PrintErrf("warning: %v\nrun 'hush cluster apply %s' once its replicas are ready\n", err, directory.FormatOperator(operator))
		}
		cancel()
	}
}
