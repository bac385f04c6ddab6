package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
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

// unreplicated is the network of a test that stops no node.
var unreplicated = nodetest.Options{IsUnreplicated: true}

// startNetwork runs the real servers.
func startNetwork(t testing.TB, options nodetest.Options) (cluster *nodetest.Cluster, moderator *modclient.Client, inviteCode string) {
	options.BuildRoles = server.BuildRoles
	cluster = nodetest.Start(t, options)
	cluster.WaitReady()
	moderator = testutil.RequireValue(
		modclient.New(modclient.NewCredential(cluster.Store, modclient.DeriveAdminToken(cluster.IdentityKeys[directory.Moderation]))))
	t.Cleanup(func() { moderator.Close() })
	return cluster, moderator,
		testutil.RequireValue(moderator.CreateInvite(context.Background(), &hushpb.CreateInviteRequest{UseLimit: 2000})).Code
}

// exampleTester has the methods of testing.TB that nodetest calls. An example has no testing.T.
type exampleTester struct {
	testing.TB
	cleanups []func()
}

func (*exampleTester) Helper()                {}
func (*exampleTester) Output() io.Writer      { return io.Discard }
func (*exampleTester) Fatal(arguments ...any) { panic(fmt.Sprint(arguments...)) }
func (*exampleTester) Fatalf(format string, arguments ...any) {
	panic(fmt.Sprintf(format, arguments...))
}
func (t *exampleTester) Cleanup(cleanup func()) { t.cleanups = append(t.cleanups, cleanup) }

func (t *exampleTester) TempDir() string {
	path := testutil.RequireValue(os.MkdirTemp("", "hush-example"))
	t.Cleanup(func() { testutil.PanicOnError(os.RemoveAll(path)) })
	return path
}

func startExampleNetwork() (inviteCode string, stopNetwork func()) {
	t := new(exampleTester)
	_, _, inviteCode = startNetwork(t, unreplicated)
	return inviteCode, func() {
		for _, cleanup := range slices.Backward(t.cleanups) {
			cleanup()
		}
	}
}

// TestOneShotCommands opens each profile for one step at a time, as a command line does.
func TestOneShotCommands(t *testing.T) {
	t.Parallel()
	cluster, moderator, inviteCode := startNetwork(t, unreplicated)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	alice, bob := client.Options{Directory: t.TempDir(), Passphrase: "a"}, client.Options{Directory: t.TempDir(), Passphrase: "b"}
	if _, err := client.Join(ctx, alice, "not a code", "Name"); err == nil {
		t.Fatal("Join accepted an invalid code")
	}
	for _, options := range []client.Options{alice, bob} {
		if _, err := client.Open(options); !errors.Is(err, client.ErrNoProfile) {
			t.Fatalf("Open before joining returned %v", err)
		}
		testutil.PanicOnError(testutil.RequireValue(client.Join(ctx, options, inviteCode, "Name")).Close())
	}
	if _, err := client.Join(ctx, alice, inviteCode, "Name"); !errors.Is(err, client.ErrExists) {
		t.Fatalf("a second Join returned %v", err)
	}
	runCommand := func(options client.Options, command func(*client.Client)) {
		c := testutil.RequireValue(client.Open(options))
		go func() { _ = c.Run(ctx) }()
		command(c)
		testutil.PanicOnError(c.Close())
	}

	var link client.Link
	var sent client.Message
	runCommand(alice, func(c *client.Client) { link = testutil.RequireValue(c.CreateLink(client.LinkOptions{})) })
	runCommand(bob, func(c *client.Client) {
		sent = testutil.RequireValue(c.Send(testutil.RequireValue(c.AddContact(link.Code, "alice", "")).ID,
			strings.Repeat("\xfe\r\n ", client.MaxTextSize/4)))
		sent = testutil.RequireValue(c.WaitMessage(ctx, sent.ID))
		testutil.PanicOnError(c.Flush(ctx))
	})
	cluster.SetClockOffset(25 * time.Hour)
	runCommand(alice, func(c *client.Client) {
		testutil.PanicOnError(c.Sync(ctx))
		testutil.RequireValue(c.AcceptRequest(testutil.RequireValue(c.ListRequests())[0].ID, "bob"))
	})
	runCommand(alice, func(c *client.Client) {
		testutil.PanicOnError(c.Sync(ctx))
		if received := testutil.RequireValue(c.GetMessage(sent.ID)); received.Text != sent.Text || received.Round != sent.Round {
			t.Fatalf("received %d bytes in round %d, expected %d in round %d", len(received.Text), received.Round, len(sent.Text), sent.Round)
		}
		if report := testutil.RequireValue(c.WaitVerdict(ctx,
			testutil.RequireValue(c.SubmitReport(sent.ID, "")).ID)); report.State != client.ReportVerified {
			t.Fatalf("the report is %s", report.State)
		}
		if report := testutil.RequireValue(c.WaitVerdict(ctx,
			testutil.RequireValue(c.SubmitEncodedReport([]byte("forged"), "")).ID)); report.State != client.ReportRejected {
			t.Fatalf("the forged report is %s", report.State)
		}
		reported := testutil.RequireValue(moderator.ListCases(ctx, &hushpb.ListCasesRequest{})).Cases[0]
		testutil.RequireValue(moderator.TakeAction(ctx, &hushpb.TakeActionRequest{
			CaseIds: []string{reported.Id}, Action: hushpb.Action_ACTION_WARN,
		}))
		nodetest.WaitUntil(t, "the report is resolved", func() bool {
			testutil.PanicOnError(c.RefreshReports(ctx))
			return testutil.RequireValue(c.GetReport(sent.ID)).Resolution == "warned"
		})
	})
	runCommand(bob, func(c *client.Client) {
		nodetest.WaitUntil(t, "the sender is warned", func() bool {
			notices := testutil.RequireValue(c.ListNotices())
			return len(notices) == 1 && notices[0].Kind == client.NoticeWarning
		})
	})
}
