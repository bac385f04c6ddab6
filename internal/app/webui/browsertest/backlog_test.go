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

func TestGroupWithABacklogOpensAtTheNewestPostAndKeepsItsPosition(t *testing.T) {
	const postCount = 16
	_, console := startNetwork(t)
	steward, tenant := joinMember(t, console, "Steward"), joinMember(t, console, "Steward") // The list shows a namesake's ID.
	groupID := testutil.RequireValue(harness.IntroduceGroup("Building", steward, []*client.Client{tenant}))
	for _, member := range []*client.Client{steward, tenant} {
		runMember(t, func() *client.Client { return member })
	}
	for index := range postCount {
		testutil.RequireValue(tenant.Send(groupID, fmt.Sprintf("Post %d.%s", index, strings.Repeat("\nA line", 4))))
	}
	page := openTab(t, webui.MemberPage, addField(memberapi.New(t.TempDir(), steward), `"route_key"`, `"is_behind":true`))
	page.emulatePhone()
	page.waitUntil("hasText('.list-row .count', '%d') && document.querySelector('.list-row .short-id')", postCount)
	const gapScript = "result.nextElementSibling.getBoundingClientRect().left - result.getBoundingClientRect().right"
	if gapPixels := evaluateScript[float64](page, gapScript); gapPixels < 2 {
		t.Errorf("the ID and the name are %v pixels apart, expected at least 2", gapPixels)
	}
	page.openChat("Building")
	if scrollTop := evaluateScript[float64](page, "document.querySelector('.history').scrollTop"); scrollTop != 0 {
		t.Errorf("scrollTop is %v, expected 0, which is the newest post", scrollTop)
	}

	// One task inserts an older post below the first visible one, as a catch-up does, and measures the last visible one.
	evaluateScript[chromedp.Void](page, `Promise.all(['/member/state.js', '/member/scroll.js', '/shared/page.js'].map((path) => import(path)))
		.then(([{ state }, { listVisibleMessageIds }, { renderPage }]) => {
			document.querySelector('.history').scrollTo(0, -500);
			const visibleIds = listVisibleMessageIds(), { messages } = state.chat.history;
			const getTop = () => document.querySelector('[data-message="' + visibleIds.at(-1) + '"]').getBoundingClientRect().top;
			const previousTop = getTop();
			messages.splice(messages.findIndex(({ id }) => id === visibleIds[1]), 0, { ...messages[0], id: 'inserted' });
			renderPage();
			window.shiftPixels = Math.abs(getTop() - previousTop);
		})`)
	if shiftPixels := evaluateScript[float64](page, "shiftPixels"); shiftPixels > 1 {
		t.Errorf("the last visible post moved by %v pixels, expected 0", shiftPixels)
	}
}

func TestChatMarksWhereTheMissingPostsBelong(t *testing.T) {
	_, console := startNetwork(t)
	steward, tenant := joinMember(t, console, "Steward"), joinMember(t, console, "Tenant")
	groupID := testutil.RequireValue(harness.IntroduceGroup("Building", steward, []*client.Client{tenant}))
	for _, member := range []*client.Client{steward, tenant} {
		runMember(t, func() *client.Client { return member })
	}
	var newest client.Message
	for _, text := range []string{"Before", "After"} {
		newest = testutil.RequireValue(tenant.WaitMessage(t.Context(), testutil.RequireValue(tenant.Send(groupID, text)).ID))
	}
	fields := fmt.Sprintf(`"is_behind":true,"backlog_end_round":%d`, newest.Round)
	page := openTab(t, webui.MemberPage, addField(memberapi.New(t.TempDir(), steward), `"route_key"`, fields))
	page.openChat("Building")
	page.waitForText(".message", "After")
	if !evaluateScript[bool](page, "hasText('.message + .backlog', 'Earlier messages') && hasText('.backlog + .message', 'After')") {
		t.Error("no marker is between the posts Before and After")
	}
}
