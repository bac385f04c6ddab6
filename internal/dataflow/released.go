package dataflow

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// maxReleasedCount exceeds the number of decided rounds for which the mailbox tier still starts a task.
const maxReleasedCount = 256

// releasedRounds holds the plan digests of the last rounds whose reply pass has ended on this node.
type releasedRounds [][32]byte

func (r *releasedRounds) addDigest(digest [32]byte) {
	*r = append((*r)[max(len(*r)+1-maxReleasedCount, 0):], digest)
}

// checkRetained refuses the next operator a round that this node has released: its replies have passed, so no copy of
// a task needs it. A front that has just started, or a node that was paused, may still cause such a request. Every
// earlier hop would mix the round again, and a few such rounds at once overload the chain.
//
// A node without this record asks the previous hop, and passes on its refusal. If no hop has one, the entry shard refuses.
func (e *Engine) checkRetained(plan *hushpb.RoundPlan) error {
	digest := HashPlan(plan)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.rounds[digest] == nil && slices.Contains(e.released, digest) {
		return status.Errorf(codes.Aborted, "node %s has released round %d", e.nodeName, plan.Round)
	}
	return nil
}
