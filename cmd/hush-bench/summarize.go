package main

import (
	"io"
	"time"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/internal/bench/summary"
)

func newSummarizeCommand() *cobra.Command {
	var isJSON bool
	var from, until time.Duration
	var faultTimes []time.Duration
	command := &cobra.Command{
		Use:     "summarize HISTORY...",
		Short:   "Merge the history files of one run, check them and print the figures",
		Example: "  hush-bench summarize slice-*.jsonl.zst --json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			return printSummary(command.OutOrStdout(), isJSON, paths, from, until, faultTimes...)
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print the summary as JSON")
	command.Flags().DurationSliceVar(&faultTimes, "fault-at", nil, "`times` in the phases of faults that were injected by other means, such as 100s,200s")
	command.Flags().DurationVar(&from, "from", 0, "compute rates and latencies only from this `time` in the phases")
	command.Flags().DurationVar(&until, "until", 0, "compute rates and latencies only up to this `time` in the phases; all answers are checked")
	return command
}

// printSummary returns an error if there is any violation.
func printSummary(output io.Writer, isJSON bool, historyPaths []string, from, until time.Duration, faultTimes ...time.Duration) error {
	result, err := summary.SummarizePeriod(historyPaths, from, until, faultTimes...)
	if err != nil {
		return err
	}
	return printResult(output, isJSON, result, result.ViolationCount)
}
