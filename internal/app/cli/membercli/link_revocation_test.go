package membercli

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestRevokeFailsIfTheGroupRefusesTheRevocation(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true})
	cluster.WaitReady()
	console := testutil.RequireValue(modclient.New(modclient.NewCredential(cluster.Store, modclient.DeriveAdminToken(cluster.IdentityKeys[directory.Moderation]))))
	defer console.Close()
	code := testutil.RequireValue(console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{UseLimit: 2})).Code
	founder := testutil.RequireValue(client.Join(t.Context(), client.Options{}, code, "Founder"))
	defer founder.Close()
	go func() { _ = founder.Run(t.Context()) }()
	steward := testutil.RequireValue(client.Join(t.Context(), client.Options{}, code, "Steward"))
	defer steward.Close()
	command, output := &cobra.Command{Use: "revoke"}, new(bytes.Buffer)
	command.SetContext(t.Context())
	command.SetOut(output)
	command.Flags().Duration("timeout", 5*time.Minute, "")
	command.Flags().Bool("wait", true, "")
	cli.AddJSONFlag(command)

	groupID, fingerprint := testutil.RequireValue(founder.CreateGroup("Building")).ID, steward.GetProfile().Member
	link := testutil.RequireValue(founder.CreateLink(client.LinkOptions{GroupID: groupID, IsShared: true, AdmissionLimit: 5}))
	hasLink := func(member *client.Client) bool {
		return slices.ContainsFunc(testutil.RequireValue(member.ListLinks()), func(listed client.Link) bool { return listed.ID == link.ID })
	}
	testutil.RequireNoError(t, founder.Flush(t.Context()))
	testutil.RequireValue(steward.JoinGroup(link.Code, "", ""))
	testutil.RequireNoError(t, (&invocation{Client: steward, command: command}).runOneShot(func(i *invocation) error {
		i.connectClient()
		nodetest.WaitUntil(t, "the steward has its welcome", func() bool {
			return testutil.RequireValue(steward.FindConversation(groupID)).State == client.ConversationActive
		})
		testutil.RequireNoError(t, founder.SetGroupAdmin(groupID, fingerprint, true))
		nodetest.WaitUntil(t, "the steward has the shared link", func() bool { return hasLink(steward) })
		return steward.Flush(i.ctx)
	}))
	testutil.RequireNoError(t, founder.SetGroupAdmin(groupID, fingerprint, false))
	testutil.RequireNoError(t, founder.Flush(t.Context()))

	err := (&invocation{Client: steward, command: command, arguments: []string{link.ID}}).runOneShot(revokeLink)
	testutil.RequireNoError(t, founder.Sync(t.Context()))
	if err == nil && hasLink(founder) {
		t.Errorf("revokeLink printed %q and returned nil, and the link is still open", output)
	}
}
