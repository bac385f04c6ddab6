package browsertest

import (
	"bytes"
	"context"
	"fmt"
	"image"
	"image/draw"
	"image/png"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/memberapi"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// showJoinLink returns the page of a group's admin, whose top dialog shows a join link.
func showJoinLink(t *testing.T, console *modclient.Client, appURL string) (admin *tab, link string) {
	steward := joinMember(t, console, "Steward")
	testutil.RequireValue(steward.CreateGroup("Building 4"))
	admin = openMemberTab(t, t.TempDir(), steward)
	admin.openChat("Building 4")
	admin.clickControls("Invite", "Create link", "Make a link for newcomers")
	admin.fillField("Invite code", "hush-invite-abc")
	admin.clickControls("Create link")
	admin.waitForText(".form-error", "not a complete invite code")
	admin.fillField("Invite code", testutil.RequireValue(console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{})).Code)
	admin.fillField("Address of the web app", appURL)
	admin.submitDialog("Create link")
	admin.waitUntil("findField('Link')?.value.includes('#hush-join-') && findField('Link').value")
	return admin, evaluateScript[string](admin, "result")
}

// acceptNewcomer closes the dialogs of showJoinLink, and posts after accepting.
func acceptNewcomer(admin, newcomer *tab) {
	admin.t.Helper()
	admin.submitDialog("Close")
	admin.submitDialog("Close")
	admin.clickControls("Requests")
	admin.waitForText("main .card", "Tenant")
	admin.clickControls("Accept")
	admin.waitForText(".history", "added Tenant")
	admin.sendMessage("Welcome")
	newcomer.waitUntil("hasText('main h1', 'Building 4') && hasText('.message', 'Welcome')")
}

func TestNewcomerJoinsByOneLinkOnAnIPhone(t *testing.T) {
	siteURL := serveWebApp(t)
	_, console := startNetwork(t)
	admin, link := showJoinLink(t, console, siteURL)
	admin.checkScreen("join-link")
	newcomer := startBrowser(t, siteURL, func(context.Context) error { return nil })
	newcomer.emulatePhone()
	// Only iOS defines navigator.standalone, which is false in the browser.
	callCommand(newcomer, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{
		Source: "navigator.standalone = Boolean(localStorage.isInstalled)",
	})
	for _, name := range []string{"clipboard-read", "clipboard-write"} {
		callCommand(newcomer, browser.SetPermission, browser.SetPermissionParams{
			Permission: &browser.PermissionDescriptor{Name: name}, Setting: "granted",
		})
	}
	newcomer.runActions(chromedp.Navigate(link))
	newcomer.waitForText("h1", "First, install Hush")
	if address := evaluateScript[string](newcomer, "location.href"); address != siteURL {
		t.Errorf("the address bar shows %s, expected %s", address, siteURL)
	}
	newcomer.checkPhoneScreen("install")
	newcomer.clickControls("Copy my invitation")
	newcomer.waitForText(".toast", "Copied")

	evaluateScript[chromedp.Void](newcomer, "localStorage.isInstalled = true, sessionStorage.clear()")
	newcomer.runActions(chromedp.Reload())
	newcomer.clickControls("Paste")
	newcomer.waitUntil("findField('Invite code').value === %q", link)
	newcomer.checkPhoneScreen("join-pasted")

	// On Android, and in a running page, the link itself opens the form. It survives a reload.
	evaluateScript[chromedp.Void](newcomer, fmt.Sprintf("void (location.href = %q)", link))
	newcomer.waitUntil("hasText('h1', 'You are invited') && !location.hash")
	newcomer.runActions(chromedp.Reload())
	newcomer.waitUntil("hasText('h1', 'You are invited') && !findField('Invite code')")
	newcomer.checkPhoneScreen("invited")
	newcomer.fillField("Your name", "Tenant")
	newcomer.fillNewPassphrase()
	newcomer.clickControls("Join")
	newcomer.waitForText("h1", "One last step")
	newcomer.checkPhoneScreen("first-backup")
	newcomer.clickControls("Save a backup")
	backup := testutil.RequireValue(os.ReadFile(newcomer.waitForDownload("*.backup")))
	newcomer.submitDialog("I have the file")
	newcomer.waitUntil("hasText('main h2', 'Waiting for an admin') && sessionStorage.length === 0")
	newcomer.checkPhoneScreen("waiting")
	acceptNewcomer(admin, newcomer)

	restored := testutil.RequireValue(client.Restore(client.Options{}, bytes.NewReader(backup), passphrase))
	defer restored.Close()
	if conversations := testutil.RequireValue(restored.ListConversations()); len(conversations) != 1 {
		t.Errorf("the first backup has %d conversations, expected the requested group", len(conversations))
	}
	newcomer.requestedPaths.Range(func(path, _ any) bool {
		if strings.Contains(strings.ToLower(path.(string)), "hush-") {
			t.Errorf("the page requested %s, which contains a code", path)
		}
		return true
	})
}

