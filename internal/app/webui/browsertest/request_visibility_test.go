package browsertest

import (
	"testing"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/testutil"
)

func TestRequestsAreVisibleWithoutTheChatList(t *testing.T) {
	_, console := startNetwork(t)
	admin, tenant := joinMember(t, console, "Dolores"), joinMember(t, console, "Marcus")
	group := testutil.RequireValue(admin.CreateGroup("Building 4"))
	groupLink := testutil.RequireValue(admin.CreateLink(client.LinkOptions{GroupID: group.ID}))
	contactLink := testutil.RequireValue(admin.CreateLink(client.LinkOptions{}))
	runMember(t, func() *client.Client { return tenant })
	page := openMemberTab(t, t.TempDir(), admin)
	page.emulatePhone()
	page.openChat("Building 4")

	// A dialog, such as the one with the link's QR code, covers the group.
	page.clickControls("Invite")
	testutil.RequireValue(tenant.AddContact(contactLink.Code, "", ""))
	page.waitUntil("hasText('dialog [role=status]', 'You have a new request')")
	if !evaluateScript[bool](page, "hasText('dialog .toast', 'You have a new request')") {
		t.Error("only a screen reader is told of the request, expected a toast")
	}
	page.submitDialog("Close")

	testutil.RequireValue(tenant.JoinGroup(groupLink.Code, "", ""))
	page.waitForText("main .banner", "1 request to join is waiting")
	page.checkPhoneScreen("group-requests")
	page.clickControls("Review")
	page.waitUntil("hasText('main h1', 'Requests') && hasText('main .card', 'Building 4')")
	testutil.RequireValue(admin.AcceptRequest(findGroupRequestID(admin), ""))
	page.clickControls("Back")
	page.openChat("Building 4")
	page.waitUntil("hasText('.pane-header', '2 members') && !hasText('main .banner', 'to join')")
}

func findGroupRequestID(admin *client.Client) string {
	for _, request := range testutil.RequireValue(admin.ListRequests()) {
		if request.IsGroup {
			return request.ID
		}
	}
	return ""
}
