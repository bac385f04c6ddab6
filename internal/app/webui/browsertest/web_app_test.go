package browsertest

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/storage"
	"github.com/chromedp/cdproto/systeminfo"
	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/joinlink"
	"hushmarket.example/hush/internal/testutil"
)

const (
	webAppWidth, webAppHeight = 390, 844
	webAppGroupName           = "Building 4"
)

var killCount = flag.Int("kills", 3, "kill the web app this many `times` during writes")

// phone is a browser profile that outlives its browser, and the site that it opens.
type phone struct {
	*tab
	t                         testing.TB
	site                      *webSite
	siteURL, browserDirectory string
	browserOptions            []chromedp.ExecAllocatorOption
}

func newPhone(t testing.TB) *phone {
	site := startWebSite(t)
	return &phone{t: t, site: site, siteURL: site.URL + "/", browserDirectory: filepath.Join(t.TempDir(), "browser")}
}

func (p *phone) startBrowser() {
	options := append(p.browserOptions, chromedp.UserDataDir(p.browserDirectory))
	p.tab = startBrowser(p.t, p.siteURL, func(context.Context) error { return nil }, options...)
	p.runActions(chromedp.EmulateViewport(webAppWidth, webAppHeight, chromedp.EmulateMobile, chromedp.EmulateTouch))
	p.runActions(chromedp.Navigate(p.siteURL))
	p.waitUntil("document.querySelector('main.setup')")
}

// quitBrowser lets the browser save its state, as closeBrowser does not.
func (p *phone) quitBrowser() {
	testutil.RequireNoError(p.t, chromedp.Cancel(p.ctx))
	p.closeBrowser()
}

// joinWithContact joins a network whose other member, Steward, is then a contact with an open chat.
func (p *phone) joinWithContact(console *modclient.Client) (contact *client.Client, conversationID string) {
	contact = joinMember(p.t, console, "Steward")
	runMember(p.t, func() *client.Client { return contact })
	p.joinNetwork(testutil.RequireValue(console.CreateInvite(p.t.Context(), &hushpb.CreateInviteRequest{})).Code, "Tenant")
	return contact, p.addContact(contact)
}

// joinByLink opens a join link of a group whose admin is Steward, and ends in that group's chat.
func (p *phone) joinByLink(console *modclient.Client) (admin *client.Client) {
	admin = joinMember(p.t, console, "Steward")
	runMember(p.t, func() *client.Client { return admin })
	groupID := testutil.RequireValue(admin.CreateGroup(webAppGroupName)).ID
	inviteCode := testutil.RequireValue(console.CreateInvite(p.t.Context(), &hushpb.CreateInviteRequest{})).Code
	link := testutil.RequireValue(joinlink.New(inviteCode, testutil.RequireValue(admin.CreateLink(client.LinkOptions{GroupID: groupID})).Code))
	evaluateScript[chromedp.Void](p.tab, fmt.Sprintf("void (location.href = %q)", testutil.RequireValue(link.Encode(p.siteURL))))
	p.waitForText("h1", "You are invited")
	p.fillField("Your name", "Tenant")
	p.fillNewPassphrase()
	p.clickControls("Join", "Later")
	p.acceptRequest(admin)
	p.waitUntil("hasText('main h1', %q) && findField('Write a message')", webAppGroupName)
	return admin
}

// checkPostsAndReport starts in the group's chat, and ends in the chat list.
func (p *phone) checkPostsAndReport(console *modclient.Client, admin *client.Client) {
	p.exchangeMessages(admin, testutil.RequireValue(admin.FindConversation(webAppGroupName)).ID, "in the group")
	p.holdElement(".bubble", "To the phone, in the group")
	p.clickControls("Report", "Threat")
	p.submitDialog("Send report")
	p.clickControls("Back", "Reports")
	p.waitForText(".badge", "Verified")
	cases := testutil.RequireValue(console.ListCases(p.t.Context(), &hushpb.ListCasesRequest{})).Cases
	if len(cases) != 1 || cases[0].Message.Sender != admin.GetProfile().Member {
		p.t.Errorf("the cases are %v, expected one against the admin", cases)
	}
	p.clickControls("Back")
}

func (p *phone) unlockProfile() {
	p.fillField("Passphrase", passphrase)
	p.clickControls("Unlock")
	p.waitUntil("findControl('New chat')")
}

