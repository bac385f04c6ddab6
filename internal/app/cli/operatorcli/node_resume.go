package operatorcli

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/node/daemon"
	"hushmarket.example/hush/internal/replica"
)

// resumeLeaderTimeout bounds the wait for a leader after the node has recovered. The election may need another node's resume.
const resumeLeaderTimeout = 5 * time.Second

func newNodeResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resume",
		Short: "Let a node that crashed rejoin while one of its peers is dead",
		Long: `Let a node that crashed rejoin while one of its peers is dead. Such a node waits, because it cannot tell
whether its disk is current. This command asserts that it is. Run it while the node runs.

Never run it if the data directory was restored from a backup, a copy or a volume snapshot since the node
was last ready. The group could then lose committed data.`,
		Example: "  hush node resume --config /etc/hush/node.toml --disk-is-current",
	}
	isDiskCurrent := command.Flags().Bool("disk-is-current", false, "confirm that the data directory has not been restored or rolled back")
	timeout := command.Flags().Duration("wait", time.Minute, "wait up to this `duration` for a majority of each Raft group to answer")
	return bindNodeConfig(command, func(config *provision.NodeConfig) (err error) {
		if !*isDiskCurrent {
			return errors.New("--disk-is-current is required\nadd it only if the data directory has not been restored or rolled back since the node was last ready")
		}
		ctx, deadline := command.Context(), time.Now().Add(*timeout)
		status, err := daemon.FetchStatus(ctx, config.AdminAddress)
		if err := checkNodeStatus(config, status, err); err != nil {
			return err
		}
		if len(status.Replicas) == 0 {
			return fmt.Errorf("node %s runs no replica", config.Name)
		}
		trusted := trustedDisks{}
		defer func() { err = errors.Join(err, trusted.withdrawAll()) }()
		lacksLeader := func(group daemon.ReplicaStatus) bool { return group.Leader == "" }
		isRecovering := func(group daemon.ReplicaStatus) bool { return lacksLeader(group) && !group.HasRecovered }
		for lastRecoveringTime := time.Now(); len(status.Replicas) == 0 || slices.ContainsFunc(status.Replicas, lacksLeader); {
			// A chunk store starts after the node's other replicas, so the first status can lack it.
			if err := trusted.addReplicas(config.DataDirectory, status.Replicas); err != nil {
				return err
			}
			hasExpired := time.Now().After(deadline) || notify.Sleep(ctx, 100*time.Millisecond) != nil
			if len(status.Replicas) == 0 || slices.ContainsFunc(status.Replicas, isRecovering) {
				if hasExpired {
					return fmt.Errorf("node %s has not resumed: %s\na majority of each group must run, and all of a newly bootstrapped one; run this command on each of them that crashed", config.Name, status.ExplainRecovery())
				}
				lastRecoveringTime = time.Now()
			} else if hasExpired || time.Since(lastRecoveringTime) > resumeLeaderTimeout {
				fmt.Fprintf(command.OutOrStdout(), "Node %s has resumed, and waits for a leader. Run this command on the other running replicas too.\n", config.Name)
				return nil
			}
			if status, err = daemon.FetchStatus(ctx, config.AdminAddress); err != nil {
				return err
			}
		}
		fmt.Fprintf(command.OutOrStdout(), "Node %s has resumed.\n", config.Name)
		return nil
	})
}

// trustedDisks has the result of replica.TrustDisk for each Raft group's name.
type trustedDisks map[string]func() error

func (t trustedDisks) addReplicas(dataDirectory string, replicas []daemon.ReplicaStatus) error {
	for _, group := range replicas {
		if t[group.RaftGroup] == nil {
			withdraw, err := replica.TrustDisk(filepath.Join(dataDirectory, group.RaftGroup))
			if err != nil {
				return err
			}
			t[group.RaftGroup] = withdraw
		}
	}
	return nil
}

func (t trustedDisks) withdrawAll() (err error) {
	for _, withdraw := range t {
		err = errors.Join(err, withdraw())
	}
	return err
}
