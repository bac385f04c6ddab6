// Package filecopy finds, among the copies that a case's reporters may have uploaded, one that matches the franked digest.
//
// A sender can report their own message without limit, so any number of copies may be missing or wrong. A missing copy costs one
// address in a batched call. That address is of a random chunk, so the expected download for a wrong copy is at most its upload.
package filecopy

import (
	"context"
	"errors"

	"hushmarket.example/hush/internal/base/random"
	"hushmarket.example/hush/internal/protocol/rendition"
	"hushmarket.example/hush/onion"
)

// maxProbeCount is the number of addresses that the chunk store accepts in one call.
const maxProbeCount = 1024

// Address is the address of a chunk.
type Address = [onion.AddressSize]byte

// Search looks for one rendition.
type Search struct {
	Descriptor rendition.Descriptor
	// NextSeeds returns the seeds of up to count more copies, and none after the last.
	NextSeeds func(count int) ([]rendition.Seed, error)
	// ReadChunks returns those of the chunks that exist.
	ReadChunks func(context.Context, []Address) (map[Address][]byte, error)
}

// FindCopy returns the first complete copy that matches Descriptor, or nil. wrongCount counts the complete ones before it.
// Its batches start at one copy, so a correct first copy shows the mailbox tier no other reporter's.
func (s Search) FindCopy(ctx context.Context) (plaintext []byte, wrongCount int, err error) {
	for batchSize := 1; ; batchSize = min(2*batchSize, maxProbeCount) {
		seeds, err := s.NextSeeds(batchSize)
		if err != nil || len(seeds) == 0 {
			return nil, wrongCount, err
		}
		present, err := s.probeCopies(ctx, seeds)
		if err != nil {
			return nil, wrongCount, err
		}
		for _, assembly := range present {
			switch plaintext, err := s.readCopy(ctx, assembly); {
			case errors.Is(err, rendition.ErrDigestMismatch):
				wrongCount++
			case !errors.Is(err, rendition.ErrIncomplete):
				return plaintext, wrongCount, err
			}
		}
	}
}

// probeCopies returns an assembly for each copy of which a random chunk exists.
func (s Search) probeCopies(ctx context.Context, seeds []rendition.Seed) (present []*rendition.Assembly, err error) {
	assemblies, addresses := make([]*rendition.Assembly, len(seeds)), make([]Address, len(seeds))
	chunkCount := max((s.Descriptor.Size+onion.ChunkSize-1)/onion.ChunkSize, 1)
	for index, seed := range seeds {
		if assemblies[index], err = rendition.NewAssembly(s.Descriptor, seed.DeriveLocator(s.Descriptor.Digest)); err != nil {
			return nil, err
		}
		addresses[index] = assemblies[index].BuildRead(random.N(chunkCount) * onion.ChunkBlockCount).Address
	}
	chunks, err := s.ReadChunks(ctx, addresses)
	for index, address := range addresses {
		if chunks[address] != nil {
			present = append(present, assemblies[index])
		}
	}
	return present, err
}

// readCopy leaves assembly empty, so that a batch of wrong copies holds the memory of only one.
func (s Search) readCopy(ctx context.Context, assembly *rendition.Assembly) ([]byte, error) {
	defer func() { *assembly = rendition.Assembly{} }()
	blockIndexes := assembly.ListMissingPages(onion.ChunkBlockCount)
	addresses := make([]Address, len(blockIndexes))
	for index, blockIndex := range blockIndexes {
		addresses[index] = assembly.BuildRead(blockIndex).Address
	}
	chunks, err := s.ReadChunks(ctx, addresses)
	if err != nil {
		return nil, err
	}
	for index, blockIndex := range blockIndexes {
		if assembly.AddPage(rendition.Page{BlockIndex: blockIndex, Data: chunks[addresses[index]]}) != nil {
			return nil, rendition.ErrIncomplete
		}
	}
	return assembly.OpenRendition()
}
