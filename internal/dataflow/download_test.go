package dataflow

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/hushpb"
)

func TestInterleavedAttemptsDeliverEachChunkOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var collected collector
		target := &download{consumer: &collected}
		var progress [3]int
		for _, attempt := range rapid.SliceOfN(rapid.IntRange(0, 2), 0, 200).Draw(t, "schedule") {
			if err := target.acceptChunk(progress[attempt], [][]byte{{byte(progress[attempt])}}); err != nil {
				t.Fatal(err)
			}
			progress[attempt]++
		}
		var expected []byte
		for index := range slices.Max(progress[:]) {
			expected = append(expected, byte(index))
		}
		if actual := slices.Concat(collected.Elements...); !bytes.Equal(actual, expected) {
			t.Fatalf("delivered %v, expected %v", actual, expected)
		}
	})
}

func TestManifestsExposeALostOnion(t *testing.T) {
	buildParts := func(receivedCount, outputCount uint32) []Part {
		upstream := &hushpb.Manifest{InputCount: 10, OutputCount: 9, DroppedCount: 1}
		return []Part{{Manifest: &hushpb.Manifest{InputCount: receivedCount, OutputCount: outputCount, Upstream: upstream}}}
	}
	if err := VerifyManifests(buildParts(9, 9)); err != nil {
		t.Error(err)
	}
	if VerifyManifests(buildParts(8, 8)) == nil || VerifyManifests(buildParts(9, 8)) == nil {
		t.Error("accepted manifests that lose an onion")
	}
}

func FuzzSplitChunk(f *testing.F) {
	f.Add([]byte("abc"), uint32(1), uint32(2))
	f.Fuzz(func(t *testing.T, data []byte, firstLength, secondLength uint32) {
		elements, err := splitChunk(&hushpb.FetchResponse{Data: data, Lengths: []uint32{firstLength, secondLength}}, 2)
		if err == nil && (len(elements[0]) != int(firstLength) || !bytes.HasPrefix(data, slices.Concat(elements...))) {
			t.Error("the elements do not match the chunk")
		}
	})
}
