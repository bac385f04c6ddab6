package franking_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"hushmarket.example/hush/franking"
)

var reportableContents = []franking.Content{
	{Kind: franking.KindText},
	{Kind: franking.KindText, Text: " e\u0301 \r\n\x00\xff\u202e"},
	{Kind: franking.KindDisplayName, Text: "Ana"},
	{Kind: franking.KindGroupName, Text: "Ana"},
	{Kind: franking.KindContactRequest, Name: strings.Repeat("n", franking.MaxNameSize), Text: strings.Repeat("t", franking.MaxTextSize)},
}

func TestEncodeRejectsInvalidContent(t *testing.T) {
	for name, content := range map[string]franking.Content{
		"zero kind":         {},
		"unknown kind":      {Kind: 6},
		"oversized text":    {Kind: franking.KindText, Text: strings.Repeat("t", franking.MaxTextSize+1)},
		"oversized name":    {Kind: franking.KindContactRequest, Name: strings.Repeat("n", franking.MaxNameSize+1)},
		"text with name":    {Kind: franking.KindText, Name: "n"},
		"control with text": {Kind: franking.KindControl, Text: "key"},
	} {
		if _, err := content.Encode(); !errors.Is(err, franking.ErrInvalidContent) {
			t.Errorf("%s: error = %v, expected ErrInvalidContent", name, err)
		}
	}
}

func FuzzParseContent(f *testing.F) {
	for _, content := range reportableContents {
		f.Add(encodeContent(f, content))
	}
	f.Add([]byte{1, 4, 200, 'n'})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		content, err := franking.ParseContent(encoded)
		if err == nil && !bytes.Equal(encodeContent(t, content), encoded) {
			t.Fatal("accepted a non-canonical encoding")
		}
	})
}
