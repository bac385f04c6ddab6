package modcli

import (
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/emptypb"

	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

type inviteView struct {
	ID        string    `json:"id"`
	Code      string    `json:"code,omitempty"`
	Label     string    `json:"label"`
	Creator   string    `json:"creator"`
	UseCount  uint64    `json:"use_count"`
	UseLimit  uint64    `json:"use_limit"`
	ExpiresAt time.Time `json:"expires_at"`
	IsRevoked bool      `json:"is_revoked"`
}

func presentInvite(invite *hushpb.Invite) inviteView {
	return inviteView{
		ID: invite.Id, Label: invite.Label, Creator: invite.Creator, UseCount: invite.UseCount, UseLimit: invite.UseLimit,
		ExpiresAt: convertTime(invite.ExpiresUnixMs), IsRevoked: invite.Revoked,
	}
}

func newInviteCommand() *cobra.Command {
	const maxLifetime = math.MaxUint32 * time.Second
	var lifetime time.Duration
	request := new(hushpb.CreateInviteRequest)
	command := newConsoleCommand("invite", "Print a new invite code; list or revoke invites", "invite --dir network\ninvite --uses 40 --expires 48h", func(i invocation) error {
		if request.UseLimit == 0 || lifetime < time.Second || lifetime > maxLifetime {
			return fmt.Errorf("--uses is %d and --expires is %v, expected at least 1, and 1s to %v", request.UseLimit, lifetime, maxLifetime)
		}
		request.LifetimeSeconds = uint32(lifetime / time.Second)
		response, err := i.CreateInvite(i.ctx, request)
		if err != nil {
			return err
		}
		view := presentInvite(response.Invite)
		view.Code = response.Code
		return i.printLine(view, view.Code)
	})
	command.Flags().Uint64Var(&request.UseLimit, "uses", 1, "how many members can join with the code")
	command.Flags().DurationVar(&lifetime, "expires", 7*24*time.Hour, "how long the code is valid")
	command.Flags().StringVar(&request.Label, "label", "", "a description that only moderators see")
	command.AddCommand(
		addLimitFlag(newConsoleCommand("list", "List the invites", "invite list", listInvites)),
		newConsoleCommand("revoke ID", "Revoke an invite; members who have joined stay", `invite revoke "$INVITE_ID"`, func(i invocation) error {
			return i.confirmChange(i.RevokeInvite(i.ctx, &hushpb.RevokeInviteRequest{Id: i.arguments[0]}))
		}))
	return command
}

func listInvites(i invocation) error {
	invites, err := collectPages(i, presentInvite, func(page *hushpb.Page) ([]*hushpb.Invite, []byte, error) {
		response, err := i.ListInvites(i.ctx, &hushpb.ListInvitesRequest{Size: page.Size, Token: page.Token})
		return response.GetInvites(), response.GetNextPageToken(), err
	})
	if err != nil {
		return err
	}
	return cli.PrintTable(i.command, invites, "ID\tUSED\tEXPIRES\tREVOKED\tCREATOR\tLABEL", func(view inviteView) []any {
		return []any{view.ID, fmt.Sprintf("%d of %d", view.UseCount, view.UseLimit), cli.FormatTime(view.ExpiresAt), view.IsRevoked, view.Creator, view.Label}
	})
}

func newModeratorCommand() *cobra.Command {
	moderator := new(hushpb.Moderator)
	add := newConsoleCommand("add NAME", "Print the secret credential of a new moderator, once",
		`moderator add reviewer --member "$FINGERPRINT" --dir network > moderator.txt`, func(i invocation) error {
			moderator.Name = i.arguments[0]
			response, err := i.AddModerator(i.ctx, moderator)
			if err != nil {
				return err
			}
			return i.printLine(map[string]string{"credential": response.Credential}, response.Credential)
		})
	add.Flags().StringVar(&moderator.Member, "member", "", "the moderator's own `fingerprint`, which hides the cases about them")
	add.Flags().BoolVar(&moderator.Senior, "senior", false, "allow closing escalated cases")
	command := &cobra.Command{Use: "moderator", Short: "Add, list and revoke moderators, as the administrator", Example: add.Example}
	command.AddCommand(add,
		newConsoleCommand("list", "List the moderators", "moderator list --dir network", listModerators),
		newConsoleCommand("revoke NAME", "Revoke a moderator's credential", "moderator revoke reviewer --dir network", func(i invocation) error {
			return i.confirmChange(i.RevokeModerator(i.ctx, &hushpb.RevokeModeratorRequest{Name: i.arguments[0]}))
		}))
	return command
}

func listModerators(i invocation) error {
	response, err := i.ListModerators(i.ctx, &emptypb.Empty{})
	if err != nil {
		return err
	}
	var rows []map[string]any
	for _, moderator := range response.Moderators {
		rows = append(rows, map[string]any{"name": moderator.Name, "is_senior": moderator.Senior, "member": moderator.Member})
	}
	return cli.PrintTable(i.command, rows, "NAME\tSENIOR\tMEMBER", func(row map[string]any) []any { return []any{row["name"], row["is_senior"], row["member"]} })
}
