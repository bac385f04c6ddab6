package browsertest

import (
	"testing"

	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/memberapi"
)

// waitForHistoryIndex counts only the entries of the page's origin, so Back at index 0 leaves the page.
func (b *tab) waitForHistoryIndex(index int) {
	b.t.Helper()
	b.waitUntil("navigation.currentEntry.index === %d", index)
}

func (b *tab) closeDialogWithBack() {
	b.t.Helper()
	b.waitUntil("document.querySelector('dialog[open]')")
	if !evaluateScript[bool](b, "navigation.canGoBack") {
		b.t.Fatal("navigation.canGoBack is false with an open dialog, so Back would leave the page")
	}
	evaluateScript[chromedp.Void](b, "history.back()")
	b.waitUntil("!document.querySelector('dialog')")
}

func TestBackClosesADialogOverTheChatList(t *testing.T) {
	page, _, _ := openOfflineChat(t)
	page.clickControls("New chat")
	page.closeDialogWithBack()
	page.emulatePhone()
	page.holdElement(".list-row", "Treasurer")
	page.closeDialogWithBack()
	page.waitForHistoryIndex(0)

	// A dialog's entry does not outlast the dialog, however that closes.
	page.clickControls("New chat")
	page.submitDialog("Close")
	page.waitForHistoryIndex(0)
	page.clickControls("New chat")
	page.runActions(chromedp.Reload())
	page.waitUntil("findControl('New chat')")
	page.waitForHistoryIndex(0)

	// This menu action closes one dialog, opens a chat, and opens another dialog.
	page.holdElement(".list-row", "Treasurer")
	page.submitDialog("Chat details")
	page.waitUntil("hasText('main h1', 'Treasurer') && history.state.view === 'conversation'")
	page.closeDialogWithBack()
	page.waitForHistoryIndex(1)
	evaluateScript[chromedp.Void](page, "history.back()")
	page.waitUntil("findControl('New chat')")
	page.waitForHistoryIndex(0)
}

func TestBackClosesADialogOverTheJoinScreen(t *testing.T) {
	page := openTab(t, webui.MemberPage, memberapi.New(t.TempDir(), nil))
	page.emulatePhone()
	page.clickControls("Scan a QR code")
	page.closeDialogWithBack()
	page.waitForText("h1", "Join")
}