// saveScreen returns the paths of a picture of b, and of a video with that one frame.
func saveScreen(b *tab) (picturePath, videoPath string) {
	picture := testutil.RequireValue(chromedp.Run(b.ctx, chromedp.CaptureScreenshot()))
	decoded := testutil.RequireValue(png.Decode(bytes.NewReader(picture)))
	luma := image.NewGray(decoded.Bounds())
	draw.Draw(luma, luma.Rect, decoded, image.Point{}, draw.Src)
	// The frame is uncompressed, because the fake camera's JPEG decoder corrupts some blocks of a QR code.
	header := fmt.Appendf(nil, "YUV4MPEG2 W%d H%d F30:1 Ip A1:1 C420jpeg\nFRAME\n", luma.Rect.Dx(), luma.Rect.Dy())
	video := slices.Concat(header, luma.Pix, bytes.Repeat([]byte{128}, len(luma.Pix)/2))
	picturePath, videoPath = filepath.Join(b.t.TempDir(), "screen.png"), filepath.Join(b.t.TempDir(), "screen.y4m")
	testutil.PanicOnError(os.WriteFile(picturePath, picture, 0o600))
	testutil.PanicOnError(os.WriteFile(videoPath, video, 0o600))
	return picturePath, videoPath
}

func TestScannerReadsAJoinLink(t *testing.T) {
	_, console := startNetwork(t)
	admin, link := showJoinLink(t, console, "app.example.org")
	picturePath, videoPath := saveScreen(admin)
	const isLinkFilled = "!document.querySelector('dialog') && findField('Invite code').value.toLowerCase() === %q"

	withoutCamera := openMemberTab(t, t.TempDir(), nil)
	withoutCamera.waitForText("h1", "Join")
	if _, isLoaded := withoutCamera.requestedPaths.Load("shared/vendor/qr_decode.js"); isLoaded {
		t.Error("the page loaded the decoder before a scan")
	}
	emptyPath, _ := saveScreen(withoutCamera)
	withoutCamera.clickControls("Scan a QR code")
	withoutCamera.waitForText("dialog", "cannot use a camera")
	withoutCamera.runActions(chromedp.SetUploadFiles(chromedp.CSS("[type=file]"), []string{emptyPath}))
	withoutCamera.waitForText("dialog", "no readable QR code")
	withoutCamera.runActions(chromedp.SetUploadFiles(chromedp.CSS("[type=file]"), []string{picturePath}))
	withoutCamera.waitUntil(isLinkFilled, link)
	withoutCamera.closeBrowser()

	api := memberapi.New(t.TempDir(), nil)
	runAPI(t, api)
	server := testutil.RequireValue(webui.Listen(0, webui.MemberPage, api))
	newcomer := startBrowser(t, server.URL(), server.Serve, chromedp.Flag("use-fake-device-for-media-stream", true),
		chromedp.Flag("use-fake-ui-for-media-stream", true), chromedp.Flag("use-file-for-fake-video-capture", videoPath))
	newcomer.runActions(chromedp.EmulateViewport(desktopWidth, desktopHeight), chromedp.Navigate(newcomer.url))
	evaluateScript[chromedp.Void](newcomer, "addEventListener('playing', ({ target }) => { window.camera = target.srcObject; }, true)")
	newcomer.clickControls("Scan a QR code")
	newcomer.waitUntil(isLinkFilled, link)
	newcomer.waitUntil("window.camera?.active === false")

	newcomer.fillField("Your name", "Tenant")
	newcomer.fillNewPassphrase()
	scanned := evaluateScript[string](newcomer, "findField('Invite code').value")
	newcomer.fillField("Invite code", scanned[:len(scanned)-9])
	newcomer.clickControls("Join")
	newcomer.waitForText(".form-error", "That link is incomplete")
	newcomer.fillField("Invite code", scanned) // The invite has one use.
	newcomer.clickControls("Join", "Later")
	acceptNewcomer(admin, newcomer)
}

