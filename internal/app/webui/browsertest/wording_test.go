package browsertest

import (
	"errors"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/testutil"
)

func TestListsAndDialogsNameTheirSubjects(t *testing.T) {
	g := openOnlineGroup(t)
	g.waitForDelivery(g.author.SendFile(g.id, client.PreparedFile{Name: "lease.pdf", Data: []byte("lease")}, "", ""))
	g.waitForText(".message .author", "Author")
	g.fillField("Write a message", "Hello @aut")
	g.waitForText(".mention-list", "Author")
	g.runActions(chromedp.KeyEvent(kb.Enter))
	g.waitUntil("findField('Write a message').value.trim() === 'Hello @Author'")

	g.fillField("Search", "lease")
	g.waitForText(".search-results .excerpt", "lease.pdf")

	poll := g.waitForDelivery(g.author.CreatePoll(g.id, "When?", []string{strings.Repeat("On the same day ", 5) + "at 7", "Never"}))
	g.waitForDelivery(g.author.Vote(poll.ID, 1))
	g.waitUntil("document.querySelector('.poll .link-button')")
	g.runScript("result.click()")
	g.waitUntil("(({ scrollWidth, clientWidth }) => scrollWidth <= clientWidth)(document.querySelector('dialog .choice') ?? {})")
	g.submitDialog("Close")

	g.openDetails()
	g.waitUntil("[...document.querySelectorAll('.member summary')].find((row) => row.textContent.includes('Author'))")
	g.runScript("result.click()")
	g.clickControls("Block")
	g.waitForText("dialog form strong", "Author")

	if text := evaluateScript[string](g.tab,
		"import('/member/strings/es.js').then(({ spanish }) => spanish.suspensionEnds('7:00 p.m.'))"); strings.Contains(text, "..") {
		t.Errorf("the banner is %q, expected one full stop", text)
	}
	if !evaluateScript[bool](g.tab, `import('/member/scroll.js').then(({ watchInput }) => {
		let isActive = false;
		watchInput(() => { isActive = true; });
		document.body.dispatchEvent(new Event('input', { bubbles: true }));
		return isActive;
	})`) {
		t.Error("an input without a key, as from dictation, is no activity")
	}
}

// The picture has 2 by 1 pixels, and the Exif orientation 6.
func TestPageRotatesAWebP(t *testing.T) {
	page, _, _ := openOfflineChat(t)
	size := evaluateScript[[2]int](page, `import('/member/photo.js').then(async ({ preparePhotos }) => {
		const encodeChunk = (name, data) => name + String.fromCharCode(data.length, 0, 0, 0) + data;
		const encoded = encodeChunk('RIFF', 'WEBP' + encodeChunk('VP8X', '\x08\0\0\0\x01\0\0\0\0\0') +
			encodeChunk('VP8L', '\x2f\x01\0\0\0\x07\x10\x11\x11\x88\x88\xfe\x07\0') +
			encodeChunk('EXIF', 'MM\0\x2a\0\0\0\x08\0\x01\x01\x12\0\x03\0\0\0\x01\0\x06\0\0\0\0\0\0'));
		const [{ data }] = await preparePhotos(new Blob([Uint8Array.from(encoded, (byte) => byte.charCodeAt(0))]));
		const { width, height } = await createImageBitmap(data);
		return [width, height];
	})`)
	var err error
	if size != [2]int{1, 2} {
		err = errors.New("the photo has the stored orientation")
	}
	testutil.ExpectFailure(t, "the page ignores the orientation of a WebP", err)
}
