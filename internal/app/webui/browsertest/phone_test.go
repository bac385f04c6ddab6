package browsertest

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/memberapi"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/testutil"
)

// phoneSizes ends with the size of emulatePhone.
var phoneSizes = [][2]int64{{375, 667}, {390, 844}}

func (b *tab) emulateSize(size [2]int64) {
	b.runActions(chromedp.EmulateViewport(size[0], size[1], chromedp.EmulateMobile, chromedp.EmulateTouch))
}

func (b *tab) emulatePhone() { b.emulateSize(phoneSizes[len(phoneSizes)-1]) }

// checkPhoneScreen is checkScreen for a touch screen, and also checks the size of each touch target.
func (b *tab) checkPhoneScreen(name string) {
	b.t.Helper()
	for index, size := range phoneSizes {
		b.emulateSize(size)
		b.checkOverflow(name, size[0])
		if labels := evaluateScript[[]string](b, "listSmallControls(44)"); len(labels) > 0 {
			b.t.Errorf("screen %s has controls under 44 pixels at width %d: %q", name, size[0], labels)
		}
		if theme := []string{"dark", "light"}[index]; *screenshotDirectory != "" || *axePath != "" {
			b.inspectTheme(fmt.Sprintf("phone-%s-%d-%s", name, size[0], theme), theme)
		}
	}
}

// holdElement keeps a finger on the element with selector and text until a menu opens.
func (b *tab) holdElement(selector, text string) {
	b.t.Helper()
	b.waitUntil("[...document.querySelectorAll(%q)].find((element) => element.textContent.includes(%q))", selector, text)
	evaluateScript[chromedp.Void](b, "result.scrollIntoView({ block: 'nearest' })")
	center := evaluateScript[[2]float64](b, "(({ x, y, width, height }) => [x + width / 2, y + height / 2])(result.getBoundingClientRect())")
	points := []*input.TouchPoint{{X: center[0], Y: center[1]}}
	callCommand(b, input.DispatchTouchEvent, input.DispatchTouchEventParams{Type: "touchStart", TouchPoints: points})
	b.waitUntil("document.querySelector('dialog .menu')")
	callCommand(b, input.DispatchTouchEvent, input.DispatchTouchEventParams{Type: "touchEnd", TouchPoints: []*input.TouchPoint{}})
}

// openMeetingOnPhone returns the page of a steward, who has a contact and a group with a few posts.
func openMeetingOnPhone(t *testing.T) (page *tab, steward *client.Client, groupID string) {
	_, console := startNetwork(t)
	steward = joinMember(t, console, "Dolores")
	tenants := []*client.Client{joinMember(t, console, "Marcus"), joinMember(t, console, "Priya")}
	groupID = testutil.RequireValue(harness.IntroduceGroup("Building 4 tenants", steward, tenants))
	testutil.PanicOnError(steward.SetLocalName(testutil.RequireValue(harness.Introduce(steward, tenants[1])), "Priya"))
	for _, tenant := range tenants {
		runMember(t, func() *client.Client { return tenant })
	}
	page = openMemberTab(t, t.TempDir(), steward)
	page.emulatePhone()
	for index, text := range []string{
		"The heat has been off on the third floor since Friday.", "Same on the fifth. I have photos of the thermostat from every morning.",
		"Thank you both. Bring them on Thursday, and we will file the complaint together.", "What time do we meet?",
	} {
		author := []*client.Client{tenants[0], tenants[1], steward}[index%3]
		testutil.RequireValue(author.WaitMessage(t.Context(), testutil.RequireValue(author.Send(groupID, text)).ID))
		page.waitForText(".sidebar", text)
	}
	return page, steward, groupID
}

