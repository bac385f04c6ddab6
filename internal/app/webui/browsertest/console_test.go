package browsertest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/modapi"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// readLeftToRight defines a function that returns the visible characters of a one-line element, by position.
const readLeftToRight = `window.readLeftToRight = (selector) => {
	const node = document.querySelector(selector).firstChild, range = new Range();
	return node.data.split('').map((character, index) => (range.setStart(node, index), range.setEnd(node, index + 1), [character, range.getBoundingClientRect()]))
		.filter(([, box]) => box.width > 0).sort((a, b) => a[1].x - b[1].x).map(([character]) => character).join('');
}, true`

// reportingPair is a sender, and a recipient who reports them.
type reportingPair struct {
	t                 *testing.T
	console           *modclient.Client
	sender, recipient *client.Client
	conversationID    string
	fingerprint       string
}

func newReportingPair(t *testing.T, console *modclient.Client, inviteCode string) *reportingPair {
	p := &reportingPair{t: t, console: console, recipient: joinMember(t, console, "Recipient")}
	p.sender = testutil.RequireValue(client.Join(t.Context(), client.Options{}, inviteCode, "Sender"))
	for _, member := range []*client.Client{p.sender, p.recipient} {
		runMember(t, func() *client.Client { return member })
		member.Boost(stepTimeout)
	}
	p.conversationID = testutil.RequireValue(p.sender.AddContact(testutil.RequireValue(p.recipient.CreateLink(client.LinkOptions{})).Code, "", "")).ID
	testutil.PanicOnError(p.sender.Flush(t.Context()))
	testutil.PanicOnError(p.recipient.Sync(t.Context()))
	testutil.RequireValue(p.recipient.AcceptRequest(testutil.RequireValue(p.recipient.ListRequests())[0].ID, ""))
	return p
}

// reportTexts returns the IDs of the cases, in the order of texts.
func (p *reportingPair) reportTexts(category client.Category, texts ...string) (caseIDs []string) {
	var messages []client.Message
	for _, text := range texts {
		messages = append(messages, testutil.RequireValue(p.sender.Send(p.conversationID, text)))
	}
	testutil.PanicOnError(p.sender.Flush(p.t.Context()))
	testutil.PanicOnError(p.recipient.Sync(p.t.Context()))
	for _, message := range messages {
		testutil.RequireValue(p.recipient.SubmitReport(message.ID, category))
	}
	for _, message := range messages {
		testutil.RequireValue(p.recipient.WaitVerdict(p.t.Context(), message.ID))
	}
	cases := testutil.RequireValue(p.console.ListCases(p.t.Context(), &hushpb.ListCasesRequest{})).Cases
	for _, text := range texts {
		found := cases[slices.IndexFunc(cases, func(c *hushpb.Case) bool { return string(c.Message.Text) == text })]
		caseIDs, p.fingerprint = append(caseIDs, found.Id), found.Message.Sender
	}
	return caseIDs
}

func (b *tab) searchCases(query string) {
	b.t.Helper()
	b.fillField("Text, sender", query)
	b.clickControls("Search")
}

// waitForPane waits until the pane and the highlighted row both show the member.
func (b *tab) waitForPane(fingerprint string) {
	b.t.Helper()
	b.waitUntil("hasText('.case-actions', %q) && hasText('.case-row[aria-current]', %[1]q)", fingerprint)
}

