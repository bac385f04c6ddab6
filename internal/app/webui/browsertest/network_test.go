package browsertest

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/memberapi"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

const passphrase = "test passphrase"

func startNetwork(t *testing.T) (*nodetest.Cluster, *modclient.Client) {
	return startNetworkWithRoles(t, server.BuildRoles)
}

func startNetworkWithRoles(t *testing.T, buildRoles func(*role.Environment) ([]role.Role, error)) (*nodetest.Cluster, *modclient.Client) {
	findBrowser(t)
	t.Parallel()
	return startCluster(t, buildRoles)
}

func startCluster(t testing.TB, buildRoles func(*role.Environment) ([]role.Role, error)) (*nodetest.Cluster, *modclient.Client) {
	return startClusterWithOptions(t, nodetest.Options{BuildRoles: buildRoles})
}

// startDefaultCluster has the rounds and schedules of a real network.
func startDefaultCluster(t testing.TB) (*nodetest.Cluster, *modclient.Client) {
	return startClusterWithOptions(t, nodetest.Options{BuildRoles: server.BuildRoles, Parameters: directory.NewDefaultParameters()})
}

func startClusterWithOptions(t testing.TB, options nodetest.Options) (*nodetest.Cluster, *modclient.Client) {
	options.IsUnreplicated = true
	cluster := nodetest.Start(t, options)
	cluster.WaitReady()
	console := testutil.RequireValue(modclient.New(modclient.NewCredential(cluster.Store, modclient.DeriveAdminToken(cluster.IdentityKeys[directory.Moderation]))))
	t.Cleanup(func() { console.Close() })
	return cluster, console
}

// joinMember returns an in-memory member that is not yet online.
func joinMember(t testing.TB, console *modclient.Client, name string) *client.Client {
	code := testutil.RequireValue(console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{})).Code
	return testutil.RequireValue(client.Join(t.Context(), client.Options{}, code, name))
}

// runMember keeps the result of getMember, unless it is nil, online until the test ends.
func runMember(t testing.TB, getMember func() *client.Client) {
	var running sync.WaitGroup
	var member *client.Client
	running.Go(func() {
		if member = getMember(); member != nil {
			_ = member.Run(t.Context())
		}
	})
	t.Cleanup(func() {
		if running.Wait(); member != nil {
			testutil.PanicOnError(member.Close())
		}
	})
}

// openMemberTab does what hush ui does. member may be nil.
func openMemberTab(t *testing.T, home string, member *client.Client) *tab {
	api := memberapi.New(home, member)
	runAPI(t, api)
	return openTab(t, webui.MemberPage, api)
}

// runAPI keeps each profile that api opens online until the test ends.
func runAPI(t *testing.T, api *memberapi.API) {
	var running sync.WaitGroup
	running.Go(func() {
		testutil.PanicOnError(api.RunMember(t.Context(), func(ctx context.Context, member *client.Client) error {
			_ = member.Run(ctx)
			return nil
		}))
	})
	t.Cleanup(running.Wait)
}

func (b *tab) fillNewPassphrase() {
	b.t.Helper()
	b.fillField("Choose a passphrase", passphrase)
	b.fillField("Type it again", passphrase)
}

func (b *tab) joinNetwork(inviteCode, name string) {
	b.t.Helper()
	b.fillField("Invite code", inviteCode)
	b.fillField("Your name", name)
	b.fillNewPassphrase()
	b.clickControls("Join")
	if evaluateScript[bool](b, "Boolean(document.querySelector('meta[name=hush-worker]'))") { // The web app then offers a backup.
		b.waitUntil("clickControl('Later') || document.querySelector('.form-error')?.textContent")
	}
}

func (b *tab) fillRequest(link, note string) {
	b.t.Helper()
	b.clickControls("New chat", "Paste a link")
	b.fillField("Contact or group link", link)
	b.fillField("Note", note)
}

func (b *tab) openChat(name string) {
	b.t.Helper()
	b.clickControls(name)
	b.waitForText("main h1", name)
}

func (b *tab) openDetails() {
	b.t.Helper()
	b.clickControls("Chat details")
	b.waitForText("dialog h2", "Chat details")
}

func (b *tab) sendMessage(text string) {
	b.t.Helper()
	b.fillField("Write a message", text)
	b.runActions(chromedp.KeyEvent(kb.Enter))
}

func (b *tab) addContact(contact *client.Client) (conversationID string) {
	b.fillRequest(testutil.RequireValue(contact.CreateLink(client.LinkOptions{})).Code, "From 4B")
	b.submitDialog("Send request")
	return b.acceptRequest(contact).ID
}

// acceptRequest waits for the page's request to recipient.
func (b *tab) acceptRequest(recipient *client.Client) client.Conversation {
	var requests []client.Request
	if !testutil.PollUntil(stepTimeout, pollInterval, func() bool { requests, _ = recipient.ListRequests(); return len(requests) > 0 }) {
		b.t.Fatal("the page's request did not arrive")
	}
	return testutil.RequireValue(recipient.AcceptRequest(requests[0].ID, ""))
}

// runCall returns the result of a JavaScript expression in which call(method, parameters) reaches the client.
func runCall[T any](b *tab, format string, arguments ...any) T {
	b.t.Helper()
	return evaluateScript[T](b, "import('/shared/rpc.js').then(async ({postJSON: call}) => "+fmt.Sprintf(format, arguments...)+")")
}

// openContactChat does not search the rows' whole text, because the group's row can name the contact too.
func (b *tab) openContactChat(name string) {
	b.t.Helper()
	b.waitUntil("listDisplayed('.list-row strong').find((title) => title.textContent.includes(%q))", name)
	evaluateScript[chromedp.Void](b, "result.click()")
	b.waitForText("main h1", name)
}
