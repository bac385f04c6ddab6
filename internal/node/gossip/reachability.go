package gossip

import (
	"slices"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role"
)

// Unreachable names those who did not answer this node's last pull from them.
type Unreachable struct {
	// Peers are control replicas of this operator, and replicas of this node's groups.
	Peers []string `json:"unreachable_peers,omitempty"`
	// Operators have no control replica that answers. Only a control replica asks them.
	Operators []string `json:"unreachable_operators,omitempty"`
}

// ListUnreachable returns the results of the latest pulls.
func (g *Gossip) ListUnreachable() (unreachable Unreachable) {
	isReachable := func(nodeName string) bool {
		_, hasFailed := g.failedNodes.Load(nodeName)
		return !hasFailed
	}
	unreachable.Peers = slices.DeleteFunc(g.listOwnPeers(), isReachable)
	for _, operator := range directory.Operators {
		if operator != g.env.Operator && !slices.ContainsFunc(g.env.Store.Topology(operator).Control, isReachable) {
			unreachable.Operators = append(unreachable.Operators, directory.FormatOperator(operator))
		}
	}
	return unreachable
}

func (g *Gossip) listOwnPeers() []string {
	topology := g.env.Topology()
	peers := slices.Clone(topology.Control)
	for _, group := range role.ListGroups(topology, g.env.NodeName) {
		peers = append(peers, group.ListMembers(topology)...)
	}
	slices.Sort(peers)
	return slices.Compact(peers)
}
