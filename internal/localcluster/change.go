package localcluster

import (
	"hushmarket.example/hush/internal/node/daemon"
)

// Bootstrap writes the initial state of every node on this machine. It is for a network's first
// start only: a node that loses its disk later must start empty, and copy the state of its peers.
func (c *Cluster) Bootstrap() error {
	return c.bootstrapNodes(c.ListNodes(), daemon.BootstrapOptions{Incarnation: daemon.FirstIncarnation})
}

func (c *Cluster) bootstrapNodes(nodeNames []string, options daemon.BootstrapOptions) error {
	return runForEach(nodeNames, func(name string) error {
		topology, err := c.findLocalTopology(name)
		if err != nil {
			return err
		}
		return daemon.Bootstrap(topology, name, c.GetDataDirectory(name), options)
	})
}
