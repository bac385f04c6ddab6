package browsertest

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/modapi"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
)

func TestUntrustedTextAndCaseQueue(t *testing.T) {
	const (
		markup    = `<img src="/injected" onerror="alert(1)"><b>`
		text      = markup + "a\u202Eb\u2069c\u200Bd\xffé\xe0\x80😀"
		shownText = markup + "aU+202EbU+2069c\u200Bd"
		exactText = markup + "aU+202EbU+2069cU+200Bd0xFFé0xE00x80😀"
		spamCount = 26
	)
	cluster, console := startNetwork(t)
	sender, recipient := joinMember(t, console, markup+"\u202E"), joinMember(t, console, "Steward")
	runMember(t, func() *client.Client { return sender })
	sender.Boost(stepTimeout)
	recipient.Boost(stepTimeout)
	conversation := testutil.RequireValue(sender.AddContact(testutil.RequireValue(recipient.CreateLink(client.LinkOptions{})).Code, "", markup))
	member, moderator := openMemberTab(t, t.TempDir(), recipient), openTab(t, webui.ModeratorPage, modapi.New(console))
	member.clickControls("Requests")
	member.waitForText("h2", markup+"U+202E")
	member.waitForText(".evidence", markup)
	member.clickControls("Accept")
	var spam []client.Message
	for index := range spamCount {
		spam = append(spam, testutil.RequireValue(sender.Send(conversation.ID, fmt.Sprintf("Offer %d.", index))))
	}
	testutil.PanicOnError(sender.Flush(t.Context()))
	testutil.PanicOnError(recipient.Sync(t.Context()))
	for _, message := range spam {
		testutil.RequireValue(recipient.SubmitReport(message.ID, client.CategorySpam))
	}
	threat := testutil.RequireValue(sender.Send(conversation.ID, text))
	member.waitForText(".message-text bdi", shownText)

	// A message that disappears while the dialog is open is still reported.
	member.waitUntil("!document.querySelector('b, [onerror]')")
	member.checkScreen("untrusted-text")
	member.clickControls("Report", "Threat", "Also block")
	member.waitForText("dialog .evidence bdi", shownText)
	member.clickControls("Exact characters")
	member.waitForText("dialog .evidence bdi", exactText)
	reportPath := filepath.Join(t.TempDir(), "report.bin")
	testutil.PanicOnError(os.WriteFile(reportPath, testutil.RequireValue(recipient.ExportReport(threat.ID)), 0o600))
	testutil.PanicOnError(recipient.DeleteMessage(threat.ID))
	member.submitDialog("Send report")
	member.waitForText("main", "You blocked this contact")
	member.clickControls("Reports")
	for _, expected := range []string{shownText, "TypeMessage", sender.GetProfile().Member} {
		member.waitForText(".report-card:first-child", expected)
	}

	// The threat leads its sender's one row, although it was reported last.
	moderator.waitForText(".case-row", fmt.Sprint(spamCount+1, " cases"))
	moderator.waitUntil("document.querySelectorAll('.case-row').length === 1")
	moderator.clickControls(shownText)
	moderator.waitForText(".case > .evidence bdi", shownText)
	moderator.clickControls("Exact characters")
	moderator.waitForText(".case .evidence bdi", exactText)
	moderator.waitUntil("!document.querySelector('b, [onerror]')")
	cluster.SetClockOffset(reportwire.ReviewPeriod + time.Hour)
	moderator.waitForText("[role=alert]", fmt.Sprint(spamCount+1, " overdue cases"))
	moderator.checkScreen("overdue")
	moderator.clickControls("Escalate")
	moderator.submitDialog("Escalate")
	moderator.waitForText(".case", "Escalated")

	moderator.clickControls("Show")
	moderator.waitUntil("document.querySelectorAll('.case-row').length === 25")
	evaluateScript[chromedp.Void](moderator, "document.querySelector('.case-list + .pager button:last-child').click()")
	moderator.waitUntil("document.querySelectorAll('.case-row').length === 2")
	moderator.fillField("Text, sender", "OFFER 7.")
	moderator.clickControls("Search")
	moderator.waitUntil("document.querySelectorAll('.case-row').length === 1")
	moderator.clickControls("Offer 7.")
	moderator.waitForText(".case .evidence", "Offer 7.")
	moderator.checkScreen("cases")
	moderator.clickControls("Dismiss", "Select all")
	closedCount := evaluateScript[int](moderator, "1 + document.querySelectorAll('dialog :checked').length")
	moderator.checkScreen("dismiss")
	moderator.submitDialog("Dismiss")
	moderator.clickControls("Queue")
	moderator.waitUntil("%d > 20 && hasText('.totals', 'Closed%[1]d') && hasText('.totals', 'Escalated1')", closedCount)

	moderator.clickControls("Intake")
	moderator.selectOption("Period", "Last 30 days")
	moderator.waitUntil("document.querySelector('rect.verdict-1') && document.querySelector('.legend .verdict-1 strong').textContent > %d", spamCount)
	moderator.checkScreen("intake")
	moderator.clickControls("Verify a file")
	moderator.runActions(chromedp.SetUploadFiles(chromedp.CSS("[type=file]"), []string{reportPath}))
	moderator.clickControls("Verify")
	moderator.clickControls("Exact characters")
	moderator.waitForText(".case .evidence", exactText)
	moderator.checkScreen("verify")
	moderator.clickControls("Moderators", "Add moderator")
	moderator.fillField("Name", "reviewer")
	moderator.submitDialog("Add")
	moderator.readCode()
	moderator.checkScreen("moderators")
	moderator.clickControls("Revoke")
	moderator.submitDialog("Revoke")
	moderator.waitForText("main", "Nothing here")
}
