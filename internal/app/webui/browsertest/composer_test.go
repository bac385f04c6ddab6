package browsertest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/memberapi"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/testutil"
)

// gatedChat is the open chat of a member who does not go online.
type gatedChat struct {
	*tab
	api            *gatedAPI
	member         *client.Client
	conversationID string
}

func openGatedChat(t *testing.T, method string) *gatedChat {
	_, console := startNetwork(t)
	c := &gatedChat{member: joinMember(t, console, "Steward")}
	c.conversationID = testutil.RequireValue(harness.Introduce(c.member, joinMember(t, console, "Treasurer")))
	testutil.PanicOnError(c.member.SetLocalName(c.conversationID, "Treasurer"))
	c.api = &gatedAPI{Handler: memberapi.New(t.TempDir(), c.member), method: method}
	c.tab = openTab(t, webui.MemberPage, c.api)
	c.openChat("Treasurer")
	return c
}

// openAfterRestart opens the chat through an API that shares only the profile with the first.
func (c *gatedChat) openAfterRestart() *tab {
	page := openTab(c.t, webui.MemberPage, memberapi.New(c.t.TempDir(), c.member))
	page.openChat("Treasurer")
	return page
}

func (c *gatedChat) expectTexts(expected ...string) {
	c.t.Helper()
	var actual []string
	for _, message := range testutil.RequireValue(c.member.ListMessages(c.conversationID, client.Page{})) {
		actual = append(actual, message.Text)
	}
	if !slices.Equal(actual, expected) {
		c.t.Errorf("the chat has the texts %q, expected %q", actual, expected)
	}
}

func (b *tab) waitForDraft(text string) {
	b.t.Helper()
	b.waitUntil("findField('Write a message')?.value === %q", text)
}

func TestSendWithManyTabs(t *testing.T) {
	chat := openGatedChat(t, "")
	for range 7 {
		evaluateScript[chromedp.Void](chat.tab, "void (window.newest = open('/'))")
		chat.waitUntil("newest.document.querySelector('.banners .banner')")
	}
	chat.sendMessage("From the first of eight tabs")
	chat.waitForText(".message", "eight tabs")
}

func TestSendWithLostResponseIsStoredOnce(t *testing.T) {
	chat := openGatedChat(t, "sendMessage")
	chat.api.dropsResponses.Store(true)
	chat.sendMessage("Rent strike")
	chat.waitUntil("hasText('.pending-send', 'has not confirmed') && findField('Write a message').value.trim() === ''")
	restarted := chat.openAfterRestart()
	restarted.waitForText(".message", "Rent strike")
	restarted.waitForDraft("")

	chat.api.dropsResponses.Store(false)
	chat.waitUntil("!document.querySelector('.pending-send')")
	chat.expectTexts("Rent strike")
}

func TestTextsAwaitingAPausedProgramAreShownInOrder(t *testing.T) {
	chat := openGatedChat(t, "sendMessage")
	chat.api.gate.Lock()
	for _, text := range []string{"One", "Two", "Three"} {
		chat.sendMessage(text)
	}
	chat.waitUntil("[...document.querySelectorAll('.pending-send bdi')].map((e) => e.textContent).join() === 'One,Two,Three'")
	chat.waitForText(".pending-send:last-child", "Not sent")
	chat.checkScreen("pending-sends")
	chat.api.gate.Unlock()
	chat.waitUntil("!document.querySelector('.pending-send')")
	chat.expectTexts("One", "Two", "Three")
}

func TestRefusedReplyKeepsItsQuoteAndOrder(t *testing.T) {
	chat := openGatedChat(t, "sendMessage")
	chat.sendMessage("When?")
	chat.clickControls("Reply")
	longText := strings.Repeat("x", client.MaxTextSize+1)
	chat.api.gate.Lock()
	chat.sendMessage(longText)
	chat.sendMessage("Second")
	chat.fillField("Write a message", "Third")
	chat.api.gate.Unlock()
	chat.waitForDraft(longText + "\nSecond\nThird")
	chat.waitForText(".composer .quote", "When?")
	chat.expectTexts("When?")
}

