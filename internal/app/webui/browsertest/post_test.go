package browsertest

import (
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/memberapi"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

const tenantName = "Marcus Lee"

// openGroup is the phone of a group's admin, with that group's chat open.
type openGroup struct {
	*tab
	t                    *testing.T
	console              *modclient.Client
	tenant               *client.Client
	id, adminFingerprint string
}

// openGroupOnPhone runs the built web app. The race detector cannot see into that, and so gets the page of hush ui.
func openGroupOnPhone(t *testing.T, options ...chromedp.ExecAllocatorOption) *openGroup {
	g := &openGroup{t: t}
	if testutil.IsRaceEnabled() {
		_, g.console = startNetwork(t)
		api := memberapi.New(t.TempDir(), nil)
		runAPI(t, api)
		g.tab = openTab(t, webui.MemberPage, api, options...)
		g.emulatePhone()
	} else {
		p := newPhone(t)
		_, g.console = startNetwork(t)
		p.browserOptions = options
		p.startBrowser()
		g.tab = p.tab
	}
	g.tenant = joinMember(t, g.console, tenantName)
	runMember(t, func() *client.Client { return g.tenant })
	g.joinNetwork(testutil.RequireValue(g.console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{})).Code, "Dolores")
	g.clickControls("New chat", "Create a group")
	g.fillField("Group name", "Building 4")
	g.submitDialog("Create")
	g.waitForText("main h1", "Building 4")
	runCall[any](g.tab, "call('setDataUsage', {data_usage: 'normal'})") // It shortens the test.
	g.adminFingerprint = runCall[string](g.tab, "(await call('getOverview', {})).profile.member")
	g.clickControls("Invite", "Single use")
	g.submitDialog("Create link")
	g.id = testutil.RequireValue(g.tenant.JoinGroup(g.readCode(), "", "")).ID
	g.clickControls("Review", "Accept")
	g.waitForText(".pane-header", "2 members")
	nodetest.WaitUntil(t, "the tenant can post", func() bool { return testutil.RequireValue(g.tenant.FindConversation(g.id)).CanSend })
	return g
}

// TestOrganizerTools shares one network and one browser among its steps, each of which ends in the chat.
func TestOrganizerTools(t *testing.T) {
	g := openGroupOnPhone(t)
	g.checkEditAndPin()
	g.checkReactions()
	g.checkPoll()
	g.checkDeletedThreat()
	g.checkSeveralReports()
	g.checkUnreadEdit()
	g.checkMentionsAndMute()
	g.checkGroupTimer()
	g.checkLinkWithoutApproval()
	g.checkAppeal()
}

// receivePost returns a post of the tenant, once the page shows it.
func (g *openGroup) receivePost(text string) client.Message {
	post := testutil.RequireValue(g.tenant.WaitMessage(g.t.Context(), testutil.RequireValue(g.tenant.Send(g.id, text)).ID))
	g.waitForText(".message.in", text)
	return post
}

func (g *openGroup) sendPost(text string) {
	g.fillField("Write a message", text)
	g.clickControls("Send")
	g.waitUntil("hasText('.message.out:last-child', %q) && hasText('.message.out:last-child', 'Delivered')", text)
}

func (g *openGroup) waitForTenant(isExpected func(client.Message) bool) client.Message {
	g.t.Helper()
	return waitForMessage(g.t, g.tenant, g.id, isExpected)
}

func (g *openGroup) waitForCases(texts ...string) {
	nodetest.WaitUntil(g.t, "each text has a case", func() bool {
		cases := testutil.RequireValue(g.console.ListCases(g.t.Context(), &hushpb.ListCasesRequest{})).Cases
		return !slices.ContainsFunc(texts, func(text string) bool {
			return !slices.ContainsFunc(cases, func(opened *hushpb.Case) bool { return string(opened.Message.Text) == text })
		})
	})
}

