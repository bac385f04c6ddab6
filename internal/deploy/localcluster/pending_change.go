package localcluster

import (
	"errors"
	"io/fs"
	"os"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// getAppliedPath names a file that exists during ApplyTopology. It holds the signed topology that the nodes on this
// machine were last started and stopped for.
func (c *Cluster) getAppliedPath(operator directory.Operator) string {
	return c.getRunPath(directory.FormatOperator(operator) + ".applied")
}

// beginChange returns the operator's topology from before the change, even if an interrupted call has signed a later one.
func (c *Cluster) beginChange(operator directory.Operator) (*directory.Topology, error) {
	data, err := os.ReadFile(c.getAppliedPath(operator))
	if errors.Is(err, fs.ErrNotExist) {
		current := c.Store.Topology(operator)
		if err := durable.MkdirAll(c.getRunPath("")); err != nil {
			return nil, err
		}
		return current, durable.WriteFile(c.getAppliedPath(operator), hushpb.Marshal(current.Signed))
	} else if err != nil {
		return nil, err
	}
	signed, err := hushpb.Unmarshal[hushpb.Signed](data)
	if err != nil {
		return nil, err
	}
	return c.Network.ParseTopology(signed)
}

func (c *Cluster) endChange(operator directory.Operator) error {
	return os.Remove(c.getAppliedPath(operator))
}
