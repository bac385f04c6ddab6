package browsertest

import (
	"bytes"
	"fmt"
	"image"
	"image/color/palette"
	"image/gif"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/client/photo"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/testutil"
)

// gateScript defines holdCalls, which delays the calls of a method before the client gets them, and holdPhotos, which delays the
// encoding of photos. Each returns a function that ends the delay. heldCount counts the delayed calls.
const gateScript = `{
	const send = window.fetch, encode = OffscreenCanvas.prototype.convertToBlob, gates = new Map();
	window.heldCount = 0;
	window.holdCalls = (method) => {
		const { promise, resolve } = Promise.withResolvers();
		gates.set(method, promise);
		heldCount = 0;
		return () => { gates.delete(method); resolve(); };
	};
	window.holdPhotos = () => holdCalls('convertToBlob');
	const passGate = (method) => gates.has(method) && (heldCount++, gates.get(method));
	window.fetch = async (url, options) => (await passGate(String(url).split('/').at(-1)), send(url, options));
	OffscreenCanvas.prototype.convertToBlob = async function (options) { return await passGate('convertToBlob'), encode.call(this, options); };
}`

const heicHeader = "\x00\x00\x00\x18ftypheic\x00\x00\x00\x00mif1heic"

func (b *tab) runScript(script string) {
	b.t.Helper()
	evaluateScript[chromedp.Void](b, script+"; undefined")
}

// choosePictures picks a file with each of contents.
func (b *tab) choosePictures(contents ...[]byte) {
	b.t.Helper()
	var paths []string
	for index, data := range contents {
		paths = append(paths, filepath.Join(b.t.TempDir(), fmt.Sprint("picture", index)))
		testutil.PanicOnError(os.WriteFile(paths[index], data, 0o600))
	}
	b.waitUntil("document.querySelector('#pick-image') && !document.querySelector('dialog')")
	b.runActions(chromedp.SetUploadFiles(chromedp.CSS("#pick-image"), paths))
	b.waitForText("dialog h2", "Send attachments")
}

func (b *tab) openMessageMenu(message client.Message) {
	b.t.Helper()
	b.waitUntil(`!document.querySelector('dialog') && document.querySelector('[data-message=%q] [title="Message options"]:not([aria-busy])')`,
		message.ID)
	b.runScript("result.click()")
	b.waitUntil("document.querySelector('dialog .menu')")
}

// chooseMessageAction returns once the action's dialog has replaced the menu.
func (b *tab) chooseMessageAction(message client.Message, label string) {
	b.t.Helper()
	b.openMessageMenu(message)
	b.submitDialog(label)
	b.waitUntil("document.querySelector('dialog[open] form')")
}

// cancelSubmission presses Cancel in a busy form, for which clickControl would wait.
func (b *tab) cancelSubmission() {
	b.t.Helper()
	b.waitUntil("document.querySelector('dialog form[aria-busy]') && findControl('Cancel')")
	b.runScript("result.click()")
	b.waitUntil("!document.querySelector('dialog')")
}

// takeMessages expects the kinds of attachment and the states of a chat's messages, and then deletes those.
func takeMessages(t *testing.T, member *client.Client, conversationID string, expected ...string) {
	t.Helper()
	var messages []client.Message
	var actual []string
	if !testutil.PollUntil(stepTimeout, pollInterval, func() bool {
		messages, actual = testutil.RequireValue(member.ListMessages(conversationID, client.Page{})), nil
		for _, message := range messages {
			kind := message.Kind
			if message.Attachment != nil {
				kind = string(message.Attachment.Kind)
			}
			actual = append(actual, fmt.Sprint(kind, " ", message.State))
		}
		return slices.Equal(actual, expected)
	}) {
		t.Fatalf("the chat has %q, expected %q", actual, expected)
	}
	for _, message := range messages {
		_, _ = member.CancelMessage(message.ID) // It may already be cancelled.
		testutil.PanicOnError(member.DeleteMessage(message.ID))
	}
}

