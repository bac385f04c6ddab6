package gossip

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
)

// isolationTimeout exceeds the longest interval between two pulls, plus syncTimeout.
const isolationTimeout = 2 * maxIntervalFactor * syncInterval

// RefreshStore updates store from each of nodeNames that answers before ctx ends. It leaves no connection open.
func RefreshStore(ctx context.Context, store *directory.Store, certificate tls.Certificate, nodeNames []string) {
	pool := transport.NewPool(store, certificate)
	pool.Dialer = transport.GetDialer(ctx)
	defer pool.Close()
	var calls sync.WaitGroup
	for _, nodeName := range nodeNames {
		calls.Go(func() {
			response, _ := fetchAndMerge(ctx, pool, nodeName, summarizeWithSignatures(store), store) // No node answers before a network's first start.
			adoptPrevailingTopologies(ctx, store, certificate, response.GetConflictingTopologies())
		})
	}
	calls.Wait()
}

// syncStore adds nodeName's answer to request, if any, to store.
func syncStore(ctx context.Context, pool *transport.Pool, nodeName string, request *hushpb.SyncRequest, store *directory.Store) error {
	_, err := fetchAndMerge(ctx, pool, nodeName, request, store)
	return err
}

func fetchAndMerge(ctx context.Context, pool *transport.Pool, nodeName string, request *hushpb.SyncRequest, store *directory.Store) (*hushpb.SyncResponse, error) {
	connection, err := pool.Dial(nodeName)
	if err != nil {
		return nil, err
	}
	response, err := hushrpc.NewGossipClient(connection).Sync(ctx, request)
	_ = store.Merge(response.GetMissing()) // It skips invalid documents.
	return response, err
}

// IsIsolated reports whether no majority of this operator's control replicas has answered for isolationTimeout.
func (g *Gossip) IsIsolated() bool {
	control, answerCount := g.env.Topology().Control, 0
	for _, nodeName := range control {
		if answerTime, found := g.answerTimes.Load(nodeName); found && time.Since(answerTime.(time.Time)) < isolationTimeout {
			answerCount++
		}
	}
	return 2*answerCount <= len(control) && time.Since(g.startTime) >= isolationTimeout
}

// IsRefused reports whether the topology of one of this node's own peers lacked the node at the last pull.
func (g *Gossip) IsRefused() bool {
	return slices.ContainsFunc(g.listOwnPeers(), func(nodeName string) bool {
		code, _ := g.failedNodes.Load(nodeName)
		return code == codes.Unauthenticated
	})
}

// ChooseFallbackPeers returns a random node of this operator, and a random control replica of each other one.
func (g *Gossip) ChooseFallbackPeers() []string {
	ownNodes := g.env.Topology().Nodes
	return append(g.chooseOtherOperators(), ownNodes[rand.IntN(len(ownNodes))].Name)
}

// refreshWhileIsolated asks one node of each operator, because this operator's control replicas may all have moved.
func (g *Gossip) refreshWhileIsolated(ctx context.Context) {
	for notify.Sleep(ctx, syncTimeout) == nil {
		if !g.IsIsolated() {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, syncTimeout)
		RefreshStore(callContext, g.env.Store, g.env.Certificate, g.ChooseFallbackPeers())
		cancel()
	}
}
