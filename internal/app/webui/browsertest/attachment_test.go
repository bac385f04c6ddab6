package browsertest

import (
	"bytes"
	"fmt"
	"image"
	"image/color"
	"image/draw"
	"image/jpeg"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/client/photo"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/testutil"
)

const (
	cameraMetadata = "GPS 40.7128 N 74.0060 W"
	scriptedSVG    = `<svg xmlns="http://www.w3.org/2000/svg" width="9" height="9"><script>console.error("executed")</script></svg>`
)

func (b *tab) chooseFile(picker, name string, contents []byte) {
	b.t.Helper()
	path := filepath.Join(b.t.TempDir(), name)
	testutil.PanicOnError(os.WriteFile(path, contents, 0o600))
	b.waitUntil("document.querySelector('#pick-%s')", picker)
	b.runActions(chromedp.SetUploadFiles(chromedp.CSS("#pick-"+picker), []string{path}))
}

func encodeJPEG(picture image.Image) []byte {
	var encoded bytes.Buffer
	testutil.PanicOnError(jpeg.Encode(&encoded, picture, nil))
	return encoded.Bytes()
}

// encodeCameraPhoto returns a JPEG whose left half is red and noisy. Its EXIF orientation turns that half to the top.
func encodeCameraPhoto(width, height int) []byte {
	picture, random := image.NewRGBA(image.Rect(0, 0, width, height)), rand.New(rand.NewPCG(1, 2))
	for index := range width * height {
		pixel := color.RGBA{B: 200, A: 255}
		if index%width < width/2 {
			pixel = color.RGBA{R: 200, G: uint8(random.UintN(160)), A: 255}
		}
		picture.SetRGBA(index%width, index/width, pixel)
	}
	exif := "Exif\x00\x00MM\x00\x2a\x00\x00\x00\x08\x00\x01" + "\x01\x12\x00\x03\x00\x00\x00\x01\x00\x06\x00\x00" + "\x00\x00\x00\x00" +
		cameraMetadata
	return slices.Insert(encodeJPEG(picture), 2, append([]byte{0xff, 0xe1, 0, byte(len(exif) + 2)}, exif...)...)
}

// waitForMessage returns the newest message of a conversation, once it satisfies isExpected.
func waitForMessage(t testing.TB, member *client.Client, conversationID string, isExpected func(client.Message) bool) client.Message {
	t.Helper()
	var newest []client.Message
	if !testutil.PollUntil(stepTimeout, pollInterval, func() bool {
		newest = testutil.RequireValue(member.ListMessages(conversationID, client.Page{Limit: 1}))
		return len(newest) > 0 && isExpected(newest[0])
	}) {
		t.Fatalf("timed out waiting for a message: the newest is %+v", newest)
	}
	return newest[0]
}

func waitForAttachment(t testing.TB, member *client.Client, conversationID string, kind client.AttachmentKind) client.Message {
	t.Helper()
	return waitForMessage(t, member, conversationID, func(message client.Message) bool {
		return message.Attachment != nil && message.Attachment.Kind == kind
	})
}

// sendCameraPhoto sends a photo in the open chat, and checks what recipient gets.
func (b *tab) sendCameraPhoto(recipient *client.Client, conversationID string, width, height int) client.Message {
	b.chooseFile("camera", "IMG_20270110.jpg", encodeCameraPhoto(width, height))
	b.waitUntil("document.querySelector('dialog img')?.naturalWidth")
	b.fillField("Caption", "The notice on my door")
	b.checkPhoneScreen("send-photo")
	b.submitDialog("Send")
	b.waitUntil("document.querySelector('.message.out .photo img')?.naturalWidth")
	message := waitForAttachment(b.t, recipient, conversationID, client.AttachmentPhoto)
	received := testutil.RequireValue(recipient.WaitFile(b.t.Context(), message.ID))
	picture := testutil.RequireValue(jpeg.Decode(bytes.NewReader(received)))
	size := picture.Bounds().Size()
	if red, _, blue, _ := picture.At(size.X*3/4, size.Y/4).RGBA(); size.X >= size.Y || red <= blue {
		b.t.Errorf("the photo has the size %v, and red %d and blue %d at its top, expected a portrait with a red top", size, red, blue)
	}
	if placeholder := message.Attachment.Placeholder; placeholder[0] < 150 || placeholder[len(placeholder)-1] < 150 {
		b.t.Errorf("the placeholder is %v, expected a red first pixel and a blue last one", placeholder)
	}
	if bytes.Contains(received, []byte(cameraMetadata)) || message.Attachment.Name == "IMG_20270110.jpg" {
		b.t.Errorf("the photo %q has the camera's metadata or name", message.Attachment.Name)
	}
	if message.Text != "The notice on my door" {
		b.t.Errorf("the caption is %q, expected the typed one", message.Text)
	}
	return message
}

