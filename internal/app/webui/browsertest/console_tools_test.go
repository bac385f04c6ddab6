package browsertest

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/modapi"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func (p *reportingPair) addModerator(moderator *hushpb.Moderator) *modclient.Client {
	credential := testutil.RequireValue(p.console.AddModerator(p.t.Context(), moderator)).Credential
	console := testutil.RequireValue(modclient.New(testutil.RequireValue(modclient.ParseCredential(credential))))
	p.t.Cleanup(func() { console.Close() })
	return console
}

func (b *tab) pressKeys(keys string) {
	b.t.Helper()
	b.runActions(chromedp.KeyEvent(keys))
}

// TestModeratorsTools runs its steps on one network, each on the state that the last one left.
func TestModeratorsTools(t *testing.T) {
	pair := startReportingPair(t)
	pair.reportTexts(client.CategorySpam, "First offer")
	pair.reportTexts(client.CategoryHarassment, "Second offer")
	pair.reportTexts(client.CategorySpam, "Third offer")
	page := openTab(t, webui.ModeratorPage, modapi.New(pair.addModerator(&hushpb.Moderator{Name: "reviewer", Senior: true})))
	page.waitUntil("/First offer.*Second offer.*Third offer/.test(document.querySelector('.context')?.textContent)")
	page.waitForText(".context [aria-current]", "Second offer")
	checkClaimsAndShortcuts(pair, page)
	checkTimedSuspensionAndAppeal(pair, page)
}

func checkClaimsAndShortcuts(pair *reportingPair, page *tab) {
	ctx, colleague := pair.t.Context(), pair.addModerator(&hushpb.Moderator{Name: "colleague"})
	testutil.RequireValue(colleague.ClaimCase(ctx, new(hushpb.ClaimCaseRequest)))
	page.waitForText(".case-row", "Claimed by colleague")
	page.pressKeys("n")
	page.waitForText(".toast", "No case is free")
	testutil.RequireValue(colleague.ReleaseClaim(ctx, nil))

	page.selectOption("Category", "4")
	page.waitForText(".case-list", "No case matches")
	page.selectOption("Category", "3")
	page.selectOption("Waiting for", "Over 1 day")
	page.waitForText(".case-list", "No case matches")
	page.selectOption("Waiting for", "Under 1 hour")
	page.clickControls("Claim next case")
	page.waitForText(".case", "Claimed by you")
	page.checkScreen("console-claim")
	if claim := testutil.RequireValue(colleague.ClaimCase(ctx, new(hushpb.ClaimCaseRequest))); claim.CaseId != "" {
		pair.t.Errorf("the colleague also got %v", claim)
	}

	page.selectOption("Category", "0")
	page.waitForText(".case", "Claimed by you")
	page.pressKeys("d")
	page.waitForText("dialog h2", "Dismiss")
	page.pressKeys("no sense")
	page.waitUntil("findField('Note').value.endsWith('no sense') && " +
		"document.activeElement.dispatchEvent(new KeyboardEvent('keydown', {key: 'Enter', ctrlKey: true, bubbles: true}))")
	page.waitUntil("!document.querySelector('dialog') && hasText('.case-row', '2 cases') && !hasText('.case-row', 'Claimed')")
	page.pressKeys("n")
	page.waitForText(".case-row", "Claimed by you")
	page.waitUntil("document.activeElement.matches('.case h2')")
	page.pressKeys("x")
	page.waitUntil("!hasText('.case-row', 'Claimed')")

	page.clickControls("Cases")
	page.waitUntil("Boolean(document.querySelector('.case-list li:first-child [aria-current]')) && document.querySelectorAll('.case-row').length === 3")
	page.pressKeys("j")
	page.waitUntil("Boolean(document.querySelector('.case-list li:nth-child(2) [aria-current]'))")
}

func checkTimedSuspensionAndAppeal(pair *reportingPair, page *tab) {
	const appealText = "<b>Me robaron el teléfono</b>"
	t, ctx := pair.t, pair.t.Context()
	page.pressKeys("s")
	page.selectOption("Length", "259200")
	page.submitDialog("Suspend")
	page.waitForText(".case-actions", "Suspended until")
	nodetest.WaitUntil(t, "the member learns the end", func() bool {
		return time.Until(pair.sender.GetStatus().Suspension.EndsAt).Round(time.Hour) == 72*time.Hour
	})

	testutil.RequireValue(pair.sender.SubmitAppeal(ctx, appealText))
	page.waitForText("nav .badge", "1")
	page.clickControls("Appeals")
	page.waitForText(".appeal .evidence", appealText)
	page.checkScreen("console-appeal")
	page.clickControls("Keep suspended")
	page.fillField("Answer", "Three days")
	page.submitDialog("Keep suspended")
	page.waitForText("main", "No appeal is waiting")
	if appeal := testutil.RequireValue(pair.sender.GetAppeal(ctx)); appeal.State != client.AppealUpheld || appeal.Answer != "Three days" {
		t.Errorf("the appeal is %+v, expected the answer", appeal)
	}

	shortened := &hushpb.TakeActionRequest{Action: hushpb.Action_ACTION_SUSPEND, Member: pair.fingerprint, DurationSeconds: 1}
	testutil.RequireValue(pair.console.TakeAction(ctx, shortened))
	nodetest.WaitUntil(t, "the member is online again", func() bool { return pair.sender.GetStatus().State == "online" })
	page.clickControls("Audit log")
	page.waitForText("tbody", "End suspension")
}
