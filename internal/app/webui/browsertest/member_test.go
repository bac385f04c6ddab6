package browsertest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/memberapi"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/testutil"
)

// TestOfflineProfile covers a long history, search, the keyboard, backup, restore and unlock.
func TestOfflineProfile(t *testing.T) {
	const messageCount, maxRenderedCount = 600, 201
	_, console := startNetwork(t)
	steward := joinMember(t, console, "Steward")
	conversationID := testutil.RequireValue(harness.Introduce(steward, joinMember(t, console, "Treasurer")))
	testutil.PanicOnError(steward.SetLocalName(conversationID, "Treasurer"))
	for index := range messageCount {
		testutil.RequireValue(steward.Send(conversationID, fmt.Sprintf("Reunión %d.", index)))
	}
	page := openTab(t, webui.MemberPage, memberapi.New(t.TempDir(), steward))
	page.waitForText(".banners", "You are offline")
	page.openChat("Treasurer")
	page.waitUntil("isMessageInView('Reunión 599.') && hasText('.metadata', 'Queued')")
	page.waitUntil("(document.querySelector('.history').scrollBy(0, -400), isMessageInView('Reunión 0.'))")
	page.waitUntil("document.querySelectorAll('.message').length <= %d", maxRenderedCount)
	page.fillField("Search", "REUNION 300")
	page.clickControls("Reunión 300.")
	page.waitUntil("isMessageInView('Reunión 300.')")
	page.checkScreen("search")

	page.runActions(chromedp.KeyEvent(kb.ArrowDown + kb.Tab + kb.Enter + "Agreed" + kb.Enter))
	page.waitUntil("isMessageInView('Agreed') && hasText('.message:last-child .quote', 'Reunión 301.')")
	page.sendMessage(strings.Repeat("x", client.MaxTextSize+1))
	page.waitForText(".toast", "too long")
	page.waitUntil("findField('Write a message').value.trim().length === %d", client.MaxTextSize+1)

	page.clickControls("Settings", "Save a backup")
	page.fillNewPassphrase()
	page.submitDialog("Save")
	backupPath, home := page.waitForDownload("*.backup"), t.TempDir()
	api := memberapi.New(home, nil)
	page = openTab(t, webui.MemberPage, api)
	page.clickControls("Restore a backup")
	page.fillField("Passphrase of the backup", "wrong")
	page.runActions(chromedp.SetUploadFiles(chromedp.CSS("[type=file]"), []string{backupPath}))
	page.clickControls("Restore")
	page.waitForText(".form-error", "not correct")
	page.checkScreen("restore")
	page.fillField("Passphrase of the backup", passphrase)
	page.clickControls("Restore")
	page.waitForText(".sidebar", "Agreed")
	page.waitForText(".banners", "You restored a backup of")
	page.openChat("Treasurer")
	page.waitUntil("hasText('.metadata', 'Held')")
	page.checkScreen("restored")
	page.clickControls("Use them again")
	page.waitUntil("!hasText('.banners', 'paused')")
	page.clickControls("Settings", "Change passphrase")
	page.fillField("Current passphrase", passphrase)
	page.fillField("Choose a passphrase", "another "+passphrase)
	page.fillField("Type it again", "another "+passphrase)
	page.submitDialog("Save")
	page.closeBrowser()
	testutil.PanicOnError(api.WaitMember(t.Context()).Close())

	page = openMemberTab(t, home, nil)
	page.fillField("Passphrase", "another "+passphrase)
	page.checkScreen("unlock")
	page.clickControls("Unlock")
	page.waitForText(".sidebar", "Agreed")
}

func TestGroupAdministrationAndUnreadMessages(t *testing.T) {
	const groupName, postCount = "Building 4 tenants", 40
	_, console := startNetwork(t)
	steward, tenant := joinMember(t, console, "Steward"), joinMember(t, console, "Tenant")
	groupID := testutil.RequireValue(harness.IntroduceGroup(groupName, steward, []*client.Client{tenant}))
	runMember(t, func() *client.Client { return tenant })
	tenant.Boost(stepTimeout)
	steward.Boost(stepTimeout)
	for index := range postCount {
		testutil.RequireValue(tenant.Send(groupID, fmt.Sprintf("Post %d.", index))) // Without the period, "Post 3" and the time "9:00" would match "Post 39".
	}
	page := openMemberTab(t, t.TempDir(), steward)
	page.waitUntil("document.title === '(%d) Hush'", postCount)

	// Only the messages on the screen count as read.
	page.openChat(groupName)
	page.waitUntil("isMessageInView('Post 0.') && document.title !== '(%d) Hush'", postCount)
	if unreadCount := testutil.RequireValue(steward.FindConversation(groupID)).UnreadCount; unreadCount < postCount/2 {
		t.Errorf("%d messages are unread, expected at least %d", unreadCount, postCount/2)
	}
	page.checkScreen("unread")
	page.clickControls("Go to the newest message")
	page.waitUntil("document.title === 'Hush'")

	page.fillField("Search", "Post 39")
	page.waitForText(".search-results", "Post 39.")
	page.clickControls("Reply", "Delete for me")
	page.submitDialog("Delete for me")
	page.waitUntil("!hasText('.application', 'Post 39.')")

	page.openDetails()
	page.clickControls("Announcements only")
	nodetest.WaitUntil(t, "the tenant cannot post", func() bool { return !testutil.RequireValue(tenant.FindConversation(groupID)).CanSend })
	page.clickControls("Tenant", "Block")
	page.submitDialog("Block")
	page.waitForText(".member", "Blocked")
	page.checkScreen("group-details")
	page.clickControls("Unblock", "Leave group", "Leave group")
	page.waitForText(".form-error", "make another member an admin")
	page.submitDialog("Cancel")
	page.clickControls("Remove from group")
	page.submitDialog("Remove from group")
	nodetest.WaitUntil(t, "the tenant is removed", func() bool {
		return testutil.RequireValue(tenant.FindConversation(groupID)).State == client.ConversationRemoved
	})
}
