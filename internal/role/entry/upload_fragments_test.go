package entry

import (
	"bytes"
	"testing"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
)

// Each pair of bytes of steps describes a frame: its kind and offset, and its size.
func FuzzJoinFragments(f *testing.F) {
	f.Add([]byte{2, 1, 2, 1, 3, 1})
	f.Add([]byte{2, 1, 0, 9, 1, 1, 6, 0})
	f.Add([]byte{2, 255, 2, 255, 3, 255})
	f.Fuzz(func(t *testing.T, steps []byte) {
		var fragments, expected []byte
		for ; len(steps) >= 2; steps = steps[2:] {
			isLast, isContinued, hasWrongOffset := steps[0]&1 != 0, steps[0]&2 != 0, steps[0]&4 != 0
			if !isContinued {
				expected = nil
			}
			data, frame := bytes.Repeat(steps[:1], int(steps[1])<<8), &hushpb.ClientFrame{ChunkOffset: uint32(len(expected))}
			if frame.ChunkFragment = data; isLast {
				frame.ChunkFragment, frame.Chunks = nil, &hushpb.LaneSubmission{Onions: data}
			}
			if hasWrongOffset {
				frame.ChunkOffset++
			}
			expected = append(expected, data...)
			chunks, err := joinFragments(&fragments, frame)
			if isInvalid := hasWrongOffset || len(expected) > memberlink.MaxClientFrameSize; isInvalid != (err != nil) {
				t.Fatalf("the error is %v, expected one: %t", err, isInvalid)
			} else if isInvalid {
				return
			}
			if isLast != (chunks != nil) || !bytes.Equal(append(fragments, chunks.GetOnions()...), expected) {
				t.Fatalf("%d bytes are buffered and %d submitted, expected %d", len(fragments), len(chunks.GetOnions()), len(expected))
			}
			if isLast {
				expected = nil
			}
		}
	})
}
