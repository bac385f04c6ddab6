package mix

import (
	"context"
	"crypto/sha256"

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
	allocate(elementCount int)
	// processChunk is called concurrently. input is the concatenation of the elements from index first, and must not be retained.
	processChunk(first int, input []byte) error
}

// boundInput is a dataflow.Consumer that hashes and processes chunks in parallel, as they arrive.
type boundInput struct {
	processor    chunkProcessor
	manifest     *hushpb.Manifest
	chunkDigests []byte
}

// processInput streams source through processor, and returns once that input is bound.
func (w *Worker) processInput(ctx context.Context, plan *hushpb.RoundPlan, source dataflow.Task, processor chunkProcessor) (*hushpb.Manifest, error) {
	input := &boundInput{processor: processor}
	if err := w.env.Dataflow.Stream(ctx, plan, source, input); err != nil {
		return nil, err
	}
	digest := sha256.Sum256(input.chunkDigests)
	return input.manifest, w.bindInput(ctx, plan, source.Stage == dataflow.Wrap, source.Partition, digest)
}

func (b *boundInput) ConsumeManifest(manifest *hushpb.Manifest) {
	b.manifest = manifest
	b.chunkDigests = make([]byte, dataflow.CountChunks(int(manifest.ElementCount))*sha256.Size)
	b.processor.allocate(int(manifest.ElementCount))
}

func (b *boundInput) ConsumeChunk(index int, elements [][]byte, flat []byte) error {
	elementSize := b.processor.getElementSize()
	for _, element := range elements {
		if len(element) != elementSize {
			return status.Errorf(codes.InvalidArgument, "input element has %d bytes, expected %d", len(element), elementSize)
		}
	}
	*(*[sha256.Size]byte)(b.chunkDigests[index*sha256.Size:]) = hashElements(elements)
	return b.processor.processChunk(index*dataflow.ChunkSize, flat)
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
