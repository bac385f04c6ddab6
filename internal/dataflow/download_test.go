package dataflow

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func TestInterleavedAttemptsDeliverEachChunkOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var collected collector
		target := &download{sink: &collected, maxElementCount: math.MaxUint32, reportSize: func(uint32) {}}
		const chunkCount = 20
		if err := target.acceptManifest(&hushpb.Manifest{ElementCount: chunkCount * ChunkSize}); err != nil {
			t.Fatal(err)
		}
		expected := make([][]byte, chunkCount*ChunkSize)
		for arrival, index := range rapid.SliceOfN(rapid.IntRange(0, chunkCount-1), 0, 200).Draw(t, "schedule") {
			elements := slices.Repeat([][]byte{{byte(arrival)}}, ChunkSize)
			if err := target.acceptChunk(index, &chunk{elements: elements}); err != nil {
				t.Fatal(err)
			}
			if expected[index*ChunkSize] == nil {
				copy(expected[index*ChunkSize:], elements)
			}
		}
		if !slices.EqualFunc(collected.Elements, expected, bytes.Equal) {
			t.Fatal("the part does not consist of the first arrival of each chunk")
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

func encodeChunk(c *chunk) []byte { return append(c.encodeHeader(), slices.Concat(c.elements...)...) }

func FuzzChunk(f *testing.F) {
	f.Add(encodeChunk(&chunk{manifest: &hushpb.Manifest{ElementCount: 3}, elements: [][]byte{{1}, {}, {2, 3}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		parsed, err := parseChunk(encoded)
		if err != nil {
			return
		}
		if !bytes.Equal(parsed.flat, slices.Concat(parsed.elements...)) {
			t.Error("flat is not the concatenation of elements")
		}
		if reparsed, err := parseChunk(encodeChunk(parsed)); err != nil || !slices.EqualFunc(parsed.elements, reparsed.elements, bytes.Equal) {
			t.Errorf("the chunk did not survive a round trip: %v", err)
		}
	})
}
