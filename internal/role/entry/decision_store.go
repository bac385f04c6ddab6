package entry

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/entry/entrystate"
)

// StoreDecision implements hushrpc.EntryRoundsServer.
func (c *Control) StoreDecision(ctx context.Context, signed *hushpb.Signed) (*hushpb.Signed, error) {
	offered, err := c.env.Network.ParseDecision(signed)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	held, err := hushpb.Unmarshal[hushpb.Decision](c.state.GetState().LastDecision.GetPayload())
	if err == nil && held.Round < offered.Round {
		err = proposeCommand(ctx, c.group, entrystate.EncodeCommand(&hushpb.EntryControlCommand{LastDecision: signed}))
	}
	return c.state.GetState().LastDecision, err
}