// The member is offline, so each message stays queued.
func TestDialogSendsOnlyWhatTheMemberHasSeen(t *testing.T) {
	page, steward, chatID := openOfflineChat(t)
	groupID, picture := testutil.RequireValue(steward.CreateGroup("Building")).ID, encodeCameraPhoto(80, 60)
	page.openChat("Treasurer")
	page.runScript(gateScript)

	// The warning about a picture appears after Send.
	page.runScript("window.release = holdPhotos()")
	page.choosePictures(picture, []byte(heicHeader+cameraMetadata))
	page.clickControls("Send")
	page.runScript("release()")
	page.waitForText(".form-error", "Read the warning")
	page.clickControls("Send")
	page.waitForText(".form-error", "choose to send it so")
	page.checkScreen("unconverted-picture")
	takeMessages(t, steward, chatID)
	page.clickControls("Send the picture unchanged")
	page.submitDialog("Send")
	takeMessages(t, steward, chatID, "photo queued", "file queued")

	// Cancel follows Send during the preparation, and then during the call for the first of two photos.
	page.runScript("window.release = holdPhotos()")
	page.choosePictures(picture, picture)
	page.clickControls("Send")
	page.cancelSubmission()
	page.runScript("release(), window.release = holdCalls('sendFile')")
	page.choosePictures(picture, picture)
	page.clickControls("Send")
	page.waitUntil("heldCount > 0")
	page.cancelSubmission()
	page.runScript("release()")
	takeMessages(t, steward, chatID, "photo cancelled")

	// A photo is removed while an earlier one is sent.
	page.runScript("window.release = holdCalls('sendFile')")
	page.choosePictures(picture, picture)
	page.clickControls("Send")
	page.waitUntil("heldCount > 0")
	page.runScript(`findControl("Remove this file").click()`)
	page.runScript("release()")
	page.waitUntil("!document.querySelector('dialog')")
	takeMessages(t, steward, chatID, "photo queued")

	page.choosePictures(encodeAnimation())
	page.waitForText("dialog .banner", "sent unchanged")
	page.submitDialog("Send")
	takeMessages(t, steward, chatID, "file queued")

	// The next chat's history is slow.
	page.runScript("window.release = holdCalls('getHistory')")
	page.clickControls("Building")
	page.waitUntil("hasText('main h1', 'Treasurer') && !findControl('Attach') && !findControl('Chat details')")
	page.runScript(`{
		const clipboardData = new DataTransfer();
		clipboardData.items.add(new File(['lease'], 'lease.pdf'));
		document.body.dispatchEvent(new ClipboardEvent('paste', { clipboardData, bubbles: true }));
	}`)
	page.waitUntil("hasText('dialog .chat-name', 'Building') && hasText('dialog', 'lease.pdf')")
	page.runScript("release()")
	page.submitDialog("Send")
	takeMessages(t, steward, groupID, "file queued")
	takeMessages(t, steward, chatID)

	page.runScript("window.release = holdCalls('createPoll')")
	page.clickControls("Attach", "Create a poll")
	page.waitForText("dialog .chat-name", "Building")
	for _, label := range []string{"Question", "Option 1", "Option 2"} {
		page.fillField(label, label)
	}
	page.clickControls("Send")
	page.cancelSubmission()
	page.runScript("release()")
	takeMessages(t, steward, groupID, "poll cancelled")

	// The details of a chat that is no longer open do not appear.
	page.runScript("window.release = holdCalls('getDetails')")
	page.clickControls("Chat details")
	page.openContactChat("Treasurer")
	page.runScript("release()")

	// Firefox's protection against fingerprinting returns random pixels.
	page.runScript("OffscreenCanvasRenderingContext2D.prototype.getImageData = () => ({ data: crypto.getRandomValues(new Uint8Array(256)) })")
	page.choosePictures(picture)
	page.waitUntil("hasText('dialog .banner', 'Allow canvas data') && document.querySelectorAll('dialog').length === 1")
	page.clickControls("Send")
	page.waitForText(".form-error", "choose to send it so")
	takeMessages(t, steward, chatID)
}

func encodeAnimation() []byte {
	frame := image.NewPaletted(image.Rect(0, 0, 8, 8), palette.WebSafe)
	var encoded bytes.Buffer
	testutil.PanicOnError(gif.EncodeAll(&encoded, &gif.GIF{Image: []*image.Paletted{frame, frame}, Delay: []int{10, 10}}))
	return encoded.Bytes()
}

// onlineGroup is the page of a reader, with the chat of a group open whose admin is author.
type onlineGroup struct {
	*tab
	reader, author *client.Client
	id             string
}

func openOnlineGroup(t *testing.T) *onlineGroup {
	_, console := startNetwork(t)
	g := &onlineGroup{reader: joinMember(t, console, "Reader"), author: joinMember(t, console, "Author")}
	g.id = testutil.RequireValue(harness.IntroduceGroup("Building", g.author, []*client.Client{g.reader}))
	runMember(t, func() *client.Client { return g.author })
	g.author.Boost(stepTimeout)
	g.reader.Boost(stepTimeout)
	g.tab = openMemberTab(t, t.TempDir(), g.reader)
	g.openChat("Building")
	g.runScript(gateScript)
	return g
}

