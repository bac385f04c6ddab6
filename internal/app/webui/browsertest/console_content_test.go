package browsertest

import (
	"bytes"
	"context"
	"encoding/base64"
	"image"
	"image/jpeg"
	"os"
	"slices"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/modapi"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/testutil"
)

// storedConsole serves fixed cases without a network. The ID of each is its text.
type storedConsole struct {
	hushrpc.ModerationConsoleV2Client
	cases []*hushpb.Case
	// files maps a case's ID to its *hushpb.CaseFile.
	files sync.Map
	// context and claim are those of every case.
	context  []*hushpb.Case
	claim    *hushpb.Claim
	isSenior bool
}

const storedConsoleUnixMs = 1_800_000_000_000

func (c *storedConsole) addCase(kind franking.ContentKind, text string) *hushpb.Case {
	message := &hushpb.ReportedMessage{Sender: "sender", Kind: uint32(kind), Text: []byte(text)}
	c.cases = append(c.cases, &hushpb.Case{Id: text, State: hushpb.CaseState_CASE_STATE_OPEN, Message: message, ReportedUnixMs: 1})
	return c.cases[len(c.cases)-1]
}

func (c *storedConsole) addFileCase(text string, mediaType franking.MediaType, data []byte) *hushpb.Case {
	added := c.addCase(franking.KindText, text)
	added.Message.Attachment = &hushpb.ReportedAttachment{File: &hushpb.ReportedRendition{Type: uint32(mediaType), Size: uint32(len(data))}}
	c.files.Store(text, &hushpb.CaseFile{Type: uint32(mediaType), Data: data})
	return added
}

func (c *storedConsole) GetSummary(context.Context, *emptypb.Empty, ...grpc.CallOption) (*hushpb.ConsoleSummary, error) {
	return &hushpb.ConsoleSummary{Moderator: &hushpb.Moderator{Name: "reviewer", Senior: c.isSenior}, NowUnixMs: storedConsoleUnixMs}, nil
}

func (c *storedConsole) ListQueue(context.Context, *hushpb.ListQueueRequest, ...grpc.CallOption) (*hushpb.ListQueueResponse, error) {
	return new(hushpb.ListQueueResponse), nil
}

func (c *storedConsole) ListCases(context.Context, *hushpb.ListCasesRequest, ...grpc.CallOption) (*hushpb.ListCasesResponse, error) {
	return &hushpb.ListCasesResponse{Cases: c.cases}, nil
}

func (c *storedConsole) GetCase(_ context.Context, request *hushpb.GetCaseRequest, _ ...grpc.CallOption) (*hushpb.CaseDetail, error) {
	index := slices.IndexFunc(c.cases, func(c *hushpb.Case) bool { return c.Id == request.Id })
	return &hushpb.CaseDetail{Case: c.cases[index], Context: c.context, Claim: c.claim}, nil
}

func (c *storedConsole) GetCaseFile(_ context.Context, request *hushpb.GetCaseFileRequest, _ ...grpc.CallOption) (*hushpb.CaseFile, error) {
	file, _ := c.files.Load(request.Id)
	return file.(*hushpb.CaseFile), nil
}

// recordTone evaluates to a short WebM recording, in base64.
const recordTone = `new Promise((resolve) => {
	const context = new AudioContext(), tone = new OscillatorNode(context), output = new MediaStreamAudioDestinationNode(context);
	const recorder = new MediaRecorder(tone.connect(output).stream, {mimeType: 'audio/webm'});
	recorder.ondataavailable = async ({data}) => resolve(btoa(String.fromCharCode(...new Uint8Array(await data.arrayBuffer()))));
	tone.onended = () => recorder.stop();
	recorder.onstart = () => tone.stop(context.currentTime + 0.5);
	tone.start();
	recorder.start();
})`

func TestConsoleShowsEachKindOfContent(t *testing.T) {
	const markup = `<svg xmlns="http://www.w3.org/2000/svg" onload="alert(1)"/>`
	findBrowser(t)
	t.Parallel()
	var photo bytes.Buffer
	testutil.PanicOnError(jpeg.Encode(&photo, image.NewGray(image.Rect(0, 0, 640, 480)), nil))
	console := new(storedConsole)
	attachment := console.addFileCase("The door", franking.MediaJPEG, photo.Bytes()).Message.Attachment
	attachment.Preview, attachment.Placeholder = attachment.File, bytes.Repeat([]byte{200, 90, 40}, franking.PlaceholderSize/3)
	console.addFileCase("Listen", franking.MediaWebMAudio, nil)
	console.addFileCase("Disguised", franking.MediaJPEG, []byte(markup)).Message.Name = []byte("../photo.html")
	console.addFileCase("Recent", franking.MediaJPEG, nil).ReportedUnixMs = storedConsoleUnixMs
	console.addCase(franking.KindPoll, "Who leaves?\nUnit 4\nUnit 5")
	console.addCase(franking.KindEdit, "Corrected")
	console.addCase(franking.KindReaction, "🔪")
	console.addCase(franking.KindGroupDescription, "Rules")
	page := openTab(t, webui.ModeratorPage, modapi.New(console))
	selectCase := func(text, heading string) {
		t.Helper()
		page.waitUntil("([...document.querySelectorAll('.case-row')].find((row) => row.textContent.includes(%q))?.click(), true)", text)
		page.waitUntil("hasText('.case h2', %q) && hasText('.case > .evidence', %q)", heading, text)
	}
	const listFilters = "[...document.querySelectorAll('.case img')]" +
		".map((img) => img.naturalWidth + getComputedStyle(img).filter.slice(0, 4)).join()"

	page.clickControls("Cases")
	page.waitUntil(listFilters + " === '640blur,640blur'")
	page.checkScreen("console-photo")
	page.clickControls("Show photo")
	page.waitUntil(listFilters + " === '640none,640blur'")

	page.pressKeys("a") // Audio needs a user gesture.
	recording := testutil.RequireValue(base64.StdEncoding.DecodeString(evaluateScript[string](page, recordTone)))
	console.files.Store("Listen", &hushpb.CaseFile{Type: uint32(franking.MediaWebMAudio), Data: recording})
	selectCase("Listen", "Reported voice note")
	page.waitUntil("((audio) => audio && !document.querySelector('.case img') && (audio.currentTime > 0 || (audio.play(), false)))" +
		"(document.querySelector('.case audio[controls]'))")

	selectCase("Disguised", "Reported photo")
	page.waitUntil("hasText('.case figure', 'cannot be shown here') && !document.querySelector('.case img, [onload]')")
	page.clickControls("Save")
	if saved := testutil.RequireValue(os.ReadFile(page.waitForDownload("Disguised-photo.bin"))); string(saved) != markup {
		t.Errorf("the saved file is %q, expected %q", saved, markup)
	}

	selectCase("Recent", "Reported photo")
	page.clickControls("Load the reporter’s copy")
	page.waitForText(".case .banner", "no reporter’s copy is stored")
	console.files.Store("Recent", &hushpb.CaseFile{Type: uint32(franking.MediaJPEG), Data: photo.Bytes()})
	page.clickControls("Check again")
	page.waitUntil(listFilters + " === '640blur'")

	selectCase("The door", "Reported photo")
	page.waitUntil(listFilters + " === '640blur,640blur'")
	selectCase("Who leaves?", "Reported poll")
	page.waitForText(".case > .evidence", "Option 2Unit 5")
	selectCase("Corrected", "Reported edited message")
	selectCase("🔪", "Reported reaction")
	selectCase("Rules", "Reported group description")
}
