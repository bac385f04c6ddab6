package browsertest

import (
	"testing"

	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/testutil"
)

func TestSavedNameFollowsAnotherTab(t *testing.T) {
	chat := openGatedChat(t, "")
	saveName := func(page *tab, name string) {
		page.clickControls("Settings")
		page.fillField("Your name", name)
		page.clickControls("Save")
		page.waitUntil("document.querySelector('.toast')")
	}
	evaluateScript[chromedp.Void](chat.tab, "void import('/shared/rpc.js').then(({ followStream }) => followStream('watchEvents', (batch) => (window.batches ??= []).push(batch)))")
	chat.waitUntil("window.batches")
	saveName(chat.tab, "Pseudonym")
	chat.waitUntil("batches.some((batch) => batch.has_profile_change)")
	saveName(openTab(t, webui.MemberPage, chat.api.Handler), "Real Name")
	chat.waitUntil("findField('Your name').value === 'Real Name'")
}

func TestDeletionErasesTheDraftOfAChatThatIsNotOpen(t *testing.T) {
	chat := openGatedChat(t, "")
	second := openTab(t, webui.MemberPage, chat.api.Handler)
	second.clickControls("Settings")
	evaluateScript[chromedp.Void](second, "void import(new URL('state.js', document.querySelector('script[type=module]').src)).then(({ state }) => { window.pageState = state; })")
	chat.fillField("Write a message", "Secret")
	second.waitUntil("window.pageState?.drafts[%q]?.text === 'Secret'", chat.conversationID)
	testutil.RequireNoError(t, chat.member.DeleteConversation(chat.conversationID))
	second.waitUntil("!pageState.drafts[%q]?.text", chat.conversationID)
}
