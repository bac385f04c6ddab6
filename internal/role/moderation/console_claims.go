package moderation

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/types/known/emptypb"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/moderation/state"
)

// ClaimCase scans the queue outside the log, so that a slow filter delays no other command.
func (c *console) ClaimCase(ctx context.Context, request *hushpb.ClaimCaseRequest) (*hushpb.Claim, error) {
	if err := cmp.Or(checkFilter(request.Filter), checkLimit("skipped case count", len(request.SkippedCaseIds), maxPageSize)); err != nil {
		return nil, err
	}
	for index, id := range request.SkippedCaseIds {
		request.SkippedCaseIds[index] = normalizeIdentifier(id)
	}
	candidates := new(hushpb.ModerationCommand_ClaimCase)
	if err := c.readState(func(view *state.View) {
		candidates.CaseIds = view.ListClaimCandidates(getCaller(ctx).moderator, request, c.getNowUnixMs())
	}); err != nil {
		return nil, err
	}
	return parseClaim(c.executeForOutput(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_ClaimCase_{ClaimCase: candidates}}))
}

// RenewClaim has no request ID, whose row would be permanent. Repeating it has no further effect.
func (c *console) RenewClaim(ctx context.Context, request *hushpb.GetCaseRequest) (*hushpb.Claim, error) {
	return parseClaim(c.proposeForOutput(ctx, &hushpb.ModerationCommand{
		Moderator: getCaller(ctx).moderator, Command: &hushpb.ModerationCommand_RenewClaim{RenewClaim: normalizeIdentifier(request.Id)},
	}))
}

func (c *console) ReleaseClaim(ctx context.Context, _ *emptypb.Empty) (*emptypb.Empty, error) {
	noCandidates := new(hushpb.ModerationCommand_ClaimCase)
	return c.executeCommand(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_ClaimCase_{ClaimCase: noCandidates}})
}

func parseClaim(output []byte, err error) (*hushpb.Claim, error) {
	if err != nil {
		return nil, err
	}
	return hushpb.Unmarshal[hushpb.Claim](output)
}
