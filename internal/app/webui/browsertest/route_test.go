package browsertest

import (
	"testing"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
)

// holdCallsScript delays the replies to each method in heldMethods until releaseCalls names that method.
const holdCallsScript = `{
	const send = window.fetch, releases = new Map();
	const gates = new Map(heldMethods.map((method) => [method, new Promise((resolve) => releases.set(method, resolve))]));
	window.releaseCalls = (method) => releases.get(method)();
	window.fetch = async (url, options) => {
		const response = await send(url, options);
		await gates.get(String(url).split('/').at(-1));
		return response;
	};
}`

func TestClickDuringTheLoadWinsOverTheEarlierRoute(t *testing.T) {
	chat := openGatedChat(t, "")
	chat.clickControls("Settings")
	chat.waitForText("main h1", "Settings")
	callCommand(chat.tab, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{
		Source: "const heldMethods = ['listDrafts', 'getHistory'];" + holdCallsScript,
	})
	chat.runActions(chromedp.Reload())
	chat.clickControls("Treasurer")
	evaluateScript[chromedp.Void](chat.tab, "releaseCalls('listDrafts')")
	chat.waitForText("main h1", "Settings")
	evaluateScript[chromedp.Void](chat.tab, "releaseCalls('getHistory')")
	chat.waitForText("main h1", "Treasurer")
}
