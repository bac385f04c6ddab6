package browsertest

import (
	"testing"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/testutil"
)

func TestRemovedMemberIsToldWithoutOpeningTheGroup(t *testing.T) {
	_, console := startNetwork(t)
	steward, tenant := joinMember(t, console, "Steward"), joinMember(t, console, "Tenant")
	groupID := testutil.RequireValue(harness.IntroduceGroup("Building", steward, []*client.Client{tenant}))
	runMember(t, func() *client.Client { return steward })
	page := openMemberTab(t, t.TempDir(), tenant)
	testutil.PanicOnError(steward.RemoveGroupMember(groupID, tenant.GetProfile().Member))
	page.waitForText(".banners", "An admin removed you from")
}

func TestJoinRemovesTheBannersOfARemovalAndAReturnedRequest(t *testing.T) {
	_, console := startNetwork(t)
	first, second, tenant := joinMember(t, console, "First"), joinMember(t, console, "Second"), joinMember(t, console, "Tenant")
	groupID := testutil.RequireValue(harness.IntroduceGroup("Building", first, []*client.Client{second, tenant}))
	admins := []*client.Client{first, second}
	for _, admin := range admins {
		runMember(t, func() *client.Client { return admin })
	}
	page := openMemberTab(t, t.TempDir(), tenant)
	testutil.PanicOnError(first.RemoveGroupMember(groupID, tenant.GetProfile().Member))
	testutil.PanicOnError(first.SetGroupAdmin(groupID, second.GetProfile().Member, true))
	page.waitForText(".banners", "An admin removed you from")
	nodetest.WaitUntil(t, "the second member is an admin", func() bool { return testutil.RequireValue(second.FindConversation(groupID)).IsAdmin })
	for _, admin := range admins {
		testutil.RequireValue(tenant.JoinGroup(testutil.RequireValue(admin.CreateLink(client.LinkOptions{GroupID: groupID})).Code, "", ""))
		nodetest.WaitUntil(t, "the admin has the request", func() bool { return len(testutil.RequireValue(admin.ListRequests())) == 1 })
	}
	testutil.PanicOnError(first.SetGroupAdmin(groupID, second.GetProfile().Member, false))
	page.waitForText(".banners", "Ask another admin")
	testutil.RequireValue(first.AcceptRequest(testutil.RequireValue(first.ListRequests())[0].ID, ""))
	nodetest.WaitUntil(t, "the tenant can post", func() bool { return testutil.RequireValue(tenant.FindConversation(groupID)).CanSend })
	page.waitUntil("!hasText('body', 'An admin removed you') && !hasText('body', 'Ask another admin')")
}
