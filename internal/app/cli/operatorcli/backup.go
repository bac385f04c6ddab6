package operatorcli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/emptypb"

	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	passphraseVariable = "HUSH_BACKUP_PASSPHRASE"
	passphraseHelp     = "\n\nThe passphrase comes from the terminal, or from " + passphraseVariable + "."
	moderationTimeout  = 30 * time.Second
)

func readNewPassphrase() (string, error) {
	return cli.ReadPassphrase(passphraseVariable, "Passphrase for the backup", true)
}

func writeBackup(command *cobra.Command, path string, secret []byte) error {
	passphrase, err := readNewPassphrase()
	if err != nil {
		return err
	}
	if err := provision.WriteBackup(path, secret, passphrase); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Wrote %s. Store it offline, apart from its passphrase.\n", path)
	return nil
}

func readBackup(path string) ([]byte, error) {
	passphrase, err := cli.ReadPassphrase(passphraseVariable, "Passphrase of the backup", false)
	if err != nil {
		return nil, err
	}
	return provision.ReadBackup(path, passphrase)
}

func newBackupCommand() *cobra.Command {
	const summary = "Write an encrypted backup of an identity key"
	command := &cobra.Command{
		Use: "backup GROUP FILE", Short: summary, Long: summary + "." + passphraseHelp,
		Example: "  hush operator backup --dir ./hush hop2 hop2-identity.age", Args: cobra.ExactArgs(2),
	}
	return bindOperator(command, func(deployment provision.Deployment, operator directory.Operator, remaining []string) error {
		secret, err := deployment.ExportIdentity(operator)
		if err != nil {
			return err
		}
		return writeBackup(command, remaining[0], secret)
	})
}

func newRestoreCommand() *cobra.Command {
	const summary = "Rebuild an operator's directory from its backup and a copy of public/"
	command := &cobra.Command{
		Use: "restore GROUP FILE", Short: summary, Long: summary + "." + passphraseHelp,
		Example: "  hush operator restore --dir ./hush hop2 hop2-identity.age", Args: cobra.ExactArgs(2),
	}
	return bindOperator(command, func(deployment provision.Deployment, operator directory.Operator, remaining []string) error {
		secret, err := readBackup(remaining[0])
		if err != nil {
			return err
		}
		if err := deployment.RestoreIdentity(operator, secret); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Restored %s. Run 'hush operator sync' to fetch the newest topologies.\n", deployment.GetIdentityKeyPath(operator))
		return nil
	})
}

// bindModeration adds --dir, and makes command call run with the administrator's client and its one argument.
func bindModeration(command *cobra.Command, run func(client *modclient.Client, path string) error) *cobra.Command {
	deployment := addDeploymentFlag(command)
	command.Args, command.Long = cobra.ExactArgs(1), command.Short+"."+passphraseHelp
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		cluster, err := localcluster.Open(string(*deployment), localcluster.Options{})
		if err != nil {
			return err
		}
		client, err := cluster.NewAdminClient()
		if err != nil {
			return err
		}
		defer client.Close()
		return run(client, arguments[0])
	}
	return command
}

func newExportKeysCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "export-keys FILE", Short: "Moderation: write an encrypted backup of all current and future opening keys",
		Example: "  hush operator export-keys --dir ./hush opening-keys.age",
	}
	return bindModeration(command, func(client *modclient.Client, path string) error {
		ctx, cancel := context.WithTimeout(command.Context(), moderationTimeout)
		defer cancel()
		backup, err := client.ExportKeys(ctx, &emptypb.Empty{})
		if err != nil {
			return err
		}
		if err := writeBackup(command, path, []byte(backup.Code)); err != nil || !backup.IsIncomplete {
			return err
		}
		return fmt.Errorf("%s lacks opening keys that moderation has lost\nkeep the earlier backup: run 'hush operator import-keys' with it, and then export again", path)
	})
}

func newImportKeysCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "import-keys FILE", Short: "Moderation: restore the opening keys to the running group",
		Example: "  hush operator import-keys --dir ./hush opening-keys.age",
	}
	isForced := command.Flags().Bool("force", false, "accept a backup of an earlier release although it matches no directory that the servers hold")
	return bindModeration(command, func(client *modclient.Client, path string) error {
		secret, err := readBackup(path)
		if err != nil {
			return err
		}
		// Without a deadline, each batch has the client's default timeout.
		if _, err := client.ImportKeys(command.Context(), &hushpb.KeyBackup{Code: string(secret), IsForced: *isForced}); err != nil {
			return err
		}
		fmt.Fprintln(command.OutOrStdout(), "Restored the opening keys.")
		return nil
	})
}
