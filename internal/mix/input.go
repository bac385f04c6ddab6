package mix

import (
	"context"
	"crypto/sha256"
	"encoding/binary"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/sha256batch"
)

// chunkProcessor does a stage's work on the input that another operator sends.
type chunkProcessor interface {
	// getElementSize returns the size that every input element must have.
	getElementSize() int
	// allocate is called once, before any chunk.
	allocate(partSizes []int, elementCount, chunkCount int)
	// processChunk is as dataflow.Consumer.ConsumeChunk.
	processChunk(chunk dataflow.InputChunk) error
}

// boundInput is a dataflow.Consumer that hashes and processes chunks in parallel, as they arrive.
type boundInput struct {
	processor chunkProcessor
	manifests []*hushpb.Manifest
	// summary is the digest of each chunk, and then the size of each part.
	summary []byte
}

// processInput streams a task's input through processor, and returns its manifests once that input is bound.
func (w *Worker) processInput(ctx context.Context, plan *hushpb.RoundPlan, stage hushpb.Stage, partition uint32, processor chunkProcessor) ([]*hushpb.Manifest, error) {
	input := &boundInput{processor: processor}
	if err := w.env.Dataflow.StreamInput(ctx, plan, stage, partition, input); err != nil {
		return nil, err
	}
	return input.manifests, w.bindInput(ctx, plan, stage == dataflow.Unshuffle, partition, sha256.Sum256(input.summary))
}

func (b *boundInput) ConsumeManifests(manifests []*hushpb.Manifest) {
	partSizes, elementCount, chunkCount := make([]int, len(manifests)), 0, 0
	for index, manifest := range manifests {
		partSizes[index] = int(manifest.ElementCount)
		elementCount += partSizes[index]
		chunkCount += dataflow.CountChunks(partSizes[index])
	}
	b.manifests, b.summary = manifests, make([]byte, chunkCount*sha256.Size)
	for _, manifest := range manifests {
		b.summary = binary.BigEndian.AppendUint32(b.summary, manifest.ElementCount)
	}
	b.processor.allocate(partSizes, elementCount, chunkCount)
}

func (b *boundInput) ConsumeChunk(chunk dataflow.InputChunk) error {
	elementSize := b.processor.getElementSize()
	for _, element := range chunk.Elements {
		if len(element) != elementSize {
			return status.Errorf(codes.InvalidArgument, "input element has %d bytes, expected %d", len(element), elementSize)
		}
	}
	*(*[sha256.Size]byte)(b.summary[chunk.Index*sha256.Size:]) = hashElements(chunk.Elements)
	return b.processor.processChunk(chunk)
}

// hashElements returns the digest of a chunk. It hashes each element separately, which vectorizes.
func hashElements(elements [][]byte) (digest [sha256.Size]byte) {
	var elementDigests [dataflow.ChunkSize][sha256.Size]byte
	sha256batch.HashMessages(elementDigests[:len(elements)], func(batch *sha256batch.Batch, index int) {
		batch.AddMessage(elements[index])
	})
	hash := sha256.New()
	for index := range elements {
		hash.Write(elementDigests[index][:])
	}
	hash.Sum(digest[:0])
	return digest
}
