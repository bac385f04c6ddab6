package modcli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/app/safetext"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

func newAppealsCommand() *cobra.Command {
	const short = "List the pending appeals, oldest first, as a senior moderator"
	return addLimitFlag(newConsoleCommand("appeals", short, "appeals", func(i invocation) error {
		members, err := collectPages(i, presentSuspended, func(page *hushpb.Page) ([]*hushpb.SuspendedMember, []byte, error) {
			response, err := i.ListAppeals(i.ctx, page)
			return response.GetMembers(), response.GetNextPageToken(), err
		})
		if err != nil {
			return err
		}
		return cli.Print(i.command, append([]suspendedView{}, members...), func(output io.Writer) {
			if len(members) == 0 {
				fmt.Fprintln(output, "None.")
			}
			for _, view := range members {
				fmt.Fprintf(output, "Member\t%s\nSuspended\t%s by %s\nEnds\t%s\nAppealed\t%s\n%s%s\n\n", view.Member, cli.FormatTime(view.SuspendedAt),
					view.Moderator, cli.FormatTime(view.EndsAt), cli.FormatTime(view.AppealedAt),
					textIndent, safetext.RenderLines(safetext.Compact(view.Appeal), textIndent))
			}
		})
	}))
}
