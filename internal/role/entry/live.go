package entry

import (
	"context"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// checkLiveMember is checkMember for the front, which serves the members of every shard.
func (s *Shard) checkLiveMember(member [32]byte) *refusal {
	if !s.isServing.Load() {
		return errNotServing
	}
	return s.state.GetSuspensions().FindRefusal(member)
}

// publishDecision serves the front first, because its answers wait for the round key.
func (s *Shard) publishDecision(ctx context.Context, next decision, response *hushpb.WatchDecisionsResponse) {
	s.port.front.AddDecision(next.Decision, response.RoundKey)
	s.publishIndexes(ctx, next, response)
}
