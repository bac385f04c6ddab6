package browsertest

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// storedChat is the page of a profile on disk, whose contact Steward is online.
type storedChat struct {
	*tab
	home, conversationID string
	member, contact      *client.Client
}

func openStoredChat(t *testing.T) *storedChat {
	_, console := startNetwork(t)
	c := &storedChat{home: t.TempDir(), contact: joinMember(t, console, "Steward")}
	code := testutil.RequireValue(console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{})).Code
	c.member = testutil.RequireValue(client.Join(t.Context(), client.Options{Directory: c.home, Passphrase: passphrase}, code, "Tenant"))
	c.conversationID = testutil.RequireValue(harness.Introduce(c.member, c.contact))
	testutil.PanicOnError(c.member.SetLocalName(c.conversationID, "Steward"))
	runMember(t, func() *client.Client { return c.contact })
	c.tab = openMemberTab(t, c.home, c.member)
	c.openChat("Steward")
	return c
}

// exchangeTexts sends one text each way, in the open chat of page.
func (c *storedChat) exchangeTexts(page *tab, label string) {
	c.t.Helper()
	testutil.RequireValue(c.contact.Send(c.conversationID, "To "+label))
	page.waitForText(".message.in", "To "+label)
	page.fillField("Write a message", "From "+label)
	page.clickControls("Send")
	if !testutil.PollUntil(stepTimeout, pollInterval, func() bool {
		return len(testutil.RequireValue(c.contact.SearchMessages(c.conversationID, "From "+label, 0))) == 1
	}) {
		c.t.Fatalf("the contact did not receive the text from %s", label)
	}
}

func TestLockedScreenWithholdsTheProfileAndKeepsReceiving(t *testing.T) {
	chat := openStoredChat(t)
	chat.exchangeTexts(chat.tab, "the open screen")
	chat.fillField("Write a message", "Half a thought")
	chat.clickControls("Settings", "Lock now")
	expectLocked := func() {
		t.Helper()
		chat.waitUntil("findField('Passphrase') && !/Steward|open screen|Half a thought/.test(document.body.textContent)")
	}
	expectLocked()
	evaluateScript[chromedp.Void](chat.tab, `void import('/shared/rpc.js').then((rpc) => {
		rpc.followStream('watchEvents', (batch) => { window.batches = (window.batches ?? '') + JSON.stringify(batch); });
		rpc.postJSON('getOverview', {}).catch((error) => { window.errorCode = error.code; });
	})`)
	chat.waitUntil("window.batches && window.errorCode === 'screen_locked'")
	testutil.RequireValue(chat.contact.Send(chat.conversationID, "While locked"))
	chat.waitUntil("batches.includes('message_received')")
	if batches := evaluateScript[string](chat.tab, "batches"); strings.Contains(batches, "While locked") ||
		strings.Contains(batches, chat.conversationID) {
		t.Errorf("the locked page received %s", batches)
	}
	chat.runActions(chromedp.Reload())
	expectLocked()
	chat.fillField("Passphrase", "wrong")
	chat.clickControls("Unlock")
	chat.waitForText(".form-error", "not correct")
	chat.fillField("Passphrase", passphrase)
	chat.clickControls("Unlock")
	chat.selectOption("Lock the screen after", "60")
	chat.openChat("Steward")
	chat.waitForText(".message", "While locked")
	chat.waitForDraft("Half a thought")

	// The shortest time that the page offers is too long for a test.
	evaluateScript[chromedp.Void](chat.tab, "import('/member/store.js').then((store) => store.savePreferences({ lock_seconds: 1 }))")
	expectLocked()
}

func (b *tab) startMove() {
	b.t.Helper()
	b.clickControls("Settings", "Move to another device")
	b.fillField("Passphrase", passphrase)
	evaluateScript[bool](b, "window.willReload = Boolean(document.querySelector('meta[name=hush-worker]'))")
	b.clickControls("Stop Hush here")
	b.waitAcrossNavigation("!window.willReload && hasText('h1', 'Finish the move')")
}

func (b *tab) saveMovedFile() (path string) {
	b.t.Helper()
	b.clickControls("Save the file")
	return b.waitForDownload("*.backup")
}

