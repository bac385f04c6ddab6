package session

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func encodeRoundFrame() []byte {
	newDocument := func(name string) *hushpb.Signed {
		return &hushpb.Signed{Payload: []byte(name), Signature: []byte("signature of " + name)}
	}
	return hushpb.Marshal(&hushpb.ServerFrame{
		Receipt:         &hushpb.Receipt{Round: 301, Root: newDocument("root"), LeafIndex: 200, Path: []byte("path")},
		Decisions:       []*hushpb.Signed{newDocument("decision")},
		Indexes:         []*hushpb.Signed{newDocument("bucket"), newDocument("broadcast")},
		Replies:         &hushpb.Replies{Round: 300, Data: []byte("replies")},
		SlotAllowance:   1024,
		SubmissionAgeMs: 9,
	})
}

func FuzzDecodeFrame(f *testing.F) {
	roundFrame := encodeRoundFrame()
	f.Add(roundFrame)
	f.Add(roundFrame[:len(roundFrame)/2])
	f.Add(slices.Concat(roundFrame, hushpb.Marshal(&hushpb.ServerFrame{Receipt: &hushpb.Receipt{Round: 1}})))
	f.Add(bytes.Repeat(hushpb.Marshal(&hushpb.ServerFrame{Indexes: []*hushpb.Signed{{Payload: []byte("index")}}}), 20))
	f.Add(hushpb.Marshal(&hushpb.ServerFrame{Pong: &hushpb.Pong{UnixNs: 1}}))
	f.Add(hushpb.Marshal(&hushpb.ServerFrame{Receipt: new(hushpb.Receipt), Replies: new(hushpb.Replies), Indexes: []*hushpb.Signed{{}}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		var decoder frameDecoder
		testutil.RequireValue(decoder.decodeFrame(roundFrame)) // No field of this frame may remain.
		actual, err := decoder.decodeFrame(body)
		expected, expectedErr := hushpb.Unmarshal[hushpb.ServerFrame](body)
		if (err == nil) != (expectedErr == nil) || err == nil && !proto.Equal(actual, expected) {
			t.Errorf("decoded %v with error %v, expected %v with error %v", actual, err, expected, expectedErr)
		}
	})
}

func TestDecodingARoundFrameDoesNotAllocate(t *testing.T) {
	decoder, body := new(frameDecoder), encodeRoundFrame()
	if count := testing.AllocsPerRun(1000, func() { testutil.RequireValue(decoder.decodeFrame(body)) }); count != 0 {
		t.Errorf("decodeFrame allocated %v times, expected 0", count)
	}
}
