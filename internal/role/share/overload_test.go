package share

import (
	"errors"
	"testing"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/live"
)

func TestOverloadedWorkerDropsTheRequestAtEveryHop(t *testing.T) {
	c := startChain(t)
	for _, nodeName := range c.ListNodes(live.LastShareHop) {
		service, _ := c.services.Load(nodeName)
		for service.(*Service).cores.TryAcquire(1) {
		}
	}
	if _, err := c.fetchShares(c.buildBatch(10, 8, 8)); !errors.Is(err, errOverloaded) {
		t.Errorf("the error is %v, expected %v", err, errOverloaded)
	}
}

func TestClientIsIsolatedUntilAWorkerReturns(t *testing.T) {
	c := startChain(t)
	if c.client.IsIsolated() {
		t.Fatal("a client whose requests succeed is isolated")
	}
	for _, nodeName := range c.ListNodes(live.FirstShareHop) {
		c.StopNode(nodeName)
	}
	nodetest.WaitUntil(t, "the client is isolated", func() bool {
		_, err := c.fetchShares(c.buildBatch(1, 8, 8))
		return err != nil && c.client.IsIsolated()
	})
	c.StartNode("hop2-1")
	nodetest.WaitUntil(t, "the isolation ends", func() bool { return !c.client.IsIsolated() })
}
