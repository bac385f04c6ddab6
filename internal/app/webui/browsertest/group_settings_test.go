package browsertest

import (
	"testing"

	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/testutil"
)

func TestAnnouncementSwitchFollowsQuickClicks(t *testing.T) {
	_, console := startNetwork(t)
	steward := joinMember(t, console, "Steward")
	groupID := testutil.RequireValue(harness.IntroduceGroup("Building", steward, []*client.Client{joinMember(t, console, "Tenant")}))
	page := openMemberTab(t, t.TempDir(), steward)
	page.openChat("Building")
	page.openDetails()
	page.waitUntil("window.control = findField('Announcements only')")
	for _, step := range []struct {
		clickCount int
		expected   bool
	}{{2, false}, {1, true}, {2, true}, {3, false}} {
		evaluateScript[chromedp.Void](page, "clearInterval(window.sampler), performance.clearResourceTimings()")
		page.waitUntil("(Array.from({length: %d}, () => control.click()), window.samples = new Set(), window.sampler = setInterval(() => samples.add(control.checked)))", step.clickCount)
		page.waitUntil("performance.getEntriesByName(location.origin + '/api/setAnnouncementOnly').length === %d", step.clickCount)
		testutil.PanicOnError(steward.Flush(t.Context()))
		page.waitUntil("!document.querySelector('dialog .banner') && hasText('.pane-header', 'Announcements only') === %t", step.expected)
		samples, actual := evaluateScript[[]bool](page, "[...samples.add(control.checked)]"), testutil.RequireValue(steward.FindConversation(groupID)).IsAnnouncementOnly
		if len(samples) != 1 || samples[0] != step.expected || actual != step.expected {
			t.Errorf("after %d clicks the switch showed %v and the group has %t, expected only %t", step.clickCount, samples, actual, step.expected)
		}
	}
}

func TestNewcomerGetsGroupNameAfterFounderLeaves(t *testing.T) {
	_, console := startNetwork(t)
	founder, steward, newcomer := joinMember(t, console, "Founder"), joinMember(t, console, "Steward"), joinMember(t, console, "Newcomer")
	groupID := testutil.RequireValue(founder.CreateGroup("Building")).ID
	runMember(t, func() *client.Client { return founder })
	adminPage, newcomerPage := openMemberTab(t, t.TempDir(), steward), openMemberTab(t, t.TempDir(), newcomer)
	testutil.RequireValue(steward.JoinGroup(testutil.RequireValue(founder.CreateLink(client.LinkOptions{GroupID: groupID})).Code, "", ""))
	nodetest.WaitUntil(t, "the founder has the request", func() bool { return len(testutil.RequireValue(founder.ListRequests())) == 1 })
	testutil.RequireValue(founder.AcceptRequest(testutil.RequireValue(founder.ListRequests())[0].ID, ""))
	testutil.PanicOnError(founder.Flush(t.Context()))
	testutil.PanicOnError(founder.SetGroupAdmin(groupID, steward.GetProfile().Member, true))
	testutil.PanicOnError(founder.Flush(t.Context()))
	adminPage.openChat("Building")
	adminPage.waitUntil("findControl('Invite') && !findControl('Adopt this name')")
	testutil.PanicOnError(founder.LeaveGroup(groupID))
	adminPage.waitForText("main .banner", "New members do not see the name Building")
	adminPage.waitForText("main", "stopped being an admin.")
	adminPage.checkScreen("unshared-name")

	adminPage.clickControls("Invite", "Create link")
	newcomerPage.fillRequest(adminPage.readCode(), "")
	newcomerPage.submitDialog("Send request")
	newcomerPage.waitForText("main h1", "Request to join "+groupID[:4])
	adminPage.clickControls("Requests", "Accept", "Adopt this name")
	newcomerPage.waitForText("main h1", "Building")
	adminPage.waitUntil("!findControl('Adopt this name')")
}
