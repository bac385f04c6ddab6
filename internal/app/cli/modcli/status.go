package modcli

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/emptypb"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/app/safetext"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

func newStatusCommand() *cobra.Command {
	return newConsoleCommand("status", "Count the open, escalated and overdue cases", "status --json", func(i invocation) error {
		summary, err := i.GetSummary(i.ctx, &emptypb.Empty{})
		if err != nil {
			return err
		}
		if quota := summary.Moderator.GetInviteQuota(); quota > 0 {
			view := map[string]any{"moderator": summary.Moderator.Name, "invite_quota": quota, "remaining_quota": summary.RemainingQuota}
			return i.printLine(view, fmt.Sprintf("You can invite %d more, of %d in 30 days.", summary.RemainingQuota, quota))
		}
		answeredUntil := convertTime(summary.IntakeUnixMs)
		return cli.Print(i.command, map[string]any{
			"moderator": summary.Moderator.GetName(), "overdue_count": summary.OverdueCount, "escalated_count": summary.EscalatedCount,
			"open_count": summary.OpenCount, "closed_count": summary.ClosedCount, "member_count": summary.MemberCount, "answered_until": answeredUntil,
			"contact": summary.Contact, "lacks_witness": summary.LacksWitness, "appeal_count": summary.AppealCount,
		}, func(output io.Writer) {
			fmt.Fprintf(output, "Moderator\t%s\nOverdue\t%d\nEscalated\t%d\nOpen\t%d\nClosed\t%d\nMembers\t%d\nReports answered until\t%s\n", summary.Moderator.GetName(),
				summary.OverdueCount, summary.EscalatedCount, summary.OpenCount, summary.ClosedCount, summary.MemberCount, cli.FormatTime(answeredUntil))
			fmt.Fprintf(output, "Contact for members\t%s\n", cmp.Or(safetext.Escape(summary.Contact), "none"))
			if summary.Moderator.GetSenior() {
				fmt.Fprintf(output, "Appeals\t%d\n", summary.AppealCount)
			}
			if summary.LacksWitness {
				fmt.Fprintln(output, "Warning\tRecent sanctions are not confirmed, because moderation reaches no later hop and no mailbox node.")
			}
		})
	})
}

func newAuditCommand() *cobra.Command {
	return addLimitFlag(newConsoleCommand("audit", "List the audit log, newest first", "audit --limit 50", func(i invocation) error {
		entries, err := collectPages(i, presentAuditEntry, func(page *hushpb.Page) ([]*hushpb.AuditEntry, []byte, error) {
			response, err := i.ListAudit(i.ctx, page)
			return response.GetEntries(), response.GetNextPageToken(), err
		})
		if err != nil {
			return err
		}
		return cli.PrintTable(i.command, entries, "TIME\tMODERATOR\tACTION\tTARGET\tMEMBER\tNOTE", func(entry auditView) []any {
			return []any{cli.FormatTime(entry.Time), entry.Moderator, entry.Action, entry.Target, entry.Member, entry.formatDetails()}
		})
	}))
}

func newIntakeCommand() *cobra.Command {
	type intervalView struct {
		Start       time.Time `json:"start"`
		Verified    uint64    `json:"verified"`
		Rejected    uint64    `json:"rejected"`
		Expired     uint64    `json:"expired"`
		Unavailable uint64    `json:"unavailable"`
		EntryFault  uint64    `json:"entry_fault"`
		Unreadable  uint64    `json:"unreadable"`
	}
	request := new(hushpb.GetIntakeChartRequest)
	command := newConsoleCommand("intake", "Count the reports received, by verdict", "intake --minutes 1440 --count 30", func(i invocation) error {
		chart, err := i.GetIntakeChart(i.ctx, request)
		if err != nil {
			return err
		}
		var views []intervalView
		for _, interval := range chart.Intervals {
			counts := interval.Counts
			views = append(views, intervalView{
				convertTime(interval.StartUnixMs), counts[franking.VerdictVerified], counts[franking.VerdictRejected],
				counts[franking.VerdictExpired], counts[franking.VerdictUnavailable], counts[franking.VerdictEntryFault], counts[0],
			})
		}
		return cli.PrintTable(i.command, views, "START\tVERIFIED\tREJECTED\tEXPIRED\tUNAVAILABLE\tENTRY FAULT\tUNREADABLE", func(view intervalView) []any {
			return []any{cli.FormatTime(view.Start), view.Verified, view.Rejected, view.Expired, view.Unavailable, view.EntryFault, view.Unreadable}
		})
	})
	command.Flags().Uint32Var(&request.IntervalMinutes, "minutes", 60, "length of an interval")
	command.Flags().Uint32Var(&request.IntervalCount, "count", 24, "number of intervals")
	return command
}
