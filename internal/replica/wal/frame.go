package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A frame is, in big-endian order:
//
//	checksum (4)  CRC-32C of the rest of the header and the payload
//	version  (4)
//	salt     (8)  random per use of a segment, so that neither recycled bytes nor a command can pass for a frame
//	sequence (8)  consecutive across segments
//	length   (8)
//	payload       a ReplicaRecord, then zeros up to a sector boundary, so that no write touches a synced sector
const (
	formatVersion = 1
	headerSize    = 32
	sectorSize    = 512
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func roundUp(size, unit int) int { return (size + unit - 1) / unit * unit }

// encodeFrame reuses the capacity of buffer.
func encodeFrame(buffer []byte, salt, sequence uint64, record *hushpb.ReplicaRecord) ([]byte, error) {
	frame, err := proto.MarshalOptions{}.MarshalAppend(append(buffer[:0], make([]byte, headerSize)...), record)
	if err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint32(frame[4:], formatVersion)
	binary.BigEndian.PutUint64(frame[8:], salt)
	binary.BigEndian.PutUint64(frame[16:], sequence)
	binary.BigEndian.PutUint64(frame[24:], uint64(len(frame)-headerSize))
	binary.BigEndian.PutUint32(frame, crc32.Checksum(frame[4:], castagnoli))
	return append(frame, make([]byte, roundUp(len(frame), sectorSize)-len(frame))...), nil
}

// decodeSegment returns the records of a segment whose first frame has firstSequence. Each frame is synced before
// the next is written, so only the last can be torn: an invalid frame before a valid one is corruption. So is an
// invalid first frame, which is synced before the segment gets its name.
func decodeSegment(data []byte, firstSequence uint64) ([]*hushpb.ReplicaRecord, error) {
	var records []*hushpb.ReplicaRecord
	for offset := 0; offset+headerSize <= len(data); {
		frame := data[offset:]
		length := binary.BigEndian.Uint64(frame[24:])
		isValid := [8]byte(frame[8:]) == [8]byte(data[8:]) && length <= uint64(len(frame)-headerSize) &&
			binary.BigEndian.Uint32(frame) == crc32.Checksum(frame[4:headerSize+length], castagnoli)
		if !isValid {
			offset += sectorSize
			continue
		}
		if version := binary.BigEndian.Uint32(frame[4:]); version != formatVersion {
			return nil, fmt.Errorf("log format version is %d, expected %d", version, formatVersion)
		}
		sequence, expected := binary.BigEndian.Uint64(frame[16:]), firstSequence+uint64(len(records))
		if sequence != expected {
			return nil, fmt.Errorf("%w: frame at offset %d has sequence %d, expected %d", ErrCorrupt, offset, sequence, expected)
		}
		record := &hushpb.ReplicaRecord{}
		if err := proto.Unmarshal(frame[headerSize:headerSize+length], record); err != nil {
			return nil, fmt.Errorf("%w: frame at offset %d: %w", ErrCorrupt, offset, err)
		}
		records = append(records, record)
		offset += roundUp(headerSize+int(length), sectorSize)
	}
	if len(records) == 0 {
		return nil, fmt.Errorf("%w: segment has no valid frame", ErrCorrupt)
	}
	return records, nil
}
