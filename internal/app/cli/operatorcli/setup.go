package operatorcli

import (
	"fmt"
	"io"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/internal/deploy/provision"
)

func newSetupCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "setup FILE", Short: "Set up this operator's part of a new network from one file",
		Long: `Set up this operator's part of a new network from one file, such as deploy/operator.toml. Each run takes
every step for which the other operators' files are in public/, and prints what to send and what is missing.
The last run writes a bundle for each node. You can repeat the command at any time.` + passphraseHelp,
		Example: "  hush operator setup --dir ./hush operator.toml", Args: cobra.ExactArgs(1),
	}
	deployment := addDeploymentFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		setup, err := provision.LoadSetup(arguments[0])
		if err != nil {
			return err
		}
		progress, err := deployment.SetUp(setup, sync.OnceValues(readNewPassphrase))
		if err == nil {
			writeSetupProgress(command.OutOrStdout(), progress)
		}
		return err
	}
	return command
}

func writeSetupProgress(output io.Writer, progress provision.SetupProgress) {
	if progress.Network != nil {
		fmt.Fprintf(output, "Network: %x\n", progress.Network.ID)
	}
	for _, section := range []struct {
		heading string
		paths   []string
	}{
		{"Move these backups offline, apart from their passphrase", progress.Backups},
		{"Every other operator needs these files. Send the new ones over a channel that authenticates you", progress.Outgoing},
		{"Repeat this command once you have received these files", progress.Missing},
		{"Done. Copy each bundle, which holds private keys, to its node's machine, and run 'hush node bootstrap' there", progress.Bundles},
	} {
		if len(section.paths) > 0 {
			fmt.Fprintf(output, "%s:\n  %s\n", section.heading, strings.Join(section.paths, "\n  "))
		}
	}
}