func TestAttachments(t *testing.T) {
	g := openGroupOnPhone(t, chromedp.Flag("use-fake-device-for-media-stream", true), chromedp.Flag("use-fake-ui-for-media-stream", true))
	page, tenant, groupID := g.tab, g.tenant, g.id
	page.clickControls("Back")
	chatID := page.addContact(tenant)
	page.waitForText("main h1", tenantName)

	page.checkPhotoSizes()
	sent := page.sendCameraPhoto(tenant, chatID, 240, 180)
	// Its preview and the last pixel of its placeholder are white, which the photo is not.
	whitePreview, placeholder := image.NewGray(image.Rect(0, 0, 18, 24)), slices.Clone(sent.Attachment.Placeholder)
	draw.Draw(whitePreview, whitePreview.Rect, image.White, image.Point{}, draw.Src)
	copy(placeholder[len(placeholder)-3:], "\xff\xff\xff")
	file := client.PreparedFile{Data: testutil.RequireValue(tenant.ReadFile(sent.ID)), Preview: encodeJPEG(whitePreview), Placeholder: placeholder}
	returned := testutil.RequireValue(tenant.SendFile(chatID, file, "Mine says the same", ""))
	page.checkReceivedPhoto(file.Data)
	page.holdElement(".message.in .bubble", "Mine says the same")
	page.clickControls("Forward", "Building 4")
	page.checkPhoneScreen("forward")
	page.submitDialog("Send")
	forwarded := waitForAttachment(t, tenant, groupID, client.AttachmentPhoto)
	if forwarded.Sender != g.adminFingerprint || forwarded.Text != "Mine says the same" {
		t.Errorf("the forwarded photo is from %s with the caption %q, expected the admin and the same caption", forwarded.Sender, forwarded.Text)
	}
	var preview []byte
	nodetest.WaitUntil(t, "the preview arrives", func() bool { preview, _ = tenant.ReadPreview(forwarded.ID); return len(preview) > 0 })
	if bytes.Equal(preview, file.Preview) || forwarded.Attachment.Placeholder[len(placeholder)-3] > 100 {
		t.Error("the forwarded photo has the preview or the placeholder that its first sender chose")
	}
	if forwarded.Attachment.Size != len(file.Data) {
		t.Errorf("the forwarded photo has %d bytes, expected the %d of its original", forwarded.Attachment.Size, len(file.Data))
	}
	page.checkPhotoQualities(tenant, groupID)
	page.checkOtherFiles(tenant, chatID)
	page.checkVoiceNote(tenant, chatID)
	page.checkPhoneScreen("attachments")

	testutil.RequireValue(tenant.SendFile(chatID, client.PreparedFile{Name: "lease.pdf", Data: make([]byte, 300<<10)}, "", ""))
	page.clickControls("Download 300 kB")
	page.waitUntil("/Downloading · about \\d+ \\w+ left/.test(document.querySelector('.transfer')?.textContent)")
	page.waitUntil("document.querySelector('.transfer progress').value > 0")

	// An edit's report holds only the caption, so the photo needs its own.
	testutil.RequireValue(tenant.EditMessage(returned.ID, "A harmless caption"))
	page.holdElement(".message.in .bubble", "A harmless caption")
	page.clickControls("Report", "Photo · Mine says the same", "A harmless caption", "Continue")
	page.waitUntil("hasText('dialog dd', 'Photo') && hasText('dialog', 'can identify you') && hasText('dialog .evidence', 'A harmless')")
	page.checkPhoneScreen("report-photo")
	page.submitDialog("Send 2 reports")
	page.waitForText(".message.in:has(.photo)", "Reported")
	page.clickControls("Back", "Reports", "Upload the file now")
	page.submitDialog("Upload the file now")
	page.waitForText(".report-card", "copy of the file is uploaded")
}

