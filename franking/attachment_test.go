package franking_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"strings"
	"testing"

	"hushmarket.example/hush/franking"
)

func listAttachmentContents() map[string]franking.Content {
	photo := franking.Attachment{
		Name: strings.Repeat("n", franking.MaxNameSize), Width: 1200, Height: 1600, Placeholder: [franking.PlaceholderSize]byte{1, 47: 2},
		File:    franking.DescribeRendition(franking.MediaJPEG, []byte("photo")),
		Preview: franking.DescribeRendition(franking.MediaJPEG, []byte("preview")),
	}
	contents := map[string]franking.Content{
		"photo": {Kind: franking.KindText, Text: strings.Repeat("c", franking.MaxCaptionSize), Attachment: photo},
	}
	for name, attachment := range map[string]franking.Attachment{
		"voice note":   {File: franking.DescribeRendition(franking.MediaOggAudio, []byte("audio")), DurationMs: 1500},
		"document":     {Name: "../a", File: franking.DescribeRendition(franking.MediaOther, []byte("abc"))},
		"unknown type": {File: franking.DescribeRendition(200, []byte("video"))},
	} {
		contents[name] = franking.Content{Kind: franking.KindText, Attachment: attachment}
	}
	return contents
}

func TestAttachmentRoundTripsAndFitsAReport(t *testing.T) {
	for name, content := range listAttachmentContents() {
		encoded := encodeContent(t, content)
		if parsed, err := franking.ParseContent(encoded); err != nil || parsed != content {
			t.Errorf("%s: parsed %+v, %v, expected %+v", name, parsed, err, content)
		}
		if len(encoded)+franking.PairOpeningSize > franking.MaxContentSize {
			t.Errorf("%s: %d bytes do not fit a paired report", name, len(encoded))
		}
		for size := range len(encoded) - len(content.Text) {
			if _, err := franking.ParseContent(encoded[:size]); !errors.Is(err, franking.ErrInvalidContent) {
				t.Errorf("%s: error for the first %d bytes = %v, expected ErrInvalidContent", name, size, err)
			}
		}
	}
	const expected = "010604" + "2e2e2f61" + "00" + "00000003" + "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"
	if actual := hex.EncodeToString(encodeContent(t, listAttachmentContents()["document"])); actual != expected {
		t.Errorf("encoding = %s, expected %s", actual, expected)
	}
}

func TestEncodeRejectsInvalidAttachment(t *testing.T) {
	for name, change := range map[string]func(*franking.Content){
		"other kind":            func(c *franking.Content) { c.Kind = franking.KindDisplayName },
		"sender name":           func(c *franking.Content) { c.Name = "n" },
		"oversized caption":     func(c *franking.Content) { c.Text += "c" },
		"oversized name":        func(c *franking.Content) { c.Attachment.Name += "n" },
		"empty file":            func(c *franking.Content) { c.Attachment.File.Size = 0 },
		"oversized file":        func(c *franking.Content) { c.Attachment.File.Size = franking.MaxFileSize + 1 },
		"oversized preview":     func(c *franking.Content) { c.Attachment.Preview.Size = franking.MaxPreviewSize + 1 },
		"photo without preview": func(c *franking.Content) { c.Attachment.Preview = franking.Rendition{} },
		"photo without width":   func(c *franking.Content) { c.Attachment.Width = 0 },
		"photo with duration":   func(c *franking.Content) { c.Attachment.DurationMs = 1 },
		"document with preview": func(c *franking.Content) { c.Attachment.File.Type = franking.MediaOther },
	} {
		content := listAttachmentContents()["photo"]
		change(&content)
		if _, err := content.Encode(); !errors.Is(err, franking.ErrInvalidContent) {
			t.Errorf("%s: error = %v, expected ErrInvalidContent", name, err)
		}
	}
}

func TestRenditionMatchesOnlyItsPlaintext(t *testing.T) {
	rendition := franking.DescribeRendition(franking.MediaOther, []byte("abc"))
	for plaintext, expected := range map[string]bool{"abc": true, "abd": false, "ab": false, "abc\x00": false, "": false} {
		if actual := rendition.Matches([]byte(plaintext)); actual != expected {
			t.Errorf("Matches(%q) = %t, expected %t", plaintext, actual, expected)
		}
	}
}

func FuzzParseAttachment(f *testing.F) {
	for _, content := range listAttachmentContents() {
		f.Add(encodeContent(f, content))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if content, err := franking.ParseContent(encoded); err == nil && !bytes.Equal(encodeContent(t, content), encoded) {
			t.Fatal("accepted a non-canonical encoding")
		}
	})
}
