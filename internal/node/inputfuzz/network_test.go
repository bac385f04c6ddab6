package inputfuzz

import (
	"cmp"
	"context"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role"
)

const (
	// sequenceTimeout lets a sequence's last input cross the chain.
	sequenceTimeout = time.Second
	// maxSequenceCount bounds the sequences that wait for their answers.
	maxSequenceCount = 64
)

// network runs every role, on one node for each operator. The nodes share the test's process, so a crash of one fails the test.
type network struct {
	*nodetest.Cluster
	// pools maps an operator to the *transport.Pool of its node.
	pools     sync.Map
	sequences errgroup.Group
}

func startNetwork(t testing.TB) *network {
	n := new(network)
	n.sequences.SetLimit(maxSequenceCount)
	n.Cluster = nodetest.Start(t, nodetest.Options{IsUnreplicated: true, BuildRoles: func(env *role.Environment) ([]role.Role, error) {
		n.pools.Store(env.Operator, env.Pool)
		return server.BuildRoles(env)
	}})
	t.Cleanup(n.waitForSequences)
	n.waitForCommit(t)
	// The earlier rounds then have digests of each kind.
	const offset = 25 * time.Hour
	n.SetClockOffset(offset)
	nodetest.WaitUntil(t, "the entry has the new time", func() bool { return n.getCurrentRound() > n.Network.CountRounds(offset) })
	n.waitForCommit(t)
	return n
}

func (n *network) waitForCommit(t testing.TB) {
	t.Helper()
	nodetest.WaitUntil(t, "a member's write is stored", func() bool {
		return n.GetNodeStore("hop1-1").FindNewestDirectory(n.getCurrentRound()) != nil && n.storeRecord(t.Context())
	})
}

// startSequence calls send in the background, because most inputs take effect only in a later round.
func (n *network) startSequence(input []byte, send func(context.Context, *generator)) {
	g := &generator{network: n, input: append([]byte(nil), input...)}
	n.sequences.Go(func() error {
		ctx, cancel := context.WithTimeout(context.Background(), sequenceTimeout)
		defer cancel()
		send(ctx, g)
		return nil
	})
}

func (n *network) waitForSequences() { _ = n.sequences.Wait() }

func (n *network) getPool(operator directory.Operator) *transport.Pool {
	pool, _ := n.pools.Load(operator)
	return pool.(*transport.Pool)
}

func (n *network) getCurrentRound() uint64 { return n.Network.RoundAt(n.GetNode("hop1-1").Clock.Now()) }

func (n *network) getDirectory() *directory.Directory {
	store := n.GetNodeStore("hop1-1")
	return cmp.Or(store.FindNewestDirectory(n.getCurrentRound()), store.ListAllDirectories()[0])
}
