package dataflow

import (
	"crypto/sha256"

	"hushmarket.example/hush/internal/crypto/sha256batch"
)

// maxAnnouncedCount is the most elements of a slice whose manifest announces its digest. That lets the
// consumer bind the slice during its transfer, but costs the source an extra pass before the first byte.
const maxAnnouncedCount = 8 * ChunkSize

// PartHasher computes a part's digest: the SHA-256 of its chunks' digests.
type PartHasher []byte

// NewPartHasher returns a hasher for a part of elementCount elements.
func NewPartHasher(elementCount int) PartHasher {
	return make(PartHasher, CountChunks(elementCount)*sha256.Size)
}

// AddChunk may be called concurrently. It hashes each element separately, which vectorizes, so
// the elements must have equal lengths.
func (h PartHasher) AddChunk(index int, elements [][]byte) {
	var elementDigests [ChunkSize][sha256.Size]byte
	sha256batch.HashMessages(elementDigests[:len(elements)], func(batch *sha256batch.Batch, index int) {
		batch.AddMessage(elements[index])
	})
	hash := sha256.New()
	for index := range elements {
		hash.Write(elementDigests[index][:])
	}
	hash.Sum(h[:index*sha256.Size])
}

// ComputeDigest follows AddChunk of every chunk.
func (h PartHasher) ComputeDigest() []byte {
	digest := sha256.Sum256(h)
	return digest[:]
}

// computeDigest keeps the chunks that it generates for the fetch to which p belongs.
func (p *Part) computeDigest() ([]byte, error) {
	hasher := NewPartHasher(p.countElements())
	for index := range CountChunks(p.countElements()) {
		next, err := p.getChunk(index, acquireFrame)
		if err != nil {
			return nil, err
		}
		hasher.AddChunk(index, next.elements)
		p.hashedChunks = append(p.hashedChunks, next)
	}
	return hasher.ComputeDigest(), nil
}
