package browsertest

import (
	"fmt"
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

	// A late event of an earlier step can add its own calls to an attempt. A reload of too much would do so in every attempt.
	const maxAttemptCount = 4
	for attempt := 1; ; attempt++ {
		evaluateScript[chromedp.Void](page, "import('/member/store.js').then(async (store) => { await store.refreshState({}); calls = []; })")
		text := fmt.Sprint("In another chat ", attempt)
		testutil.RequireValue(steward.Send(groupID, text))
		page.waitForText(".sidebar", text)
		page.waitUntil("calls.length > 0")
		if evaluateScript[bool](page, fmt.Sprintf(`calls.every(({ url, result }) => url === '/api/getOverview' &&
			result.conversations.every(({ id }) => id === %q) && !result.links && !result.reports && !result.notices)`, groupID)) {
			break
		}
		if attempt == maxAttemptCount {
			t.Fatalf("the calls are %s, expected only the group's overview", evaluateScript[string](page, "JSON.stringify(calls)"))
		}
	}

	page.clickControls("My links")
	testutil.RequireValue(steward.CreateLink(client.LinkOptions{Label: "Flyer"}))
	page.waitForText("main", "Flyer")
	page.waitUntil("hasText('.sidebar', 'In the open chat') && hasText('.sidebar', 'In another chat')")
}
