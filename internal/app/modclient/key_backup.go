package modclient

import (
	"context"
	"math"
	"math/rand/v2"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/moderation/keyring"
)

// importBatchSize case senders fit in one console request.
const importBatchSize = 2000

// ExportKeys accepts a response of any size, since a backup is one snapshot and grows with the unresolved cases.
func (c *Client) ExportKeys(ctx context.Context, request *emptypb.Empty, options ...grpc.CallOption) (*hushpb.KeyBackup, error) {
	return c.ModerationConsoleV2Client.ExportKeys(ctx, request, append([]grpc.CallOption{grpc.MaxCallRecvMsgSize(math.MaxInt32)}, options...)...)
}

// ImportKeys sends a large backup in several calls, of which only the last takes effect.
func (c *Client) ImportKeys(ctx context.Context, backup *hushpb.KeyBackup, options ...grpc.CallOption) (*emptypb.Empty, error) {
	parts, importID := keyring.SplitBackup(backup.GetCode(), importBatchSize), rand.Uint64()
	for index, part := range parts {
		batch := &hushpb.ImportBatch{ImportId: importID, Index: uint64(index), IsLast: index == len(parts)-1}
		if _, err := c.ModerationConsoleV2Client.ImportKeys(ctx, &hushpb.KeyBackup{Code: part, Batch: batch, IsForced: backup.GetIsForced()}, options...); err != nil {
			return nil, err
		}
	}
	return new(emptypb.Empty), nil
}
