package membercli

import (
	"testing"
	"time"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func joinTestNetwork(t *testing.T, options client.Options) *client.Client {
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true})
	cluster.WaitReady()
	console := testutil.RequireValue(modclient.New(modclient.NewCredential(cluster.Store, modclient.DeriveAdminToken(cluster.IdentityKeys[directory.Moderation]))))
	defer console.Close()
	code := testutil.RequireValue(console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{})).Code
	return testutil.RequireValue(client.Join(t.Context(), options, code, "Tenant"))
}

// The client never goes online and the context has no deadline, so only a part of --timeout, or oneShotSendTimeout, ends the read.
func TestReadBeforeASendIsLimitedByTheTimeout(t *testing.T) {
	member := joinTestNetwork(t, client.Options{})
	defer member.Close()
	command := &cobra.Command{Use: "send"}
	command.Flags().Duration("timeout", 100*time.Millisecond, "")
	for name, run := range map[string]func(*invocation) error{
		"nickname":     func(i *invocation) error { return i.waitForNicknames("steward") },
		"display name": withRecoveredName(func(*invocation) error { return nil }),
	} {
		start := time.Now()
		testutil.RequireNoError(t, run(&invocation{Client: member, ctx: t.Context(), command: command, goOnline: func() {}}))
		if elapsed := time.Since(start); elapsed >= oneShotSendTimeout {
			t.Errorf("the read for a %s took %v with a --timeout of %v", name, elapsed, getTimeout(command))
		}
	}
}
