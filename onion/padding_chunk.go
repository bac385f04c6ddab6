package onion

var paddingChunkBody [ChunkSize]byte

// GetPaddingChunk returns the operation by which the exit replaces a no-op of the upload class. The chunk store commits it as any
// other chunk, and then discards it, so that the duration and the outcome of a round do not show which of its slots are cover.
// A guard resolves to a hash, and so never to its address. The caller must not change its Body.
func GetPaddingChunk() Operation {
	return Operation{Kind: OperationStoreChunk, Address: [AddressSize]byte{0xff}, Body: paddingChunkBody[:]}
}
