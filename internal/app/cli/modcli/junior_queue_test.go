package modcli_test

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/cli/modcli"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestJuniorQueuePrintsTheOpenCase(t *testing.T) {
	cluster, ctx := nodetest.Start(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true}), t.Context()
	cluster.WaitReady()
	token := modclient.DeriveAdminToken(cluster.IdentityKeys[directory.Moderation])
	console := testutil.RequireValue(modclient.New(modclient.NewCredential(cluster.Store, token)))
	defer console.Close()
	joinMember := func(name string) *client.Client {
		code := testutil.RequireValue(console.CreateInvite(ctx, &hushpb.CreateInviteRequest{})).Code
		return testutil.RequireValue(client.Join(ctx, client.Options{}, code, name))
	}
	sender, reporter := joinMember("Sender"), joinMember("Reporter")
	conversationID := testutil.RequireValue(harness.Introduce(sender, reporter))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, member := range []*client.Client{sender, reporter} {
		running.Go(func() { _ = member.Run(ctx) }) // It returns the error of ctx.
	}
	for text, category := range map[string]client.Category{"Offer": client.CategorySpam, "Warning": client.CategoryThreat} {
		message := testutil.RequireValue(sender.Send(conversationID, text))
		testutil.PanicOnError(sender.Flush(ctx))
		testutil.PanicOnError(reporter.Sync(ctx))
		testutil.RequireValue(reporter.SubmitReport(message.ID, category))
		testutil.RequireValue(reporter.WaitVerdict(ctx, message.ID))
	}
	cases := testutil.RequireValue(console.ListCases(ctx, &hushpb.ListCasesRequest{})).Cases
	spam := cases[slices.IndexFunc(cases, func(c *hushpb.Case) bool { return string(c.Message.Text) == "Offer" })]
	escalation := &hushpb.TakeActionRequest{Action: hushpb.Action_ACTION_ESCALATE, CaseIds: []string{spam.Id}}
	testutil.RequireValue(console.TakeAction(ctx, escalation))

	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	t.Setenv("HUSH_MOD_CREDENTIAL", testutil.RequireValue(console.AddModerator(ctx, &hushpb.Moderator{Name: "junior"})).Credential)
	var output strings.Builder
	command := modcli.NewCommand()
	command.SetOut(&output)
	command.SetArgs([]string{"queue"})
	testutil.PanicOnError(command.ExecuteContext(ctx))
	if !strings.Contains(output.String(), "Warning") {
		t.Errorf("the queue is %q, expected the open threat", output.String())
	}
}
