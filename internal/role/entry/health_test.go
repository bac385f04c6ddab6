package entry_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

// slowReadDelay is below the failure detector's timeout and the election timeout.
const slowReadDelay = 150 * time.Millisecond

type delayedConn struct {
	net.Conn
	isSlow func() bool
}

func (c delayedConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if c.isSlow() {
		time.Sleep(slowReadDelay)
	}
	return size, err
}

func countCompletedTasks(t *testing.T, cluster *nodetest.Cluster, nodeName string) (taskCount uint64) {
	families, err := cluster.GetNode(nodeName).Gather()
	testutil.RequireNoError(t, err)
	for _, family := range families {
		if family.GetName() == "hush_task_duration_seconds" {
			for _, metric := range family.Metric {
				taskCount += metric.Histogram.GetSampleCount()
			}
		}
	}
	return taskCount
}

func TestSlowLeaderGivesUpLeadershipTasksAndMembers(t *testing.T) {
	if testutil.IsRaceEnabled() {
		t.Skip("the race detector makes every node slow")
	}
	var slowNode atomic.Pointer[hushpb.Node]
	cluster := nodetest.Start(t, nodetest.Options{
		BuildRoles: server.BuildRoles,
		Parameters: directory.NewDefaultParameters(),
		NewDialer: func(nodeName string) transport.Dialer {
			return func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
				return delayedConn{conn, func() bool { return slowNode.Load().GetName() == nodeName || slowNode.Load().GetAddress() == address }}, err
			}
		},
	})
	cluster.WaitReady()
	findLeader := func() string {
		for _, name := range firstShard {
			if slices.ContainsFunc(cluster.GetNode(name).GetStatus().Groups, func(group replica.Status) bool {
				return group.IsLeader && group.Name == role.ShardGroup(1).Name
			}) {
				return name
			}
		}
		return ""
	}
	var slowName, nextLeader string
	nodetest.WaitUntil(t, "the shard has a leader", func() bool { slowName = findLeader(); return slowName != "" })
	member := newMember(t, cluster, 1)
	link := member.connectNode(slowName)
	nodetest.WaitUntil(t, "the leader has run a task", func() bool { return countCompletedTasks(t, cluster, slowName) > 0 })

	slowNode.Store(cluster.Store.Topology(directory.Entry).FindNode(slowName))
	link.expectRefusal(0, hushpb.Refusal_REASON_UNAVAILABLE)
	nodetest.WaitUntil(t, "another replica leads the shard", func() bool {
		nextLeader = findLeader()
		return nextLeader != "" && nextLeader != slowName
	})
	link = member.connectNode(nextLeader)
	nodetest.WaitUntil(t, "two rounds finish without a task on the slow replica", func() bool {
		taskCount := countCompletedTasks(t, cluster, slowName)
		link.deliverWrite()
		link.deliverWrite()
		return countCompletedTasks(t, cluster, slowName) == taskCount
	})

	slowNode.Store(nil)
	member.connectNode(slowName).deliverWrite()
}
