// Command hush-bench loads a Hush cluster with simulated members, injects faults and checks every answer.
package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if exit, isExit := err.(*exec.ExitError); isExit && exit.Exited() { //nolint:errorlint // Only wan.Reexecute returns it unwrapped.
		os.Exit(exit.ExitCode()) // That process has printed its error.
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "hush-bench:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "hush-bench",
		Short:         "Load a Hush cluster with simulated members, inject faults and check every answer",
		Example:       "  hush-bench run workloads/smoke.toml",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(newRunCommand(), newRoundCommand(), newOverloadCommand(), newCertifyCommand(), newCheckCommand(), newSummarizeCommand(), newPrivacyCommand(), newNodeCommand())
	root.AddCommand(newPhasesCommand())
	root.AddCommand(newServeDownloadsCommand())
	return root
}