func (g *openGroup) checkEditAndPin() {
	g.sendPost("We meet on Thursday at 6.")
	g.holdElement(".bubble", "Thursday at 6")
	g.checkPhoneScreen("own-post-menu")
	g.clickControls("Edit")
	g.fillField("Message", "  ")
	g.clickControls("Save")
	g.waitForText(".form-error", "Write a text")
	g.fillField("Message", "We meet on Thursday at 7.")
	g.submitDialog("Save")
	g.waitForTenant(func(post client.Message) bool { return post.Text == "We meet on Thursday at 7." && post.EditID != "" })
	g.holdElement(".bubble", "Thursday at 7")
	g.submitDialog("Pin for everyone")
	g.waitForText(".pin-bar", "Thursday at 7")
	g.openDetails()
	g.clickControls("Add a description")
	g.fillField("Description", "Tenants of 12 Elm Street. Our demands: example.org/demands")
	g.submitDialog("Save")
	g.waitForText("dialog .evidence a", "example.org/demands")
	g.checkPhoneScreen("group-details")
	g.submitDialog("Close")
	nodetest.WaitUntil(g.t, "the tenant has the description and the pin", func() bool {
		pins := testutil.RequireValue(g.tenant.GetGroupPins(g.id))
		return pins.Description != nil && len(pins.Posts) == 1
	})
	g.clickControls("Show 2")
	g.checkPhoneScreen("pins")
	g.submitDialog("Show in the chat")
	g.waitUntil("document.activeElement.matches('.message') && hasText('.history', 'pinned a message')")
	g.clickControls("Show 2", "Unpin for everyone")
	g.waitUntil("hasText('.pin-bar', 'Elm Street') && !hasText('dialog', 'Thursday')")
	g.submitDialog("Close")
}

// checkUnreadEdit corrects a notice that a long post has moved above the screen.
func (g *openGroup) checkUnreadEdit() {
	notice := g.receivePost("The inspection is at 9.")
	agenda := testutil.RequireValue(g.tenant.Send(g.id, strings.Repeat("Item\n", 80)+"End of the agenda"))
	g.waitForText(".message.in", "End of the agenda")
	g.sendPost("Noted")
	g.waitUntil("!document.querySelector('[data-is-unread]')")
	testutil.RequireValue(g.tenant.EditMessage(notice.ID, "The inspection is at 11."))
	g.waitForText(".unread-edit", "Show the edited message")
	g.receivePost("Any questions?")
	g.waitUntil("document.querySelectorAll('[data-is-unread]').length === 1 && hasText('[data-is-unread]', 'at 11')")
	g.checkPhoneScreen("unread-edit")
	g.clickControls("Show the edited message")
	g.waitUntil("!document.querySelector('[data-is-unread], .unread-edit')")
	testutil.RequireValue(g.tenant.WaitMessage(g.t.Context(), agenda.ID))
	testutil.RequireValue(g.tenant.DeleteForEveryone(agenda.ID))
	g.waitUntil("!hasText('.history', 'End of the agenda')")
	g.sendPost("No questions")
}

func (g *openGroup) checkDeletedThreat() {
	post := g.receivePost("I know where you live.")
	testutil.RequireValue(g.tenant.EditMessage(post.ID, "See you on Thursday."))
	g.waitForText(".message.in", "See you on Thursday.")
	g.holdElement(".bubble", "See you on Thursday.")
	g.clickControls("Report", "Continue")
	g.waitUntil("hasText('.form-error', 'Choose at least one') && hasText('dialog .versions', 'I know where you live.')")
	g.clickControls("See you on Thursday.")
	g.submitDialog("Continue")
	g.waitUntil("hasText('dialog .evidence', 'See you on Thursday.') && !hasText('dialog', 'where you live')")
	g.submitDialog("Send report")
	g.waitForText(".message.in", "Reported")
	testutil.RequireValue(g.tenant.DeleteForEveryone(post.ID))
	g.waitUntil("hasText('.message.in', 'This message was deleted') && !document.body.textContent.includes('See you on')")
	g.holdElement(".bubble", "was deleted")
	g.clickControls("Report")
	g.waitForText("dialog .versions label:has(:disabled)", "Reported")
	g.checkPhoneScreen("versions")
	g.clickControls("I know where you live.", "Continue")
	g.submitDialog("Send report")
	g.waitForCases("I know where you live.", "See you on Thursday.")

	g.receivePost("Priya in 4B is behind on her rent.")
	g.holdElement(".bubble", "behind on her rent")
	g.clickControls("Delete for everyone")
	g.waitForText("dialog h2", "Delete for everyone")
	g.submitDialog("Delete for everyone")
	g.waitForText(".message.in", "An admin removed this message")
	g.waitForTenant(func(post client.Message) bool { return post.IsDeleted })
}

