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
	{Kind: franking.KindEdit, Text: "at 7, not at 6"},
	{Kind: franking.KindReaction, Text: "👩🏽‍❤️‍💋‍👨🏿"},
	{Kind: franking.KindPoll, Text: "Strike?\nYes\nNo"},
	{Kind: franking.KindGroupDescription},
	{Kind: franking.KindPinnedText, Text: "Meeting at 7"},
	{Kind: franking.KindGroupDescription, Text: strings.Repeat("d", franking.MaxDescriptionSize)},
}

func TestEncodeRejectsInvalidContent(t *testing.T) {
	for name, content := range map[string]franking.Content{
		"zero kind":         {},
		"unknown kind":      {Kind: 200},
		"oversized text":    {Kind: franking.KindText, Text: strings.Repeat("t", franking.MaxTextSize+1)},
		"oversized name":    {Kind: franking.KindContactRequest, Name: strings.Repeat("n", franking.MaxNameSize+1)},
		"text with name":    {Kind: franking.KindText, Name: "n"},
		"control with text": {Kind: franking.KindControl, Text: "key"},
		"vote with text":    {Kind: franking.KindVote, Text: "1"},
		"edit with name":    {Kind: franking.KindEdit, Name: "target", Text: "t"},
		"long reaction":     {Kind: franking.KindReaction, Text: strings.Repeat("r", franking.MaxReactionSize+1)},
		"long description":  {Kind: franking.KindGroupDescription, Text: strings.Repeat("d", franking.MaxDescriptionSize+1)},
		"one option":        {Kind: franking.KindPoll, Text: "Strike?\nYes"},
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