func TestConsole(t *testing.T) {
	const threat, arabic = "I will burn your flat", "\u200Fنلتقي الساعة 7 \u2764\uFE0F 👩\u200D🔧"
	cluster, console := startNetwork(t)
	takeAction := func(action hushpb.Action, caseIDs ...string) {
		testutil.RequireValue(console.TakeAction(t.Context(), &hushpb.TakeActionRequest{Action: action, CaseIds: caseIDs}))
	}
	code := testutil.RequireValue(console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{Label: "Lobby flyer", UseLimit: 40})).Code
	x, y := newReportingPair(t, console, code), newReportingPair(t, console, code)
	letters := strings.Split(threat, "")
	slices.Reverse(letters)
	threatCase := x.reportTexts(client.CategoryThreat, "\u200F"+strings.Join(letters, "\u200F"))[0]

	credential := testutil.RequireValue(console.AddModerator(t.Context(), &hushpb.Moderator{Name: "junior"})).Credential
	juniorConsole := testutil.RequireValue(modclient.New(testutil.RequireValue(modclient.ParseCredential(credential))))
	t.Cleanup(func() { juniorConsole.Close() })
	senior, junior := openTab(t, webui.ModeratorPage, modapi.New(console)), openTab(t, webui.ModeratorPage, modapi.New(juniorConsole))

	// The moderator reads what the member read.
	junior.waitForPane(x.fingerprint)
	junior.waitUntil(readLeftToRight)
	junior.waitUntil("readLeftToRight('.case > .evidence bdi') === %q && readLeftToRight('.case-row bdi') === %[1]q && !hasText('mark', 'U+')", threat)
	junior.clickControls("Exact characters")
	junior.waitForText(".exact-text", "U+200FtU+200Fa")
	junior.checkScreen("reversed-threat")

	// A new report replaces a closed case in the queue, and takes neither its pane nor a click meant for it.
	takeAction(hushpb.Action_ACTION_DISMISS, threatCase)
	texts := []string{arabic, "El camión" + strings.Repeat("\nline", 200)}
	for index := range 24 {
		texts = append(texts, fmt.Sprintf("Offer %d.", index))
	}
	yCases := y.reportTexts(client.CategorySpam, texts...)
	junior.waitUntil("hasText('.case-row', %q) && !hasText('main', %q) && !document.querySelector('.case')", y.fingerprint, x.fingerprint)

	// A search replaces the pane. Back and a reload keep both.
	junior.clickControls("Cases")
	junior.searchCases(x.fingerprint[:4] + " " + x.fingerprint[4:])
	junior.waitForPane(x.fingerprint)
	junior.waitUntil("hasText('.case-actions', 'only a senior moderator can suspend') && !document.querySelector('.case-actions button')")
	junior.searchCases("camion")
	junior.waitForPane(y.fingerprint)
	junior.waitUntil("document.querySelector('.case-actions').getBoundingClientRect().bottom < innerHeight")
	junior.checkScreen("long-case")
	junior.searchCases("no such text")
	junior.waitUntil("hasText('main', 'No case matches') && !document.querySelector('.case')")
	junior.waitAcrossNavigation("window.hasGoneBack ? hasText('.case', 'El camión') : (hasGoneBack = true, history.back(), false)")
	junior.waitForPane(y.fingerprint)
	junior.runActions(chromedp.Reload())
	junior.waitUntil("hasText('.case', 'El camión') && findField('Text, sender').value === 'camion' && location.href === location.origin + '/'")
	junior.searchCases("نلتقي")
	junior.waitUntil("hasText('.case > .evidence', 'نلتقي') && !hasText('mark', 'U+')")
	junior.checkScreen("arabic")

	// A case that another moderator closes loses its buttons.
	takeAction(hushpb.Action_ACTION_WARN, yCases[0])
	junior.waitUntil("hasText('.case-row', 'Closed with a warning') && !document.querySelector('.case-actions button')")

	// An emptied page gives way to the one before it.
	yCases = append(yCases, y.reportTexts(client.CategorySpam, "Last offer.")...)
	senior.clickControls("Cases")
	senior.selectOption("State", "Open")
	senior.waitUntil("document.querySelectorAll('.case-row').length === 25 && (document.querySelector('.case-list + .pager button:last-child').click(), true)")
	senior.waitUntil("document.querySelectorAll('.case-row').length === 1")
	senior.clickControls("Dismiss")
	senior.submitDialog("Dismiss")
	senior.waitUntil("document.querySelectorAll('.case-row').length === 25")

	// A senior closes escalated cases together, and revokes the sender's invite.
	takeAction(hushpb.Action_ACTION_ESCALATE, yCases[2], yCases[3])
	senior.selectOption("State", "Escalated")
	senior.waitUntil("document.querySelectorAll('.case-row').length === 2 && hasText('.case', 'Lobby flyer') && document.querySelector('.related-case')")
	senior.clickControls("Suspend", "Also revoke", "Escalated")
	senior.checkScreen("suspend")
	senior.submitDialog("Suspend")
	senior.waitForText("main", "No case matches")
	if _, err := client.Join(t.Context(), client.Options{}, code, "Again"); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("joining again gave %v, expected a revoked invite", err)
	}
	junior.waitForText(".history-entries", "Suspend (in another case) · admin")
	junior.clickControls("Suspended")
	junior.waitUntil("hasText('tbody', %q) && hasText('tbody', 'Senior moderators only') && !findControl('Reinstate')", y.fingerprint)
	senior.clickControls("Suspended")
	senior.waitForText("tbody", "Lobby flyer")
	senior.checkScreen("suspended")
	senior.clickControls("Reinstate")
	senior.submitDialog("Reinstate")
	senior.waitForText("main", "Nothing here")

	// An audit entry leads to its case, and a dialog names the invite that it revokes.
	junior.clickControls("Audit log", threatCase)
	junior.waitForPane(x.fingerprint)
	testutil.RequireValue(console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{Label: "Reunión"}))
	senior.clickControls("Invites")
	senior.waitForText("tbody tr:first-child", "Reunión")
	senior.fillField("Label, creator", "reunion")
	senior.clickControls("Search")
	senior.waitUntil("document.querySelectorAll('tbody tr').length === 1")
	senior.clickControls("Revoke")
	senior.waitForText("dialog", "Reunión")
	senior.checkScreen("revoke-invite")

	testutil.RequireValue(console.RevokeModerator(t.Context(), &hushpb.RevokeModeratorRequest{Name: "junior"}))
	junior.waitAcrossNavigation("hasText('[role=alert]', 'revoked') && !document.querySelector('bdi, .fingerprint')")

	for _, node := range cluster.ListNodes(directory.Moderation) {
		cluster.StopNode(node)
	}
	senior.waitForText("main [role=alert]", "Moderation cannot be reached")
	start := time.Now()
	senior.clickControls("Revoke")
	senior.waitForText("dialog .form-error", "Moderation cannot be reached, so nothing was changed")
	if elapsed := time.Since(start); elapsed > 4*time.Second {
		t.Errorf("the action failed after %v, expected no wait for a timeout", elapsed)
	}
}

// waitAcrossNavigation is waitUntil across a navigation, which fails a script in progress.
func (b *tab) waitAcrossNavigation(expression string) {
	b.t.Helper()
	testutil.PollUntil(stepTimeout, pollInterval, func() bool {
		isTrue, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool](expression))
		return isTrue
	})
	b.waitUntil("%s", expression)
}