func TestOpenedLinkSendsNothingUntilAMemberConfirms(t *testing.T) {
	_, console := startNetwork(t)
	steward, tenant := joinMember(t, console, "Steward"), joinMember(t, console, "Tenant")
	link := testutil.RequireValue(steward.CreateLink(client.LinkOptions{GroupID: testutil.RequireValue(steward.CreateGroup("Building")).ID}))
	inviteCode := testutil.RequireValue(console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{})).Code
	fragment := testutil.RequireValue(steward.BuildJoinLink(inviteCode, link.Code, ""))
	testutil.PanicOnError(steward.RevokeLink(link.ID))
	page := openMemberTab(t, t.TempDir(), tenant)
	page.waitForText("h1", "Welcome")
	evaluateScript[chromedp.Void](page, fmt.Sprintf("void (location.hash = %q)", fragment))
	page.waitUntil("findField('Contact or group link')?.value.endsWith(%q) && !location.hash", fragment)
	if conversations := testutil.RequireValue(tenant.ListConversations()); len(conversations) != 0 {
		t.Errorf("the member has %d conversations before confirming, expected 0", len(conversations))
	}
	page.submitDialog("Send request")
	page.waitForText("main", "the link may be revoked or used up")
	page.clickControls("Use a new link")
	page.waitUntil("findField('Contact or group link')")
}

func TestLinkOfAnExistingOrBlockedContact(t *testing.T) {
	_, console := startNetwork(t)
	steward, tenant := joinMember(t, console, "Steward"), joinMember(t, console, "Tenant")
	conversationID := testutil.RequireValue(harness.Introduce(steward, tenant))
	testutil.PanicOnError(steward.SetLocalName(conversationID, "Tenant"))
	link := testutil.RequireValue(tenant.CreateLink(client.LinkOptions{})).Code
	page := openTab(t, webui.MemberPage, memberapi.New(t.TempDir(), steward))
	page.fillRequest(link, "")
	page.submitDialog("Send request")
	page.waitUntil("hasText('dialog', 'Tenant is already your contact') && hasText('main h1', 'Tenant')")
	page.submitDialog("Cancel")
	if state := testutil.RequireValue(steward.FindConversation(conversationID)).State; state != client.ConversationActive {
		t.Errorf("the chat is %s, expected %s", state, client.ConversationActive)
	}

	page.openDetails()
	page.waitForText("dialog .fingerprint", tenant.GetProfile().Member)
	page.clickControls("Block")
	page.submitDialog("Block")
	page.submitDialog("Close")
	page.fillRequest(link, "")
	page.clickControls("Send request")
	page.waitForText(".form-error", "You blocked the owner of this link")
	page.submitDialog("Cancel")

	page.clickControls("Unblock")
	page.waitUntil("document.querySelector('#composer')")
	page.fillRequest(link, "")
	page.submitDialog("Send request")
	page.submitDialog("Ask again")
	page.waitForText(".pane-header", "Waiting to be accepted")
}
