package removal

// A removal cannot commit while a crashed replica of the group waits for the removed one. So the removed node sends it a departure.

import (
	"context"
	"fmt"
	"sync"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
)

// sendDepartures sends a departure to each replica of group that waits for this node. The next attempt is the retry.
func sendDepartures(ctx context.Context, pool *transport.Pool, topology *directory.Topology, group role.Group, own ownReplicas) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	var buildMutex sync.Mutex // A log on disk has one reader at a time.
	for _, nodeName := range group.ListMembers(topology) {
		connection, err := pool.Dial(nodeName)
		if err != nil {
			continue
		}
		calls.Go(func() {
			client, request := hushrpc.NewRemovalClient(connection), &hushpb.ExchangeDepartureRequest{Group: group.Name}
			response, err := client.ExchangeDeparture(ctx, request)
			if request.Nonce = response.GetNonce(); err != nil || request.Nonce == 0 {
				return
			}
			buildMutex.Lock()
			request.Departure, err = own.buildDeparture(group)
			if buildMutex.Unlock(); err == nil {
				_, _ = client.ExchangeDeparture(ctx, request)
			}
		})
	}
}

// ExchangeDeparture implements hushrpc.RemovalServer.
func (e *Eraser) ExchangeDeparture(ctx context.Context, request *hushpb.ExchangeDepartureRequest) (*hushpb.ExchangeDepartureResponse, error) {
	callerOperator, callerName := transport.GetCaller(ctx)
	if callerOperator != e.env.Operator {
		return nil, fmt.Errorf("node %s belongs to another operator", callerName)
	}
	return &hushpb.ExchangeDepartureResponse{Nonce: e.env.Replicas.ExchangeDeparture(request.Group, callerName, request.Nonce, request.Departure)}, nil
}
