package client

import (
	"bytes"
	"testing"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/media"
	"hushmarket.example/hush/internal/testutil"
)

func TestForwardedPhotoDependsOnlyOnItsPixels(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	var forwarded []franking.Attachment
	for _, seed := range []byte{2, 3} {
		photo := generatePhoto(seed)
		photo.Data, photo.Name = generatePhoto(1).Data, "a threat.jpg"
		sent := alice.sendFile(id, photo, "")
		s.expectFile(bob, sent, photo)
		message := testutil.RequireValue(bob.ForwardFile(sent.ID, id, ""))
		photo.Preview = testutil.RequireValue(bob.ReadPreview(message.ID))
		s.expectFile(alice, message, photo)
		report := testutil.RequireValue(franking.ParseReport(testutil.RequireValue(alice.ExportReport(message.ID))))
		forwarded = append(forwarded, s.chain.NewVerifier().VerifyReport(report, s.chain.EnvelopeKey).Content.Attachment)
	}
	expectEqual(t, "the second reported attachment", forwarded[1], forwarded[0])
	expectEqual(t, "the reported name", forwarded[0].Name, "")
	expectEqual(t, "the match of the reported digest", forwarded[0].File.Matches(generatePhoto(1).Data), true)
}

func TestForwardedVoiceNoteHasNoName(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	voice := PreparedFile{Name: "a threat.ogg", Data: []byte("OggS\x00samples"), Duration: time.Second}
	sent := alice.sendFile(id, voice, "")
	s.expectFile(bob, sent, voice)
	forwarded := testutil.RequireValue(bob.ForwardFile(sent.ID, id, ""))
	s.expectFile(alice, forwarded, voice)
	expectEqual(t, "the reported name", testutil.RequireValue(alice.PreviewReport(forwarded.ID)).FileName, "")
	expectEqual(t, "the duration", alice.getAttachmentView(forwarded).DurationMs, 1000)
}

func TestUndecodablePhotoIsNotForwarded(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	photo := generatePhoto(1)
	scanIndex := bytes.Index(photo.Data, []byte{0xff, 0xda})
	photo.Data = append(photo.Data[:scanIndex+20], 0xff, 0xd9)
	testutil.PanicOnError(media.CheckRendition(franking.MediaJPEG, photo.Data))
	sent := alice.sendFile(id, photo, "")
	s.expectFile(bob, sent, photo)
	expectError(t, getError(bob.ForwardFile(sent.ID, id, "")), ErrInvalidFile)
}
