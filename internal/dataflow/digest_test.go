package dataflow

import (
	"bytes"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestAnnouncedPartIsGeneratedOnce(t *testing.T) {
	const elementCount = 2*ChunkSize + 3
	generatedCount := 0
	part := GenerateParts([]int{elementCount}, 1, func(first, end int, output []byte) error {
		generatedCount += end - first
		for index := range output {
			output[index] = byte((first + index) / 3)
		}
		return nil
	})[0]
	digest, hasher := testutil.RequireValue(part.computeDigest()), NewPartHasher(elementCount)
	for index := range CountChunks(elementCount) {
		next := testutil.RequireValue(part.getChunk(index, acquireFrame))
		hasher.AddChunk(index, next.elements)
		releaseFrame(next.frame)
	}
	if generatedCount != elementCount || !bytes.Equal(digest, hasher.ComputeDigest()) {
		t.Errorf("generatedCount is %d and the chunks' digest %x, expected %d and %x", generatedCount, hasher.ComputeDigest(), elementCount, digest)
	}
}
