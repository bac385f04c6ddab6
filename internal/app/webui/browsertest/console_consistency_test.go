package browsertest

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"google.golang.org/grpc"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/memberapi"
	"hushmarket.example/hush/internal/app/webui/modapi"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/testutil"
)

func startReportingPair(t *testing.T) *reportingPair {
	_, console := startNetwork(t)
	return newReportingPair(t, console, testutil.RequireValue(console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{UseLimit: 40})).Code)
}

func (p *reportingPair) takeAction(action hushpb.Action, caseIDs ...string) {
	testutil.RequireValue(p.console.TakeAction(p.t.Context(), &hushpb.TakeActionRequest{Action: action, CaseIds: caseIDs}))
}

func (p *reportingPair) hasRevokedInvite() bool {
	invites := testutil.RequireValue(p.console.ListInvites(p.t.Context(), &hushpb.ListInvitesRequest{})).Invites
	return slices.ContainsFunc(invites, (*hushpb.Invite).GetRevoked)
}

func TestRefusedSuspensionRevokesNoInvite(t *testing.T) {
	pair := startReportingPair(t)
	caseIDs := pair.reportTexts(client.CategorySpam, "Offer")
	page := openTab(t, webui.ModeratorPage, modapi.New(pair.console))
	page.waitForPane(pair.fingerprint)
	page.waitUntil("(document.querySelector('.case-actions .danger').click(), true)")
	page.clickControls("Also revoke")
	pair.takeAction(hushpb.Action_ACTION_DISMISS, caseIDs...)
	page.clickControls("Suspend")
	page.waitForText(".form-error", "already closed")
	if pair.hasRevokedInvite() {
		t.Error("the refused suspension has revoked the invite")
	}
}

func TestCancelDuringACallShowsItsResult(t *testing.T) {
	_, console := startNetwork(t)
	api := &gatedAPI{Handler: modapi.New(console), method: "createInvite"}
	page := openTab(t, webui.ModeratorPage, api)
	createAndCancel := func() {
		api.gate.Lock()
		defer api.gate.Unlock()
		page.clickControls("New invite", "Create")
		page.waitUntil("(document.querySelector('.form-buttons [type=button]')?.click(), !document.querySelector('dialog'))")
	}
	page.clickControls("Invites")
	createAndCancel()
	page.readCode()
	api.dropsResponses.Store(true)
	createAndCancel()
	page.waitForText(".toast", "cannot reach")
}

func TestRefusedBatchShowsItsError(t *testing.T) {
	pair := startReportingPair(t)
	var texts []string
	for index := range 12 {
		texts = append(texts, fmt.Sprintf("Offer %d.\n\n\n", index))
	}
	caseIDs := pair.reportTexts(client.CategorySpam, texts...)
	page := openTab(t, webui.ModeratorPage, modapi.New(pair.console))
	page.waitUntil("document.querySelectorAll('.related-case').length === 11")
	closedID := caseIDs[slices.IndexFunc(caseIDs, func(id string) bool { return !evaluateScript[bool](page, fmt.Sprintf("hasText('.case', %q)", id)) })]
	page.clickControls("Dismiss", "Select all")
	pair.takeAction(hushpb.Action_ACTION_WARN, closedID)
	evaluateScript[chromedp.Void](page, "document.querySelector('dialog form').requestSubmit()")
	page.waitUntil("hasText('.form-error', %q) && hasText('dialog fieldset', %[1]q)", closedID)
	page.waitUntil("document.querySelector('dialog .form-error').getBoundingClientRect().bottom <= innerHeight")
}

// growingQueue is a console whose queue has the senders from firstSender to 59.
type growingQueue struct {
	hushrpc.ModerationConsoleV2Client
	firstSender atomic.Int32
}

func (q *growingQueue) ListQueue(
	_ context.Context, page *hushpb.ListQueueRequest, _ ...grpc.CallOption,
) (*hushpb.ListQueueResponse, error) {
	response := &hushpb.ListQueueResponse{}
	for sender := slices.Max(append([]byte{byte(q.firstSender.Load())}, page.Token...)); sender < 60; sender++ {
		if len(response.Groups) == int(page.Size) {
			response.NextPageToken = []byte{sender}
			break
		}
		id := fmt.Sprintf("%032d", sender)
		message := &hushpb.ReportedMessage{Sender: id, Text: fmt.Appendf(nil, "Sender %d.", sender)}
		response.Groups = append(response.Groups, &hushpb.SenderGroup{FirstCase: &hushpb.Case{Id: id, State: hushpb.CaseState_CASE_STATE_OPEN, Message: message}})
	}
	return response, nil
}

