package browsertest

import (
	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/testutil"
)

func (g *openGroup) checkReactions() {
	post := g.receivePost("The heat is back on!")
	testutil.RequireValue(g.tenant.WaitMessage(g.t.Context(), testutil.RequireValue(g.tenant.React(post.ID, "🔪")).ID))
	g.waitForText(".reactions", "🔪 1")
	testutil.RequireValue(g.tenant.React(post.ID, "✊"))
	g.holdElement(".bubble", "The heat is back")
	g.checkPhoneScreen("received-post-menu")
	g.submitDialog("✊")
	g.waitUntil("hasText('.reactions .success', '✊ 2') && !hasText('.reactions', '🔪')")
	g.waitForTenant(func(post client.Message) bool { return len(post.Reactions) == 1 && post.Reactions[0].Count == 2 })
	g.clickControls("Reactions:", "Replaced or withdrawn")
	g.checkPhoneScreen("reactions")
	g.clickControls("Report")
	g.waitUntil("hasText('dialog .evidence', '🔪') && hasText('dialog dd', 'Reaction')")
	g.submitDialog("Send report")
	g.submitDialog("Close")
	g.waitForCases("🔪")
}

func (g *openGroup) checkPoll() {
	g.clickControls("Attach", "Create a poll")
	g.fillField("Question", "Do we withhold February's rent?")
	g.fillField("Option 1", "Yes")
	g.fillField("Option 2", " yes ")
	g.clickControls("Send")
	g.waitForText(".form-error", "all different")
	g.fillField("Option 2", "No")
	g.fillField("Option 3", "Only if the repairs have not started by then")
	g.checkPhoneScreen("create-poll")
	g.submitDialog("Send")
	poll := g.waitForTenant(func(post client.Message) bool { return post.Poll != nil && len(post.Poll.Options) == 3 })
	testutil.RequireValue(g.tenant.Vote(poll.ID, 1))
	const hasTotals = "[...document.querySelectorAll('.poll-option:enabled strong')].map((total) => total.textContent).join() === %q"
	g.waitUntil(hasTotals, "1,0,0")
	g.clickControls("Only if the repairs")
	g.waitUntil(hasTotals, "1,0,1")
	g.clickControls("Yes")
	g.waitUntil(hasTotals, "2,0,0")
	g.waitForTenant(func(post client.Message) bool {
		return post.Poll.Options[0].VoteCount == 2 && post.Poll.Options[2].VoteCount == 0
	})
	g.waitUntil("hasText('.poll', 'Votes are not secret') && !hasText('.metadata', 'incomplete')")
	g.checkPhoneScreen("poll")
	g.clickControls("2 votes")
	g.waitForText("dialog .responses", "Marcus Lee")
	g.submitDialog("Close")

	// With two members, the client lacks votes too briefly to observe, so this sets its flag in the page's copy.
	const script = `Promise.all([import('/member/state.js'), import('/shared/page.js')]).then(([{ state: { chat } }, { renderPage }]) => {
		chat.history.messages = chat.history.messages.map((message) => ({ ...message, lacks_responses: true }));
		renderPage();
		return hasText('.bubble:has(.poll)', 'Totals incomplete');
	})`
	if !evaluateScript[bool](g.tab, script) {
		g.t.Error("a poll with lacks_responses has no label")
	}
	const missedScript = `Promise.all([import('/member/state.js'), import('/shared/page.js')]).then(([{ state: { chat } }, { renderPage }]) => {
		chat.history.messages = chat.history.messages.map((message) => ({ ...message, lacks_actions: !message.poll }));
		renderPage();
		return hasText('.bubble:not(:has(.poll))', 'May be outdated') && !hasText('.bubble:has(.poll)', 'May be outdated');
	})`
	if !evaluateScript[bool](g.tab, missedScript) {
		g.t.Error("the label of lacks_actions is not on exactly the posts that have it")
	}
}
