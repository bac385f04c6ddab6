package browsertest

import (
	"bytes"
	"testing"

	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/testutil"
)

func TestMoveKeepsDraftsAndEndsWithOneConfirmation(t *testing.T) {
	const draft = "Half a thought"
	chat := openStoredChat(t)
	testutil.RequireValue(chat.member.CreateLink(client.LinkOptions{}))
	chat.fillField("Write a message", draft)
	chat.startMove()
	destination := openMemberTab(t, t.TempDir(), nil)
	destination.clickControls("Restore a backup")
	destination.restoreFile(chat.saveMovedFile())
	destination.openChat("Steward")
	if text := evaluateScript[string](destination, "findField('Write a message').value"); text != draft {
		t.Errorf("the draft is %q after the move, expected %q", text, draft)
	}
	if evaluateScript[bool](destination, "hasText('.banners', 'You restored') || hasText('.banners', 'out of date')") {
		t.Fatal("the page shows the notices of a restore after a move")
	}
	destination.checkScreen("move-finished")
	destination.clickControls("Resume my links")
	// The profile and the links can arrive in separate loads.
	evaluateScript[chromedp.Void](destination, "import('/member/state.js').then(({ state }) => { window.state = state; })")
	destination.waitUntil("!document.querySelector('.banners .banner') && !state.overview.links.at(-1).is_paused")
}

func TestMoveDoesNotHideAnUnconfirmedRestore(t *testing.T) {
	_, console := startNetwork(t)
	var backup bytes.Buffer
	testutil.PanicOnError(joinMember(t, console, "Steward").WriteBackup(&backup, passphrase))
	home := t.TempDir()
	restored := testutil.RequireValue(client.Restore(client.Options{Directory: home, Passphrase: passphrase}, &backup, passphrase))
	page := openMemberTab(t, home, restored)
	page.startMove()
	page.clickControls("Cancel the move")
	page.fillField("Passphrase", passphrase)
	page.submitDialog("Restore")
	page.waitUntil("hasText('.banners', 'You restored a backup of') && hasText('.banners', 'may be out of date')")
}
