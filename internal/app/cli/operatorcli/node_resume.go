package operatorcli

import (
	"context"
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
	return bindNodeConfig(command, func(config *provision.NodeConfig) error {
		if !*isDiskCurrent {
			return errors.New("--disk-is-current is required\nadd it only if the data directory has not been restored or rolled back since the node was last ready")
		}
		hasLeaders, err := resumeNode(command.Context(), config, *timeout, daemon.FetchStatus)
		if err != nil {
			return err
		}
		if hasLeaders {
			fmt.Fprintf(command.OutOrStdout(), "Node %s has resumed.\n", config.Name)
		} else {
			fmt.Fprintf(command.OutOrStdout(), "Node %s has resumed, and waits for a leader. Run this command on the other running replicas too.\n", config.Name)
		}
		return nil
	})
}

// resumeNode trusts the disk of each replica of the node, and returns once all of them have started and recovered.
func resumeNode(
	ctx context.Context, config *provision.NodeConfig, timeout time.Duration, fetchStatus func(context.Context, string) (*daemon.Status, error),
) (hasLeaders bool, err error) {
	deadline := time.Now().Add(timeout)
	status, err := fetchStatus(ctx, config.AdminAddress)
	if err := checkNodeStatus(config, status, err); err != nil {
		return false, err
	}
	if len(status.Replicas) == 0 {
		return false, fmt.Errorf("node %s runs no replica", config.Name)
	}
	trusted := trustedDisks{}
	defer func() { err = errors.Join(err, trusted.withdrawAll()) }()
	for lastRecoveringTime := time.Now(); ; {
		cause := explainIncompleteResume(*status)
		if cause == "" && !slices.ContainsFunc(status.Replicas, func(group daemon.ReplicaStatus) bool { return group.Leader == "" }) {
			return true, nil
		}
		if err := trusted.addReplicas(config.DataDirectory, status.Replicas); err != nil {
			return false, err
		}
		hasExpired := time.Now().After(deadline) || notify.Sleep(ctx, 100*time.Millisecond) != nil
		if cause != "" {
			if hasExpired {
				return false, fmt.Errorf("node %s has not resumed: %s\na majority of each group must run, and all of a newly bootstrapped one; run this command on each of them that crashed", config.Name, cause)
			}
			lastRecoveringTime = time.Now()
		} else if hasExpired || time.Since(lastRecoveringTime) > resumeLeaderTimeout {
			return false, nil
		}
		if status, err = fetchStatus(ctx, config.AdminAddress); err != nil {
			return false, err
		}
	}
}

// explainIncompleteResume names a replica that has not started or not recovered, and returns "" if there is none.
func explainIncompleteResume(status daemon.Status) string {
	isRestarting := len(status.Replicas) == 0
	status.Replicas = slices.DeleteFunc(slices.Clone(status.Replicas), func(group daemon.ReplicaStatus) bool {
		return group.Leader != "" || group.HasRecovered
	})
	switch {
	case isRestarting || len(status.Replicas) > 0:
		return status.ExplainRecovery()
	case len(status.StartingGroups) == 0 || status.RoleWait != "": // A chunk store that waits for its creation has no disk to trust.
		return ""
	}
	return status.ExplainStart()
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
