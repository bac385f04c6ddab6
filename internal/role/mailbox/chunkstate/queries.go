package chunkstate

import (
	"bytes"
	"slices"
	"sort"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
)

// FindChunk returns the chunk at address that is visible as of round asOf, or nil. A chunk is the final answer.
// nil is final once the head's closed round has reached asOf.
func (c Config) FindChunk(reader *kv.Reader, address []byte, asOf uint64) *Chunk {
	entry, found := loadEntry(reader, address)
	if !found || entry.visibleRound > asOf || entry.round+c.LifetimeRounds < asOf {
		return nil
	}
	return &Chunk{Address: address, Round: entry.round, Data: bytes.Clone(loadData(reader, entry, address))}
}

// FindChunks returns the results of FindChunk that are not nil, in the order of addresses.
func (c Config) FindChunks(reader *kv.Reader, addresses [][]byte, asOf uint64) []*Chunk {
	chunks := make([]*Chunk, len(addresses))
	for index, address := range addresses {
		chunks[index] = &Chunk{Address: address}
	}
	kv.RunParallel(reader, chunks, func(reader *kv.Reader, chunks []*Chunk) {
		for index, chunk := range chunks {
			chunks[index] = c.FindChunk(reader, chunk.Address, asOf)
		}
	})
	return slices.DeleteFunc(chunks, func(chunk *Chunk) bool { return chunk == nil })
}

// FindStoredRound returns the round that first stored chunk, or 0 if its address holds other data or none.
func FindStoredRound(reader *kv.Reader, chunk *Chunk) uint64 {
	if entry, found := loadEntry(reader, chunk.Address); found && bytes.Equal(loadData(reader, entry, chunk.Address), chunk.Data) {
		return entry.round
	}
	return 0
}

func loadData(reader *kv.Reader, entry indexEntry, address []byte) []byte {
	data := reader.Get(kv.BuildKey(chunkTable, entry.round, address))
	if data == nil {
		reader.SetError(errMissingChunk)
	}
	return data
}

// ListChunks returns up to maxCount chunks that follow after, by round and then by address. after may be nil.
func ListChunks(reader *kv.Reader, after *Chunk, maxCount int) (chunks []*Chunk) {
	for key, loadValue := range reader.Scan(kv.BuildKey(chunkTable, after.GetRound(), after.GetAddress(), []byte{0}), []byte{chunkTable + 1}) {
		chunk := parseChunkKey(key)
		chunk.Data = bytes.Clone(loadValue())
		if chunks = append(chunks, chunk); len(chunks) == maxCount {
			break
		}
	}
	return chunks
}

// HasRoundsBefore reports whether an erase command for round would remove a chunk or a verdict.
func HasRoundsBefore(reader *kv.Reader, round uint64) bool {
	return hasKeys(reader, chunkTable, 0, round) || hasKeys(reader, verdictTable, 0, round)
}

func hasKeys(reader *kv.Reader, table byte, firstRound, endRound uint64) bool {
	for range reader.Scan(kv.BuildKey(table, firstRound), kv.BuildKey(table, endRound)) {
		return true
	}
	return false
}

// FindLoss compares a current state with a marker of an earlier one. It returns nil unless chunks may have been lost.
// Another incarnation may lack any of the last commands. Upload rounds reach the log up to overlapRounds out of order.
func (c Config) FindLoss(reader *kv.Reader, marker *hushpb.ChunkMarker, incarnationID, overlapRounds, currentRound uint64) *Loss {
	head, loss := LoadHead(reader), &Loss{FirstRound: 1, EvidenceRound: marker.StoredRound, LastRound: max(currentRound, marker.StoredRound)}
	if head.ImportCount < marker.ImportCount {
		return loss
	}
	endRound := marker.StoredRound + 1
	isIntact := marker.IncarnationId == incarnationID && head.UploadCount >= marker.UploadCount &&
		hasKeys(reader, verdictTable, marker.StoredRound, endRound)
	if isIntact || marker.StoredRound == 0 || marker.StoredRound+c.LifetimeRounds < currentRound {
		return nil
	}
	isMissing := func(round int) bool { return !hasKeys(reader, verdictTable, uint64(round), endRound) }
	firstMissingRound := uint64(sort.Search(int(endRound), isMissing))
	loss.FirstRound = max(firstMissingRound, overlapRounds+1) - overlapRounds
	return loss
}
