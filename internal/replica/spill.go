package replica

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/consensus"
)

// A spillDirectory holds the log entries that a leader retains for a follower beyond its memory limit, such as those
// committed during the transfer and restore of a large snapshot. Only the process that wrote a file reads it, so
// the files have no version and are not synced.
type spillDirectory string

// A spillLocator finds the data of one entry, in the file that ends with the entry at LastIndex.
type spillLocator struct {
	LastIndex      uint64
	Offset         int64
	Size, Checksum uint32
}

// getPath returns paths that sort by lastIndex.
func (d spillDirectory) getPath(lastIndex uint64) string {
	return filepath.Join(string(d), fmt.Sprintf("%016x", lastIndex))
}

// removeThrough deletes the files that hold no entry after index.
func (d spillDirectory) removeThrough(index uint64) error {
	return removeFiles(string(d), func(path string) bool { return path <= d.getPath(index) })
}

// writeEntries stores the data of entries, which must not be empty, and returns an encoded locator for each.
func (d spillDirectory) writeEntries(entries []*hushpb.ReplicaEntry) (locators [][]byte, err error) {
	locator := spillLocator{LastIndex: entries[len(entries)-1].Index}
	file, err := os.OpenFile(d.getPath(locator.LastIndex), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	writer := bufio.NewWriter(file)
	for _, entry := range entries {
		_, _ = writer.Write(entry.Data) // Flush reports the error.
		locator.Size, locator.Checksum = uint32(len(entry.Data)), crc32.Checksum(entry.Data, castagnoli)
		encoded, _ := binary.Append(nil, binary.BigEndian, locator) // It cannot fail for a type of fixed size.
		locators = append(locators, encoded)
		locator.Offset += int64(locator.Size)
	}
	return locators, errors.Join(writer.Flush(), file.Close())
}

// loadEntries restores the spilled entries of message in place.
func (d spillDirectory) loadEntries(message *hushpb.ReplicaMessage) error {
	for _, entry := range message.Entries {
		if entry.Type == consensus.SpilledEntryType {
			data, err := d.readData(entry.Data)
			if err != nil {
				return fmt.Errorf("load spilled entry %d: %w", entry.Index, err)
			}
			entry.Type, entry.Data = 0, data
		}
	}
	return nil
}

func (d spillDirectory) readData(encodedLocator []byte) ([]byte, error) {
	var locator spillLocator
	if _, err := binary.Decode(encodedLocator, binary.BigEndian, &locator); err != nil {
		return nil, err
	}
	file, err := os.Open(d.getPath(locator.LastIndex))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, locator.Size)
	if _, err := file.ReadAt(data, locator.Offset); err != nil {
		return nil, err
	}
	if crc32.Checksum(data, castagnoli) != locator.Checksum {
		return nil, errors.New("checksum mismatch")
	}
	return data, nil
}

// spillOverflow moves the retained entries beyond retention.MaxSize to disk, and deletes those no longer retained.
func (g *Group) spillOverflow(retention consensus.Retention) error {
	var entries []*hushpb.ReplicaEntry
	var compactedIndex uint64
	g.updateNode(func() { entries, compactedIndex = g.node.ListOverflow(retention) })
	if err := g.storage.spill.removeThrough(compactedIndex); err != nil || len(entries) == 0 {
		return err
	}
	locators, err := g.storage.spill.writeEntries(entries)
	if err != nil {
		return err
	}
	g.updateNode(func() {
		for i, entry := range entries {
			g.node.MarkSpilled(entry.Index, locators[i])
		}
	})
	return nil
}
