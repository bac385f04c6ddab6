package nodetest

import (
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// ChangeTopology publishes the next version of operator's topology, which change edits.
func (c *Cluster) ChangeTopology(operator directory.Operator, change func(*hushpb.Topology)) {
	topology := proto.CloneOf(c.Store.Topology(operator).Topology)
	topology.Version++
	change(topology)
	c.PublishTopology(topology)
}
