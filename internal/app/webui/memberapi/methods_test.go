package memberapi

import (
	"bytes"
	"context"
	"reflect"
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

func TestSlowRefreshOfReportsIsNoNetworkError(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true})
	cluster.WaitReady()
	console := testutil.RequireValue(modclient.New(modclient.NewCredential(cluster.Store, modclient.DeriveAdminToken(cluster.IdentityKeys[directory.Moderation]))))
	defer console.Close()
	member := testutil.RequireValue(client.Join(t.Context(), client.Options{}, testutil.RequireValue(console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{})).Code, "Tenant"))
	defer member.Close()
	var backup bytes.Buffer
	testutil.RequireNoError(t, member.WriteBackup(&backup, "passphrase"))
	restored := testutil.RequireValue(client.Restore(client.Options{}, &backup, "passphrase"))
	defer restored.Close()
	restored.SetConversationsPaused(true) // Its search for reports never ends.
	go func() { _ = restored.Run(t.Context()) }()
	expired, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	var result any
	var err error
	testutil.PollUntil(time.Minute, 100*time.Millisecond, func() bool { // It fails until the client is online.
		result, err = refreshReports(call{Client: restored, ctx: expired})
		return err == nil
	})
	if expected := map[string]bool{"is_complete": false}; err != nil || !reflect.DeepEqual(result, expected) {
		t.Errorf("the result is %v and the error %v, expected %v and no error", result, err, expected)
	}
}
