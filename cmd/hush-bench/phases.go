package main

import (
	"time"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/internal/bench/phases"
)

func newPhasesCommand() *cobra.Command {
	var duration time.Duration
	command := &cobra.Command{
		Use:     "phases ADMIN_ADDRESS...",
		Short:   "Show where the time of a running network's rounds goes",
		Long:    "Show where the time of a running network's rounds goes.\n\nName every node's admin_address. Each needs pprof = true. See docs/benchmarking.md.",
		Example: "  hush-bench phases --duration 60s 10.0.0.1:7402 10.0.0.2:7402",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, adminAddresses []string) error {
			nodes, err := phases.Collect(command.Context(), adminAddresses, duration)
			if err != nil {
				return err
			}
			if len(nodes) < len(adminAddresses) {
				command.PrintErrf("Only %d of %d nodes answered, so phases may be missing.\n", len(nodes), len(adminAddresses))
			}
			return phases.WriteTables(command.OutOrStdout(), nodes)
		},
	}
	command.Flags().DurationVar(&duration, "duration", 30*time.Second, "how long to collect")
	return command
}