func TestDraftSurvivesARestart(t *testing.T) {
	chat := openGatedChat(t, "saveDraft")
	chat.fillField("Write a message", "Half a thought")
	nodetest.WaitUntil(t, "the page saves the draft", func() bool { return chat.api.callCount.Load() > 0 })
	chat.openAfterRestart().waitForDraft("Half a thought")
}

func TestTabsShareADraft(t *testing.T) {
	chat := openGatedChat(t, "saveDraft")
	second := openTab(t, webui.MemberPage, chat.api.Handler)
	second.openChat("Treasurer")
	chat.fillField("Write a message", "Shared")
	second.waitForDraft("Shared")
	second.clickControls("Send")
	chat.waitForDraft("")

	// Neither of two concurrent edits is lost.
	chat.api.gate.Lock()
	chat.fillField("Write a message", "First tab")
	second.fillField("Write a message", "Second tab")
	chat.openAfterRestart().waitForDraft("Second tab")
	chat.api.gate.Unlock()
	chat.waitForDraft("Second tab\nFirst tab")
	second.waitForDraft("Second tab\nFirst tab")
	chat.expectTexts("Shared")
}

// openDisappearingBacklog opens a chat at the first of messageCount unread texts. All but the first permanentCount disappear.
func openDisappearingBacklog(t *testing.T, messageCount int, permanentCount int) (*tab, *client.Client, string) {
	_, console := startNetwork(t)
	steward, treasurer := joinMember(t, console, "Steward"), joinMember(t, console, "Treasurer")
	conversationID := testutil.RequireValue(harness.Introduce(steward, treasurer))
	testutil.PanicOnError(steward.SetLocalName(conversationID, "Treasurer"))
	runMember(t, func() *client.Client { return treasurer })
	page := openMemberTab(t, t.TempDir(), steward)
	sendTexts := func(start, end int) {
		for index := start; index < end; index++ {
			testutil.RequireValue(treasurer.Send(conversationID, fmt.Sprintf("Text %d.", index)))
		}
	}
	sendTexts(0, permanentCount)
	for _, member := range []*client.Client{steward, treasurer} {
		member.Boost(stepTimeout)
		testutil.PanicOnError(member.SetTimer(conversationID, time.Hour))
	}
	nodetest.WaitUntil(t, "the timer is agreed", func() bool {
		return testutil.RequireValue(treasurer.FindConversation(conversationID)).PeerTimerSeconds > 0
	})
	sendTexts(permanentCount, messageCount)
	page.waitUntil("document.title === '(%d) Hush'", messageCount)
	page.openChat("Treasurer")
	page.waitUntil("isMessageInView('Text 0.')")
	return page, steward, conversationID
}

func TestDeletionOfAllVisibleMessagesSkipsNoUnreadMessage(t *testing.T) {
	checkDeletionOfVisibleMessages(t, 0)
}

func TestDeletionOfAllVisibleMessagesSkipsNoPermanentMessage(t *testing.T) {
	checkDeletionOfVisibleMessages(t, 60)
}

func checkDeletionOfVisibleMessages(t *testing.T, permanentCount int) {
	const messageCount, deletedCount = 150, 25
	page, steward, conversationID := openDisappearingBacklog(t, messageCount, permanentCount)
	// No history is loaded between the deletions, as if the texts had expired together.
	evaluateScript[chromedp.Void](page, `{
		const originalFetch = fetch, gate = Promise.withResolvers();
		window.releaseFetches = gate.resolve;
		window.fetch = (...parameters) => gate.promise.then(() => originalFetch(...parameters));
		undefined;
	}`)
	for _, message := range testutil.RequireValue(steward.ListMessages(conversationID, client.Page{Limit: messageCount}))[:deletedCount] {
		testutil.PanicOnError(steward.DeleteMessage(message.ID))
	}
	evaluateScript[chromedp.Void](page, "releaseFetches()")
	page.waitUntil("!hasText('.history', 'Text %d.') && isMessageInView('Text %d.')", deletedCount-1, deletedCount)
}

