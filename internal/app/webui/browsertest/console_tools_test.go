package browsertest

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/modapi"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/joinlink"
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
	checkInviterAndLimit(pair, page)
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
	page.waitUntil("Boolean(document.querySelector('.case-list li:first-child [aria-current]')) && " +
		"document.querySelectorAll('.case-row').length === 3")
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

func checkInviterAndLimit(pair *reportingPair, moderator *tab) {
	t := pair.t
	group := testutil.RequireValue(pair.recipient.CreateGroup("Building"))
	groupLink := testutil.RequireValue(pair.recipient.CreateLink(client.LinkOptions{GroupID: group.ID})).Code
	inviter := openTab(t, webui.ModeratorPage, modapi.New(pair.addModerator(&hushpb.Moderator{Name: "steward", InviteQuota: 50})))
	inviter.waitUntil("hasText('main', 'You can invite 50 more') && hasText('main', 'Nothing here yet') && " +
		"document.querySelectorAll('nav button').length === 1")
	inviter.clickControls("New invite")
	inviter.fillField("Label", "Lobby")
	inviter.fillField("Number of people", "30")
	inviter.clickControls("Create", "Make a flyer")
	inviter.waitUntil("document.body.innerText.includes('All copies together admit 30 people')")
	inviter.fillField("Heading", "Tenants of <b>12 Elm Street</b>")
	inviter.fillField("Address of the web app", "app.example.org")
	inviter.fillField("Group link", " "+strings.ToUpper(groupLink))
	inviter.clickControls("Show flyer")
	inviter.waitUntil("hasText('.flyer h3', '<b>12 Elm') && Boolean(document.querySelector('.flyer svg path'))")
	inviter.checkScreen("console-flyer")
	link := evaluateScript[string](inviter, "document.querySelector('.flyer code').textContent")
	if parsed, err := joinlink.Parse(link); err != nil || parsed.GroupLink != groupLink ||
		!strings.HasPrefix(link, "https://app.example.org/#") {
		t.Fatalf("the flyer's link is %q: %v", link, err)
	}

	moderator.clickControls("Invites")
	moderator.waitUntil("hasText('tbody tr:first-child', 'Lobby') && (document.querySelector('tbody button').click(), true)")
	moderator.fillField("People a day", "1")
	moderator.submitDialog("Save")
	testutil.PanicOnError(testutil.RequireValue(client.Join(t.Context(), client.Options{}, link, "Neighbor")).Close())
	if _, err := client.Join(t.Context(), client.Options{}, link, "Second"); !errors.Is(err, session.ErrJoinRefused) {
		t.Errorf("the second join of the day gave %v, expected a refusal", err)
	}
	inviter.waitUntil("hasText('tbody', '1 of 30 (1 a day)') && hasText('main', 'You can invite 20 more')")
}
