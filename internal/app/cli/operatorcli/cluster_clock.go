package operatorcli

import (
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/deploy/localcluster"
)

func newClusterClockCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "clock [NODE...]",
		Short: "Show or shift the wall clocks of all nodes, or of the named ones",
		Long: `Show or shift the wall clocks of this machine's nodes, to test expiry and clock skew. An offset is
relative to the real time, reaches a running node within 2 s, and survives restarts.

While one operator's clocks are wrong, rounds may stall or abort. Moving every operator's clocks forward
erases keys and records for good. If they are then moved back, no round commits until the time has caught up.`,
		Example: "  hush cluster clock --dir ./cluster --offset 30d\n  hush cluster clock --dir ./cluster --offset -90s hop2-1",
	}
	offsetText := command.Flags().String("offset", "", "the `duration` to add to the real time, such as 15d, 1h30m or -5s")
	cli.AddJSONFlag(command)
	return bindCluster(command, func(cluster *localcluster.Cluster, arguments []string) error {
		names, err := selectNodes(cluster, arguments)
		if err != nil {
			return err
		}
		if command.Flags().Changed("offset") {
			offset, err := model.ParseDurationAllowNegative(strings.TrimPrefix(normalizeName(*offsetText), "+"))
			if err != nil {
				return fmt.Errorf("--offset is %q, expected a duration such as 15d, 1h30m or -5s", *offsetText)
			}
			if err := cluster.SetClockOffset(time.Duration(offset), names...); err != nil {
				return err
			}
		}
		type nodeClock struct {
			Name   string         `json:"name"`
			Offset model.Duration `json:"offset"`
		}
		var rows []nodeClock
		for _, name := range names {
			offset, err := cluster.GetClockOffset(name)
			if err != nil {
				return err
			}
			rows = append(rows, nodeClock{name, model.Duration(offset)})
		}
		return cli.PrintTable(command, rows, "NODE\tOFFSET", func(row nodeClock) []any { return []any{row.Name, row.Offset} })
	})
}