func (p *phone) listRenderers() (processIDs []int) {
	for _, process := range testutil.RequireValue(chromedp.CallBrowser(p.ctx, systeminfo.GetProcessInfo, cdp.Empty{})).ProcessInfo {
		if process.Type == "renderer" {
			processIDs = append(processIDs, int(process.ID))
		}
	}
	return processIDs
}

func (p *phone) readDataUsage() string {
	return evaluateScript[string](p.tab, `import('/shared/rpc.js').then(({followStream}) =>
		new Promise((resolve) => followStream('watchEvents', ({events}) => resolve(events?.[0].status?.data_usage))))`)
}

// startWrites keeps raising the number in a draft, and window.savedNumber with each confirmation.
func (p *phone) startWrites(conversationID string) {
	runCall[bool](p.tab, `{
		let text = (await call('listDrafts', {}))[%[1]q]?.text ?? '';
		window.savedNumber = window.firstNumber = parseInt(text) || 0;
		(async () => {
			for (;;) {
				const next = String(savedNumber + 1).padEnd(9000, ' ' + Math.random());
				await call('saveDraft', {conversation_id: %[1]q, text: next, previous_text: text});
				[text, savedNumber] = [next, savedNumber + 1];
			}
		})();
		return true;
	}`, conversationID)
}

func (p *phone) checkSavedNumber(conversationID string, confirmed int) {
	p.t.Helper()
	if saved := runCall[int](p.tab, "parseInt((await call('listDrafts', {}))[%q].text)", conversationID); saved < confirmed {
		p.t.Errorf("the draft has number %d, expected at least the confirmed %d", saved, confirmed)
	}
}

func (p *phone) killDuringWrites(conversationID string) {
	processIDs := append(p.listRenderers(), chromedp.FromContext(p.ctx).Browser.Process().Pid)
	p.startWrites(conversationID)
	p.waitUntil("savedNumber > firstNumber + 3")
	time.Sleep(rand.N(50 * time.Millisecond))
	confirmed := evaluateScript[int](p.tab, "savedNumber")
	for _, processID := range processIDs {
		_ = testutil.RequireValue(os.FindProcess(processID)).Kill() // A spare renderer may have exited.
	}
	p.closeBrowser()
	p.startBrowser()
	p.unlockProfile()
	p.checkSavedNumber(conversationID, confirmed)
}

func (p *phone) checkSecondTab() {
	ctx, closeTab := chromedp.NewContext(p.ctx)
	defer closeTab()
	second := &tab{t: p.t, ctx: ctx}
	callCommand(second, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: locateScript})
	second.runActions(chromedp.Navigate(p.siteURL + "#hush-contact-abc"))
	second.waitForText(".banners", "Hush is open in another tab")
	p.waitUntil("findField('Contact or group link')?.value.includes('hush-contact-abc')")
	p.runScript("document.querySelector('dialog').close()")
}

// checkFullQuota queues texts until the space that the browser has reserved for the open files is used up.
func (p *phone) checkFullQuota(conversationID string) {
	runCall[string](p.tab, "call('sendMessage', {conversation_id: %q, text: 'x'.repeat(8000)})", conversationID)
	p.waitUntil("!dispatchEvent(new Event('beforeunload', {cancelable: true}))") // Closing the app would leave that text unsent.
	origin := evaluateScript[string](p.tab, "location.origin")
	callCommand(p.tab, storage.OverrideQuotaForOrigin, storage.OverrideQuotaForOriginParams{Origin: origin, QuotaSize: new(1.0)})
	confirmedIDs := runCall[[]string](p.tab, `{
		const ids = [];
		for (;;) {
			const id = await call('sendMessage', {conversation_id: %q, text: 'x'.repeat(4000)}).catch((error) => { window.writeError = error.code + ": " + error.message; });
			if (!id) return ids;
			ids.push(id);
		}
	}`, conversationID)
	if text := evaluateScript[string](p.tab, "writeError"); !strings.HasPrefix(text, "device_full") || len(confirmedIDs) == 0 {
		p.t.Fatalf("after %d texts, the error is %q, expected the code device_full", len(confirmedIDs), text)
	}
	p.waitForText(".banners", "This device has no room left for Hush")
	p.runActions(chromedp.Reload())
	p.fillField("Passphrase", passphrase)
	p.clickControls("Unlock")
	p.waitForText("body", "This device has no room left for Hush")

	callCommand(p.tab, storage.OverrideQuotaForOrigin, storage.OverrideQuotaForOriginParams{Origin: origin})
	p.runActions(chromedp.Reload())
	p.unlockProfile()
	encodedIDs := testutil.RequireValue(json.Marshal(confirmedIDs))
	if lostIDs := runCall[[]string](p.tab, "await call('findDeletedMessages', {message_ids: %s}) ?? []", encodedIDs); len(lostIDs) > 0 {
		p.t.Errorf("%d of %d confirmed texts are lost", len(lostIDs), len(confirmedIDs))
	}
}

