package moderation_test

import (
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/app/cli/modcli"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestCredentialFollowsMovedReplicas(t *testing.T) {
	c := startCluster(t, nodetest.Options{BuildRoles: server.BuildRoles})
	c.WaitReady()
	text := testutil.RequireValue(c.admin.AddModerator(c.ctx, &hushpb.Moderator{Name: "reviewer"})).Credential
	homeDirectory := t.TempDir()
	for name, value := range map[string]string{"HOME": homeDirectory, "XDG_CACHE_HOME": homeDirectory, "HUSH_MOD_CREDENTIAL": text} {
		t.Setenv(name, value)
	}
	running := c.connectModerator(testutil.RequireValue(modclient.ParseCredential(text)))
	for _, name := range c.ListNodes(directory.Moderation) {
		c.ChangeTopology(directory.Moderation, func(topology *hushpb.Topology) {
			topology.Nodes[slices.IndexFunc(topology.Nodes, func(node *hushpb.Node) bool { return node.Name == name })].PublicAddress = ""
		})
		c.StopNode(name)
		c.StartNode(name)
		c.WaitReady()

		ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
		_, err := running.GetSummary(ctx, nil)
		if cancel(); err != nil {
			t.Fatalf("after the move of %s, a running client got %v", name, err)
		}
		command := modcli.NewCommand()
		command.SetOut(io.Discard)
		command.SetArgs([]string{"status"})
		if err := command.ExecuteContext(c.ctx); err != nil {
			t.Fatalf("after the move of %s, a new command got %v", name, err)
		}
	}
}
