package browsertest

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/modapi"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// measureText returns the rectangle of the first occurrence of a text within an element.
const measureText = `window.measureText = (selector, text) => {
	const walker = document.createTreeWalker(document.querySelector(selector) ?? document.head, NodeFilter.SHOW_TEXT);
	while (walker.nextNode()) {
		const offset = walker.currentNode.data.indexOf(text), range = new Range();
		if (offset < 0) continue;
		range.setStart(walker.currentNode, offset);
		range.setEnd(walker.currentNode, offset + text.length);
		return range.getBoundingClientRect();
	}
}`

func TestPaddingHidesNoPartOfAReportedText(t *testing.T) {
	pair := startReportingPair(t)
	texts := []string{
		"Hello" + strings.Repeat("\n", 3000) + "threat one",
		"Hello" + strings.Repeat("\u2800\r\n \u200B", 800) + "threat two",
		"Hello" + strings.Repeat("\u3164", 2500) + "threat three",
		"Hello" + strings.Repeat("\n.", 300) + "threat four",
		"تهديد " + strings.Repeat("مرحبا ", 300),
	}
	caseIDs := pair.reportTexts(client.CategorySpam, texts...)
	page := openTab(t, webui.ModeratorPage, modapi.New(pair.console))
	page.waitUntil(measureText)
	page.clickControls("Cases")
	for index, ending := range []string{"threat one", "threat two", "threat three", "threat four"} {
		page.searchCases(caseIDs[index])
		page.waitForText(".case > .evidence", ending)
		if !evaluateScript[bool](page, "measureText('.case > .evidence', 'threat').bottom < innerHeight") {
			t.Errorf("%q is below the screen", ending)
		}
	}
	page.searchCases(caseIDs[4])
	page.waitForText(".case-row", "تهديد")
	const isStartVisible = `((text, row) => text.left >= row.left && text.right <= row.right)(
		measureText('.case-row', 'تهديد'), document.querySelector('.case-row').getBoundingClientRect())`
	if !evaluateScript[bool](page, isStartVisible) {
		t.Error("the row does not show the start of the right-to-left text")
	}
	page.checkScreen("right-to-left-row")
}

func TestSuspensionOfAClosedCaseReachesItsReporter(t *testing.T) {
	pair := startReportingPair(t)
	caseIDs := pair.reportTexts(client.CategorySpam, "Offer")
	waitForResolution := func(expected string) {
		t.Helper()
		if !testutil.PollUntil(stepTimeout, pollInterval, func() bool {
			testutil.PanicOnError(pair.recipient.RefreshReports(t.Context()))
			return testutil.RequireValue(pair.recipient.ListReports())[0].Resolution == expected
		}) {
			t.Fatalf("timed out waiting for the resolution %q", expected)
		}
	}
	pair.takeAction(hushpb.Action_ACTION_DISMISS, caseIDs...)
	waitForResolution("dismissed")
	page := openTab(t, webui.ModeratorPage, modapi.New(pair.console))
	page.clickControls("Cases")
	page.searchCases(caseIDs[0])
	page.waitUntil("(document.querySelector('.case-actions .danger')?.click(), document.querySelector('dialog form'))")
	page.clickControls("Also revoke")
	page.submitDialog("Suspend")
	waitForResolution("suspended")
	if !pair.hasRevokedInvite() {
		t.Error("the invite is not revoked")
	}
}

// openStoppableTab returns a function after which api answers as a process that has ended.
func openStoppableTab(t *testing.T, served webui.Page, api http.Handler) (page *tab, stopProcess func()) {
	process, stopProcess := context.WithCancel(t.Context())
	t.Cleanup(stopProcess)
	return openTab(t, served, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if process.Err() != nil && request.URL.Path != "/api/watchEvents" { // A refused WebSocket is a console error.
			http.Error(writer, "the test stopped the process", http.StatusUnprocessableEntity)
			return
		}
		ctx, cancel := context.WithCancel(request.Context())
		defer context.AfterFunc(process, cancel)()
		api.ServeHTTP(writer, request.WithContext(ctx))
	})), stopProcess
}

func TestStoppedProgramLeavesNoChatOnThePage(t *testing.T) {
	chat := openGatedChat(t, "")
	page, stopProcess := openStoppableTab(t, webui.MemberPage, chat.api)
	page.openChat("Treasurer")
	page.sendMessage("Rent strike")
	page.waitForText(".message", "Rent strike")
	page.openDetails()
	stopProcess()
	page.waitUntil("hasText('.banners', 'cannot reach') && !/Rent strike|Treasurer|Steward/.test(document.documentElement.outerHTML)")
}

func TestStoppedProgramLeavesNoCaseOnTheConsole(t *testing.T) {
	pair := startReportingPair(t)
	pair.reportTexts(client.CategorySpam, "Offer")
	page, stopProcess := openStoppableTab(t, webui.ModeratorPage, modapi.New(pair.console))
	page.waitForPane(pair.fingerprint)
	page.waitUntil("(document.querySelector('.case-actions .danger').click(), true)")
	stopProcess()
	page.waitUntil("hasText('[role=alert]', 'cannot reach') && !hasText('body', 'Offer') && !hasText('body', %q)", pair.fingerprint)
}

func TestDeletionShowsItsMessage(t *testing.T) {
	chat := openGatedChat(t, "")
	chat.sendMessage("Withdrawn")
	chat.clickControls("Cancel sending")
	chat.waitForText(".message.cancelled", "Withdrawn")
	chat.clickControls("Delete for me")
	chat.waitForText("dialog .evidence", "Withdrawn")
}
