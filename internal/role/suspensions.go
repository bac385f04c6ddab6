package role

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
)

// heldSuspensionsTimeout bounds each call of FetchHeldSuspensions.
const heldSuspensionsTimeout = 4 * time.Second

// FetchHeldSuspensions reads the suspension list of the first of the entry shard replicas that answers. It passes mergePages
// the pages whose versions differ from versions, one delta at a time. It returns the first response, whose head is not newer
// than those pages. Nothing is verified.
func (e *Environment) FetchHeldSuspensions(
	ctx context.Context, replicas []string, versions []uint64, mergePages func([]*hushpb.Signed) error,
) (*hushpb.GetHeldSuspensionsResponse, error) {
	type answer struct {
		*hushpb.GetHeldSuspensionsResponse
		connection grpc.ClientConnInterface
	}
	fetchPages := func(ctx context.Context, connection grpc.ClientConnInterface, firstPage uint32) (answer, error) {
		ctx, cancel := context.WithTimeout(ctx, heldSuspensionsTimeout)
		defer cancel()
		request := &hushpb.GetHeldSuspensionsRequest{PageVersions: versions, FirstPage: firstPage}
		response, err := hushrpc.NewEntrySuspensionsClient(connection).GetHeldSuspensions(ctx, request)
		return answer{response, connection}, err
	}
	callContext, cancel := context.WithTimeout(ctx, heldSuspensionsTimeout)
	defer cancel()
	first, err := transport.Call(callContext, e.Pool, replicas, func(ctx context.Context, connection grpc.ClientConnInterface) (answer, error) {
		return fetchPages(ctx, connection, 0)
	})
	for next := first; err == nil; next, err = fetchPages(ctx, first.connection, next.NextPage) {
		if err := mergePages(next.Pages); err != nil || next.NextPage == 0 {
			return first.GetHeldSuspensionsResponse, err
		}
	}
	return nil, err
}
