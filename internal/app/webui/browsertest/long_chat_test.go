package browsertest

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/memberapi"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/testutil"
)

var (
	cpuSlowdown    = flag.Float64("slowdown", 1, "slow the page's thread by this `factor` in BenchmarkLongChat")
	longChatLength = flag.Int("messages", 10_000, "the `number` of messages in BenchmarkLongChat")
)

// BenchmarkLongChat scrolls through a long chat at a phone's size, and then types and sends. A browser reports only tasks over 50 ms.
func BenchmarkLongChat(b *testing.B) {
	messageCount := *longChatLength
	_, console := startCluster(b, server.BuildRoles)
	steward := joinMember(b, console, "Steward")
	conversationID := testutil.RequireValue(harness.Introduce(steward, joinMember(b, console, "Treasurer")))
	testutil.PanicOnError(steward.SetLocalName(conversationID, "Treasurer"))
	for index := range messageCount {
		text := fmt.Sprintf("Message %d.%s", index, strings.Repeat(" The meeting is in the lobby.", index%7))
		// A cancelled message stays in the history, and leaves the bounded outbox.
		testutil.RequireValue(steward.CancelMessage(testutil.RequireValue(steward.Send(conversationID, text)).ID))
	}
	if count := len(testutil.RequireValue(steward.ListMessages(conversationID, client.Page{Limit: messageCount}))); count != messageCount {
		b.Fatalf("the chat has %d messages, expected %d", count, messageCount)
	}
	page := openTab(b, webui.MemberPage, memberapi.New(b.TempDir(), steward))
	page.runActions(chromedp.EmulateViewport(390, 844, chromedp.EmulateMobile, chromedp.EmulateTouch))
	callCommand(page, emulation.SetCPUThrottlingRate, emulation.SetCPUThrottlingRateParams{Rate: *cpuSlowdown})
	page.openChat("Treasurer")
	evaluateScript[chromedp.Void](page, `window.durations = [];
		new PerformanceObserver((list) => durations.push(...list.getEntries().map(({ duration }) => duration))).observe({ type: 'longtask' })`)
	for b.Loop() {
		evaluateScript[chromedp.Void](page, `(async () => {
			const scroller = document.querySelector('.history');
			do {
				scroller.scrollBy(0, -400);
				await new Promise(requestAnimationFrame);
			} while (!scroller.querySelector('.message-text').textContent.startsWith('Message 0.'));
		})()`)
		page.clickControls("Go to the newest message")
		page.fillField("Write a message", "Typed: ")
		page.runActions(chromedp.KeyEvent(strings.Repeat("We meet at six. ", 10) + kb.Enter))
		page.clickControls("Send")
		page.waitForText(".message", "Typed: ")
	}
	b.ReportMetric(evaluateScript[float64](page, "Math.max(0, ...durations)"), "longest-task-ms")
	b.ReportMetric(evaluateScript[float64](page, "durations.length"), "tasks-over-50ms")
	b.ReportMetric(evaluateScript[float64](page, "durations.filter((duration) => duration > 100).length"), "tasks-over-100ms")
}
