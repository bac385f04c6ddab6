package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"

	"hushmarket.example/hush/internal/base/durable"
)

// restartSuffix marks a node between its stop and its start by RestartNodes. The file holds the old process ID.
const restartSuffix = ".restarting"

// RestartNodes restarts the named nodes one at a time, each only while every node is ready and rounds commit.
// It first starts a node that an interrupted call has stopped.
func (c *Cluster) RestartNodes(ctx context.Context, nodeNames []string, onRestart func(nodeName string)) error {
	if err := runForEach(c.ListNodes(), c.completeRestart); err != nil {
		return err
	}
	for _, name := range nodeNames {
		if err := c.WaitReady(ctx); err != nil {
			return err
		}
		onRestart(name)
		if err := c.restartNode(name); err != nil {
			return err
		}
	}
	return c.WaitReady(ctx)
}

func (c *Cluster) restartNode(nodeName string) error {
	pid, err := c.FindProcess(nodeName)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(c.getRunPath(nodeName+restartSuffix), fmt.Append(nil, pid)); err != nil {
		return err
	}
	return errors.Join(c.StopNode(nodeName), c.endRestart(nodeName))
}

// completeRestart does nothing unless the node's restart was interrupted.
func (c *Cluster) completeRestart(nodeName string) error {
	content, err := os.ReadFile(c.getRunPath(nodeName + restartSuffix))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if pid, _ := strconv.Atoi(string(content)); pid != 0 {
		_ = c.waitForExit(nodeName, pid) // It times out if the interruption preceded the signal.
	}
	return c.endRestart(nodeName)
}

func (c *Cluster) endRestart(nodeName string) error {
	if err := c.StartNode(nodeName); err != nil {
		return err
	}
	return os.RemoveAll(c.getRunPath(nodeName + restartSuffix))
}
