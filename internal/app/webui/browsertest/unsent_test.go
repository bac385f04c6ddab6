package browsertest

import (
	"bytes"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/memberapi"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestReloadReportsTheTextsThatWereNotSaved(t *testing.T) {
	chat := openGatedChat(t, "sendMessage")
	chat.api.gate.Lock()
	defer chat.api.gate.Unlock()
	for _, text := range []string{"first", "second"} {
		chat.fillField("Write a message", text)
		chat.clickControls("Send")
	}
	if evaluateScript[bool](chat.tab, "dispatchEvent(new Event('beforeunload', { cancelable: true }))") {
		t.Error("the page closes without a confirmation while 2 texts are unsaved")
	}
	evaluateScript[chromedp.Void](chat.tab, "Event.prototype.preventDefault = () => {}, undefined") // The member confirms.
	chat.runActions(chromedp.Reload())
	chat.waitForText(".banners", "your last 2 messages")
	chat.clickControls("Dismiss")
	chat.waitUntil("!hasText('.banners', 'your last')")
}

func TestReloadAsAJoinEndsKeepsTheRequestAndTheReminder(t *testing.T) {
	_, console := startNetwork(t)
	admin := joinMember(t, console, "Admin")
	link := testutil.RequireValue(admin.CreateLink(client.LinkOptions{GroupID: testutil.RequireValue(admin.CreateGroup("Tenants")).ID}))
	code := testutil.RequireValue(console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{})).Code
	api := memberapi.New(t.TempDir(), nil)
	// The page's next call never arrives.
	testutil.RequireValue(api.CallMethod(t.Context(), "join", strings.NewReader(`{"name": "Newcomer", "passphrase": "`+passphrase+
		`", "invite_code": "`+testutil.RequireValue(admin.BuildJoinLink(code, link.Code, ""))+`"}`)))
	runAPI(t, api)
	runMember(t, func() *client.Client { return admin })
	newcomer := openTab(t, webui.MemberPage, api)
	newcomer.waitForText(".banners", "Without a backup")
	waitForRequestCount(t, admin, 1)

	callCommand(newcomer, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: browser.SetDownloadBehaviorBehaviorDeny})
	newcomer.clickControls("Back up now")
	newcomer.fillNewPassphrase()
	newcomer.submitDialog("Save")
	newcomer.waitForText("dialog", "Check your downloads")
	newcomer.submitDialog("Cancel")
	newcomer.runActions(chromedp.Reload())
	newcomer.waitForText(".banners", "Without a backup")
}

func TestMoveKeepsTheScreenLock(t *testing.T) {
	chat := openStoredChat(t)
	chat.clickControls("Settings")
	chat.selectOption("Lock the screen after", "300")
	if !testutil.PollUntil(stepTimeout, pollInterval, func() bool { return chat.member.GetStatus().LockSeconds == 300 }) {
		t.Fatal("the profile lacks the lock's timeout")
	}
	chat.startMove()
	destination := openMemberTab(t, t.TempDir(), nil)
	destination.clickControls("Restore a backup")
	destination.restoreFile(chat.saveMovedFile())
	destination.clickControls("Settings")
	destination.waitUntil("findField('Lock the screen after')?.value === '300'")

	// The first tab follows a cancellation by another, and cannot erase the profile before it does.
	errorCode := evaluateScript[string](chat.tab, `import('/shared/rpc.js').then(async (rpc) => {
		await rpc.postRequest('restore', new Blob([JSON.stringify({ passphrase: '`+passphrase+`' }),
			await (await rpc.postRequest('readMovedBackup', '')).blob()]));
		return rpc.postJSON('eraseProfile', { phase: 'moved' }).then(() => '', (error) => error.code);
	})`)
	if errorCode != "not_allowed" {
		t.Errorf("the erasure from an outdated tab has the error code %q, expected not_allowed", errorCode)
	}
	chat.waitForText(".banners", "Your account is now on this device")
}

func TestRestoredGroupIsNoRequestUntilItsAnswerIsRead(t *testing.T) {
	_, console := startNetwork(t)
	admin, member := joinMember(t, console, "Admin"), joinMember(t, console, "Member")
	link := testutil.RequireValue(admin.CreateLink(client.LinkOptions{GroupID: testutil.RequireValue(admin.CreateGroup("Tenants")).ID}))
	testutil.RequireValue(member.JoinGroup(link.Code, "", ""))
	var backup bytes.Buffer
	testutil.PanicOnError(member.WriteBackup(&backup, passphrase))
	api := memberapi.New(t.TempDir(), testutil.RequireValue(client.Restore(client.Options{}, &backup, passphrase)))
	page := openTab(t, webui.MemberPage, api)
	page.waitUntil("hasText('body', 'Restoring group') && !hasText('body', 'Waiting to be accepted')")
	runAPI(t, api)
	page.waitUntil("hasText('body', 'Request to join') && hasText('body', 'Waiting to be accepted')")
}

func TestWebAppWarnsUntilAWithdrawalIsSent(t *testing.T) {
	cluster, console := startNetwork(t)
	admin := joinMember(t, console, "Admin")
	link := testutil.RequireValue(admin.CreateLink(client.LinkOptions{GroupID: testutil.RequireValue(admin.CreateGroup("Tenants")).ID}))
	runMember(t, func() *client.Client { return admin })
	p := newPhone(t)
	relay := p.relayEntry(cluster, forwardUnchanged)
	p.startBrowser()
	p.joinNetwork(testutil.RequireValue(console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{})).Code, "Tenant")
	groupID := runCall[string](p.tab, "(await call('sendRequest', { link: %q })).id", link.Code)
	waitForRequestCount(t, admin, 1)
	relay.isRefusing.Store(true)
	p.changeNetwork()
	p.waitForText(".banners", "You are offline")
	runCall[any](p.tab, "call('deleteConversation', { conversation_id: %q })", groupID)
	p.waitForText(".banners", "not sent yet. Keep Hush open.")
	relay.isRefusing.Store(false)
	p.changeNetwork()
	p.waitUntil("!hasText('.banners', 'not sent yet')")
	p.closeBrowser()
	waitForRequestCount(t, admin, 0)
}

func waitForRequestCount(t *testing.T, admin *client.Client, expected int) {
	t.Helper()
	if !testutil.PollUntil(stepTimeout, pollInterval, func() bool { return len(testutil.RequireValue(admin.ListRequests())) == expected }) {
		t.Fatalf("the admin's request count is not %d", expected)
	}
}