// checkPhotoSizes prepares a picture of noise, which is the least compressible, and one of too many pixels.
func (b *tab) checkPhotoSizes() {
	sizes := evaluateScript[[]int](b, `import('/member/photo.js').then(async ({ preparePhotos }) => {
		const canvas = new OffscreenCanvas(2000, 1000), pixels = new ImageData(2000, 1000);
		pixels.data.forEach((_, index) => { pixels.data[index] = index % 4 === 3 ? 255 : Math.random() * 256; });
		canvas.getContext('2d').putImageData(pixels, 0, 0);
		const [{ data, preview }] = await preparePhotos(await canvas.convertToBlob({ type: 'image/jpeg' }));
		const createGIF = (side) => new Blob(['GIF89a', new Uint16Array([side, side]), new Uint8Array(
			[0x80, 0, 0, 0, 0, 0, 9, 9, 9, 0x2c, 0, 0, 0, 0, 1, 0, 1, 0, 0, 2, 2, 0x44, 1, 0, 0x3b])]);
		window.decodedSides = [];
		for (const side of [1, 11000]) if ((await preparePhotos(createGIF(side))).length) decodedSides.push(side);
		return [data.size, preview.size];
	})`)
	if sizes[0] > client.TargetPhotoSize || sizes[0] < client.TargetPhotoSize/2 || sizes[1] > client.TargetPreviewSize {
		b.t.Errorf("the photo and its preview have %v bytes, expected just under %d and %d", sizes, client.TargetPhotoSize,
			client.TargetPreviewSize)
	}
	if sides := evaluateScript[[]int](b, "decodedSides"); !slices.Equal(sides, []int{1}) {
		b.t.Errorf("the page decoded GIFs with the sides %v, expected only 1", sides)
	}
}

// checkPhotoQualities starts and ends in the direct chat.
func (b *tab) checkPhotoQualities(recipient *client.Client, groupID string) {
	b.clickControls("Back")
	b.openChat("Building 4")
	source := encodeCameraPhoto(1600, 1200)
	for quality, isExpected := range map[string]func(*client.Attachment) bool{
		"detailed": func(sent *client.Attachment) bool {
			return sent.Kind == client.AttachmentPhoto && sent.Size > client.TargetPhotoSize && sent.Size <= client.DetailedPhotoSize
		},
		"original": func(sent *client.Attachment) bool {
			return sent.Kind == client.AttachmentFile && sent.Size == len(source)
		},
	} {
		b.chooseFile("image", "notice.jpg", source)
		b.selectOption("Quality", quality)
		b.waitUntil("hasText('dialog', 'sent unchanged') === %t", quality == "original")
		b.submitDialog("Send")
		waitForMessage(b.t, recipient, groupID, func(message client.Message) bool { return isExpected(message.Attachment) })
	}
	b.checkScrollingScreenshot(recipient, groupID)
	b.clickControls("Back")
	b.openContactChat(tenantName)
}

func (b *tab) checkScrollingScreenshot(recipient *client.Client, groupID string) {
	const width, height, sliceCount = 300, 5000, 3
	b.chooseFile("image", "screenshot.jpg", encodeJPEG(image.NewGray(image.Rect(0, 0, width, height))))
	b.waitUntil("hasText('dialog', 'several parts') && document.querySelectorAll('dialog img').length === %d", sliceCount)
	b.checkPhoneScreen("send-screenshot")
	b.submitDialog("Send")
	nodetest.WaitUntil(b.t, "the recipient has all rows of the screenshot, at its width", func() bool {
		rowCount := 0
		for _, message := range testutil.RequireValue(recipient.ListMessages(groupID, client.Page{Limit: sliceCount})) {
			if message.Attachment != nil && message.Attachment.Width == width {
				rowCount += message.Attachment.Height
			}
		}
		return rowCount > height
	})
}

func (b *tab) checkReceivedPhoto(expected []byte) {
	b.waitUntil("document.querySelector('.message.in .photo canvas')?.getContext('2d').getImageData(0, 0, 1, 1).data[0] > 150")
	b.waitUntil("document.querySelector('.message.in .photo img')?.naturalWidth && !document.querySelector('.transfer')")
	b.clickControls("Open the photo", "Enlarge the photo")
	b.checkPhoneScreen("photo-viewer")
	b.clickControls("Save to this device")
	if saved := testutil.RequireValue(os.ReadFile(b.waitForDownload("*.jpg"))); !bytes.Equal(saved, expected) {
		b.t.Errorf("the saved photo has %d bytes that differ from the %d sent", len(saved), len(expected))
	}
	b.submitDialog("Close")
}

