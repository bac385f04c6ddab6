package modcli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/emptypb"

	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/app/safetext"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

func newQueueCommand() *cobra.Command {
	type groupView struct {
		FirstCase       caseView   `json:"first_case"`
		FirstOpenCase   *caseView  `json:"first_open_case,omitempty"`
		UnresolvedCount uint64     `json:"unresolved_count"`
		Standing        string     `json:"standing"`
		HighestCategory string     `json:"highest_category"`
		Claim           *claimView `json:"claim,omitempty"`
	}
	presentGroup := func(group *hushpb.SenderGroup) groupView {
		category := reportwire.Category(max(group.HighestCategory, group.FirstCase.Category)).String()
		view := groupView{
			presentCase(group.FirstCase), nil, group.UnresolvedCount, formatStanding(group.Standing), category, presentClaim(group.Claim),
		}
		if group.FirstOpenCase != nil {
			view.FirstOpenCase = new(presentCase(group.FirstOpenCase))
		}
		return view
	}
	command := newConsoleCommand("queue", "List each reported sender once, most urgent first", "queue --limit 20", func(i invocation) error {
		filter, err := i.parseFilter()
		if err != nil {
			return err
		}
		groups, err := collectPages(i, presentGroup, func(page *hushpb.Page) ([]*hushpb.SenderGroup, []byte, error) {
			response, err := i.ListQueue(i.ctx, &hushpb.ListQueueRequest{Size: page.Size, Token: page.Token, Filter: filter})
			return response.GetGroups(), response.GetNextPageToken(), err
		})
		if err != nil {
			return err
		}
		summary, err := i.GetSummary(i.ctx, &emptypb.Empty{})
		if err != nil {
			return err
		}
		const header = "SENDER\tCASES\tMOST URGENT\tSTATE\tCATEGORY\tDUE\tCLAIMED BY\tTEXT"
		return cli.PrintTable(i.command, groups, header, func(group groupView) []any {
			first := group.FirstCase
			if !summary.Moderator.GetSenior() && group.FirstOpenCase != nil { // It ranks the row, and a junior can close it.
				first = *group.FirstOpenCase
			}
			return []any{
				first.formatSender(), group.UnresolvedCount, first.ID, first.State, group.HighestCategory, cli.FormatTime(first.DueAt),
				group.Claim.formatModerator(), first.formatExcerpt(),
			}
		})
	})
	return addFilterFlags(addLimitFlag(command))
}

func newCasesCommand() *cobra.Command {
	var stateName, sender string
	request := new(hushpb.ListCasesRequest)
	const example = "cases --overdue\ncases --state closed --search eviction"
	command := newConsoleCommand("cases", "List or search cases", example, func(i invocation) (err error) {
		if request.Filter, err = i.parseFilter(); err != nil {
			return err
		}
		request.State = hushpb.CaseState(hushpb.CaseState_value[caseStatePrefix+strings.ToUpper(strings.TrimSpace(stateName))])
		if stateName != "" && request.State == hushpb.CaseState_CASE_STATE_UNSPECIFIED {
			return fmt.Errorf("--state is %q, expected open, escalated or closed", stateName)
		}
		if i.command.Flags().Changed("sender") {
			request.Sender = &sender
		} else if request.InSentOrder {
			return errors.New("--in-order needs --sender")
		}
		cases, err := collectPages(i, presentCase, func(page *hushpb.Page) ([]*hushpb.Case, []byte, error) {
			request.Page = page
			response, err := i.ListCases(i.ctx, request)
			return response.GetCases(), response.GetNextPageToken(), err
		})
		if err != nil {
			return err
		}
		if request.InSentOrder {
			return cli.PrintTable(i.command, cases, "SENT\tID\tSTATE\tCATEGORY\tTEXT", func(view caseView) []any {
				return []any{cli.FormatTime(view.SentAt), view.ID, cmp.Or(view.Resolution, view.State), view.Category, view.formatExcerpt()}
			})
		}
		return cli.PrintTable(i.command, cases, "ID\tSTATE\tCATEGORY\tDUE\tSENDER\tTEXT", func(view caseView) []any {
			return []any{view.ID, cmp.Or(view.Resolution, view.State), view.Category, cli.FormatTime(view.DueAt), view.formatSender(), view.formatExcerpt()}
		})
	})
	command.Flags().StringVar(&stateName, "state", "", "open, escalated or closed")
	command.Flags().StringVar(&sender, "sender", "", "only cases against this `fingerprint`")
	command.Flags().BoolVar(&request.InSentOrder, "in-order", false, "with --sender, list the messages in the order sent")
	command.Flags().BoolVar(&request.Overdue, "overdue", false, "only unresolved cases past their due date")
	command.Flags().StringVar(&request.Query, "search", "", "part of the text, or the start of a case ID or fingerprint")
	return addFilterFlags(addLimitFlag(command))
}

