package browsertest

import (
	"strings"
	"testing"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/modapi"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestStaleDialogUndoesNoNewerSanction(t *testing.T) {
	const suspend, reinstate = hushpb.Action_ACTION_SUSPEND, hushpb.Action_ACTION_REINSTATE
	pair := startReportingPair(t)
	caseIDs := pair.reportTexts(client.CategorySpam, "Offer")
	page := openTab(t, webui.ModeratorPage, modapi.New(pair.console))
	// expectRefusal confirms the open dialog after a colleague's actions.
	expectRefusal := func(actions ...hushpb.Action) {
		t.Helper()
		page.waitUntil("Boolean(document.querySelector('dialog form'))")
		for _, action := range actions {
			testutil.RequireValue(pair.console.TakeAction(t.Context(), &hushpb.TakeActionRequest{Action: action, Member: pair.fingerprint}))
		}
		page.waitUntil("(document.querySelector('dialog form').requestSubmit(), true)")
		page.waitUntil("!document.querySelector('dialog') || hasText('.form-error', 'review the member again')")
		suspended := testutil.RequireValue(pair.console.ListSuspended(t.Context(), &hushpb.ListSuspendedRequest{})).Members
		if lastAction := actions[len(actions)-1]; (len(suspended) == 1) != (lastAction == suspend) {
			t.Fatalf("the stale dialog has undone %v", lastAction)
		}
		page.waitUntil("(document.querySelector('.form-buttons [type=button]')?.click(), !document.querySelector('dialog'))")
	}

	page.waitForPane(pair.fingerprint)
	page.waitUntil("(document.querySelector('.case-actions .danger').click(), true)")
	expectRefusal(suspend, reinstate)

	pair.takeAction(suspend, caseIDs...)
	page.waitUntil("([...document.querySelectorAll('nav button')].find((button) => button.textContent.includes('Suspended')).click(), hasText('tbody', %q))", pair.fingerprint)
	page.clickControls("Reinstate")
	expectRefusal(reinstate, suspend)

	testutil.RequireValue(pair.console.TakeAction(t.Context(), &hushpb.TakeActionRequest{Action: suspend, Member: pair.fingerprint, Note: "Newest"}))
	page.waitForText("tbody", "Newest")
	page.clickControls("Reinstate")
	page.submitDialog("Reinstate")
}

func TestMemberWithoutACaseIsSuspendedByID(t *testing.T) {
	_, console := startNetwork(t)
	fingerprint := joinMember(t, console, "Tenant").GetProfile().Member
	page := openTab(t, webui.ModeratorPage, modapi.New(console))
	page.clickControls("Suspended", "Suspend a member")
	page.fillField("Whole member ID", " "+strings.ToUpper(fingerprint))
	page.selectOption("Reason", "4")
	page.submitDialog("Suspend")
	page.waitForText("tbody", fingerprint)
	page.clickControls("Audit log")
	page.waitUntil("/threat/i.test(document.querySelector('tbody tr')?.textContent)")
}

func TestCaseListShowsANewCase(t *testing.T) {
	pair := startReportingPair(t)
	page := openTab(t, webui.ModeratorPage, modapi.New(pair.console))
	page.clickControls("Cases")
	page.waitForText(".case-list", "No case matches")
	pair.reportTexts(client.CategorySpam, "Offer")
	page.waitForText(".case-row", "Offer")
}

func TestRefusedDialogShowsCurrentDataAndKeepsTheNote(t *testing.T) {
	const note = "Repeated after a call"
	pair := startReportingPair(t)
	pair.reportTexts(client.CategorySpam, "Offer")
	page := openTab(t, webui.ModeratorPage, modapi.New(pair.console))
	page.waitForPane(pair.fingerprint)
	openDialog := func() { page.waitUntil("(document.querySelector('.case-actions .danger').click(), true)") }
	refuseDialog := func() {
		t.Helper()
		for _, action := range []hushpb.Action{hushpb.Action_ACTION_SUSPEND, hushpb.Action_ACTION_REINSTATE} {
			testutil.RequireValue(pair.console.TakeAction(t.Context(), &hushpb.TakeActionRequest{Action: action, Member: pair.fingerprint}))
		}
		page.clickControls("Suspend")
		page.waitForText(".form-error", "review the member again")
		page.waitUntil("hasText('dialog .banner', 'now shows the current state') && hasText('dialog dl', 'Reinstated')")
	}
	openDialog()
	page.fillField("Note", note)
	refuseDialog()
	page.submitDialog("Cancel")
	openDialog()
	page.waitUntil("findField('Note')?.value === %q", note)
	refuseDialog()
	page.submitDialog("Suspend")
	page.clickControls("Audit log")
	page.waitForText("tbody", note)
}
