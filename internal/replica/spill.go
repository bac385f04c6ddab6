package replica

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/consensus"
)

// A spillDirectory holds committed entries that precede the checkpoint, and that another replica still needs. Losing a
// file costs that replica a snapshot, and nothing else. A file is named after its last entry, and holds:
//
//	the data of consecutive entries
//	a ReplicaRecord with the position before them, and with a locator in place of each command
//	a locator of that record, and the version byte
type spillDirectory string

const spillVersion = 1

// A spillLocator finds bytes in the file that ends with the entry at LastIndex.
type spillLocator struct {
	Size, Checksum uint32 // consensus.Node.MarkSpilled requires that Size is first.
	LastIndex      uint64
	Offset         int64
}

// getPath returns paths that sort by lastIndex.
func (d spillDirectory) getPath(lastIndex uint64) string {
	return filepath.Join(string(d), fmt.Sprintf("%016x", lastIndex))
}

// removeThrough deletes the files that hold no entry after index.
func (d spillDirectory) removeThrough(index uint64) error {
	return removeFiles(string(d), func(path string) bool { return path <= d.getPath(index) })
}

// writeEntries stores overflow, and replaces each of its commands with a locator.
func (d spillDirectory) writeEntries(overflow *hushpb.ReplicaRecord) error {
	locator := spillLocator{LastIndex: overflow.Entries[len(overflow.Entries)-1].Index}
	return durable.WriteFileFunc(d.getPath(locator.LastIndex), func(file io.Writer) error {
		writer := bufio.NewWriterSize(file, snapshotChunkSize) // Flush reports its errors.
		writeData := func(data []byte) (encodedLocator []byte) {
			_, _ = writer.Write(data)
			locator.Size, locator.Checksum = uint32(len(data)), crc32.Checksum(data, castagnoli)
			encodedLocator, _ = binary.Append(nil, binary.BigEndian, locator) // It cannot fail for a type of fixed size.
			locator.Offset += int64(locator.Size)
			return encodedLocator
		}
		for _, entry := range overflow.Entries {
			if entry.Type == 0 {
				entry.Type, entry.Data = consensus.SpilledEntryType, writeData(entry.Data)
			}
		}
		_, _ = writer.Write(append(writeData(hushpb.Marshal(overflow)), spillVersion))
		return writer.Flush()
	})
}

// loadHistory returns the longest run of entries that ends at the checkpoint of stored, or nil. It deletes all other files.
func (d spillDirectory) loadHistory(stored *hushpb.ReplicaRecord) (history *hushpb.ReplicaRecord, err error) {
	if err := durable.MkdirAll(string(d)); err != nil {
		return nil, err
	}
	var runs [][]*hushpb.ReplicaEntry
	isLoaded := map[string]bool{}
	for end := stored.GetCheckpoint(); end != nil; end = history.Checkpoint {
		record, err := d.readRecord(end)
		if err != nil || record.IncarnationId != stored.IncarnationId {
			break
		}
		history, runs, isLoaded[d.getPath(end.Index)] = record, append(runs, record.Entries), true
	}
	if history != nil {
		slices.Reverse(runs)
		history.Entries = slices.Concat(runs...)
	}
	return history, removeFiles(string(d), func(path string) bool { return !isLoaded[path] })
}

// readRecord returns the record of the file whose last entry is at end.
func (d spillDirectory) readRecord(end *hushpb.ReplicaCheckpoint) (*hushpb.ReplicaRecord, error) {
	file, err := os.Open(d.getPath(end.Index))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	trailer := make([]byte, binary.Size(spillLocator{})+1)
	if _, err := file.Seek(-int64(len(trailer)), io.SeekEnd); err != nil {
		return nil, err
	}
	if _, err := io.ReadFull(file, trailer); err != nil {
		return nil, err
	}
	if version := trailer[len(trailer)-1]; version != spillVersion {
		return nil, fmt.Errorf("spill format version is %d, expected %d", version, spillVersion)
	}
	data, err := d.readData(trailer)
	record := new(hushpb.ReplicaRecord)
	if err := errors.Join(err, proto.Unmarshal(data, record)); err != nil {
		return nil, err
	}
	count := uint64(len(record.Entries))
	if count == 0 || count > end.Index || record.Checkpoint.GetIndex() != end.Index-count || record.Entries[count-1].Term != end.Term {
		return nil, fmt.Errorf("spill file does not end at term %d and index %d", end.Term, end.Index)
	}
	return record, nil
}

// loadEntries restores the spilled entries of message in place, and returns their size.
func (d spillDirectory) loadEntries(message *hushpb.ReplicaMessage) (size int, err error) {
	for _, entry := range message.Entries {
		if entry.Type == consensus.SpilledEntryType {
			data, err := d.readData(entry.Data)
			if err != nil {
				return 0, fmt.Errorf("load spilled entry %d: %w", entry.Index, err)
			}
			entry.Type, entry.Data, size = 0, data, size+len(data)
		}
	}
	return size, nil
}

// readData deletes a file that is damaged, so that the next start does not load it.
func (d spillDirectory) readData(encodedLocator []byte) ([]byte, error) {
	var locator spillLocator
	if _, err := binary.Decode(encodedLocator, binary.BigEndian, &locator); err != nil {
		return nil, err
	}
	file, err := os.Open(d.getPath(locator.LastIndex))
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	var data []byte
	if err == nil {
		data = make([]byte, min(int64(locator.Size), info.Size()))
		_, err = file.ReadAt(data, locator.Offset)
	}
	if err == nil && crc32.Checksum(data, castagnoli) != locator.Checksum {
		err = errors.New("checksum mismatch")
	}
	if _ = file.Close(); err != nil {
		if removeErr := os.Remove(file.Name()); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
		return nil, err
	}
	return data, nil
}
