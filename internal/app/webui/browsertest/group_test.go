package browsertest

import (
	"testing"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/testutil"
)

func TestGroupEventsAndAuthors(t *testing.T) {
	_, console := startNetwork(t)
	steward, tenant, guest := joinMember(t, console, "Steward"), joinMember(t, console, "Tenant"), joinMember(t, console, "Guest")
	groupID := testutil.RequireValue(steward.CreateGroup("Building")).ID
	link := testutil.RequireValue(steward.CreateLink(client.LinkOptions{GroupID: groupID})).Code
	for _, joiner := range []*client.Client{tenant, guest} {
		runMember(t, func() *client.Client { return joiner })
		testutil.RequireValue(joiner.JoinGroup(link, "", ""))
	}
	page := openMemberTab(t, t.TempDir(), steward)
	page.clickControls("Requests", "Accept 2 requests to join \u2068Building\u2069")
	page.openChat("Building")
	shortID := tenant.GetProfile().Member[:16]
	page.waitForText(".history", "added Tenant.")

	page.sendMessage("Welcome")
	page.waitForText(".metadata", "Delivered")
	nodetest.WaitUntil(t, "the tenant can post", func() bool { return testutil.RequireValue(tenant.FindConversation(groupID)).CanSend })
	testutil.RequireValue(tenant.Send(groupID, "Before"))
	page.waitForText(".history", "Before")
	testutil.PanicOnError(tenant.SetDisplayName("Steward"))
	testutil.RequireValue(tenant.Send(groupID, "After"))
	page.waitForText(".history", "is now called")
	page.waitUntil("hasText('.author', 'Tenant%s') && hasText('.author', 'Steward%s')", shortID, shortID)
	page.waitForText(".history", "added Tenant ("+shortID+")")
	page.waitForText(".sidebar", shortID+" Steward: After")

	testutil.PanicOnError(steward.RemoveGroupMember(groupID, guest.GetProfile().Member))
	page.waitForText(".history", "removed Guest")
	page.checkScreen("group-events")
	nodetest.WaitUntil(t, "the guest is removed", func() bool {
		return testutil.RequireValue(guest.FindConversation(groupID)).State == client.ConversationRemoved
	})
	testutil.RequireValue(guest.JoinGroup(link, "", ""))
	page.clickControls("Requests")
	page.waitForText("main .banner", "removed this member from the group before")
	page.clickControls("Revoke my links to this group")
	nodetest.WaitUntil(t, "the link is revoked", func() bool { return len(testutil.RequireValue(steward.ListLinks())) == 0 })
}

func TestAdminSeesARequestThatThePageWithdrew(t *testing.T) {
	_, console := startNetwork(t)
	steward := joinMember(t, console, "Steward")
	groupID := testutil.RequireValue(steward.CreateGroup("Building")).ID
	admin, requester := openMemberTab(t, t.TempDir(), steward), openMemberTab(t, t.TempDir(), joinMember(t, console, "Tenant"))
	requester.fillRequest(testutil.RequireValue(steward.CreateLink(client.LinkOptions{GroupID: groupID})).Code, "Flat 4")
	requester.submitDialog("Send request")
	admin.clickControls("Requests")
	admin.waitForText("main", "Flat 4")
	requester.openDetails()
	requester.clickControls("Withdraw request")
	requester.submitDialog("Withdraw request")
	admin.openChat("Building")
	admin.waitForText(".history", "withdrew their request")
	if requests := testutil.RequireValue(steward.ListRequests()); len(requests) != 0 {
		t.Errorf("%d requests are listed, expected 0", len(requests))
	}
}
