package browsertest

import (
	"testing"

	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/testutil"
)

// recordCallsScript collects the API's responses in window.calls. It also hides the page, which stops its periodic reload.
const recordCallsScript = `
Object.defineProperty(document, 'hidden', { value: true });
window.calls = [];
window.originalFetch = fetch;
window.fetch = async (url, options) => {
	const response = await originalFetch(url, options);
	calls.push({ url, result: await response.clone().json() });
	return response;
};
undefined`

func TestEventReloadsOnlyWhatItNames(t *testing.T) {
	page, steward, conversationID := openOfflineChat(t)
	groupID := testutil.RequireValue(steward.CreateGroup("Building")).ID
	page.openChat("Treasurer")
	evaluateScript[chromedp.Void](page, recordCallsScript)
	testutil.RequireValue(steward.Send(conversationID, "In the open chat"))
	page.waitForText(".message", "In the open chat")
	evaluateScript[chromedp.Void](page, "import('/member/store.js').then(async (store) => { await store.refreshState({}); calls = []; })")

	testutil.RequireValue(steward.Send(groupID, "In another chat"))
	page.waitForText(".sidebar", "In another chat")
	page.waitUntil(`calls.length > 0 && calls.every(({ url, result }) => url === '/api/getOverview' &&
		result.conversations.every(({ id }) => id === %q) && !result.links && !result.reports && !result.notices)`, groupID)

	page.clickControls("My links")
	testutil.RequireValue(steward.CreateLink(client.LinkOptions{Label: "Flyer"}))
	page.waitForText("main", "Flyer")
	page.waitUntil("hasText('.sidebar', 'In the open chat') && hasText('.sidebar', 'In another chat')")
}
