package main

import (
	"io"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/internal/bench/summary"
)

func newSummarizeCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:     "summarize HISTORY...",
		Short:   "Merge the history files of one run, check them and print the figures",
		Example: "  hush-bench summarize slice-*.jsonl.zst --json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			return printSummary(command.OutOrStdout(), isJSON, paths...)
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print the summary as JSON")
	return command
}

// printSummary returns an error if there is any violation.
func printSummary(output io.Writer, isJSON bool, historyPaths ...string) error {
	result, err := summary.SummarizeFiles(historyPaths...)
	if err != nil {
		return err
	}
	return printResult(output, isJSON, result, result.ViolationCount)
}
