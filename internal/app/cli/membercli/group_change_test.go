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

// The read that precedes 'group join' usually finds the removal, as in groups.txtar. This is the case in which it times out.
func TestJoinAsksAgainAfterAnUnreadRemoval(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true})
	cluster.WaitReady()
	console := testutil.RequireValue(modclient.New(modclient.NewCredential(cluster.Store, modclient.DeriveAdminToken(cluster.IdentityKeys[directory.Moderation]))))
	defer console.Close()
	code := testutil.RequireValue(console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{UseLimit: 2})).Code
	admin := testutil.RequireValue(client.Join(t.Context(), client.Options{}, code, "Admin"))
	defer admin.Close()
	member := testutil.RequireValue(client.Join(t.Context(), client.Options{}, code, "Tenant"))
	defer member.Close()
	command := &cobra.Command{Use: "join"}
	command.SetContext(t.Context())
	command.Flags().Duration("timeout", 5*time.Minute, "")
	command.Flags().Bool("wait", true, "")
	runCommand := func(profile *client.Client, run func(*invocation) error) {
		t.Helper()
		testutil.RequireNoError(t, (&invocation{Client: profile, command: command}).runOneShot(func(i *invocation) error {
			if err := run(i); err != nil {
				return err
			}
			return i.sendQueued(i.Flush)
		}))
	}
	groupID, fingerprint := testutil.RequireValue(admin.CreateGroup("Building")).ID, member.GetProfile().Member
	link := testutil.RequireValue(admin.CreateLink(client.LinkOptions{GroupID: groupID})).Code
	requestMembership := func() (requestID string) {
		t.Helper()
		runCommand(member, func(i *invocation) error {
			group, err := i.joinGroup(link, "", "")
			if err == nil && group.State != client.ConversationPending {
				t.Errorf("joinGroup returned the state %s, expected %s", group.State, client.ConversationPending)
			}
			return err
		})
		runCommand(admin, (*invocation).syncBriefly)
		requests := testutil.RequireValue(admin.ListRequests())
		if len(requests) != 1 {
			t.Fatalf("the admin has %d requests, expected 1", len(requests))
		}
		return requests[0].ID
	}

	testutil.RequireValue(admin.AcceptRequest(requestMembership(), ""))
	runCommand(admin, (*invocation).syncBriefly)
	runCommand(member, func(i *invocation) error {
		i.connectClient()
		nodetest.WaitUntil(t, "the member has its welcome", func() bool {
			return testutil.RequireValue(member.FindConversation(groupID)).State == client.ConversationActive
		})
		return nil
	})
	// JoinGroup takes a member's request only after a gap in its broadcast index. Otherwise retryAfterSync finds the removal.
	time.Sleep(20 * cluster.Network.RoundInterval) // The entry replays 16 rounds.
	runCommand(member, (*invocation).syncBriefly)
	runCommand(admin, func(i *invocation) error { return i.RemoveGroupMember(groupID, fingerprint) })
	requestMembership()
}
