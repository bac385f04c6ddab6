package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/gofrs/flock"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/node/daemon"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// getAppliedPath names a file that exists during ApplyTopology. It holds the signed topology that the nodes on this
// machine were last started and stopped for.
func (c *Cluster) getAppliedPath(operator directory.Operator) string {
	return c.getRunPath(directory.FormatOperator(operator) + ".applied")
}

// lockChange waits until no other call, in any process, changes the operator's topology. The caller closes the lock.
func (c *Cluster) lockChange(ctx context.Context, operator directory.Operator) (*flock.Flock, error) {
	if err := durable.MkdirAll(c.getRunPath("")); err != nil {
		return nil, err
	}
	lock := flock.New(c.getAppliedPath(operator) + ".lock")
	_, err := lock.TryLockContext(ctx, processPollInterval)
	return lock, err
}

// beginChange returns the operator's topology from before the change, even if an interrupted call has signed a later one.
func (c *Cluster) beginChange(operator directory.Operator) (*directory.Topology, error) {
	previous, err := c.loadAppliedTopology(operator)
	if errors.Is(err, fs.ErrNotExist) {
		current := c.Store.Topology(operator)
		return current, durable.WriteFile(c.getAppliedPath(operator), hushpb.Marshal(current.Signed))
	}
	return previous, err
}

func (c *Cluster) loadAppliedTopology(operator directory.Operator) (*directory.Topology, error) {
	data, err := os.ReadFile(c.getAppliedPath(operator))
	if err != nil {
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

// ListPendingChanges returns the operators whose ApplyTopology has not finished.
func (c *Cluster) ListPendingChanges() []directory.Operator {
	return slices.DeleteFunc(slices.Clone(directory.Operators), func(operator directory.Operator) bool {
		_, err := os.Stat(c.getAppliedPath(operator))
		return errors.Is(err, fs.ErrNotExist)
	})
}

// CompleteChanges finishes each interrupted ApplyTopology, as far as that had signed its edit. It signs nothing, and
// also works on a stopped cluster. Call it before Start, which would start a new shard's replicas without state.
func (c *Cluster) CompleteChanges(ctx context.Context) error {
	var failures []error
	for _, operator := range c.ListPendingChanges() {
		if err := c.completeChange(ctx, operator); err != nil {
			failures = append(failures, fmt.Errorf("complete the interrupted 'hush cluster apply %s': %w", directory.FormatOperator(operator), err))
		}
	}
	return errors.Join(failures...)
}

func (c *Cluster) completeChange(ctx context.Context, operator directory.Operator) error {
	lock, err := c.lockChange(ctx, operator)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := c.Reload(); err != nil {
		return err
	}
	previous, err := c.loadAppliedTopology(operator)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // The previous holder of the lock has finished.
	} else if err != nil {
		return err
	}
	// A control replica that is down reads the signed topology at its start.
	for _, node := range c.Store.Topology(operator).Nodes {
		if !slices.Contains(previous.Control, node.Name) {
			continue
		}
		status, err := c.GetNodeStatus(ctx, node.Name)
		if err == nil && status.Detail != nil {
			err = daemon.SyncTopologies(ctx, status.AdminAddress, c.Deployment, c.Store, false)
		}
		if err != nil {
			return err
		}
	}
	return c.updateNodes(previous)
}