func TestReplyStartsNoTimerOfAnUnseenMessage(t *testing.T) {
	const messageCount = 50
	page, steward, conversationID := openDisappearingBacklog(t, messageCount, 0)
	page.sendMessage("Answer")
	page.waitForText(".message:last-child .metadata", "Delivered")
	if unreadCount := testutil.RequireValue(steward.FindConversation(conversationID)).UnreadCount; unreadCount < messageCount/2 {
		t.Errorf("%d messages are unread, expected at least %d", unreadCount, messageCount/2)
	}
}

func TestLateTextAboveTheScreenStaysUnread(t *testing.T) {
	checkLateTextsStayUnread(t, 50, ".history", "")
}

func TestLateTextAboveTheLoadedWindowStaysUnread(t *testing.T) {
	checkLateTextsStayUnread(t, 80, ".sidebar", "if (history.has_earlier) for (const m of history.messages) delete m.timer_seconds;")
}

// checkLateTextsStayUnread runs changeScript on each loaded history.
func checkLateTextsStayUnread(t *testing.T, messageCount int, answerSelector, changeScript string) {
	page, steward, conversationID := openDisappearingBacklog(t, messageCount, 0)
	newestText := fmt.Sprintf("Text %d.", messageCount-1)
	// Each history has the newest text as read, as if the others had arrived after it.
	evaluateScript[chromedp.Void](page, `{
		const originalFetch = fetch;
		window.fetch = async (...parameters) => {
			const response = await originalFetch(...parameters);
			if (!String(parameters[0]).includes('getHistory') || !response.ok) return response;
			const history = await response.json();
			for (const message of history.messages) message.is_unread &&= message.text !== '`+newestText+`';
			`+changeScript+`
			return Response.json(history);
		};
		undefined;
	}`)
	page.sendMessage("First answer")
	page.waitForText(answerSelector, "First answer")
	page.clickControls("Go to the newest message")
	page.waitUntil("isMessageInView(%q)", newestText)
	page.sendMessage("Second answer")
	page.waitUntil("hasText('.message:last-child', 'Second answer') && hasText('.message:last-child .metadata', 'Delivered')")
	page.waitUntil("[...document.querySelectorAll('.message.in')].at(-2).dataset.isUnread !== 'true'")
	if unreadCount := testutil.RequireValue(steward.FindConversation(conversationID)).UnreadCount; unreadCount == 0 {
		t.Error("0 messages are unread, expected those above the screen")
	}
}

func TestReadOnlyChatKeepsTheDraftAndOffersNoRetry(t *testing.T) {
	chat := openGatedChat(t, "")
	chat.sendMessage("Withdrawn")
	chat.clickControls("Cancel sending")
	chat.waitForText(".message.cancelled", "Try again")
	chat.fillField("Write a message", "Half a thought")
	testutil.PanicOnError(chat.member.SetBlocked(testutil.RequireValue(chat.member.FindConversation(chat.conversationID)).Member, true))
	chat.waitUntil("document.querySelector('.read-only') && hasText('main', 'Half a thought') && !findControl('Try again')")
}

func TestClosingTheBackupDialogStillSavesTheFile(t *testing.T) {
	chat := openGatedChat(t, "createBackup")
	chat.clickControls("Settings", "Save a backup")
	chat.fillNewPassphrase()
	chat.api.gate.Lock()
	chat.clickControls("Save")
	chat.runActions(chromedp.KeyEvent(kb.Escape))
	chat.waitUntil("!document.querySelector('dialog')")
	chat.api.gate.Unlock()
	chat.waitForDownload("*.backup")
}

