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

func FuzzChunk(f *testing.F) {
	f.Add((&chunk{manifest: &hushpb.Manifest{ElementCount: 3}, elements: [][]byte{{1}, {}, {2, 3}}}).MarshalBuffers().Materialize())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var parsed, reparsed chunk
		if parsed.UnmarshalOwned(encoded) != nil {
			return
		}
		if err := reparsed.UnmarshalOwned(parsed.MarshalBuffers().Materialize()); err != nil || !slices.EqualFunc(parsed.elements, reparsed.elements, bytes.Equal) {
			t.Errorf("the chunk did not survive a round trip: %v", err)
		}
	})
}
