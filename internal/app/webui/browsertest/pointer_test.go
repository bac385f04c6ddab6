package browsertest

import (
	"testing"

	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/testutil"
)

// clickScript defines clickAt, which acts as a mouse does on whatever lies at a point, and waitFor, which runs within the render that satisfies it.
const clickScript = `
window.getCenter = (element) => { const r = element.getBoundingClientRect(); return { clientX: r.x + r.width / 2, clientY: r.y + r.height / 2 }; };
window.clickAt = (point, detail) => document.elementFromPoint(point.clientX, point.clientY).dispatchEvent(new MouseEvent('click', { ...point, detail, bubbles: true, cancelable: true }));
window.waitFor = (condition) => new Promise((resolve) => new MutationObserver(() => condition() && resolve()).observe(document.body, { childList: true, subtree: true }));
undefined`

func openGroupWithRequests(t *testing.T, requestCount int) *tab {
	_, console := startNetwork(t)
	steward := joinMember(t, console, "Steward")
	groupID := testutil.RequireValue(steward.CreateGroup("Building")).ID
	link := testutil.RequireValue(steward.CreateLink(client.LinkOptions{GroupID: groupID})).Code
	for range requestCount {
		joiner := joinMember(t, console, "Tenant")
		runMember(t, func() *client.Client { return joiner })
		testutil.RequireValue(joiner.JoinGroup(link, "", ""))
	}
	testutil.RequireValue(steward.CreateGroup("Committee"))
	page := openMemberTab(t, t.TempDir(), steward)
	evaluateScript[chromedp.Void](page, clickScript)
	if requestCount > 0 {
		page.clickControls("Requests")
		page.waitUntil("document.querySelectorAll('main .card').length === %d", requestCount)
	}
	return page
}

func TestDoubleClickAcceptsOneRequest(t *testing.T) {
	page := openGroupWithRequests(t, 3)
	evaluateScript[bool](page, `(async () => {
		const button = document.querySelector('main .card .primary'), point = getCenter(button);
		clickAt(point, 1);
		await waitFor(() => !button.isConnected);
		return clickAt(point, 2);
	})()`)
	page.waitUntil("!document.querySelector('[aria-busy]')")
	if count := evaluateScript[int](page, "document.querySelectorAll('main .card').length"); count != 2 {
		t.Errorf("%d requests remain, expected 2", count)
	}
}

func TestDoubleClickVotesOnce(t *testing.T) {
	_, console := startNetwork(t)
	steward := joinMember(t, console, "Steward")
	groupID := testutil.RequireValue(harness.IntroduceGroup("Building", steward, []*client.Client{joinMember(t, console, "Tenant")}))
	page := openMemberTab(t, t.TempDir(), steward)
	poll := testutil.RequireValue(steward.CreatePoll(groupID, "Strike?", []string{"Yes", "No"}))
	page.openChat("Building")
	page.waitUntil("window.option = document.querySelector('.poll-option:enabled')")
	evaluateScript[chromedp.Void](page, clickScript)
	page.waitUntil("findControl('Yes') && (clickAt(getCenter(option), 1), true)")
	page.waitUntil("option.ariaPressed === 'true' && !option.hasAttribute('aria-busy')")
	if evaluateScript[bool](page, "clickAt(getCenter(option), 2), option.hasAttribute('aria-busy')") {
		t.Error("the second click of a double click started an action")
	}
	if vote := testutil.RequireValue(steward.GetMessage(poll.ID)).Poll.OwnVote; vote != 1 {
		t.Errorf("the vote is %d, expected 1", vote)
	}
}

func TestClickOpensTheChatThatAMessageHasJustDisplaced(t *testing.T) {
	page := openGroupWithRequests(t, 0)
	page.waitUntil("document.querySelectorAll('.sidebar-list li').length === 2")
	name := evaluateScript[string](page, `(async () => {
		const [first, second] = document.querySelectorAll('.sidebar-list li button'), point = getCenter(first);
		const reordered = waitFor(() => document.querySelector('.sidebar-list li button') === second);
		void (await import('/member/store.js')).applyChange('sendMessage', { conversation_id: second.dataset.target, text: 'News' });
		await reordered;
		clickAt(point, 1);
		return first.querySelector('strong').textContent;
	})()`)
	page.waitUntil("document.querySelector('#composer')")
	if actual := evaluateScript[string](page, "document.querySelector('main h1').textContent"); actual != name {
		t.Errorf("the open chat is %q, expected %q", actual, name)
	}
}

func TestAcceptingTheLastRequestKeepsALaterNavigation(t *testing.T) {
	page := openGroupWithRequests(t, 1)
	evaluateScript[bool](page, "(window.accept = findControl('Accept')).click(), clickControl('Committee')")
	page.waitUntil("!accept.hasAttribute('aria-busy') && document.querySelector('#composer')")
	if actual := evaluateScript[string](page, "document.querySelector('main h1').textContent"); actual != "Committee" {
		t.Errorf("the open chat is %q, expected Committee", actual)
	}
}
