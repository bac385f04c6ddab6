// Package chunkstate is the replicated state machine of a mailbox shard's chunk store.
//
// A chunk is immutable: the first that is stored at an address stays until it expires. The package uses no clock,
// socket or randomness. Applying a command again, at any later time, is harmless.
//
// # Layout
//
//	'c' round, address    the chunk, in a blob file that no compaction rewrites
//	'i' address           the chunk's round, and the first round as of which it is visible
//	'v' round             whether the upload round was accepted or refused
//
// So a chunk is written twice, to the Raft log and to its blob file, and compactions move only its keys.
package chunkstate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/bloblog"
	"hushmarket.example/hush/internal/role/mailbox/statehead"
	"hushmarket.example/hush/onion"
)

// Version is the replica.GroupConfig.Version of a chunk group. Version 1 counts no uploads and has no export serial.
const Version = 2

// uploadCountVersion is the first Command.Version that maintains Head.UploadCount.
const uploadCountVersion = 2

// Key tables.
const (
	chunkTable   = 'c'
	indexTable   = 'i'
	verdictTable = 'v'
)

// The values of verdictTable, which are also the results of a Store command.
const (
	Accepted = "a"
	Refused  = "r"
)

// maxEraseCount bounds the chunks that one command erases.
const maxEraseCount = 1024

var errMissingChunk = fmt.Errorf("%w: the index refers to a missing chunk", replica.ErrCorrupt)

// Short names for the generated types.
type (
	Head    = hushpb.ChunkHead
	Command = hushpb.ChunkCommand
	Chunk   = hushpb.StoredChunk
	Loss    = hushpb.ChunkCommand_Loss
)

// Config must be the same on every replica.
type Config struct {
	// LifetimeRounds is how many rounds after its own a chunk can still be read.
	LifetimeRounds uint64
}

func (c Config) describeChunkLog() bloblog.Log {
	return bloblog.Log{Table: chunkTable, SpanRounds: c.LifetimeRounds/bloblog.SpansPerLifetime + 1}
}

// ConfigureOptions implements pebblestate.Config.ConfigureOptions.
func (c Config) ConfigureOptions(options *pebble.Options) {
	c.describeChunkLog().ConfigureOptions(options)
}

// indexEntry is a value of indexTable.
type indexEntry struct{ round, visibleRound uint64 }

func buildIndexKey(address []byte) []byte { return append([]byte{indexTable}, address...) }

func loadEntry(reader *kv.Reader, address []byte) (_ indexEntry, found bool) {
	value := reader.Get(buildIndexKey(address))
	if len(value) != 16 {
		return indexEntry{}, false
	}
	return indexEntry{binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[8:])}, true
}

// LoadHead returns the stored head, which is empty in a new database.
func LoadHead(reader *kv.Reader) *Head { return statehead.Load[Head](reader) }

// IsWellFormed reports whether chunk has the sizes that a command requires.
func IsWellFormed(chunk *Chunk) bool {
	return len(chunk.Address) == onion.AddressSize && len(chunk.Data) == onion.ChunkSize
}

// IsPadding reports whether chunk is that of onion.GetPaddingChunk.
func IsPadding(chunk *Chunk) bool {
	padding := onion.GetPaddingChunk()
	return slices.Equal(chunk.Address, padding.Address[:])
}

// transaction is the application of one command.
type transaction struct {
	Config
	kv.Writer
	head    *Head
	version uint32
}

// Apply implements pebblestate.Config.Apply. Only a Store command has a result.
func (c Config) Apply(batch *pebble.Batch, _ uint64, encoded []byte) (result []byte, _ error) {
	command, err := hushpb.Unmarshal[Command](encoded)
	if err != nil {
		return nil, err
	}
	err = kv.Write(batch, func(writer kv.Writer) {
		t := transaction{c, writer, LoadHead(writer.Reader), command.Version}
		t.head.ExportSerial = max(t.head.ExportSerial, command.ExportSerial)
		switch command := command.Command.(type) {
		case *hushpb.ChunkCommand_Store_:
			result = []byte(t.storeRound(command.Store))
		case *hushpb.ChunkCommand_CloseRound:
			t.head.ClosedRound = max(t.head.ClosedRound, command.CloseRound)
		case *hushpb.ChunkCommand_EraseBeforeRound:
			t.eraseBefore(command.EraseBeforeRound)
		case *hushpb.ChunkCommand_Import:
			t.importChunks(command.Import.Chunks)
		case *hushpb.ChunkCommand_Remove:
			for _, chunk := range command.Remove.Chunks {
				if isIndexed(t.Reader, chunk) {
					t.removeEntry(chunk)
				}
				t.Delete(kv.BuildKey(chunkTable, chunk.Round, chunk.Address))
			}
		case *hushpb.ChunkCommand_DiskState_:
			t.setDiskState(command.DiskState)
		case *hushpb.ChunkCommand_Loss_:
			t.addLoss(command.Loss)
		default:
			t.SetError(errors.New("chunk command has an unknown type: upgrade this node"))
		}
		statehead.Store(writer, t.head)
	})
	return result, err
}

