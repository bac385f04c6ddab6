package entry_test

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

// copyDisks stops the nodes, replaces their directories in destination with those in source, and starts them.
func copyDisks(t *testing.T, cluster *nodetest.Cluster, nodeNames []string, source, destination string) {
	t.Helper()
	runOnNodes(nodeNames, cluster.StopNode)
	for _, name := range nodeNames {
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(destination, name)))
		testutil.RequireNoError(t, os.CopyFS(filepath.Join(destination, name), os.DirFS(filepath.Join(source, name))))
	}
	runOnNodes(nodeNames, cluster.StartNode)
}

func TestEmptyShardAdmitsNoSuspendedMember(t *testing.T) {
	t.Parallel()
	moderation := new(fakeModeration)
	cluster := nodetest.Start(t, nodetest.Options{ShardCount: 2, BuildRoles: func(env *role.Environment) ([]role.Role, error) {
		if env.Operator == directory.Entry {
			return server.BuildRoles(env)
		}
		hushrpc.RegisterModerationMembersServer(env.Server.AllowCallers(directory.Entry), moderation)
		return nil, nil
	}})
	members := []*testMember{newMember(t, cluster, 1), newMember(t, cluster, 2)}
	expectSuspension := func(member *testMember, nodeName string) {
		t.Helper()
		if _, answer := member.sendHello(nodeName); answer.Refusal.GetReason() != hushpb.Refusal_REASON_SUSPENDED {
			t.Fatalf("%s answered %v, expected SUSPENDED", nodeName, answer)
		}
	}
	list := &hushpb.SuspensionList{Version: 1}
	for _, member := range members {
		key := member.getPublicKey()
		list.Standings = append(list.Standings, &hushpb.MemberStanding{MemberKey: key[:], Suspended: true})
	}

	// No shard has a list until moderation answers.
	signed := cluster.Network.Sign(cluster.IdentityKeys[directory.Moderation], list)
	defer time.AfterFunc(3*time.Second, func() { moderation.list.Store(signed) }).Stop()
	expectSuspension(members[0], firstShard[0])
	expectSuspension(members[1], secondShard[0])

	runOnNodes(cluster.ListNodes(directory.Moderation), cluster.StopNode)
	runOnNodes(secondShard, cluster.StopNode)
	for _, name := range secondShard {
		testutil.RequireNoError(t, os.RemoveAll(cluster.GetDataDirectory(name)))
		testutil.RequireNoError(t, role.ShardGroup(2).Bootstrap(cluster.Store.Topology(directory.Entry), name, cluster.GetDataDirectory(name), 2))
	}
	runOnNodes(secondShard, cluster.StartNode)
	expectSuspension(members[1], secondShard[0])
}

func TestRolledBackShardAdmitsNoSuspendedMember(t *testing.T) { testRolledBackEntry(t, 1) }

func TestRolledBackShardsDoNotConfirmEachOthersList(t *testing.T) { testRolledBackEntry(t, 2) }

