// Package modcli implements the moderators' commands on top of package modclient.
package modcli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/modapi"
	"hushmarket.example/hush/internal/base/textfile"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/textcode"
)

const (
	credentialVariable = "HUSH_MOD_CREDENTIAL"
	defaultTimeout     = time.Minute
	maxPageSize        = 1000
)

// NewCommand returns the mod command.
func NewCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "mod",
		Short: "Review reports and issue invites",
		Long: "Review reports and issue invites.\n\n" +
			"A moderator passes their credential with --credential FILE, or in " + credentialVariable + ".\n" +
			"With --dir, a command acts as the administrator of the network in that directory.",
		Example: formatExample("ui --credential moderator.txt\ncases --dir network"),
	}
	command.PersistentFlags().String("dir", "", "network `directory`, to act as its administrator")
	command.PersistentFlags().String("credential", "", "`file` with your moderator credential (default: the value of $"+credentialVariable+")")
	command.MarkFlagsMutuallyExclusive("dir", "credential")
	command.AddCommand(newUICommand(), newStatusCommand(), newQueueCommand(), newCasesCommand(), newShowCommand(), newSuspendedCommand())
	command.AddCommand(newClaimCommand(), newAppealsCommand())
	command.AddCommand(newActionCommands()...)
	command.AddCommand(newAuditCommand(), newIntakeCommand(), newVerifyCommand(), newCheckProofCommand(), newInviteCommand(), newModeratorCommand(), newContactCommand())
	return command
}

func formatExample(lines string) string {
	return "  hush mod " + strings.ReplaceAll(lines, "\n", "\n  hush mod ")
}

// invocation is one run of a command that calls moderation.
type invocation struct {
	*modclient.Client
	// ctx ends at the command's --timeout.
	ctx       context.Context
	command   *cobra.Command
	arguments []string
}

// newConsoleCommand returns a command that calls moderation. use names its arguments; "..." allows more.
func newConsoleCommand(use, short, example string, run func(invocation) error) *cobra.Command {
	argumentCount := len(strings.Fields(use)) - 1
	command := &cobra.Command{Use: use, Short: short, Example: formatExample(example), Args: cobra.ExactArgs(argumentCount)}
	if strings.Contains(use, "...") {
		command.Args = cobra.ArbitraryArgs
	}
	cli.AddJSONFlag(command)
	timeout := command.Flags().Duration("timeout", defaultTimeout, "how long to wait for moderation")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		console, err := openConsole(command)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		defer cli.ExplainWait(command.ErrOrStderr(), func() string { return "moderation has not answered" })()
		err = run(invocation{console, ctx, command, arguments})
		if status.Code(err) == codes.NotFound && command.Flags().Lookup("force") != nil && command.Flags().Changed("member") {
			command.PrintErrln("Use --force only if the servers were restored from a backup that precedes the member's join.")
		}
		return errors.Join(err, console.Close())
	}
	return command
}

func openConsole(command *cobra.Command) (*modclient.Client, error) {
	if networkDirectory := command.Flag("dir").Value.String(); networkDirectory != "" {
		cluster, err := localcluster.Open(networkDirectory, localcluster.Options{})
		if err != nil {
			return nil, err
		}
		return cluster.NewAdminClient()
	}
	source, text := credentialVariable, os.Getenv(credentialVariable)
	if path := command.Flag("credential").Value.String(); path != "" {
		contents, err := textfile.ReadFile(path, textcode.MaxTextSize)
		if err != nil {
			return nil, err
		}
		source, text = path, contents
	} else if text == "" {
		return nil, fmt.Errorf("no moderator credential: pass --credential FILE, set %s, or pass --dir as the administrator", credentialVariable)
	}
	credential, err := modclient.ParseCredential(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", source, err)
	}
	if cacheDirectory, err := os.UserCacheDir(); err == nil {
		return modclient.NewWithCache(credential, filepath.Join(cacheDirectory, "hush"))
	}
	return modclient.New(credential)
}

func newUICommand() *cobra.Command {
	command := &cobra.Command{Use: "ui", Short: "Use the moderator console in your browser", Example: formatExample("ui --credential moderator.txt"), Args: cobra.NoArgs}
	port := command.Flags().Int("port", 0, "loopback port (default: a free one)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		console, err := openConsole(command)
		if err != nil {
			return err
		}
		defer console.Close()
		server, err := webui.Listen(*port, webui.ModeratorPage, modapi.New(console))
		if err != nil {
			return err
		}
		command.PrintErrln("Open this address in your browser, and share it with nobody. Press Ctrl-C to stop.")
		fmt.Fprintln(command.OutOrStdout(), server.URL())
		return server.Serve(command.Context())
	}
	return command
}

// printLine prints value as JSON, or else line.
func (i invocation) printLine(value any, line string) error {
	return cli.Print(i.command, value, func(output io.Writer) { fmt.Fprintln(output, line) })
}

// confirmChange returns err, or else prints a confirmation.
func (i invocation) confirmChange(_ any, err error) error {
	if err != nil {
		return err
	}
	return i.printLine(map[string]bool{"ok": true}, "Done.")
}

// addLimitFlag adds the flag that collectPages reads.
func addLimitFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Uint32("limit", 0, "list only the first `N` (default: all)")
	return command
}

// collectPages calls fetchPage until the last page or the command's --limit, and converts each item with present.
func collectPages[Item, View any](i invocation, present func(Item) View, fetchPage func(*hushpb.Page) ([]Item, []byte, error)) (views []View, err error) {
	limit, _ := i.command.Flags().GetUint32("limit")
	for page := (&hushpb.Page{Size: maxPageSize}); ; {
		if limit > 0 {
			page.Size = min(maxPageSize, limit-uint32(len(views)))
		}
		var items []Item
		if items, page.Token, err = fetchPage(page); err != nil {
			return nil, err
		}
		for _, item := range items {
			views = append(views, present(item))
		}
		if len(page.Token) == 0 || limit > 0 && uint32(len(views)) >= limit {
			return views, nil
		}
	}
}

// convertTime maps 0 to the zero time.
func convertTime(unixMs uint64) time.Time {
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64(unixMs))
}