// checkEviction deletes the site's storage while the app is open, and restores a backup.
func (p *phone) checkEviction() {
	p.clickControls("Back", "Settings", "Save a backup")
	p.fillNewPassphrase()
	p.submitDialog("Save")
	backupPath := p.waitForDownload("*.backup")
	p.submitDialog("I have the file")
	origin := evaluateScript[string](p.tab, "location.origin")
	callCommand(p.tab, storage.ClearDataForOrigin, storage.ClearDataForOriginParams{Origin: origin, StorageTypes: "all"})
	p.waitForText(".banners", "The browser has deleted")
	p.waitForReload(func() { p.clickControls("Reload") })
	p.clickControls("Restore a backup")
	p.fillField("Passphrase of the backup", passphrase)
	p.runActions(chromedp.SetUploadFiles(chromedp.CSS("[type=file]"), []string{backupPath}))
	p.clickControls("Restore")
	p.waitForText(".banners", "You restored a backup of")
	p.clickControls("Back")
	p.openContactChat("Steward")
	p.waitForText(".message.in", "While the browser was closed")
}

func (p *phone) exchangeMessages(contact *client.Client, conversationID, label string) {
	p.t.Helper()
	testutil.RequireValue(contact.Send(conversationID, "To the phone, "+label))
	p.waitForText(".message.in", "To the phone, "+label)
	p.fillField("Write a message", "From the phone, "+label)
	p.clickControls("Send")
	isReceived := testutil.PollUntil(stepTimeout, pollInterval, func() bool {
		messages := testutil.RequireValue(contact.ListMessages(conversationID, client.Page{}))
		return slices.ContainsFunc(messages, func(message client.Message) bool { return message.Text == "From the phone, "+label })
	})
	if !isReceived {
		p.t.Fatalf("the contact did not receive the text %q", label)
	}
}

// TestWebApp runs the built app, with its client as WebAssembly, against the entry's WebSockets.
func TestWebApp(t *testing.T) {
	p := newPhone(t)
	cluster, console := startNetwork(t)
	relay := p.relayEntry(cluster, forwardUnchanged)
	p.startBrowser()
	contact := p.joinByLink(console)
	p.checkPostsAndReport(console, contact)
	conversationID := p.addContact(contact)
	if usage := p.readDataUsage(); usage != string(client.DataLow) {
		t.Errorf("the data setting is %q, expected low", usage)
	}
	p.exchangeMessages(contact, conversationID, "first")
	p.sendCameraPhoto(contact, conversationID, 240, 180)
	p.checkSecondTab()
	p.exchangeMessages(contact, conversationID, "after a second tab")
	p.checkResumption(relay, func(label string) { p.exchangeMessages(contact, conversationID, label) })

	p.quitBrowser()
	testutil.RequireValue(contact.Send(conversationID, "While the browser was closed"))
	p.startBrowser()
	p.fillField("Passphrase", "another passphrase")
	p.clickControls("Unlock")
	p.waitForText(".form-error", "passphrase")
	p.unlockProfile()
	p.openContactChat("Steward")
	p.waitUntil("hasText('.message.out', 'From the phone, first') && hasText('.message.in', 'While the browser was closed')")
	p.clickControls("Back")

	// A change of the passphrase renames a file over another.
	runCall[any](p.tab, "call('changePassphrase', {passphrase: %[1]q, new_passphrase: %[1]q})", passphrase)
	for range *killCount {
		p.killDuringWrites(conversationID)
	}
	p.openContactChat("Steward")
	p.exchangeMessages(contact, conversationID, "after the kills")
	p.checkEviction()
	p.checkFullQuota(conversationID)
}
