package browsertest

import (
	"fmt"
	"testing"

	"hushmarket.example/hush/internal/app/cli/operatorcli/operatortest"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/modapi"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/testutil"
)

func TestMain(m *testing.M) { operatortest.RunTests(m) }

func TestPagesWithSeparateOperators(t *testing.T) {
	const threat = "Withdraw the petition, or else."
	findBrowser(t)
	t.Parallel()
	testutil.ReserveCluster(t, testutil.ClusterLarge)
	network := operatortest.CreateNetwork(t)
	for _, group := range network.Groups {
		for number := 1; number <= 3; number++ {
			network.StartNode(group, fmt.Sprintf("%s-%d", group, number))
		}
	}
	for nodeName := range network.AdminAddresses {
		network.WaitForNode(nodeName)
	}
	console := testutil.RequireValue(testutil.RequireValue(localcluster.Open(network.GetDirectory("moderation"), localcluster.Options{})).NewAdminClient())
	t.Cleanup(func() { console.Close() })
	moderator := openTab(t, webui.ModeratorPage, modapi.New(console))
	steward, tenant := openMemberTab(t, t.TempDir(), nil), openMemberTab(t, t.TempDir(), nil)

	moderator.clickControls("Invites", "New invite")
	moderator.fillField("Label", "Building 4")
	moderator.fillField("Number of people", "2")
	moderator.submitDialog("Create")
	code := moderator.readCode()
	steward.joinNetwork("“"+code+"”.", "Steward")
	tenant.joinNetwork("Your code is `"+code+"` and it expires soon", "Tenant")
	steward.clickControls("Share my link", "Create link")
	tenant.fillRequest("Join with "+code+", then add me ("+steward.readCode()+").", "Second floor")
	tenant.submitDialog("Send request")
	steward.clickControls("Requests", "Accept")
	steward.waitForText(".history", "Second floor")
	tenant.sendMessage(threat)
	steward.waitForText(".message.in", threat)
	steward.clickControls("Report", "Threat")
	steward.submitDialog("Send report")
	moderator.clickControls("Queue")
	moderator.waitForText(".case", threat)
	moderator.clickControls("Warn")
	moderator.submitDialog("Warn")
	tenant.waitForText(".banners", "moderator")
	steward.clickControls("Reports")
	steward.waitUntil("hasText('main', 'A moderator warned the sender.') || (clickControl('Check now'), false)")
}
