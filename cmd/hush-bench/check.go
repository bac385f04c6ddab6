package main

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/internal/bench/check"
)

func newCheckCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:     "check HISTORY...",
		Short:   "Check the history files of one run against the promises of docs/guarantees.md",
		Example: "  hush-bench check slice-*.jsonl.zst",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			result, err := check.CheckFiles(paths...)
			if err != nil {
				return err
			}
			return printResult(command.OutOrStdout(), isJSON, result, result.ViolationCount)
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print the result as JSON")
	return command
}

// printResult returns an error if violationCount is not 0.
func printResult(output io.Writer, isJSON bool, result interface{ WriteText(io.Writer) error }, violationCount int) (err error) {
	if isJSON {
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", "  ")
		err = encoder.Encode(result)
	} else {
		err = result.WriteText(output)
	}
	if err == nil && violationCount > 0 {
		return fmt.Errorf("the run has %d violations", violationCount)
	}
	return err
}
