package browsertest

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/internal/testutil"
)

func TestScrollingAddsFewRowsPerRenderAndSkipsNone(t *testing.T) {
	const messageCount, maxNewRowCount = 150, 10
	page, steward, conversationID := openOfflineChat(t)
	for index := range messageCount {
		testutil.RequireValue(steward.Send(conversationID, fmt.Sprint(index)))
	}
	page.emulatePhone()
	page.runActions(chromedp.Reload()) // Otherwise the events of those messages could load the history during the scrolling.
	page.openChat("Treasurer")
	page.waitUntil("isMessageInView('%d')", messageCount-1)
	evaluateScript[chromedp.Void](page, `import('/member/store.js').then((store) => store.refreshState()).then(() => {
		window.newRowCounts = [];
		new MutationObserver((records) => {
			newRowCounts.push(records.flatMap(({ addedNodes }) => [...addedNodes]).filter((node) => node.dataset?.message).length);
			const indices = [...document.querySelectorAll('.message-text')].map(({ textContent }) => Number(textContent));
			window.hasSkippedRow ||= indices.some((index, offset) => index !== indices[0] + offset);
		}).observe(document.querySelector('.history ol'), { childList: true });
	})`)
	page.waitUntil("(document.querySelector('.history').scrollBy(0, -400), isMessageInView('0'))")
	page.waitUntil("(document.querySelector('.history').scrollBy(0, 400), isMessageInView('%d'))", messageCount-1)
	if evaluateScript[bool](page, "window.hasSkippedRow") {
		t.Error("the rendered messages were not consecutive")
	}
	// The page's periodic refresh loads the whole window, so this checks the median.
	if count := evaluateScript[int](page, "newRowCounts.sort((a, b) => a - b)[newRowCounts.length >> 1]"); count > maxNewRowCount {
		t.Errorf("the median render added %d rows, expected at most %d", count, maxNewRowCount)
	}
}
