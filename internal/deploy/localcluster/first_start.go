package localcluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/role"
)

// From BeginFirstStart to EndFirstStart, each node has a file with firstStartSuffix, which holds its phase.
const (
	firstStartSuffix   = ".first-start"
	phaseBootstrapping = "bootstrapping"
	// In phaseStarting the node has its initial state, and may run.
	phaseStarting = "starting"
)

// BeginFirstStart is a Bootstrap that can be repeated until EndFirstStart, also while the nodes run.
func (c *Cluster) BeginFirstStart(nodeNames []string) error {
	if err := durable.MkdirAll(c.getRunPath("")); err != nil {
		return err
	}
	return runForEach(nodeNames, func(name string) error {
		path := c.getRunPath(name + firstStartSuffix)
		_, dataErr := os.Stat(c.GetDataDirectory(name))
		switch phase, err := os.ReadFile(path); {
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return err
		case string(phase) == phaseStarting && dataErr == nil:
			return nil
		case err != nil && c.hasReplicaDirectory(name):
			return c.Bootstrap(name) // It refuses stored state.
		}
		if err := durable.WriteFile(path, []byte(phaseBootstrapping)); err != nil {
			return err
		}
		if err := c.Bootstrap(name); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		return durable.WriteFile(path, []byte(phaseStarting))
	})
}

// EndFirstStart makes BeginFirstStart refuse the named nodes' stored state.
func (c *Cluster) EndFirstStart(nodeNames []string) error {
	return runForEach(nodeNames, func(name string) error { return os.RemoveAll(c.getRunPath(name + firstStartSuffix)) })
}

func (c *Cluster) hasReplicaDirectory(nodeName string) bool {
	topology, err := c.findLocalTopology(nodeName)
	return err == nil && slices.ContainsFunc(role.ListGroups(topology, nodeName), func(group role.Group) bool {
		_, err := os.Stat(filepath.Join(c.GetDataDirectory(nodeName), group.Name))
		return err == nil
	})
}