func TestTouchScreen(t *testing.T) {
	page, steward, groupID := openMeetingOnPhone(t)
	page.checkPhoneScreen("chats")
	page.holdElement(".list-row", "Priya")
	page.submitDialog("Pin to the top")
	page.waitUntil("hasText('.sidebar li:first-child strong', 'Priya') && !document.querySelector('#composer')")

	page.openChat("Building 4 tenants")
	page.waitUntil("document.activeElement.tagName === 'H1' && !document.querySelector('.short-id')")
	page.holdElement(".bubble", "What time")
	page.checkPhoneScreen("message-menu")
	page.submitDialog("Reply")
	page.waitUntil("document.activeElement.id === 'composer' && hasText('.composer .quote', 'What time')")
	page.runActions(chromedp.KeyEvent("Seven." + kb.Enter + "In the lobby."))
	page.waitForDraft("Seven.\nIn the lobby.")
	page.clickControls("Send")
	page.waitUntil("hasText('.message:last-child', 'In the lobby.') && hasText('.message:last-child .metadata', 'Delivered')")
	if messages := testutil.RequireValue(steward.ListMessages(groupID, client.Page{Limit: 1})); messages[0].Text != "Seven.\nIn the lobby." {
		t.Errorf("the newest text is %q, expected both lines", messages[0].Text)
	}
	page.checkPhoneScreen("chat")

	// A screen reader reaches the same menu by a button.
	page.waitUntil("(document.querySelector('.message.in [aria-label=\"Message options\"]').click(), true)")
	page.clickControls("Report")
	page.waitForText("dialog .evidence", "The heat has been off")
	page.waitForText("dialog h2", "Report to the moderators")
	page.checkPhoneScreen("report")

	// The back gesture closes a dialog first, and the Back button leaves no entry for the gesture to reopen.
	evaluateScript[chromedp.Void](page, "history.back()")
	page.waitUntil("!document.querySelector('dialog') && hasText('main h1', 'Building 4 tenants')")
	page.openDetails()
	page.checkPhoneScreen("details")
	page.submitDialog("Close")
	page.clickControls("Back")
	page.waitUntil("findControl('New chat') && navigation.currentEntry.index === 0")
	page.clickControls("Settings")
	page.waitUntil("hasText('main', 'no alerts') && hasText('main', 'when you are online')")
	page.checkPhoneScreen("settings")
	page.selectOption("Language", "es")
	page.waitUntil("(findControl('Bloquear ahora'), hasText('main', 'Privacidad'))")
	page.checkPhoneScreen("settings-spanish")
	page.selectOption("Idioma", "en")
	evaluateScript[chromedp.Void](page, "history.back()")
	page.clickControls("New chat")
	page.checkPhoneScreen("new-chat")
	page.submitDialog("Close")
	page.openChat("Building 4 tenants")
	page.runActions(chromedp.EmulateViewport(desktopWidth, desktopHeight))
	page.checkScreen("member")
}

func TestControlsAvoidTheNotchAndTheKeyboard(t *testing.T) {
	const topInset, bottomInset, visibleTop, visibleHeight = 47, 34, 120, 480
	page, _, _ := openOfflineChat(t)
	page.emulatePhone()
	callCommand(page, emulation.SetSafeAreaInsetsOverride, emulation.SetSafeAreaInsetsOverrideParams{
		Insets: &emulation.SafeAreaInsets{Top: new(int64(topInset)), Bottom: new(int64(bottomInset))},
	})
	expectWithin := func(selector string, top, bottom int) {
		t.Helper()
		page.waitUntil("[...document.querySelectorAll(%q)].map((e) => e.getBoundingClientRect()).every((r) => r.top >= %d && r.bottom <= %d)",
			selector, top, bottom)
	}
	page.waitUntil("findControl('Settings')")
	expectWithin(".banner, .tab", topInset, 844-bottomInset)
	page.openChat("Treasurer")
	expectWithin(".banner, #composer", topInset, 844-bottomInset)

	// iOS shrinks and pans only the visual viewport, which Chromium cannot emulate.
	evaluateScript[bool](page, fmt.Sprintf(`Object.defineProperties(visualViewport, { offsetTop: { value: %d }, height: { value: %d } }),
		visualViewport.dispatchEvent(new Event('resize'))`, visibleTop, visibleHeight))
	expectWithin(".pane-header, #composer", visibleTop, visibleTop+visibleHeight)
	page.openDetails()
	expectWithin("dialog", visibleTop, visibleTop+visibleHeight)
}

func TestNoticesOfARestoreLeaveRoomForTheChat(t *testing.T) {
	_, console := startNetwork(t)
	steward := joinMember(t, console, "Steward")
	conversationID := testutil.RequireValue(harness.Introduce(steward, joinMember(t, console, "Treasurer")))
	testutil.PanicOnError(steward.SetLocalName(conversationID, "Treasurer"))
	var backup bytes.Buffer
	testutil.PanicOnError(steward.WriteBackup(&backup, passphrase))
	restored := testutil.RequireValue(client.Restore(client.Options{}, &backup, passphrase))
	page := openTab(t, webui.MemberPage, memberapi.New(t.TempDir(), restored))
	page.waitForText(".banners", "You restored a backup of")
	page.checkPhoneScreen("restored-chats")
	page.emulateSize(phoneSizes[0])
	page.openChat("Treasurer")
	if height := evaluateScript[int64](page, "document.querySelector('.history').clientHeight"); height < phoneSizes[0][1]/2 {
		t.Errorf("the history has %d of %d pixels, expected at least half", height, phoneSizes[0][1])
	}
	page.checkPhoneScreen("restored-chat")
	page.clickControls("Show 2", "Use them again", "Dismiss")
	page.waitForText("dialog", "No notices are left")
	if notices := testutil.RequireValue(restored.ListNotices()); slices.ContainsFunc(notices, func(notice client.Notice) bool {
		return notice.Kind == client.NoticeRestored
	}) {
		t.Error("the notice of the restore remains after its dismissal")
	}
}
