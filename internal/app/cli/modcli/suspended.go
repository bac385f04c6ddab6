package modcli

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/emptypb"

	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

type suspendedView struct {
	Member          string      `json:"member"`
	SuspendedAt     time.Time   `json:"suspended_at"`
	Moderator       string      `json:"moderator"`
	Note            string      `json:"note"`
	HasSeniorRuling bool        `json:"has_senior_ruling"`
	Invite          *inviteView `json:"invite,omitempty"`
	EndsAt          time.Time   `json:"ends_at,omitzero"`
	// Appeal is the text of the pending appeal, for a senior moderator.
	Appeal     string    `json:"appeal,omitempty"`
	AppealedAt time.Time `json:"appealed_at,omitzero"`
}

func presentSuspended(listed *hushpb.SuspendedMember) suspendedView {
	return suspendedView{
		listed.Member, convertTime(listed.Standing.GetChangedUnixMs()), listed.Suspension.GetModerator(), listed.Suspension.GetNote(),
		listed.SeniorRuling, presentInvite(listed.Invite), convertTime(listed.Standing.GetEndsUnixMs()),
		listed.Appeal.GetText(), convertTime(listed.Appeal.GetSubmittedUnixMs()),
	}
}

func newSuspendedCommand() *cobra.Command {
	request := new(hushpb.ListSuspendedRequest)
	command := newConsoleCommand("suspended", "List the suspended members", "suspended", func(i invocation) error {
		members, err := collectPages(i, presentSuspended, func(page *hushpb.Page) ([]*hushpb.SuspendedMember, []byte, error) {
			request.Page = page
			response, err := i.ListSuspended(i.ctx, request)
			return response.GetMembers(), response.GetNextPageToken(), err
		})
		if err != nil {
			return err
		}
		const header = "MEMBER\tSINCE\tENDS\tMODERATOR\tSENIOR RULING\tADMITTED BY\tNOTE"
		return cli.PrintTable(i.command, members, header, func(view suspendedView) []any {
			return []any{
				view.Member, cli.FormatTime(view.SuspendedAt), cli.FormatTime(view.EndsAt), view.Moderator, view.HasSeniorRuling,
				view.Invite.formatSummary(), view.Note,
			}
		})
	})
	command.Flags().StringVar(&request.MemberPrefix, "member", "", "only members whose `fingerprint` starts with this")
	return addLimitFlag(command)
}

// suspendMembers takes the action, and names the invites with which its members could join again.
func (i invocation) suspendMembers(request *hushpb.TakeActionRequest) (err error) {
	if request.DurationSeconds, err = i.parseSeconds("for"); err != nil {
		return err
	}
	if _, err := i.TakeAction(i.ctx, request); err != nil {
		return err
	}
	invites, err := i.listActiveInvites(request)
	if err != nil {
		i.command.PrintErrln("The suspension took effect, but its invites could not be read: run 'hush mod suspended'.")
	}
	return cli.Print(i.command, map[string]any{"ok": true, "active_invites": invites}, func(output io.Writer) {
		fmt.Fprintln(output, "Done.")
		for _, invite := range invites {
			fmt.Fprintf(output, "They can join again with %s. To prevent that: hush mod invite revoke %s\n", invite.formatSummary(), invite.ID)
			fmt.Fprintf(output, "To slow it for everyone instead: hush mod invite limit %s --daily 3\n", invite.ID)
		}
	})
}

func (i invocation) listActiveInvites(request *hushpb.TakeActionRequest) ([]*inviteView, error) {
	active := []*inviteView{}
	summary, err := i.GetSummary(i.ctx, &emptypb.Empty{})
	if err != nil {
		return active, err
	}
	addInvite := func(invite *hushpb.Invite) {
		if invite.IsActive(summary.NowUnixMs) && !slices.ContainsFunc(active, func(view *inviteView) bool { return view.ID == invite.Id }) {
			active = append(active, presentInvite(invite))
		}
	}
	for _, id := range request.CaseIds {
		detail, err := i.GetCase(i.ctx, &hushpb.GetCaseRequest{Id: id})
		if err != nil {
			return active, err
		}
		addInvite(detail.Invite)
	}
	if len(request.CaseIds) > 0 {
		return active, nil
	}
	response, err := i.ListSuspended(i.ctx, &hushpb.ListSuspendedRequest{MemberPrefix: request.Member})
	for _, listed := range response.GetMembers() {
		addInvite(listed.Invite)
		if len(listed.Standing.GetMemberKey()) == 0 {
			i.command.PrintErrln("Moderation has no record of this member, so it cannot detect a mistyped fingerprint. Check it.")
		}
	}
	return active, err
}
