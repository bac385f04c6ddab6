package browsertest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/memberapi"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestLinks(t *testing.T) {
	_, console := startNetwork(t)
	steward, tenant := joinMember(t, console, "Steward"), joinMember(t, console, "Tenant")
	groupID := testutil.RequireValue(harness.IntroduceGroup("Building 4", steward, []*client.Client{tenant}))
	groupLink := testutil.RequireValue(steward.CreateLink(client.LinkOptions{GroupID: groupID, IsShared: true})).Code
	createJoinLink := func() (link, inviteCode string) {
		inviteCode = testutil.RequireValue(console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{})).Code
		return testutil.RequireValue(steward.BuildJoinLink(inviteCode, groupLink, "")), inviteCode
	}
	link, inviteCode := createJoinLink()
	var page *tab
	for _, member := range []*client.Client{steward, tenant} {
		page = openTab(t, webui.MemberPage, memberapi.New(t.TempDir(), member))
		page.checkLinkOfJoinedGroup(link)
	}
	page.checkTextLinks()

	testutil.PanicOnError(testutil.RequireValue(client.Join(t.Context(), client.Options{}, inviteCode, "First")).Close())
	page = openMemberTab(t, t.TempDir(), nil)
	page.openFragment(link)
	page.waitForText("h1", "You are invited")
	page.fillField("Your name", "Second")
	page.fillNewPassphrase()
	page.clickControls("Join")
	page.waitForText(".form-error", "used up")
	link, _ = createJoinLink()
	page.openFragment(link)
	page.waitUntil("!hasText('.form-error', 'used up') && findField('Your name').value === 'Second'")
}

func (b *tab) openFragment(fragment string) {
	b.waitUntil("document.querySelector('main')")
	evaluateScript[chromedp.Void](b, fmt.Sprintf("void (location.hash = %q)", fragment))
}

// checkLinkOfJoinedGroup opens link, and then pastes it. It ends in the group's chat.
func (b *tab) checkLinkOfJoinedGroup(link string) {
	const isGroupOpen = "hasText('main h1', 'Building 4') && hasText('.toast', 'already in this group') && !document.querySelector('dialog')"
	b.openFragment(link)
	b.waitUntil(isGroupOpen)
	b.clickControls("Settings")
	b.fillRequest(link, "")
	b.submitDialog("Send request")
	b.waitUntil(isGroupOpen)
}

// checkTextLinks relies on the tab, which fails the test if the page requests another origin.
func (b *tab) checkTextLinks() {
	const deceptiveLink = "https://bank.example@\u0430pple.example/"
	b.sendMessage("See (example.org/a_(b)), javascript:alert(1) file:///etc/hosts <a href=x>y</a> at 7.30 " + deceptiveLink)
	b.waitForText(".message", "See (")
	links := evaluateScript[[]string](b, "[...document.querySelectorAll('.message a')].map((link) => link.textContent + link.href)")
	if expected := []string{"example.org/a_(b)", deceptiveLink}; !slices.Equal(links, expected) {
		b.t.Fatalf("the links are %q, expected %q without an href", links, expected)
	}
	evaluateScript[chromedp.Void](b, "window.opened = []; window.open = (...values) => opened.push(values.join(' ')); undefined")
	evaluateScript[chromedp.Void](b, "document.querySelectorAll('.message a')[1].click()")
	b.waitUntil("document.querySelector('.link-host')?.textContent === 'xn--pple-43d.example'")
	b.checkPhoneScreen("open-link")
	b.submitDialog("Cancel")
	evaluateScript[chromedp.Void](b, "document.querySelector('.message a').click()")
	b.submitDialog("Open link")
	b.waitUntil("opened.join() === 'https://example.org/a_(b) _blank noreferrer'")
}
