package entry

import (
	"context"
	"net"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/protocol/appeal"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
)

// relayAppeal answers one sealed request of a connection that has sent no Hello, or returns a *refusal. The entry cannot tell
// who signed it, so each one counts against its source as a refused join does.
func (s *memberServer) relayAppeal(ctx context.Context, conn *connection, source net.Addr, sealed []byte) error {
	limiter := s.joins.findLimiter(source)
	switch {
	case len(sealed) != appeal.RequestSize:
		return errInvalidFrame
	case !limiter.Allow():
		return errJoinRate
	}
	reply, err := callControl(ctx, s.env, directory.Moderation,
		func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.SealedAppeal, error) {
			return hushrpc.NewModerationAppealsClient(connection).ExchangeAppeal(ctx, &hushpb.SealedAppeal{Sealed: sealed})
		})
	if err != nil {
		return errNoModeration
	}
	conn.sendFrames(&hushpb.ServerFrame{AppealReply: reply.Sealed})
	return nil
}