func newShowCommand() *cobra.Command {
	const example = "show \"$CASE_ID\" --exact\nshow \"$CASE_ID\" --save-attachment photo.jpg"
	var attachmentPath, previewPath string
	command := newConsoleCommand("show CASE", "Show a case: its text, five commitments and history", example, func(i invocation) error {
		detail, err := i.GetCase(i.ctx, &hushpb.GetCaseRequest{Id: i.arguments[0]})
		if err != nil {
			return err
		}
		if err := errors.Join(i.saveRendition(attachmentPath, &hushpb.GetCaseFileRequest{Id: detail.Case.Id}),
			i.saveRendition(previewPath, &hushpb.GetCaseFileRequest{Id: detail.Case.Id, IsPreview: true})); err != nil {
			return err
		}
		view := struct {
			caseView
			Standing        string           `json:"standing"`
			Commitments     []commitmentView `json:"commitments"`
			History         []auditView      `json:"history"`
			Invite          *inviteView      `json:"invite,omitempty"`
			HasSeniorRuling bool             `json:"has_senior_ruling"`
			Claim           *claimView       `json:"claim,omitempty"`
		}{
			presentCase(detail.Case), formatStanding(detail.Standing), presentCommitments(detail.Commitments), []auditView{},
			presentInvite(detail.Invite), detail.SeniorRuling, presentClaim(detail.Claim),
		}
		for _, entry := range detail.History {
			view.History = append(view.History, presentAuditEntry(entry))
		}
		return cli.Print(i.command, view, func(output io.Writer) {
			fmt.Fprintf(output, "State\t%s\nCategory\t%s\nReports\t%d\nReported\t%s\nDue\t%s\nStanding\t%s\n", cmp.Or(view.Resolution, view.State),
				view.Category, view.ReportCount, cli.FormatTime(view.ReportedAt), cli.FormatTime(view.DueAt), view.Standing)
			fmt.Fprintf(output, "Priority\t%t\nTimes reopened\t%d\nAdmitted by\t%s\n", view.HasPriority, view.ReopenCount, view.Invite.formatSummary())
			fmt.Fprintf(output, "Claimed by\t%s\n", view.Claim.formatModerator())
			for _, entry := range view.History {
				fmt.Fprintf(output, "Action\t%s by %s, %s  %s\n", entry.Action, entry.Moderator, cli.FormatTime(entry.Time),
					safetext.Escape(entry.formatDetails()))
			}
			view.writeEvidence(i.command, output, view.Commitments)
		})
	})
	command.Flags().StringVar(&attachmentPath, "save-attachment", "", "write the reported file to this `path`. It may be harmful")
	command.Flags().StringVar(&previewPath, "save-preview", "", "write the reported photo's preview to this `path`")
	return addExactFlag(command)
}

func newActionCommands() (commands []*cobra.Command) {
	for _, definition := range []struct {
		action              hushpb.Action
		use, short, example string
	}{
		{hushpb.Action_ACTION_DISMISS, "dismiss CASE...", "Close cases with no sanction", `dismiss "$CASE_ID" --note "Not abuse"`},
		{hushpb.Action_ACTION_WARN, "warn [CASE...]", "Close cases and warn their senders", `warn "$CASE_ID"`},
		{hushpb.Action_ACTION_SUSPEND, "suspend [CASE...]", "Close cases and suspend their senders",
			"suspend \"$CASE_ID\" --for 3d\nsuspend --member \"$FINGERPRINT\""},
		{hushpb.Action_ACTION_REINSTATE, "reinstate FINGERPRINT", "End a member's suspension", `reinstate "$FINGERPRINT"`},
		{hushpb.Action_ACTION_UPHOLD, "uphold FINGERPRINT", "Answer an appeal, and keep the suspension",
			`uphold "$FINGERPRINT" --answer "It stays"`},
		{hushpb.Action_ACTION_ESCALATE, "escalate CASE...", "Refer cases to a senior moderator", `escalate "$CASE_ID"`},
	} {
		request := &hushpb.TakeActionRequest{Action: definition.action}
		var reasonName string
		takesMember := definition.action == hushpb.Action_ACTION_REINSTATE || definition.action == hushpb.Action_ACTION_UPHOLD
		command := newConsoleCommand(definition.use, definition.short, definition.example, func(i invocation) error {
			if reasonName != "" {
				reason, err := reportwire.ParseCategory(reasonName)
				if err != nil {
					return fmt.Errorf("--reason: %w", err)
				}
				request.Reason = uint32(reason)
			}
			if takesMember {
				request.Member = i.arguments[0]
			} else {
				request.CaseIds = i.arguments
			}
			if request.Action == hushpb.Action_ACTION_SUSPEND {
				return i.suspendMembers(request)
			}
			return i.confirmChange(i.TakeAction(i.ctx, request))
		})
		command.Flags().StringVar(&request.Note, "note", "", "a note for the audit log")
		if definition.action == hushpb.Action_ACTION_WARN || definition.action == hushpb.Action_ACTION_SUSPEND {
			command.Flags().StringVar(&request.Member, "member", "", "act on this `fingerprint`, without a case")
			command.Flags().BoolVar(&request.AllowUnknownMember, "force", false, forceUsage)
			command.Flags().StringVar(&reasonName, "reason", "", "tell the member why: threat, harassment or spam. Omit it if that would point to the reporter")
		}
		if definition.action == hushpb.Action_ACTION_SUSPEND {
			cli.AddDurationFlag(command.Flags(), "for", 0, "end the suspension after this long (default: when a moderator reinstates the member)")
		}
		if takesMember {
			command.Flags().StringVar(&request.AppealAnswer, "answer", "", "the `text` that answers the member's appeal, as a senior moderator")
		}
		commands = append(commands, command)
	}
	return commands
}