func (g *openGroup) checkSeveralReports() {
	g.receivePost("First insult")
	g.receivePost("Harmless")
	testutil.RequireValue(g.tenant.EditMessage(g.receivePost("Second insult").ID, "Have a nice day"))
	g.waitForText(".message.in", "Have a nice day")
	g.holdElement(".bubble", "First insult")
	g.submitDialog("Select several to report")
	g.waitUntil("(document.querySelector('.message:last-child .selection-box')?.click(), hasText('.composer', '2 selected'))")
	g.checkPhoneScreen("selection")
	g.clickControls("Report", "Second insult", "Continue")
	g.waitUntil("hasText('dialog .banner', 'can suggest who reported') && !hasText('dialog', 'Harmless')")
	g.checkPhoneScreen("several-reports")
	g.submitDialog("Send 2 reports")
	g.waitUntil("document.querySelector('#composer')")
	g.waitForCases("First insult", "Second insult")
}

// checkLinkWithoutApproval admits one newcomer. A second one needs approval.
func (g *openGroup) checkLinkWithoutApproval() {
	g.clickControls("Invite", "No approval")
	g.fillField("Number of people", "0")
	g.clickControls("Create link")
	g.waitForText(".form-error", "from 1 to 999")
	g.fillField("Number of people", "1")
	g.checkPhoneScreen("link-options")
	g.submitDialog("Create link")
	link := g.readCode()
	links := runCall[[]client.Link](g.tab, "(await call('getOverview', {})).links.filter(({ code }) => code === %q)", link)
	if len(links) != 1 || !links[0].IsShared || links[0].AdmissionLimit != 1 {
		g.t.Fatalf("the links are %+v, expected a shared one that admits 1", links)
	}
	requestMembership := func(name string) {
		newcomer := joinMember(g.t, g.console, name)
		runMember(g.t, func() *client.Client { return newcomer })
		testutil.RequireValue(newcomer.JoinGroup(link, "", ""))
	}
	evaluateScript[chromedp.Void](g.tab, `new MutationObserver(() => { window.hadRequest ||= hasText('main .banner', 'to join is waiting'); })
		.observe(document.body, { childList: true, subtree: true })`)
	requestMembership("Priya")
	g.waitForText(".pane-header", "3 members")
	if evaluateScript[bool](g.tab, "hadRequest") {
		g.t.Error("the page showed a request that needed no answer")
	}
	requestMembership("Omar")
	g.waitForText("main .banner", "1 request to join is waiting")
	g.clickControls("Back", "My links")
	g.waitForText("main .card", "1 of 1 joined without approval")
	g.clickControls("Back")
	g.openChat("Building 4")
}

// appealSuspension suspends the admin, who appeals. A senior then answers with action.
func (g *openGroup) appealSuspension(action hushpb.Action, answer string) {
	testutil.RequireValue(g.console.TakeAction(g.t.Context(),
		&hushpb.TakeActionRequest{Action: hushpb.Action_ACTION_SUSPEND, Member: g.adminFingerprint, DurationSeconds: 7 * 86400}))
	g.waitForText(".banners", "It ends on")
	g.checkPhoneScreen("suspended")
	g.clickControls("Appeal")
	g.fillField("Why should", "I was quoting the landlord.")
	g.clickControls("Send appeal")
	g.waitUntil("hasText('dialog', 'waiting for a senior moderator') && hasText('dialog .evidence', 'quoting the landlord')")
	g.submitDialog("Close")
	testutil.RequireValue(g.console.TakeAction(g.t.Context(),
		&hushpb.TakeActionRequest{Action: action, Member: g.adminFingerprint, AppealAnswer: answer}))
}

// checkAppeal leaves the admin suspended.
func (g *openGroup) checkAppeal() {
	g.appealSuspension(hushpb.Action_ACTION_REINSTATE, "We misread it.")
	g.clickControls("Answer to an appeal")
	g.waitUntil("hasText('dialog .evidence', 'We misread it.') && !hasText('.banners', 'has ended')")
	g.submitDialog("Close")

	g.appealSuspension(hushpb.Action_ACTION_UPHOLD, "<b>It was no quote.</b>")
	g.clickControls("Appeal")
	g.waitUntil("hasText('dialog', 'kept the suspension') && hasText('dialog .evidence', '<b>It was no quote.</b>')")
	g.checkPhoneScreen("appeal")
	g.submitDialog("Close")
}
