package mix

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// chunkProcessor does a stage's work on the input that another operator sends.
type chunkProcessor interface {
	// getElementSize returns the size that every input element must have.
	getElementSize() int
	// allocateParts is called first, and allocatePart before a part's chunks, concurrently for different parts.
	allocateParts(partCount int)
	allocatePart(part, elementCount int)
	// processChunk is as dataflow.Consumer.ConsumeChunk.
	processChunk(chunk dataflow.InputChunk) error
}

// boundInput is a dataflow.Consumer that hashes and processes chunks in parallel, as they arrive.
type boundInput struct {
	processor  chunkProcessor
	bindDigest func([sha256.Size]byte) error

	manifests     []*hushpb.Manifest
	manifestCount atomic.Int32
	hashers       []dataflow.PartHasher
	// If every manifest announces its part's digest, earlyBinding binds those while the parts arrive.
	isAnnounced  bool
	earlyBinding errgroup.Group
}

// processInput streams a task's input through processor, and returns its manifests once that input is bound.
func (p *pipeline) processInput(ctx context.Context, plan *hushpb.RoundPlan, stage hushpb.Stage, partition uint32, processor chunkProcessor) ([]*hushpb.Manifest, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	input := &boundInput{processor: processor, bindDigest: func(digest [sha256.Size]byte) error {
		return p.bindInput(ctx, plan, stage == dataflow.Unshuffle, partition, digest[:])
	}}
	if stage == dataflow.Peel && p.env.Operator == directory.Entry {
		// In the write class the seal is this binding: the shard has committed the lane and its plan, and seals a round only once.
		// In the others, the digest travels to bindLanes in the manifest.
		input.bindDigest = func(digest [sha256.Size]byte) error {
			count := input.manifests[0].ElementCount
			input.manifests[0] = &hushpb.Manifest{InputCount: count, OutputCount: count, Digest: digest[:]}
			return nil
		}
	}
	if err := p.engine.StreamInput(ctx, plan, stage, partition, input); err != nil {
		return nil, err
	}
	return input.manifests, input.finishBinding()
}

func (b *boundInput) ConsumePartCount(partCount int) {
	b.manifests, b.hashers = make([]*hushpb.Manifest, partCount), make([]dataflow.PartHasher, partCount)
	b.processor.allocateParts(partCount)
}

func (b *boundInput) ConsumeManifest(part int, manifest *hushpb.Manifest) {
	b.manifests[part], b.hashers[part] = manifest, dataflow.NewPartHasher(int(manifest.ElementCount))
	b.processor.allocatePart(part, int(manifest.ElementCount))
	if int(b.manifestCount.Add(1)) < len(b.manifests) {
		return
	}
	if b.isAnnounced = !slices.ContainsFunc(b.manifests, func(manifest *hushpb.Manifest) bool { return len(manifest.Digest) != sha256.Size }); b.isAnnounced {
		b.earlyBinding.Go(func() error { return b.bindDigest(b.hashAnnouncedInput()) })
	}
}

func (b *boundInput) ConsumeChunk(chunk dataflow.InputChunk) error {
	elementSize := b.processor.getElementSize()
	for _, element := range chunk.Elements {
		if len(element) != elementSize {
			return status.Errorf(codes.InvalidArgument, "input element has %d bytes, expected %d", len(element), elementSize)
		}
	}
	b.hashers[chunk.Part].AddChunk(chunk.Index, chunk.Elements)
	return b.processor.processChunk(chunk)
}

// finishBinding returns nil only once the digest of the bytes that arrived is bound (invariant I4).
func (b *boundInput) finishBinding() error {
	digest := b.hashInput(func(part int) []byte { return b.hashers[part].ComputeDigest() })
	switch {
	case !b.isAnnounced:
		return b.bindDigest(digest)
	case digest != b.hashAnnouncedInput():
		return status.Error(codes.InvalidArgument, "the input differs from the digests in its manifests")
	default:
		return b.earlyBinding.Wait()
	}
}

func (b *boundInput) hashAnnouncedInput() [sha256.Size]byte {
	return b.hashInput(func(part int) []byte { return b.manifests[part].Digest })
}

func (b *boundInput) hashInput(getPartDigest func(part int) []byte) [sha256.Size]byte {
	var partDigests []byte
	for part := range b.manifests {
		partDigests = append(partDigests, getPartDigest(part)...)
	}
	return sha256.Sum256(partDigests)
}