func TestQueuePagesLeaveNoGap(t *testing.T) {
	_, console := startNetwork(t)
	queue := &growingQueue{ModerationConsoleV2Client: console}
	queue.firstSender.Store(3)
	page := openTab(t, webui.ModeratorPage, modapi.New(queue))
	page.clickControls("Next")
	page.waitForText(".case-list li:first-child", "Sender 28.")
	queue.firstSender.Store(0)
	page.waitForText(".case-list li:first-child", "Sender 25.")
}

func TestEscalatedCaseHidesNoThreat(t *testing.T) {
	pair := startReportingPair(t)
	pair.takeAction(hushpb.Action_ACTION_ESCALATE, pair.reportTexts(client.CategorySpam, "Offer")...)
	pair.reportTexts(client.CategoryThreat, "I will burn your flat")
	openTab(t, webui.ModeratorPage, modapi.New(pair.console)).waitUntil("hasText('.case-row', 'Escalated') && hasText('.case-row', 'Threat')")

	credential := testutil.RequireValue(pair.console.AddModerator(t.Context(), &hushpb.Moderator{Name: "junior"})).Credential
	juniorConsole := testutil.RequireValue(modclient.New(testutil.RequireValue(modclient.ParseCredential(credential))))
	t.Cleanup(func() { juniorConsole.Close() })
	openTab(t, webui.ModeratorPage, modapi.New(juniorConsole)).waitUntil("hasText('.case-row', 'burn your flat') && hasText('.case-actions', 'Dismiss')")
}

func TestPaneRowAndSearchAgree(t *testing.T) {
	pair := startReportingPair(t)
	pair.reportTexts(client.CategorySpam, "First offer", "Second\ncheap  offer")
	page := openTab(t, webui.ModeratorPage, modapi.New(pair.console))
	page.clickControls("Dismiss")
	page.submitDialog("Dismiss")
	page.waitUntil("hasText('.case-row', '1 case') && hasText('.case > .row', 'Dismissed') && !document.querySelector('.case-row[aria-current]')")

	page.clickControls("Cases")
	page.waitUntil("document.querySelectorAll('.case-row').length === 2")
	page.fillField("Text, sender", "no such text")
	page.selectOption("State", "Open")
	page.waitUntil("hasText('main', 'No case matches') && !document.querySelector('.case')")
	page.selectOption("State", "All")
	page.searchCases("second cheap offer")
	page.waitForPane(pair.fingerprint)
	page.searchCases(strings.Repeat("x", 1001))
	page.waitUntil("hasText('.alerts', 'limit is 1000') && !hasText('main', 'Loading')")
}

func TestVerdictBelongsToTheChosenFile(t *testing.T) {
	pair := startReportingPair(t)
	pair.reportTexts(client.CategorySpam, "Offer")
	genuinePath, forgedPath := filepath.Join(t.TempDir(), "genuine"), filepath.Join(t.TempDir(), "forged")
	exported := testutil.RequireValue(pair.recipient.ExportReport(testutil.RequireValue(pair.recipient.ListReports())[0].ID))
	testutil.PanicOnError(os.WriteFile(genuinePath, exported, 0o600))
	testutil.PanicOnError(os.WriteFile(forgedPath, []byte("forged"), 0o600))
	page := openTab(t, webui.ModeratorPage, modapi.New(pair.console))
	chooseFile := func(path string) {
		page.runActions(chromedp.SetUploadFiles(chromedp.CSS("[type=file]"), []string{path}))
	}
	page.clickControls("Verify a file")
	page.waitUntil("findField('Proof or')")
	leaveView := func() {
		page.clickControls("Verify a file")
		page.waitUntil("findField('Proof or')?.files.length === 0")
	}
	for _, change := range []func(){leaveView, func() { chooseFile(forgedPath) }, func() { chooseFile(genuinePath) }} {
		chooseFile(genuinePath)
		page.clickControls("Verify")
		page.waitForText("main", "Verdict: Verified")
		change()
		page.waitUntil("!hasText('main', 'Verdict')")
	}
}

func TestSuspendedReporterIsToldThatReportsWait(t *testing.T) {
	pair := startReportingPair(t)
	pair.reportTexts(client.CategorySpam, "Offer")
	testutil.RequireValue(pair.sender.Send(pair.conversationID, "Another offer"))
	testutil.PanicOnError(pair.recipient.SetLocalName(pair.conversationID, "Seller"))
	page := openTab(t, webui.MemberPage, memberapi.New(t.TempDir(), pair.recipient))
	page.openChat("Seller")
	page.waitForText(".message", "Another offer")
	testutil.RequireValue(pair.console.TakeAction(t.Context(), &hushpb.TakeActionRequest{Action: hushpb.Action_ACTION_SUSPEND, Member: pair.recipient.GetProfile().Member}))
	page.waitForText(".banners", "suspended")
	page.clickControls("Report")
	page.submitDialog("Send report")
	page.waitForText(".toast", "reinstates")
	page.clickControls("Reports")
	page.waitUntil("hasText('.report-card', 'reinstates') && !findControl('Check now')")
}
