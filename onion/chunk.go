package onion

// A file is stored as chunks, each at its own guarded address. ClassUpload stores a chunk, and ClassRead returns it in pages.

// Sizes fixed by the protocol.
const (
	// ChunkBlockSize is the unit in which a read addresses a chunk.
	ChunkBlockSize = 256
	// ChunkBlockCount makes a chunk five pages of the default read class.
	ChunkBlockCount = 60
	// ChunkSize is the size of every stored chunk.
	ChunkSize = ChunkBlockCount * ChunkBlockSize
)

// CountPageBlocks returns the most blocks of a chunk that one reply holds. Only ClassRead has any.
func (l Layout) CountPageBlocks() int {
	if l.Class != ClassRead {
		return 0
	}
	return min((l.MaxResultSize()-resultHeaderSize)/ChunkBlockSize, ChunkBlockCount)
}

// SliceChunkPage returns the Result.Data that answers a read of chunk from block startIndex, which must be below ChunkBlockCount.
func (l Layout) SliceChunkPage(chunk []byte, startIndex uint64) []byte {
	rest := chunk[startIndex*ChunkBlockSize:]
	return rest[:min(len(rest), l.CountPageBlocks()*ChunkBlockSize)]
}
