package operatorcli

import (
	"fmt"
	"io"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/app/safetext"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/protocol/directory"
)

const (
	watchInterval = time.Second
	// maxWatchedRows is the node count above which --watch lists only outliers and nodes that are not ready.
	maxWatchedRows = 40
	clearScreen    = "\x1b[H\x1b[2J"
)

type clusterStatus struct {
	Nodes []localcluster.NodeStatus `json:"nodes"`
	localcluster.Diagnosis
}

func newClusterStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "status", Short: "Show every node, and which hop delays a round",
		Example: "  hush cluster status --dir ./cluster --watch", Args: cobra.NoArgs,
	}
	isWatching := command.Flags().Bool("watch", false, "refresh every second until interrupted")
	timeout := command.Flags().Duration("wait", 0, "first wait up to this `duration` for every node to be ready and a round to commit")
	cli.AddJSONFlag(command)
	command.MarkFlagsMutuallyExclusive("watch", "json")
	return bindCluster(command, func(cluster *localcluster.Cluster, _ []string) error {
		ctx := command.Context()
		if *timeout > 0 {
			if err := waitUntilReady(ctx, cluster, *timeout); err != nil {
				return err
			}
		}
		for {
			nodes, err := cluster.GetStatus(ctx)
			if err != nil || ctx.Err() != nil {
				return err
			}
			if *isWatching && term.IsTerminal(int(os.Stdout.Fd())) {
				fmt.Fprint(command.OutOrStdout(), clearScreen)
			}
			status := clusterStatus{nodes, localcluster.Diagnose(cluster.Store, nodes)}
			err = cli.Print(command, status, func(output io.Writer) {
				status.writeText(output, cluster.Store, *isWatching && len(nodes) > maxWatchedRows)
			})
			if err != nil || !*isWatching || notify.Sleep(ctx, watchInterval) != nil {
				return err
			}
			if err := cluster.Reload(); err != nil {
				return err
			}
		}
	})
}

func (s clusterStatus) writeText(output io.Writer, store *directory.Store, omitsHealthyNodes bool) {
	fmt.Fprintln(output, "NODE\tHOST\tPID\tROLES (* LEADER)\tSTATE")
	readyCount := 0
	for _, node := range s.Nodes {
		pid, state := "-", string(node.State)
		if node.PID != 0 {
			pid = strconv.Itoa(node.PID)
		}
		if node.State != localcluster.StateReady {
			state += ": " + safetext.Escape(node.Reason)
		} else if readyCount++; node.Detail.OutlierLevel > 0 {
			state += fmt.Sprintf(": outlier level %d, %s", node.Detail.OutlierLevel, outlierDescription)
		} else if omitsHealthyNodes {
			continue
		}
		operator, _ := directory.ParseOperator(node.Group) // GetStatus formatted it.
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\n", node.Name, node.Host, pid, formatRoles(store.Topology(operator), node.Name, node.Detail), state)
	}
	fmt.Fprintf(output, "\n%d of %d nodes are ready.\n", readyCount, len(s.Nodes))
	if s.OpenRound == 0 {
		return
	}
	fmt.Fprintf(output, "Rounds: %d is open, %d is the last decided, %d is the last committed.\n", s.OpenRound, s.DecidedRound, s.CommittedRound)
	for _, problem := range s.Problems {
		fmt.Fprintf(output, "Problem: %s %s\n", problem.Group, safetext.Escape(problem.Description))
	}
}
