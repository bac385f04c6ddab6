package modcli

import (
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/emptypb"

	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

type claimView struct {
	CaseID    string    `json:"case_id"`
	Moderator string    `json:"moderator"`
	ExpiresAt time.Time `json:"expires_at"`
}

// presentClaim maps an absent or empty claim to nil.
func presentClaim(claim *hushpb.Claim) *claimView {
	if claim.GetCaseId() == "" {
		return nil
	}
	return &claimView{claim.CaseId, claim.Moderator, convertTime(claim.ExpiresUnixMs)}
}

func (v *claimView) formatModerator() string {
	if v == nil {
		return "nobody"
	}
	return v.Moderator
}

// addFilterFlags adds the flags that parseFilter reads.
func addFilterFlags(command *cobra.Command) *cobra.Command {
	command.Flags().String("category", "", "only cases of this `category`: threat, harassment, spam or other")
	cli.AddDurationFlag(command.Flags(), "older-than", 0, "only unresolved cases that have waited for longer than this")
	cli.AddDurationFlag(command.Flags(), "newer-than", 0, "only unresolved cases that have waited for at most this")
	return command
}

func (i invocation) parseFilter() (filter *hushpb.CaseFilter, err error) {
	filter = new(hushpb.CaseFilter)
	if flag := i.command.Flag("category"); flag.Changed {
		category, err := reportwire.ParseCategory(flag.Value.String())
		if err != nil {
			return nil, fmt.Errorf("--category: %w", err)
		}
		filter.Category = uint32(category)
	}
	if filter.MinAgeSeconds, err = i.parseSeconds("older-than"); err == nil {
		filter.MaxAgeSeconds, err = i.parseSeconds("newer-than")
	}
	return filter, err
}

// parseSeconds returns 0 if the duration flag is not set.
func (i invocation) parseSeconds(flagName string) (uint32, error) {
	const maxDuration = math.MaxUint32 * time.Second
	duration, err := i.command.Flags().GetDuration(flagName)
	if i.command.Flags().Changed(flagName) && (duration < time.Second || duration > maxDuration) {
		return 0, fmt.Errorf("--%s is %v, expected 1s to %v", flagName, duration, maxDuration)
	}
	return uint32(duration / time.Second), err
}

func newClaimCommand() *cobra.Command {
	request := new(hushpb.ClaimCaseRequest)
	const short = "Reserve the next case for 10 minutes, and print its ID, or nothing if none is free"
	command := newConsoleCommand("claim", short, "claim --category threat", func(i invocation) (err error) {
		if request.Filter, err = i.parseFilter(); err != nil {
			return err
		}
		claim, err := i.ClaimCase(i.ctx, request)
		if err != nil {
			return err
		}
		if claim.CaseId == "" {
			i.command.PrintErrln("No case is free.")
		}
		return i.printLine(presentClaim(claim), claim.CaseId)
	})
	command.Flags().StringSliceVar(&request.SkippedCaseIds, "skip", nil, "pass over these case `IDs`")
	command.AddCommand(
		newConsoleCommand("renew CASE", "Extend your claim by 10 minutes from now", `claim renew "$CASE_ID"`, func(i invocation) error {
			claim, err := i.RenewClaim(i.ctx, &hushpb.GetCaseRequest{Id: i.arguments[0]})
			if err == nil && claim.CaseId == "" {
				err = fmt.Errorf("you hold no claim on case %q: run 'hush mod claim'", i.arguments[0])
			}
			return i.confirmChange(claim, err)
		}),
		newConsoleCommand("release", "Return your claimed case to the queue", "claim release", func(i invocation) error {
			return i.confirmChange(i.ReleaseClaim(i.ctx, &emptypb.Empty{}))
		}))
	return addFilterFlags(command)
}
