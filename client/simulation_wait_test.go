package client

import "context"

// waitContext runs a round whenever a Wait method of the client is about to block. The simulation has no locks,
// so a test must not call the client from another goroutine.
type waitContext struct {
	context.Context
	simulation *simulation
	lastRound  uint64
}

// newWaitContext returns a context that fails the test if a call still waits after maxRoundCount rounds.
func (s *simulation) newWaitContext(maxRoundCount uint64) context.Context {
	return waitContext{context.Background(), s, s.round + maxRoundCount}
}

func (c waitContext) Done() <-chan struct{} {
	if c.simulation.round >= c.lastRound {
		c.simulation.t.Fatalf("the call still waits after round %d", c.lastRound)
	}
	c.simulation.runRound()
	return nil
}
