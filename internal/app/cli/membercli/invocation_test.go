package membercli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestOutputPathIsTheOneThatTheSystemResolves(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows resolves .. lexically")
	}
	root := t.TempDir()
	target, link := filepath.Join(root, "usb", "notes"), filepath.Join(root, "notes")
	testutil.RequireNoError(t, errors.Join(os.MkdirAll(target, 0o700), os.Symlink(target, link)))
	for path, workingDirectory := range map[string]string{"../first": link, "notes/../second": root, link + "/../third": root} {
		t.Chdir(workingDirectory)
		call := &invocation{caller: caller{WorkingDirectory: workingDirectory}}
		testutil.RequireNoError(t, cli.WriteOutputFile(call.resolvePath(path), nil, "", nil))
		if _, err := os.Stat(path); err != nil {
			t.Error(err)
		}
	}
}

func TestFailureAfterASendSaysThatTheMessageIsQueued(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true})
	cluster.WaitReady()
	console := testutil.RequireValue(modclient.New(modclient.NewCredential(cluster.Store, modclient.DeriveAdminToken(cluster.IdentityKeys[directory.Moderation]))))
	defer console.Close()
	code := testutil.RequireValue(console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{UseLimit: 2})).Code
	sender := testutil.RequireValue(client.Join(t.Context(), client.Options{}, code, "Tenant"))
	recipient := testutil.RequireValue(client.Join(t.Context(), client.Options{}, code, "Steward"))
	defer recipient.Close()
	message := testutil.RequireValue(sender.Send(testutil.RequireValue(harness.Introduce(sender, recipient)), "text"))
	testutil.RequireNoError(t, sender.Close()) // As on a full disk, every later transaction fails.
	for _, isWaiting := range []bool{true, false} {
		command := &cobra.Command{Use: "send"}
		command.Flags().Bool("wait", isWaiting, "")
		err := (&invocation{Client: sender, ctx: t.Context(), command: command}).deliverMessage(message, nil)
		if !strings.Contains(fmt.Sprint(err), message.ID+" is queued") {
			t.Errorf("with --wait=%t the error is %v, expected the ID of the queued message", isWaiting, err)
		}
	}
}
