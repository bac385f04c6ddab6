package browsertest

import (
	"testing"

	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/memberapi"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestWebAppWarnsOfAnUnsentReport(t *testing.T) {
	cluster, console := startNetwork(t)
	p := newPhone(t)
	p.startBrowser()
	contact, conversationID := p.joinWithContact(console)
	testutil.RequireValue(contact.Send(conversationID, "A threat"))
	p.waitForText(".message.in", "A threat")
	evaluateScript[chromedp.Void](p.tab, "import('/member/state.js').then(({ state }) => { window.state = state; })")
	p.waitUntil("state.status.outbox_size === 0")
	for _, name := range cluster.ListNodes(directory.Mailbox) {
		cluster.StopNode(name)
	}
	p.holdElement(".bubble", "A threat")
	p.clickControls("Report")
	p.submitDialog("Send report")
	p.waitUntil("state.overview.reports[0]?.state === 'queued'")
	p.waitForText(".banners", "Keep Hush open")
}

func TestEditedMessageIsReportableAfterItDisappearsFromTheDialog(t *testing.T) {
	chat := openStoredChat(t)
	message := testutil.RequireValue(chat.contact.Send(chat.conversationID, "A threat"))
	message = testutil.RequireValue(chat.contact.WaitMessage(t.Context(), message.ID))
	testutil.RequireValue(chat.contact.EditMessage(message.ID, "A threat."))
	chat.waitForText(".message.in", "Edited")
	chat.clickControls("Report")
	chat.waitUntil("document.querySelector('dialog [name=version]')")
	evaluateScript[chromedp.Void](chat.tab, "result.click()")
	testutil.RequireNoError(t, chat.member.DeleteMessage(message.ID)) // It replaces a timer, which lasts at least 30 s.
	chat.submitDialog("Continue")
	chat.submitDialog("Send report")
	testutil.RequireValue(chat.member.GetReport(message.ID))
}

func TestSecondTabCannotEraseTheProfileAfterACancelledMove(t *testing.T) {
	_, console := startNetwork(t)
	home, code := t.TempDir(), testutil.RequireValue(console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{})).Code
	api := memberapi.New(home, testutil.RequireValue(client.Join(t.Context(), client.Options{Directory: home, Passphrase: passphrase}, code, "Tenant")))
	runAPI(t, api)
	first := openTab(t, webui.MemberPage, api)
	first.startMove()
	second := openTab(t, webui.MemberPage, api)
	second.waitForText("h1", "Finish the move")
	first.clickControls("Cancel the move")
	first.fillField("Passphrase", passphrase)
	first.submitDialog("Restore")
	first.waitUntil("findControl('Settings')")
	if evaluateScript[bool](second, "Boolean(clickControl('Erase the copy here'))") {
		second.clickControls("Erase the copy here")
		second.waitUntil("!document.querySelector('dialog[open]') || document.querySelector('dialog .form-error').textContent")
	}
	if !client.HasProfile(home) {
		t.Error("the second tab erased the profile that the first had restored")
	}
}

func TestScreenLockKeepsARecordedVoiceNote(t *testing.T) {
	_, console := startNetwork(t)
	home, code := t.TempDir(), testutil.RequireValue(console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{})).Code
	member := testutil.RequireValue(client.Join(t.Context(), client.Options{Directory: home, Passphrase: passphrase}, code, "Tenant"))
	conversationID := testutil.RequireValue(harness.Introduce(member, joinMember(t, console, "Steward")))
	testutil.RequireNoError(t, member.SetLocalName(conversationID, "Steward"))
	api := memberapi.New(home, member)
	runAPI(t, api)
	page := openTab(t, webui.MemberPage, api,
		chromedp.Flag("use-fake-device-for-media-stream", true), chromedp.Flag("use-fake-ui-for-media-stream", true))
	page.openChat("Steward")
	page.clickControls("Record a voice note")
	page.waitUntil("/ 0:(?!00)/.test(document.querySelector('.recording')?.textContent)")
	page.clickControls("Stop")
	page.waitUntil("document.querySelector('dialog audio[src]')")
	runCall[bool](page, "(await call('lockScreen', {}), true)") // It replaces a timeout of at least a minute.
	page.fillField("Passphrase", passphrase)
	page.clickControls("Unlock")
	page.waitUntil("document.querySelector('dialog audio[src]')")
	page.submitDialog("Send")
	page.waitUntil("document.querySelector('.message.out')")
}
