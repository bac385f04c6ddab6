package transport_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

func TestHedgeDoesNotCopyARunningAttemptOnAnAvoidedNode(t *testing.T) {
	nodeNames, servers := []string{"hop1-1", "hop1-2"}, make(chan *transport.Server, 1)
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: func(env *role.Environment) ([]role.Role, error) {
		if env.NodeName == nodeNames[0] {
			servers <- env.Server
		}
		return nil, nil
	}})
	server := testutil.ReceiveValue(t, servers)
	pool := transport.NewPool(cluster.Store, testutil.RequireValue(identitytls.IssueCertificate(cluster.IdentityKeys[directory.Entry], nodeNames[0])))
	defer pool.Close()
	pool.NodeName = nodeNames[0] // A pool never suspects its own node, so load on the machine causes no copy.

	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	attempts := make(chan *transport.Attempt, len(nodeNames))
	workers.Go(func() {
		_, _ = transport.Hedge(ctx, pool, nodeNames, nil, func(ctx context.Context, attempt *transport.Attempt) (struct{}, error) {
			attempts <- attempt
			return <-ctx.Done(), nil
		})
	})
	firstAttempt := testutil.ReceiveValue(t, attempts)
	nodetest.WaitUntil(t, "a new call avoids hop1-1", func() bool {
		server.SetAvoided(true)
		return testutil.RequireValue(transport.Hedge(ctx, pool, nodeNames, nil, func(_ context.Context, attempt *transport.Attempt) (string, error) {
			return attempt.NodeName, nil
		})) == nodeNames[1]
	})
	select {
	case attempt := <-attempts:
		t.Fatalf("Hedge copied the running attempt to %s, expected no copy before MarkSlow", attempt.NodeName)
	case <-time.After(500 * time.Millisecond):
	}

	firstAttempt.MarkSlow()
	if attempt := testutil.ReceiveValue(t, attempts); attempt.NodeName != nodeNames[1] {
		t.Errorf("the copy after MarkSlow runs on %s, expected %s", attempt.NodeName, nodeNames[1])
	}
}
