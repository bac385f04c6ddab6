package modcli

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/emptypb"

	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/app/safetext"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

type inviteView struct {
	ID         string    `json:"id"`
	Code       string    `json:"code,omitempty"`
	Label      string    `json:"label"`
	Creator    string    `json:"creator"`
	UseCount   uint64    `json:"use_count"`
	UseLimit   uint64    `json:"use_limit"`
	CreatedAt  time.Time `json:"created_at"`
	ExpiresAt  time.Time `json:"expires_at"`
	IsRevoked  bool      `json:"is_revoked"`
	DailyLimit uint32    `json:"daily_limit,omitempty"`
}

// presentInvite maps nil to nil.
func presentInvite(invite *hushpb.Invite) *inviteView {
	if invite == nil {
		return nil
	}
	return &inviteView{
		ID: invite.Id, Label: invite.Label, Creator: invite.Creator, UseCount: invite.UseCount, UseLimit: invite.UseLimit,
		CreatedAt: convertTime(invite.CreatedUnixMs), ExpiresAt: convertTime(invite.ExpiresUnixMs), IsRevoked: invite.Revoked,
		DailyLimit: invite.DailyLimit,
	}
}

func (v *inviteView) formatSummary() string {
	if v == nil {
		return "not on record"
	}
	validity := "until " + cli.FormatTime(v.ExpiresAt)
	if v.IsRevoked {
		validity = "revoked"
	}
	return fmt.Sprintf("invite %s (%s used, %s)", strings.TrimSpace(v.ID+" "+safetext.Escape(v.Label)), v.formatUses(), validity)
}

func (v *inviteView) formatUses() string {
	if v.DailyLimit == 0 {
		return fmt.Sprintf("%d of %d", v.UseCount, v.UseLimit)
	}
	return fmt.Sprintf("%d of %d (%d a day)", v.UseCount, v.UseLimit, v.DailyLimit)
}

func newInviteLimitCommand() *cobra.Command {
	request := new(hushpb.LimitInviteRequest)
	const short = "Slow an abused invite, which keeps admitting others"
	command := newConsoleCommand("limit ID", short, `invite limit "$INVITE_ID" --daily 3`, func(i invocation) error {
		request.Id = i.arguments[0]
		return i.confirmChange(i.LimitInvite(i.ctx, request))
	})
	command.Flags().Uint32Var(&request.DailyLimit, "daily", 0, "how many members can join in a day, or 0 for any number")
	command.Flags().Uint64Var(&request.UseLimit, "uses", 0, "how many can join in all, those who have included (default: unchanged)")
	_ = command.MarkFlagRequired("daily") // The flag exists.
	return command
}

func newInviteCommand() *cobra.Command {
	const maxLifetime = math.MaxUint32 * time.Second
	var lifetime *time.Duration
	request := new(hushpb.CreateInviteRequest)
	command := newConsoleCommand("invite", "Print a new invite code; list or revoke invites", "invite --dir network\ninvite --uses 40 --expires 48h", func(i invocation) error {
		if request.UseLimit == 0 || *lifetime < time.Second || *lifetime > maxLifetime {
			return fmt.Errorf("--uses is %d and --expires is %v, expected at least 1, and 1s to %v", request.UseLimit, *lifetime, maxLifetime)
		}
		request.LifetimeSeconds = uint32(*lifetime / time.Second)
		response, err := i.CreateInvite(i.ctx, request)
		if err != nil {
			return err
		}
		view := presentInvite(response.Invite)
		view.Code = response.Code
		return i.printLine(view, view.Code)
	})
	command.Flags().Uint64Var(&request.UseLimit, "uses", 1, "how many members can join with the code")
	lifetime = cli.AddDurationFlag(command.Flags(), "expires", 7*24*time.Hour, "how long the code is valid")
	command.Flags().StringVar(&request.Label, "label", "", "a description that only moderators see")
	command.AddCommand(
		newInviteListCommand(), newInviteLimitCommand(),
		newConsoleCommand("revoke ID", "Revoke an invite; members who have joined stay", `invite revoke "$INVITE_ID"`, func(i invocation) error {
			return i.confirmChange(i.RevokeInvite(i.ctx, &hushpb.RevokeInviteRequest{Id: i.arguments[0]}))
		}))
	return command
}

