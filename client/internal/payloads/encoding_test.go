package payloads

import (
	"bytes"
	"compress/flate"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func deflateContent(content []byte) []byte {
	var deflated bytes.Buffer
	writer := testutil.RequireValue(flate.NewWriter(&deflated, flate.DefaultCompression))
	testutil.RequireValue(writer.Write(content))
	testutil.PanicOnError(writer.Close())
	return deflated.Bytes()
}

func TestEncodingKeepsEveryTextAndNeverGrows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		words := rapid.SliceOfN(rapid.StringN(1, 8, 8), 1, 200).Draw(t, "words")
		text := strings.Join(rapid.SliceOfN(rapid.SampledFrom(words), rapid.IntRange(1, 900).Draw(t, "wordCount"), 900).Draw(t, "text"), " ")
		payload := NewContentPayload(franking.Content{Kind: franking.KindText, Text: text})
		encoded := EncodePayload(payload)
		if parsed, err := ParsePayload(encoded); err != nil || !proto.Equal(parsed, payload) || len(encoded) > proto.Size(payload) {
			t.Fatalf("a payload of %d bytes has an encoding of %d, which parses as %v with the error %v",
				proto.Size(payload), len(encoded), parsed, err)
		}
	})
}

func TestParsePayloadRefusesInvalidCompression(t *testing.T) {
	valid := deflateContent([]byte("a short text"))
	for name, payload := range map[string]*hushpb.Payload{
		"both fields": {Content: []byte("another text"), DeflatedContent: valid},
		"truncated":   {DeflatedContent: valid[:len(valid)/2]},
		"high ratio":  {DeflatedContent: deflateContent(make([]byte, 1000))},
		"too long":    {DeflatedContent: append(deflateContent(make([]byte, franking.MaxContentSize+1)), make([]byte, 8000)...)},
	} {
		if _, err := ParsePayload(hushpb.Marshal(payload)); err == nil {
			t.Errorf("%s: ParsePayload returned no error", name)
		}
	}
}

func FuzzParsePayload(f *testing.F) {
	f.Add(hushpb.Marshal(&hushpb.Payload{DeflatedContent: deflateContent([]byte("a short text")), Sequence: 1}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if payload, err := ParsePayload(encoded); err == nil &&
			(len(payload.DeflatedContent) > 0 || len(payload.Content) > maxInflationRatio*len(encoded)) {
			t.Fatalf("%d bytes gave %d of content and %d of deflated_content", len(encoded), len(payload.Content), len(payload.DeflatedContent))
		}
	})
}