// storeRound returns the round's verdict.
func (t transaction) storeRound(store *hushpb.ChunkCommand_Store) (verdict string) {
	key := kv.BuildKey(verdictTable, store.Round)
	if verdict = string(t.Get(key)); verdict == "" {
		if verdict = Accepted; store.IsRefused {
			verdict = Refused
		}
		t.Set(key, []byte(verdict))
	}
	if verdict == Accepted {
		t.head.StoredRound = max(t.head.StoredRound, store.Round)
		for _, chunk := range store.Chunks {
			isAdded := !IsPadding(chunk) && t.addChunk(chunk, indexEntry{store.Round, max(store.Round, t.head.ClosedRound+1)})
			if isAdded && t.version >= uploadCountVersion {
				t.head.UploadCount++
			}
		}
	}
	return verdict
}

// importChunks ignores the closed round, because the chunks have been visible at their source.
func (t transaction) importChunks(chunks []*Chunk) {
	for _, chunk := range chunks {
		if t.addChunk(chunk, indexEntry{chunk.Round, chunk.Round}) {
			t.head.ImportCount++
		}
	}
}

// addChunk replaces only a chunk that has expired by entry.round.
func (t transaction) addChunk(chunk *Chunk, entry indexEntry) (isAdded bool) {
	existing, found := loadEntry(t.Reader, chunk.Address)
	if found && existing.round+t.LifetimeRounds >= entry.round {
		return false
	}
	if !found {
		t.head.ChunkCount++
	}
	t.Set(buildIndexKey(chunk.Address), binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, entry.round), entry.visibleRound))
	t.Set(kv.BuildKey(chunkTable, entry.round, chunk.Address), chunk.Data)
	return true
}

// isIndexed is false for a chunk that a later one has replaced at its address.
func isIndexed(reader *kv.Reader, chunk *Chunk) bool {
	entry, found := loadEntry(reader, chunk.Address)
	return found && entry.round == chunk.Round
}

func (t transaction) removeEntry(chunk *Chunk) {
	t.Delete(buildIndexKey(chunk.Address))
	t.head.ChunkCount--
}

func (t transaction) eraseBefore(round uint64) {
	var expired []*Chunk
	end := kv.BuildKey(chunkTable, round)
	for key := range t.Scan([]byte{chunkTable}, end) {
		if len(expired) == maxEraseCount {
			end = bytes.Clone(key)
			break
		}
		expired = append(expired, parseChunkKey(key))
	}
	// The entries are spread over the whole index, so each lookup may wait for the disk.
	indexed := slices.Clone(expired)
	kv.RunParallel(t.Reader, indexed, func(reader *kv.Reader, chunks []*Chunk) {
		for index, chunk := range chunks {
			if !isIndexed(reader, chunk) {
				chunks[index] = nil
			}
		}
	})
	for _, chunk := range indexed {
		if chunk != nil {
			t.removeEntry(chunk)
		}
	}
	if len(expired) > 0 {
		t.describeChunkLog().DeleteValues(t.Writer, expired[0].Round, end)
	}
	t.DeleteRange([]byte{verdictTable}, kv.BuildKey(verdictTable, round))
	t.head.Losses = slices.DeleteFunc(t.head.Losses, func(loss *hushpb.AcceptedLoss) bool { return loss.LastRound < round })
}

func parseChunkKey(key []byte) *Chunk {
	round, address := kv.ParseKey(key)
	return &Chunk{Round: round, Address: bytes.Clone(address)}
}

func (t transaction) setDiskState(state *hushpb.ChunkCommand_DiskState) {
	if t.head.FullNodes = slices.DeleteFunc(t.head.FullNodes, func(name string) bool { return name == state.NodeName }); state.IsFull {
		t.head.FullNodes = append(t.head.FullNodes, state.NodeName)
	}
}

func (t transaction) addLoss(loss *Loss) {
	if !slices.ContainsFunc(t.head.Losses, func(listed *hushpb.AcceptedLoss) bool {
		return listed.FirstRound <= loss.FirstRound && loss.EvidenceRound <= listed.LastRound
	}) {
		t.head.Losses = append(t.head.Losses, &hushpb.AcceptedLoss{FirstRound: loss.FirstRound, LastRound: loss.LastRound, IsChunksOnly: true})
	}
}
