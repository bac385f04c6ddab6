package browsertest

import (
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/testutil"
)

func (g *openGroup) checkMentionsAndMute() {
	g.fillField("Write a message", "Thanks, @mar")
	g.waitForText(".mention-list", "Marcus Lee")
	g.checkPhoneScreen("mention")
	g.runActions(chromedp.KeyEvent(kb.Tab + "for the photos."))
	g.waitForDraft("Thanks, @Marcus Lee for the photos.")
	g.clickControls("Send")
	g.waitForTenant(func(post client.Message) bool { return post.MentionsMe })

	g.waitUntil("document.title === 'Hush'")
	g.clickControls("Back")
	g.holdElement(".list-row", "Building 4")
	g.submitDialog("Mute")
	g.waitUntil("document.querySelector('.list-row [aria-label=Muted]') && !document.querySelector('[role=status] .visually-hidden')")
	testutil.RequireValue(g.tenant.Send(g.id, "Anyone home?"))
	g.waitUntil("hasText('.list-row', 'Anyone home?') && hasText('.count.muted', '1') && document.title === 'Hush'")
	if evaluateScript[bool](g.tab, "hasText('[role=status]', 'New message from')") {
		g.t.Error("the page announced a post of a muted group")
	}
	testutil.RequireValue(g.tenant.Send(g.id, "@dolores, the inspector is here."))
	g.waitUntil("hasText('.count', '@') && hasText('[role=status]', 'New message from') && document.title === '(1) Hush'")
	g.checkPhoneScreen("muted-chat")
	g.openChat("Building 4")
	g.waitForText(".message.in:last-child", "Mentions you")
}

func (g *openGroup) checkGroupTimer() {
	g.openDetails()
	g.selectOption("Disappearing messages", "3600")
	g.submitDialog("Close")
	g.waitUntil("hasText('.pane-header', 'disappear after 1 hour') && hasText('.history', 'From here, messages disappear after 1 hour')")
	g.sendPost("This post disappears.")
	g.waitForTenant(func(post client.Message) bool { return post.TimerSeconds == 3600 })
}