func TestSearchIgnoresSpacingAndEndsWhenRefused(t *testing.T) {
	chat := openGatedChat(t, "")
	testutil.RequireValue(chat.member.Send(chat.conversationID, "rent\nstrike  today"))
	chat.fillField("Search", "\u0301")
	chat.waitUntil("document.querySelector('.list-heading') && !hasText('.list-heading', 'Searching')")
	chat.fillField("Search", "rent strike today")
	chat.waitForText(".list-heading", "of 1")
	chat.waitForText(".excerpt mark", "rent\nstrike  today")
	testutil.RequireValue(chat.member.Send(chat.conversationID, "Hauptstraße Długa νόμος мой"))
	chat.fillField("Search", "STRASSE dluga ΝΟΜΟΣ МОЙ")
	chat.waitForText(".excerpt mark", "straße Długa νόμος мой")
}

func TestCancelledDialogOpensNoChat(t *testing.T) {
	chat := openGatedChat(t, "createGroup")
	chat.api.gate.Lock()
	chat.clickControls("New chat", "Create a group")
	chat.fillField("Group name", "Committee")
	chat.clickControls("Create", "Close")
	chat.waitUntil("!document.querySelector('dialog')")
	chat.api.gate.Unlock()
	chat.waitUntil("hasText('.sidebar', 'Committee') && (hasText('.toast', 'already') || hasText('main h1', 'Committee'))")
	if actual := evaluateScript[string](chat.tab, "document.querySelector('main h1').textContent"); actual != "Treasurer" {
		t.Errorf("the open chat is %q, expected Treasurer", actual)
	}
}

func TestClosingWarnsOfAnUnsavedDraft(t *testing.T) {
	const isPrevented = "!dispatchEvent(new Event('beforeunload', {cancelable: true}))"
	chat := openGatedChat(t, "saveDraft")
	chat.api.gate.Lock()
	chat.fillField("Write a message", "Half a thought")
	chat.waitUntil(isPrevented)
	chat.api.gate.Unlock()
	chat.waitUntil("!%s", isPrevented)
}

// A restarted program has no record of the sends that this page would repeat.
func TestPageKeepsItsTokenUntilItReloads(t *testing.T) {
	chat := openGatedChat(t, "")
	evaluateScript[chromedp.Void](chat.tab, "sessionStorage.setItem('token', 'of a restarted program')")
	chat.sendMessage("Rent strike")
	chat.waitForText(".message", "Rent strike")
}

func TestCancelledReloadKeepsAnUnconfirmedTextVisible(t *testing.T) {
	chat := openGatedChat(t, "sendMessage")
	chat.api.gate.Lock()
	defer chat.api.gate.Unlock()
	chat.sendMessage("Rent strike")
	chat.waitForText(".pending-send", "Rent strike")
	evaluateScript[chromedp.Void](chat.tab, `navigation.addEventListener('navigate', (event) => {
		if (event.navigationType !== 'reload') return;
		event.preventDefault();
		requestAnimationFrame(() => requestAnimationFrame(() => { window.isReloadCancelled = true; }));
	})`)
	evaluateScript[chromedp.Void](chat.tab, "void (location.hash = 'token=restarted')")
	chat.waitUntil("window.isReloadCancelled")
	if !evaluateScript[bool](chat.tab, "hasText('.pending-send', 'Rent strike')") {
		t.Error("the unconfirmed text is not shown after the cancelled reload")
	}
}

func TestDisconnectedPageShowsTheUnsentTexts(t *testing.T) {
	chat := openGatedChat(t, "sendMessage")
	page, stopProcess := openStoppableTab(t, webui.MemberPage, chat.api)
	page.openChat("Treasurer")
	chat.api.gate.Lock()
	defer chat.api.gate.Unlock()
	page.sendMessage("Rent strike")
	page.waitForText(".pending-send", "Rent strike")
	page.fillField("Write a message", "On Monday")
	stopProcess()
	page.waitUntil("!document.querySelector('#composer') && hasText('.pending-send', 'Rent strike') && hasText('.pending-send', 'On Monday')")
	page.checkScreen("unsent-texts")
}
