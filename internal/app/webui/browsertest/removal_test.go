package browsertest

import (
	"testing"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/client/harness"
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
