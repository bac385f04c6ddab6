package moderation

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/appeal"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role/moderation/state"
)

type appealService struct {
	hushrpc.UnimplementedModerationAppealsServer
	*Moderation
}

// ExchangeAppeal implements hushrpc.ModerationAppealsServer. Only an appeal that will be accepted is replicated.
func (s appealService) ExchangeAppeal(ctx context.Context, sealed *hushpb.SealedAppeal) (*hushpb.SealedAppeal, error) {
	verifier, err := s.loadVerifier(ctx)
	if err != nil {
		return nil, err
	}
	request := appeal.OpenRequest(s.env.Network, verifier.findSealingKeys, sealed.Sealed)
	if request == nil {
		return nil, status.Error(codes.InvalidArgument, "the appeal request is invalid, or is sealed to an outdated key")
	}
	member := franking.FormatFingerprint(request.MemberKey)
	var current *hushpb.AppealStatus
	readStatus := func(view *state.View) { current = view.GetAppealStatus(member) }
	if err = s.readState(readStatus); err == nil && request.Text != "" && current.SuspensionId != 0 &&
		request.SuspensionId == current.SuspensionId {
		filed := &hushpb.Appeal{Member: member, Text: request.Text, SuspensionId: request.SuspensionId}
		if err = s.proposeCommand(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_FileAppeal{FileAppeal: filed}}); err == nil {
			err = s.readState(readStatus)
		}
	}
	if err != nil {
		return nil, err
	}
	return &hushpb.SealedAppeal{Sealed: request.ReplyKey.SealReply(current)}, nil
}

func (c *console) ListAppeals(ctx context.Context, page *hushpb.Page) (*hushpb.ListSuspendedResponse, error) {
	viewer := getCaller(ctx).moderator
	if !viewer.Senior {
		return nil, status.Error(codes.PermissionDenied, "only a senior moderator can read appeals")
	}
	return queryPage(c, page, func(view *state.View, page *hushpb.Page) *hushpb.ListSuspendedResponse {
		return view.ListAppeals(viewer, page)
	})
}

// checkSuspensionTerms validates the duration and the answer of request.
func checkSuspensionTerms(request *hushpb.TakeActionRequest) error {
	isUphold := request.Action == hushpb.Action_ACTION_UPHOLD
	switch {
	case request.DurationSeconds != 0 && request.Action != hushpb.Action_ACTION_SUSPEND:
		return status.Error(codes.InvalidArgument, "only suspend takes a duration")
	case request.AppealAnswer == "" && !isUphold:
		return nil
	case !isUphold && request.Action != hushpb.Action_ACTION_REINSTATE:
		return status.Error(codes.InvalidArgument, "only reinstate and uphold take an answer to an appeal")
	}
	if err := appeal.CheckText(request.AppealAnswer); err != nil {
		return status.Errorf(codes.InvalidArgument, "the answer to the appeal is invalid: %v", err)
	}
	return nil
}
