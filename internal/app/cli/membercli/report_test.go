package membercli

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestReportsPrintsExactTextsAfterATimeoutOnAWorkingNetwork(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true})
	cluster.WaitReady()
	console := testutil.RequireValue(modclient.New(modclient.NewCredential(cluster.Store, modclient.DeriveAdminToken(cluster.IdentityKeys[directory.Moderation]))))
	defer console.Close()
	member := testutil.RequireValue(client.Join(t.Context(), client.Options{}, testutil.RequireValue(console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{})).Code, "Tenant"))
	defer member.Close()
	testutil.RequireValue(member.SubmitPreviewedReport("0123456789abcdef", client.CategorySpam, client.ReportPreview{Text: "\xff"}, []byte("evidence")))
	var backup bytes.Buffer
	testutil.RequireNoError(t, member.WriteBackup(&backup, "passphrase"))
	restored := testutil.RequireValue(client.Restore(client.Options{}, &backup, "passphrase"))
	defer restored.Close()
	restored.SetConversationsPaused(true) // Its search for reports never ends.
	go func() { _ = restored.Run(t.Context()) }()
	expired, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	command, output := newReportsCommand(), new(bytes.Buffer)
	command.SetContext(t.Context())
	command.SetOut(output)
	command.SetErr(output)
	testutil.RequireNoError(t, command.Flags().Set("json", "true"))
	var err error
	testutil.PollUntil(time.Minute, 100*time.Millisecond, func() bool { // It fails until the client is online.
		output.Reset()
		err = listReports(&invocation{Client: restored, ctx: expired, command: command})
		return err == nil
	})
	for _, expected := range []string{"Not up to date yet", `"text_base64": "/w=="`} {
		if err != nil || !strings.Contains(output.String(), expected) {
			t.Errorf("the error is %v and the output %q, expected no error and %q", err, output, expected)
		}
	}
}
