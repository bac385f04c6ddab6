package moderation

import (
	"cmp"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"hushmarket.example/hush/internal/base/textfold"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role/moderation/state"
)

const (
	defaultPageSize = 50
	maxPageSize     = 1000
	// maxTextSize bounds a note, a label, a query or an identifier, in bytes.
	maxTextSize = 1000
)

// administrator is the caller who holds the token derived from the identity key.
var administrator = &hushpb.Moderator{Name: "admin", Senior: true}

// console implements hushrpc.ModerationConsoleV2Server. Its methods run only after authenticateCall.
type console struct {
	hushrpc.UnimplementedModerationConsoleV2Server
	*Moderation
}

// executeCommand commits command in the caller's name, once however often the call is retried.
func (c *console) executeCommand(ctx context.Context, command *hushpb.ModerationCommand) (*emptypb.Empty, error) {
	_, err := c.executeForOutput(ctx, command)
	return new(emptypb.Empty), err
}

func (c *console) executeForOutput(ctx context.Context, command *hushpb.ModerationCommand) ([]byte, error) {
	origin := getCaller(ctx)
	requestID := origin.deriveValue("request-id")
	command.Moderator, command.RequestId = origin.moderator, requestID[:]
	return c.proposeForOutput(ctx, command)
}

func (c *console) appendAudit(ctx context.Context, entry *hushpb.AuditEntry) error {
	_, err := c.executeCommand(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_Audit{Audit: entry}})
	return err
}

// queryPage validates page, fills in its default size, and returns the result of list.
func queryPage[T any](c *console, page *hushpb.Page, list func(*state.View, *hushpb.Page) *T) (response *T, err error) {
	if err := checkLimit("page size", int(page.GetSize()), maxPageSize); err != nil {
		return nil, err
	}
	page = &hushpb.Page{Size: cmp.Or(page.GetSize(), defaultPageSize), Token: page.GetToken()}
	err = c.readState(func(view *state.View) { response = list(view, page) })
	return response, err
}

func checkLimit(name string, value, limit int) error {
	if value > limit {
		return status.Errorf(codes.InvalidArgument, "%s is %d, and the limit is %d", name, value, limit)
	}
	return nil
}

// normalizeIdentifier removes what typing or pasting adds to an ID or a fingerprint.
func normalizeIdentifier(text string) string {
	return textfold.FoldIdentifier(text)
}
