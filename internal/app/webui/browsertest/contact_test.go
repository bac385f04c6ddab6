package browsertest

import (
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/testutil"
)

func TestRequestsAndTimers(t *testing.T) {
	_, console := startNetwork(t)
	steward, tenant := joinMember(t, console, "Steward"), joinMember(t, console, "Tenant")
	runMember(t, func() *client.Client { return tenant })
	link := testutil.RequireValue(steward.CreateLink(client.LinkOptions{})).Code
	conversationID := testutil.RequireValue(tenant.AddContact(link, "", "A threat")).ID
	testutil.PanicOnError(tenant.Flush(t.Context()))
	testutil.RequireValue(tenant.AddContact(link, "", "A greeting"))
	page := openMemberTab(t, t.TempDir(), steward)
	page.clickControls("Requests")
	page.waitForText(".past-request", "A threat")
	page.checkScreen("earlier-request")
	page.clickControls("Decline")
	page.waitForText("main", "No requests are waiting")
	page.clickControls("Reports", "Declined and blocked requests")
	page.waitUntil("hasText('dialog', 'A threat') && hasText('dialog', 'A greeting')")
	page.checkScreen("dismissed-requests")
	page.clickControls("Report")
	page.submitDialog("Send report")
	page.waitForText("dialog .past-request", "Reported")
	page.submitDialog("Close")
	page.clickControls("Reports", "Report again", "Threat")
	page.submitDialog("Send report")
	page.waitUntil("hasText('main h2', 'Threat') && hasText('main h2', 'Something else')")

	testutil.RequireValue(tenant.AddContact(link, "", "From 4B"))
	page.clickControls("Requests", "Accept")
	page.waitForText("main h1", "Tenant")
	page.waitForText(".history", "From 4B")
	page.checkScreen("note")
	page.clickControls("Report")
	page.waitForText("dialog .evidence", "From 4B")
	page.submitDialog("Cancel")
	testutil.PanicOnError(tenant.SetTimer(conversationID, 5*time.Minute))
	page.clickControls("Agree")
	page.waitForText("main header", "5 minutes")
	testutil.PanicOnError(steward.SetTimer(conversationID, time.Hour))
	page.waitForText("main .banner", "kept until your contact agrees to your timer of 1 hour")
	page.clickControls("Withdraw")
	page.waitForText("main header", "5 minutes")
	testutil.PanicOnError(tenant.SetTimer(conversationID, 0))
	page.waitForText("main .banner", "Your contact turned off disappearing messages. New messages are kept.")
	page.waitForText(".history", "Tenant changed the timer")
}

func TestAskingGroupMemberForChat(t *testing.T) {
	_, console := startNetwork(t)
	steward, tenant := joinMember(t, console, "Steward"), joinMember(t, console, "Tenant")
	groupID := testutil.RequireValue(harness.IntroduceGroup("Building 4", steward, []*client.Client{tenant}))
	testutil.RequireValue(tenant.Send(groupID, "Hello"))
	runMember(t, func() *client.Client { return tenant })
	page := openMemberTab(t, t.TempDir(), steward)
	page.openChat("Building 4")
	page.openDetails()
	page.clickControls("Tenant", "Ask for a direct chat")
	page.fillField("Note", "About the lease")
	page.checkScreen("ask-for-chat")
	page.submitDialog("Send request")
	var requests []client.Request
	nodetest.WaitUntil(t, "the tenant has the request", func() bool {
		requests = testutil.RequireValue(tenant.ListRequests())
		return len(requests) == 1
	})
	testutil.RequireValue(tenant.AcceptRequest(requests[0].ID, ""))
	page.clickControls("Open direct chat")
	page.waitUntil("hasText('main h1', 'Tenant') && !document.querySelector('dialog[open]')")
}

func TestTextsQueuedDuringABlockDoNotAppearAfterIt(t *testing.T) {
	const queuedCount, blockDuration = 5, 10 * time.Second
	_, console := startNetwork(t)
	steward, tenant := joinMember(t, console, "Steward"), joinMember(t, console, "Tenant")
	conversationID := testutil.RequireValue(harness.Introduce(steward, tenant))
	testutil.PanicOnError(steward.SetLocalName(conversationID, "Tenant"))
	testutil.RequireValue(tenant.Send(conversationID, "Before"))
	runDuring(t, tenant, tenant.Flush)
	page := openMemberTab(t, t.TempDir(), steward)
	page.openChat("Tenant")
	page.waitForText(".history", "Before")
	testutil.PanicOnError(steward.SetBlocked(tenant.GetProfile().Member, true))
	page.waitForText("main", "You blocked this contact")
	time.Sleep(blockDuration / 5)
	for range queuedCount {
		testutil.RequireValue(tenant.Send(conversationID, "During"))
	}
	time.Sleep(blockDuration * 4 / 5)
	page.clickControls("Unblock")
	page.waitUntil("document.querySelector('#composer')")
	testutil.RequireValue(tenant.Send(conversationID, "After"))
	runDuring(t, tenant, tenant.Flush)
	testutil.PanicOnError(steward.Sync(t.Context()))
	page.waitForText(".history", "After")
	if evaluateScript[bool](page, "hasText('body', 'During')") {
		t.Error("the page shows a text that was queued during the block")
	}
}