func testRolledBackEntry(t *testing.T, shardCount int) {
	t.Parallel()
	moderation := new(fakeModeration)
	options := nodetest.Options{ShardCount: shardCount, ReplicatedOperators: []directory.Operator{directory.Entry}, BuildRoles: func(env *role.Environment) ([]role.Role, error) {
		if env.Operator != directory.Moderation || moderation.list.Load() == nil {
			return server.BuildRoles(env)
		}
		hushrpc.RegisterModerationMembersServer(env.Server.AllowCallers(directory.Entry), moderation)
		return nil, nil
	}}
	if shardCount > 1 {
		options.ReplicatedOperators, options.IsUnreplicated = nil, true
	}
	cluster := nodetest.Start(t, options)
	cluster.WaitReady()
	entryNodes, moderationNodes := cluster.ListNodes(directory.Entry), cluster.ListNodes(directory.Moderation)
	member, other, dataRoot, oldDisks := newMember(t, cluster, 1), newMember(t, cluster, 1), filepath.Dir(cluster.GetDataDirectory(firstShard[0])), t.TempDir()

	// A restart without a rollback needs no moderation.
	member.connectNode(firstShard[0]).deliverWrite()
	runOnNodes(moderationNodes, cluster.StopNode)
	copyDisks(t, cluster, entryNodes, dataRoot, oldDisks)
	link := member.connectNode(firstShard[0])
	link.deliverWrite()

	key := member.getPublicKey()
	list := &hushpb.SuspensionList{Version: math.MaxInt64, Standings: []*hushpb.MemberStanding{{MemberKey: key[:], Suspended: true}}}
	moderation.list.Store(cluster.Network.Sign(cluster.IdentityKeys[directory.Moderation], list))
	runOnNodes(moderationNodes, cluster.StartNode)
	link.expectRefusal(0, hushpb.Refusal_REASON_SUSPENDED)
	other.connectNode(firstShard[0]).deliverWrite()

	runOnNodes(moderationNodes, cluster.StopNode)
	copyDisks(t, cluster, entryNodes, oldDisks, dataRoot)
	nodetest.WaitUntil(t, "the entry's groups are ready", func() bool {
		return !slices.ContainsFunc(entryNodes, func(name string) bool {
			groups := cluster.GetNode(name).GetStatus().Groups
			return len(groups) == 0 || slices.ContainsFunc(groups, func(group replica.Status) bool { return !group.Ready })
		})
	})
	// outageDuration exceeds the timeouts of a dial, a stalled stream and a keepalive, after which a shard might stop waiting.
	const outageDuration, helloInterval = 20 * time.Second, 500 * time.Millisecond
	for range outageDuration / helloInterval {
		if _, answer := member.sendHelloOnce(firstShard[0]); answer.Welcome != nil {
			t.Fatal("the shard welcomed a suspended member while moderation was down")
		}
		time.Sleep(helloInterval)
	}
	runOnNodes(moderationNodes, cluster.StartNode)
	if _, answer := member.sendHello(firstShard[0]); answer.Refusal.GetReason() != hushpb.Refusal_REASON_SUSPENDED {
		t.Errorf("the shard answered a suspended member with the refusal %v, expected SUSPENDED", answer.Refusal)
	}
	other.connectNode(firstShard[0])
}

// After a rollback of moderation, a shard's list may be the only record of a suspension.
func TestNewerListOfAPeerErasesNoSuspension(t *testing.T) {
	t.Parallel()
	moderation := new(fakeModeration)
	cluster := nodetest.Start(t, nodetest.Options{ShardCount: 2, BuildRoles: func(env *role.Environment) ([]role.Role, error) {
		if env.Operator == directory.Entry {
			return server.BuildRoles(env)
		}
		hushrpc.RegisterModerationMembersServer(env.Server.AllowCallers(directory.Entry), moderation)
		return nil, nil
	}})
	members, identityKey := []*testMember{newMember(t, cluster, 1), newMember(t, cluster, 2)}, cluster.IdentityKeys[directory.Moderation]
	publishSuspension := func(version uint64, member *testMember, stoppedNodes []string, nodeName string) {
		key := member.getPublicKey()
		moderation.list.Store(cluster.Network.Sign(identityKey, &hushpb.SuspensionList{Version: version, Standings: []*hushpb.MemberStanding{{MemberKey: key[:], Suspended: true}}}))
		runOnNodes(stoppedNodes, cluster.StartNode)
		nodetest.WaitUntil(t, "the shard has the suspension", func() bool {
			_, answer := member.sendHello(nodeName)
			return answer.Refusal.GetReason() == hushpb.Refusal_REASON_SUSPENDED
		})
	}
	runOnNodes(firstShard, cluster.StopNode) // A shard that held the first list would refuse the second.
	publishSuspension(1, members[1], nil, secondShard[0])
	runOnNodes(secondShard, cluster.StopNode)
	publishSuspension(2, members[0], firstShard, firstShard[0])
	runOnNodes(cluster.ListNodes(directory.Moderation), cluster.StopNode)
	runOnNodes(secondShard, cluster.StartNode)
	for range 20 {
		if _, answer := members[1].sendHello(secondShard[0]); answer.Welcome != nil {
			t.Fatal("the shard welcomed a suspended member")
		}
		time.Sleep(100 * time.Millisecond)
	}
}
