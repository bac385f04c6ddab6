package browsertest

import (
	"testing"

	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

func TestOutageIsShownAndFailsNoMessage(t *testing.T) {
	cluster, console := startNetwork(t)
	steward := joinMember(t, console, "Steward")
	conversationID := testutil.RequireValue(harness.Introduce(steward, joinMember(t, console, "Treasurer")))
	testutil.PanicOnError(steward.SetLocalName(conversationID, "Treasurer"))
	page := openMemberTab(t, t.TempDir(), steward)
	page.openChat("Treasurer")
	page.sendMessage("Before")
	page.waitForText(".message:last-child .metadata", "Delivered")

	hopNodes := cluster.ListNodes(directory.Hops[2])
	for _, name := range hopNodes {
		cluster.StopNode(name)
	}
	page.sendMessage("Withdrawn")
	page.waitForText(".message:last-child .metadata", "Retrying")
	page.waitForText(".banners", "The network is not delivering")
	page.waitForText(".connection", "Not delivering")
	page.clickControls("Cancel sending")
	page.waitForText(".message:last-child .metadata", "Cancelling")
	page.sendMessage("During")
	page.checkScreen("outage")

	for _, name := range hopNodes {
		cluster.StartNode(name)
	}
	page.waitUntil("hasText('.message:last-child', 'During') && hasText('.message:last-child .metadata', 'Delivered')")
	page.waitForText(".message.cancelled", "Withdrawn")
	page.waitForText(".connection", "Online")
}
