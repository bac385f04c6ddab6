// Package entrystate holds the entry's replicated state machines: [Control], which opens rounds, and
// [Shard], which admits submissions and seals them.
//
// They use no clock, socket or randomness. Applying a command again, at any later time, is harmless.
//
//	command or snapshot = 0x01 || header length (varint) || header || body
//
// Only an admission has a body: member key || slot for each slot, which is the element of the Sealed stage.
package entrystate

import (
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// recordVersion is the first byte of every command and snapshot.
const recordVersion = 1

// encodeRecord returns a command or snapshot: the version and the length-prefixed header, with
// capacity for the caller to append bodySize bytes.
func encodeRecord(header proto.Message, bodySize int) []byte {
	encoded := hushpb.Marshal(header)
	record := make([]byte, 0, 1+protowire.SizeBytes(len(encoded))+bodySize)
	return protowire.AppendBytes(append(record, recordVersion), encoded)
}

// decodeRecord is the inverse of encodeRecord. body aliases record.
func decodeRecord(record []byte, header proto.Message) (body []byte, err error) {
	if len(record) == 0 || record[0] != recordVersion {
		return nil, fmt.Errorf("entry record does not have version %d", recordVersion)
	}
	encoded, size := protowire.ConsumeBytes(record[1:])
	if size < 0 {
		return nil, fmt.Errorf("decode entry record: %w", protowire.ParseError(size))
	}
	return record[1+size:], proto.Unmarshal(encoded, header)
}

// recordSnapshot is a replica.Snapshot that encodes its immutable state only when it is written.
type recordSnapshot struct {
	index uint64
	state proto.Message
}

func (s recordSnapshot) Index() uint64 { return s.index }
func (s recordSnapshot) Close() error  { return nil }

func (s recordSnapshot) WriteTo(writer io.Writer) (int64, error) {
	size, err := writer.Write(encodeRecord(s.state, 0))
	return int64(size), err
}

func readSnapshot(reader io.Reader, state proto.Message) error {
	record, err := io.ReadAll(reader)
	if err == nil {
		_, err = decodeRecord(record, state)
	}
	return err
}

// EncodeCommand encodes an EntryControlCommand, or an EntryShardCommand other than an admission.
func EncodeCommand(command proto.Message) []byte { return encodeRecord(command, 0) }

// EncodeAdmission lays out the body as elements of the Sealed stage, so that no replica copies them again.
func EncodeAdmission(batch []*Submission, lane uint32, slotSize int) []byte {
	header := &hushpb.EntryAdmission{Round: batch[0].Round, Lane: lane, Digests: make([]byte, 0, len(batch)*digestSize)}
	var bodySize int
	for _, sub := range batch {
		bodySize += sub.SlotCount * (memberKeySize + slotSize)
		header.Digests = append(header.Digests, sub.Digest[:]...)
		header.SlotCounts = append(header.SlotCounts, uint32(sub.SlotCount))
	}
	command := encodeRecord(&hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Admit{Admit: header}}, bodySize)
	for _, sub := range batch {
		for slot := range slices.Chunk(sub.Slots, slotSize) {
			command = append(append(command, sub.Member[:]...), slot...)
		}
	}
	return command
}