func newInviteListCommand() *cobra.Command {
	request := new(hushpb.ListInvitesRequest)
	command := newConsoleCommand("list", "List the invites, newest first", "invite list --active --search meeting", func(i invocation) error {
		invites, err := collectPages(i, presentInvite, func(page *hushpb.Page) ([]*hushpb.Invite, []byte, error) {
			request.Size, request.Token = page.Size, page.Token
			response, err := i.ListInvites(i.ctx, request)
			return response.GetInvites(), response.GetNextPageToken(), err
		})
		if err != nil {
			return err
		}
		return cli.PrintTable(i.command, invites, "ID\tUSED\tCREATED\tEXPIRES\tREVOKED\tCREATOR\tLABEL", func(view *inviteView) []any {
			return []any{
				view.ID, view.formatUses(), cli.FormatTime(view.CreatedAt), cli.FormatTime(view.ExpiresAt),
				view.IsRevoked, view.Creator, view.Label,
			}
		})
	})
	command.Flags().BoolVar(&request.Active, "active", false, "only invites that can still admit a member")
	command.Flags().StringVar(&request.Query, "search", "", "part of the label or creator, or the start of an ID")
	return addLimitFlag(command)
}

const forceUsage = "accept a --member of whom moderation has no record, after a restore of every server"

func newModeratorCommand() *cobra.Command {
	moderator := new(hushpb.Moderator)
	add := newConsoleCommand("add NAME", "Print the secret credential of a new moderator, once",
		`moderator add reviewer --member "$FINGERPRINT" --dir network > moderator.txt`, func(i invocation) error {
			if i.command.Flags().Changed("member") && moderator.Member == "" {
				return errors.New("--member is empty: give the moderator's fingerprint, or omit the flag if they are not a member")
			}
			if i.command.Flags().Changed("inviter") && moderator.InviteQuota == 0 {
				return errors.New("--inviter is 0, expected the number of people whom they can invite in 30 days")
			}
			moderator.Name = i.arguments[0]
			response, err := i.AddModerator(i.ctx, moderator)
			if err != nil {
				return err
			}
			return i.printLine(map[string]string{"credential": response.Credential}, response.Credential)
		})
	add.Flags().StringVar(&moderator.Member, "member", "", "the moderator's own `fingerprint`, which hides the cases about them")
	add.Flags().BoolVar(&moderator.AllowUnknownMember, "force", false, forceUsage)
	add.Flags().BoolVar(&moderator.Senior, "senior", false, "allow closing escalated cases")
	add.Flags().Uint64Var(&moderator.InviteQuota, "inviter", 0,
		"add an inviter instead, who sees no case and can invite `N` people in 30 days")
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
		rows = append(rows, map[string]any{
			"name": moderator.Name, "is_senior": moderator.Senior, "member": moderator.Member, "invite_quota": moderator.InviteQuota,
		})
	}
	return cli.PrintTable(i.command, rows, "NAME\tSENIOR\tMEMBER\tROLE", func(row map[string]any) []any {
		role := "moderator"
		if row["invite_quota"] != uint64(0) {
			role = fmt.Sprintf("inviter, %d in 30 days", row["invite_quota"])
		}
		return []any{row["name"], row["is_senior"], row["member"], role}
	})
}

func newContactCommand() *cobra.Command {
	return newConsoleCommand("contact TEXT", "Set whom warned and suspended members can ask, as the administrator",
		`contact "moderators@example.org" --dir network`, func(i invocation) error {
			return i.confirmChange(i.SetContact(i.ctx, &hushpb.SetContactRequest{Text: i.arguments[0]}))
		})
}
