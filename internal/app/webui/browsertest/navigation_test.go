package browsertest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/memberapi"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/testutil"
)

// openOfflineChat returns the page of a member who has the contact Treasurer, and does not go online.
func openOfflineChat(t *testing.T) (page *tab, steward *client.Client, conversationID string) {
	_, console := startNetwork(t)
	steward = joinMember(t, console, "Steward")
	conversationID = testutil.RequireValue(harness.Introduce(steward, joinMember(t, console, "Treasurer")))
	testutil.PanicOnError(steward.SetLocalName(conversationID, "Treasurer"))
	return openTab(t, webui.MemberPage, memberapi.New(t.TempDir(), steward)), steward, conversationID
}

func TestBackReloadAndNewTab(t *testing.T) {
	const draft = "Strike on Monday"
	page, _, conversationID := openOfflineChat(t)
	page.openChat("Treasurer")
	page.sendMessage("When?")
	page.clickControls("Reply")
	page.fillField("Write a message", draft)
	page.clickControls("Settings", "Settings", "Change passphrase")
	evaluateScript[chromedp.Void](page, "history.back()")
	page.waitUntil("hasText('main h1', 'Treasurer') && !document.querySelector('dialog')")

	page.runActions(chromedp.Reload())
	page.waitUntil("findField('Write a message')?.value === %q && hasText('.composer .quote', 'When?')", draft)
	stored := evaluateScript[string](page, "JSON.stringify([location.href, history.state, localStorage, sessionStorage, document.cookie])")
	for _, secret := range []string{draft, "Treasurer", conversationID} {
		if strings.Contains(stored, secret) {
			t.Errorf("the browser stores %q in %s", secret, stored)
		}
	}
	page.clickControls("Send")
	page.waitForText(".message", draft)
	evaluateScript[chromedp.Void](page, "history.forward()")
	page.waitForText("main h1", "Settings")
	page.runActions(chromedp.Reload())
	page.waitForText("main h1", "Settings")
	evaluateScript[chromedp.Void](page, "history.back()")
	page.waitUntil("findField('Write a message')?.value === ''")
	evaluateScript[chromedp.Void](page, "history.back()")
	page.waitForText("main h1", "Welcome")

	// A new tab has no token until it is given the whole address.
	evaluateScript[chromedp.Void](page, "sessionStorage.clear()")
	page.runActions(chromedp.Reload())
	page.waitForText(".banners", "Hush is running")
	page.checkScreen("new-tab")
	evaluateScript[chromedp.Void](page, fmt.Sprintf("void setTimeout(() => { location.href = %q; })", page.url))
	page.waitAcrossNavigation("hasText('.sidebar', 'Treasurer')")
}

func TestSearchShowsMatchesPagesAndRefreshes(t *testing.T) {
	page, steward, conversationID := openOfflineChat(t)
	for index := range 130 {
		testutil.RequireValue(steward.Send(conversationID, fmt.Sprintf("%s el Camión %d llega", strings.Repeat("Más texto 😀 ", 30), index)))
	}
	page.fillField("Search", "camion")
	page.waitUntil("hasText('.list-heading', '1–100 of 130') && document.querySelector('.excerpt mark')?.textContent === 'Camión'")
	page.waitUntil("document.querySelector('.excerpt mark').getBoundingClientRect().bottom <= document.querySelector('.excerpt').getBoundingClientRect().bottom + 1")
	page.checkScreen("search-match")
	page.clickControls("Older matches")
	page.waitUntil("hasText('.list-heading', '101–130 of 130') && hasText('.search-results', 'Camión 0 llega') && !findControl('Older matches')")
	page.clickControls("Newer matches")
	testutil.RequireValue(steward.Send(conversationID, "Otro camión"))
	page.waitUntil("hasText('.list-heading', '1–100 of 131') && hasText('.search-results li:first-child', 'Otro camión')")
}
