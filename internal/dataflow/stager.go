package dataflow

import (
	"slices"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// recordStager records that a mailbox node fetches the operations of plan from this exit node.
func (e *Engine) recordStager(plan *hushpb.RoundPlan, nodeName string) {
	digest := HashPlan(plan)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if round := e.rounds[digest]; round != nil && !slices.Contains(round.stagerNames, nodeName) {
		round.stagerNames = append(round.stagerNames, nodeName)
	}
}

// preferStager rotates a shard's replicas to begin at the last one recorded for plan, if any. That is normally the
// shard's leader, which still holds the operations and is the first to apply the decision.
func (e *Engine) preferStager(plan *hushpb.RoundPlan, replicas []string) []string {
	digest := HashPlan(plan)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if round := e.rounds[digest]; round != nil {
		for _, nodeName := range slices.Backward(round.stagerNames) {
			if slices.Contains(replicas, nodeName) {
				return transport.PreferNode(replicas, nodeName)
			}
		}
	}
	return replicas
}