// checkOtherFiles relies on the tab, which fails the test if the SVG's script writes to the console.
func (b *tab) checkOtherFiles(contact *client.Client, chatID string) {
	const transferFile = `(() => {
		const transfer = new DataTransfer();
		transfer.items.add(%s);
		return document.querySelector('#composer').dispatchEvent(%s);
	})()`
	evaluateScript[bool](b, fmt.Sprintf(transferFile, fmt.Sprintf("new File([new Uint8Array(%d)], 'lease.pdf')", client.MaxFileSize+1),
		"new ClipboardEvent('paste', { clipboardData: transfer, bubbles: true })"))
	b.waitForText("dialog", "lease.pdf")
	b.clickControls("Send")
	b.waitUntil("hasText('.chosen-files', 'over the limit of 4 MB') && hasText('.form-error', 'Nothing was sent')")
	b.submitDialog("Cancel")

	evaluateScript[bool](b, fmt.Sprintf(transferFile, fmt.Sprintf("new File([%q], 'plan.svg', { type: 'image/svg+xml' })", scriptedSVG),
		"new DragEvent('drop', { dataTransfer: transfer, bubbles: true })"))
	b.waitForText("dialog .banner", "sent unchanged")
	b.checkPhoneScreen("send-file")
	b.submitDialog("Send")
	message := waitForAttachment(b.t, contact, chatID, client.AttachmentFile)
	testutil.RequireValue(contact.WaitFile(b.t.Context(), message.ID))
	testutil.RequireValue(contact.ForwardFile(message.ID, chatID, ""))
	b.clickControls("Download 1 kB")
	b.waitForText(".message.in .attachment button", "Save")
	b.clickControls("Save")
	if saved := testutil.RequireValue(os.ReadFile(b.waitForDownload("plan.svg"))); string(saved) != scriptedSVG {
		b.t.Errorf("the saved file is %q, expected %q", saved, scriptedSVG)
	}
}

func (b *tab) checkVoiceNote(contact *client.Client, chatID string) {
	evaluateScript[chromedp.Void](b, `void (window.MediaRecorder = class extends MediaRecorder {
		start() { window.microphone = this.stream; super.start(); }
	})`)
	b.clickControls("Record a voice note")
	b.waitForText(".recording", "Recording")
	b.submitDialog("Cancel")
	b.waitUntil("!microphone.active")
	b.clickControls("Record a voice note")
	b.waitUntil("/ 0:(?!00)/.test(document.querySelector('.recording')?.textContent)")
	b.checkPhoneScreen("recording")
	b.submitDialog("Send")
	b.waitUntil("!microphone.active")
	message := waitForAttachment(b.t, contact, chatID, client.AttachmentVoice)
	testutil.RequireValue(contact.WaitFile(b.t.Context(), message.ID))
	testutil.RequireValue(contact.ForwardFile(message.ID, chatID, ""))
	b.waitUntil("document.querySelector('.message.in audio[src]')")
	evaluateScript[chromedp.Void](b, "(window.player = result).play()")
	b.waitUntil("player.currentTime > 0.2")
}

func TestNewcomerOpensAPinnedPhoto(t *testing.T) {
	_, console := startNetwork(t)
	steward, newcomer := joinMember(t, console, "Steward"), joinMember(t, console, "Newcomer")
	groupID := testutil.RequireValue(steward.CreateGroup("Building 4")).ID
	runMember(t, func() *client.Client { return steward })
	post := testutil.RequireValue(steward.SendFile(groupID, testutil.RequireValue(photo.Prepare(encodeCameraPhoto(80, 60)))[0], "The notice", ""))
	testutil.RequireValue(steward.WaitMessage(t.Context(), post.ID))
	testutil.PanicOnError(steward.PinMessage(post.ID))
	page := openMemberTab(t, t.TempDir(), newcomer)
	page.emulatePhone()
	page.fillRequest(testutil.RequireValue(steward.CreateLink(client.LinkOptions{GroupID: groupID})).Code, "")
	page.submitDialog("Send request")
	page.acceptRequest(steward)
	page.clickControls("Photo · The notice")
	page.waitUntil("hasText('dialog', 'before you joined') && document.querySelector('dialog .photo img')?.naturalWidth")
	page.checkPhoneScreen("pinned-photo")
	page.clickControls("Open the photo")
	page.waitUntil("document.querySelector('.photo-viewer img')?.naturalWidth && findControl('Save to this device')")
}