func (b *tab) restoreFile(path string) {
	b.t.Helper()
	b.fillField("Passphrase of the backup", passphrase)
	b.runActions(chromedp.SetUploadFiles(chromedp.CSS("[type=file]"), []string{path}))
	b.clickControls("Restore")
	b.waitForText(".banners", "Your account is now on this device")
}

func TestMoveCanBeRefusedOrCancelled(t *testing.T) {
	chat := openStoredChat(t)
	chat.clickControls("Settings", "Move to another device")
	chat.fillField("Passphrase", "mistyped")
	chat.clickControls("Stop Hush here")
	chat.waitForText(".form-error", "not correct")
	chat.submitDialog("Cancel")
	chat.openChat("Steward")
	chat.exchangeTexts(chat.tab, "the first copy")
	chat.startMove()
	chat.clickControls("Cancel the move")
	chat.fillField("Passphrase", passphrase)
	chat.submitDialog("Restore")
	chat.openChat("Steward")
	chat.waitForText(".message", "To the first copy")
	chat.exchangeTexts(chat.tab, "the second copy")

	chat.startMove()
	chat.clickControls("Erase the copy here")
	chat.submitDialog("Erase the copy here")
	chat.waitForText("h1", "Join")
	for _, path := range testutil.RequireValue(filepath.Glob(filepath.Join(chat.home, "*"))) {
		if info := testutil.RequireValue(os.Stat(path)); info.Size() > 0 && info.Name() != "page-v1.json" {
			t.Errorf("%s remains after the erasure", info.Name())
		}
	}
}

func TestMoveToAPhoneAndBack(t *testing.T) {
	siteURL := serveWebApp(t)
	computer := openStoredChat(t)
	computer.exchangeTexts(computer.tab, "the computer")
	computer.startMove()
	if _, err := client.Open(client.Options{Directory: computer.home, Passphrase: passphrase}); !errors.Is(err, client.ErrNoProfile) {
		t.Fatalf("opening the old copy gives the error %v, expected %v", err, client.ErrNoProfile)
	}
	testutil.RequireValue(computer.contact.Send(computer.conversationID, "During the move"))

	phone := startBrowser(t, siteURL, func(context.Context) error { return nil })
	phone.emulatePhone()
	phone.runActions(chromedp.Navigate(siteURL))
	phone.clickControls("Restore a backup")
	phone.restoreFile(computer.saveMovedFile())
	phone.openChat("Steward")
	phone.waitUntil("hasText('.message', 'From the computer') && hasText('.message', 'During the move')")
	computer.exchangeTexts(phone, "the phone")
	phone.waitUntil("!hasText('.banners', 'not sent yet')")
	var longText strings.Builder // It is random, so that it needs several slots after compression.
	for range 120 {
		longText.WriteString(rand.Text() + " ")
	}
	phone.fillField("Write a message", longText.String())
	phone.clickControls("Send")
	phone.waitForText(".banners", "1 message is not sent yet. Keep Hush open.")
	phone.checkPhoneScreen("unsent")
	phone.waitUntil("!hasText('.banners', 'not sent yet') && hasText('.message:last-child .metadata', 'Delivered')")
	phone.clickControls("Back")
	phone.startMove()
	phone.checkPhoneScreen("moved")

	computer.clickControls("Move back to this device")
	movedPath := phone.saveMovedFile()
	computer.restoreFile(movedPath)
	computer.openChat("Steward")
	computer.waitUntil("hasText('.message', 'From the phone') && hasText('.message', 'To the computer')")
	computer.exchangeTexts(computer.tab, "the computer again")
	computer.waitUntil("!hasText('.banners', 'Another copy')")

	// A member of the web app who forgets the passphrase has no directory to rename.
	phone.clickControls("Move back to this device")
	phone.restoreFile(movedPath)
	phone.runActions(chromedp.Reload())
	phone.clickControls("Forgot your passphrase?")
	phone.waitUntil("hasText('details', 'Nobody can reset it') && !hasText('details', 'folder')")
	phone.checkPhoneScreen("forgotten")
	phone.clickControls("Erase and start again")
	phone.waitForText("dialog", "permanently erases")
	phone.clickControls("Erase and start again")
	phone.waitAcrossNavigation("hasText('h1', 'Join')")
}
