package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/node/daemon"
	"hushmarket.example/hush/internal/node/removal"
	"hushmarket.example/hush/internal/protocol/directory"
)

const (
	// removedSuffix marks a node that ApplyTopology has stopped, until its replicas are erased.
	removedSuffix     = ".removed"
	erasureRetryDelay = time.Second
)

// EraseRemovedNodes erases the replicas of the operator's nodes that ApplyTopology has removed, under the same
// confirmations as a running node needs. It retries until ctx ends, and a later call continues.
func (c *Cluster) EraseRemovedNodes(ctx context.Context, operator directory.Operator) error {
	err := c.eraseConfirmedNodes(ctx, operator)
	for err != nil && notify.Sleep(ctx, erasureRetryDelay) == nil {
		if nextErr := c.eraseConfirmedNodes(ctx, operator); nextErr == nil || ctx.Err() == nil {
			err = nextErr
		}
	}
	return err
}

func (c *Cluster) eraseConfirmedNodes(ctx context.Context, operator directory.Operator) error {
	lock, err := c.lockChange(ctx, operator)
	if err != nil {
		return err
	}
	defer lock.Close()
	names, err := c.listNodesWithRunFile(removedSuffix)
	for _, name := range names {
		if owner, _ := directory.ParseNodeOperator(name); owner != operator {
			continue
		}
		if cause := c.eraseNodeIfUnlisted(ctx, operator, name); cause != nil {
			err = errors.Join(err, fmt.Errorf("cannot erase %s yet: %w", c.GetDataDirectory(name), cause))
		} else {
			err = errors.Join(err, os.Remove(c.getRunPath(name+removedSuffix)))
		}
	}
	return err
}

func (c *Cluster) eraseNodeIfUnlisted(ctx context.Context, operator directory.Operator, nodeName string) error {
	if info, err := os.Stat(c.GetDataDirectory(nodeName)); errors.Is(err, fs.ErrNotExist) || err == nil && !info.IsDir() {
		return nil
	}
	store, err := c.Deployment.LoadStore()
	if err != nil || store.Topology(operator).FindNode(nodeName) != nil {
		return err
	}
	key, err := c.Deployment.LoadIdentityKey(c.Network, operator)
	if err != nil {
		return err
	}
	certificate, err := identitytls.IssueCertificate(key, nodeName)
	if err != nil {
		return err
	}
	return daemon.EraseStoppedNode(ctx, &removal.DepartedNode{Operator: operator, Store: store, Certificate: certificate, DataDirectory: c.GetDataDirectory(nodeName)})
}
