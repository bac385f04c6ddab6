package entry

import (
	"context"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
)

// fetchOpenedRound sets roundOpenedBeforeStart. A rollback of all of the entry's disks restarts every replica, and
// only the mailbox tier then knows the rounds that the entry has lost.
func (c *Control) fetchOpenedRound(ctx context.Context) error {
	round, err := callControl(ctx, c.env, directory.Mailbox, func(ctx context.Context, connection grpc.ClientConnInterface) (uint64, error) {
		response, err := hushrpc.NewMailboxRoundsClient(connection).GetLastOpenedRound(ctx, new(hushpb.GetLastOpenedRoundRequest))
		return response.GetRound(), err
	})
	if err == nil {
		c.roundOpenedBeforeStart.Store(&round)
	}
	return err
}
