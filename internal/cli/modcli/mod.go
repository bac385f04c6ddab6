// Package modcli implements the moderators' commands on top of package modclient.
package modcli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/cli"
	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/localcluster"
	"hushmarket.example/hush/internal/modclient"
	"hushmarket.example/hush/internal/safetext"
)

const callTimeout = time.Minute

// NewCommand returns the mod command.
func NewCommand() *cobra.Command {
	command := &cobra.Command{Use: "mod", Short: "Review reports and issue invites", Example: "  hush mod cases --dir network"}
	command.PersistentFlags().String("dir", "", "network `directory`")
	for _, child := range []*cobra.Command{
		{Use: "invite", Short: "Print an invite code", Example: "  hush mod invite --dir network", Args: cobra.NoArgs, RunE: withConsole(createInvite)},
		{Use: "verify FILE", Short: "Verify an exported report", Example: "  hush mod verify --dir network report.bin", Args: cobra.ExactArgs(1), RunE: withConsole(verifyReport)},
		{Use: "cases", Short: "List cases", Example: command.Example, Args: cobra.NoArgs, RunE: withConsole(listCases)},
	} {
		cli.AddJSONFlag(child)
		command.AddCommand(child)
	}
	return command
}

func withConsole(run func(context.Context, *cobra.Command, *modclient.Client) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, _ []string) error {
		cluster, err := localcluster.Open(command.Flag("dir").Value.String(), localcluster.Options{})
		if err != nil {
			return err
		}
		console, err := cluster.NewAdminClient()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), callTimeout)
		defer cancel()
		return errors.Join(run(ctx, command, console), console.Close())
	}
}

func createInvite(ctx context.Context, command *cobra.Command, console *modclient.Client) error {
	response, err := console.CreateInvite(ctx, &hushpb.CreateInviteRequest{})
	if err != nil {
		return err
	}
	return cli.Print(command, map[string]string{"code": response.Code}, func(output io.Writer) { fmt.Fprintln(output, response.Code) })
}

func verifyReport(ctx context.Context, command *cobra.Command, console *modclient.Client) error {
	report, err := os.ReadFile(command.Flags().Arg(0))
	if err != nil {
		return err
	}
	response, err := console.VerifyReport(ctx, &hushpb.VerifyReportRequest{Report: report})
	if err != nil {
		return err
	}
	verdict := franking.Verdict(response.Verdict)
	view := map[string]string{"verdict": verdict.String(), "sender": response.Message.GetSender(), "text": string(response.Message.GetText())}
	err = cli.Print(command, view, func(output io.Writer) { fmt.Fprintln(output, verdict, view["sender"], safetext.Escape(view["text"])) })
	if err == nil && verdict != franking.VerdictVerified {
		return fmt.Errorf("the verdict is %s", verdict)
	}
	return err
}

func listCases(ctx context.Context, command *cobra.Command, console *modclient.Client) error {
	var rows []map[string]string
	for page := (&hushpb.Page{Size: 1000}); ; {
		response, err := console.ListCases(ctx, &hushpb.ListCasesRequest{Page: page})
		if err != nil {
			return err
		}
		for _, listed := range response.Cases {
			state := strings.ToLower(strings.TrimPrefix(listed.State.String(), "CASE_STATE_"))
			rows = append(rows, map[string]string{"id": listed.Id, "sender": listed.Message.Sender, "text": string(listed.Message.Text), "state": state})
		}
		if page.Token = response.NextPageToken; len(page.Token) == 0 {
			return cli.PrintTable(command, rows, "ID\tSTATE\tSENDER\tTEXT", func(row map[string]string) []any {
				return []any{row["id"], row["state"], row["sender"], row["text"]}
			})
		}
	}
}