// waitForDelivery takes the result of a call by the author.
func (g *onlineGroup) waitForDelivery(message client.Message, err error) client.Message {
	testutil.PanicOnError(err)
	return testutil.RequireValue(g.author.WaitMessage(g.t.Context(), message.ID))
}

func (g *onlineGroup) postPhoto(caption string) client.Message {
	post := g.waitForDelivery(g.author.SendFile(g.id, testutil.RequireValue(photo.Prepare(encodeCameraPhoto(80, 60)))[0], caption, ""))
	g.waitUntil("document.querySelector('[data-message=%q] .photo img') && !document.querySelector('.transfer')", post.ID)
	return post
}

func TestDialogFollowsItsMessage(t *testing.T) {
	g := openOnlineGroup(t)
	targetID := testutil.RequireValue(g.reader.CreateGroup("Family")).ID
	post := g.waitForDelivery(g.author.Send(g.id, "At seven"))

	// An edit clears the choice of a chat.
	g.chooseMessageAction(post, "Forward")
	g.clickControls("Family")
	g.waitForDelivery(g.author.EditMessage(post.ID, "At eight"+strings.Repeat("\n", 8)+"A threat"))
	g.waitUntil("hasText('dialog .evidence', 'A threat') && hasText('dialog .banner', 'just edited')")
	g.waitUntil("(({ scrollHeight, clientHeight }) => scrollHeight <= clientHeight)(document.querySelector('dialog .evidence'))")
	g.checkScreen("forward-edited")
	g.clickControls("Send")
	g.waitForText(".form-error", "Choose a chat")

	// The client refuses a call that an edit has overtaken.
	g.runScript("window.release = holdCalls('forwardMessage')")
	g.clickControls("Family", "Send")
	g.waitForDelivery(g.author.EditMessage(post.ID, "At eight"))
	g.waitUntil("hasText('dialog .evidence', 'At eight') && !hasText('dialog .evidence', 'A threat')")
	g.runScript("release()")
	g.waitForText(".form-error", "just edited")
	takeMessages(t, g.reader, targetID)
	g.clickControls("Family")
	g.submitDialog("Send")
	waitForMessage(t, g.reader, targetID, func(message client.Message) bool { return message.Text == "At eight" })

	removed := g.postPhoto("A notice")
	g.chooseMessageAction(removed, "Forward")
	g.waitUntil("(({ naturalWidth, naturalHeight, width, height }) => Math.abs(naturalWidth / naturalHeight - width / height) < 0.01)" +
		"(document.querySelector('dialog img') ?? {})")
	g.clickControls("Family")
	g.waitForDelivery(g.author.DeleteForEveryone(removed.ID))
	g.waitForText("dialog .evidence", "was deleted")
	g.clickControls("Send")
	g.waitForText(".form-error", "was deleted")
	g.submitDialog("Cancel")
	takeMessages(t, g.reader, targetID, "text delivered")

	// The versions, and a draft's quotation of a post that is outside the history's window.
	g.openMessageMenu(post)
	g.submitDialog("Reply")
	g.clickControls("Edited")
	g.waitForText("dialog", "A threat")
	for index := range 90 {
		message := testutil.RequireValue(g.reader.Send(g.id, fmt.Sprint("Later ", index)))
		_, _ = g.reader.CancelMessage(message.ID) // It only has to fill the window.
	}
	g.runScript("import('/member/store.js').then(({ openConversation }) => openConversation('" + g.id + "', ''))")
	g.waitUntil("!document.querySelector('[data-message=%q]') && hasText('dialog', 'A threat')", post.ID)
	g.waitForDelivery(g.author.DeleteForEveryone(post.ID))
	g.waitUntil("hasText('dialog', 'was deleted') && hasText('.composer .quote', 'was deleted') && !hasText('body', 'A threat')")
	g.submitDialog("Close")

	erased := g.waitForDelivery(g.author.Send(g.id, "A secret"))
	g.openMessageMenu(erased)
	testutil.PanicOnError(g.reader.DeleteMessage(erased.ID))
	g.waitUntil("hasText('dialog', 'no longer on this device') && !hasText('body', 'A secret') && !findControl('Copy')")
	g.submitDialog("Close")

	// An admin gives the group the name of another.
	testutil.PanicOnError(g.author.RenameGroup(g.id, "Family"))
	g.waitUntil("hasText('.sidebar .short-id', %q) && hasText('.sidebar .short-id', %q)", g.id, targetID)
	g.clickControls("Attach", "Create a poll")
	g.waitForText("dialog .chat-name", g.id)
}
