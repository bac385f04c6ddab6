package entry_test

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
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

func TestRollbackWithoutALaterCommitAdmitsNoSuspendedMember(t *testing.T) {
	t.Parallel()
	moderation := new(fakeModeration)
	cluster := nodetest.Start(t, nodetest.Options{ReplicatedOperators: []directory.Operator{directory.Entry}, BuildRoles: func(env *role.Environment) ([]role.Role, error) {
		if env.Operator != directory.Moderation || moderation.list.Load() == nil {
			return server.BuildRoles(env)
		}
		hushrpc.RegisterModerationMembersServer(env.Server.AllowCallers(directory.Entry), moderation)
		return nil, nil
	}})
	member, dataRoot, oldDisks := newMember(t, cluster, 1), filepath.Dir(cluster.GetDataDirectory(firstShard[0])), t.TempDir()
	key, identityKey := member.getPublicKey(), cluster.IdentityKeys[directory.Moderation]
	cluster.WaitReady()
	member.connectNode(firstShard[0]).deliverWrite()
	runOnNodes(cluster.ListNodes(directory.Entry+1), cluster.StopNode) // No later round commits.
	copyDisks(t, cluster, firstShard, dataRoot, oldDisks)
	link := member.connectNode(firstShard[0])
	runOnNodes(cluster.ListNodes(directory.Moderation), cluster.StopNode)
	moderation.list.Store(cluster.Network.Sign(identityKey, &hushpb.SuspensionList{Version: math.MaxInt64, Standings: []*hushpb.MemberStanding{{MemberKey: key[:], Suspended: true}}}))
	runOnNodes(cluster.ListNodes(directory.Moderation), cluster.StartNode)
	link.expectRefusal(0, hushpb.Refusal_REASON_SUSPENDED)

	runOnNodes(cluster.ListNodes(directory.Moderation), cluster.StopNode)
	copyDisks(t, cluster, firstShard, oldDisks, dataRoot)
	var checkErr error
	if _, answer := member.sendHello(firstShard[0]); answer.Welcome != nil {
		checkErr = errors.New("the shard welcomed a suspended member")
	}
	testutil.ExpectFailure(t, "a rolled-back entry uses its old suspension list if no later round has committed", checkErr)
}
