package onion

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"hushmarket.example/hush/franking"
)

// ResultKind says how the mailbox tier answered an operation.
type ResultKind uint8

// The result kinds. The values are part of the wire format.
const (
	// ResultNone carries no information. It answers a no-op, a malformed
	// operation, or an operation whose outcome the exit does not know.
	ResultNone ResultKind = 0
	// ResultStored answers a write or a query: the mailbox holds the write ID.
	ResultStored ResultKind = 1
	// ResultAbsent answers a query or a read of a chunk: the mailbox does not hold the write ID, or the address no chunk.
	ResultAbsent ResultKind = 2
	// ResultRecords answers a read, with zero or more records.
	ResultRecords ResultKind = 3
	// ResultRefused answers a write or a chunk that was definitely not stored.
	ResultRefused ResultKind = 4
	// ResultChunkStored means that a quorum has synced the operation's chunk.
	ResultChunkStored ResultKind = 5
	// ResultChunkPage answers a read of a chunk.
	ResultChunkPage ResultKind = 6
)

const (
	// The header is kind, item count and the mailbox's record count. The items
	// are the records of ResultRecords, the signature of ResultStored or the blocks of ResultChunkPage.
	resultHeaderSize = 1 + 1 + 8
	recordHeaderSize = 8 + 8 + WriteIDSize
)

// ErrMalformedResult means that bytes are not the encoding of a Result.
var ErrMalformedResult = errors.New("onion: malformed result")

// Record is one element of a mailbox.
type Record struct {
	Index   uint64 // From 0, in the mailbox's append order.
	Round   uint64 // The round that stored the record.
	WriteID [WriteIDSize]byte
	Body    []byte // Exactly RecordBodySize bytes.
	Trailer []byte // Exactly TrailerSize bytes.
}

// Result is the plaintext of a reply. The zero value has kind ResultNone.
// Fields that Kind does not use are ignored when encoding and empty after parsing.
type Result struct {
	Kind ResultKind
	// RecordCount is the total number of records in the mailbox.
	RecordCount uint64
	// AsOf is the committed write round as of which a reply of ClassRead shows the mailbox. Only
	// [Layout.OpenReply] sets it, for every kind. The compact encoding omits it.
	AsOf uint64

	// Round and Trailer are those of the stored record, for ResultStored. For ResultChunkStored, Round
	// is the upload round that first stored the chunk, from which its lifetime counts.
	Round   uint64
	Trailer []byte
	// Signature is the mailbox tier's 64-byte acknowledgement, for ResultStored
	// of a write to BucketReport. It is empty for other writes.
	Signature []byte

	// Records holds at most RecordsPerReply records, for ResultRecords.
	Records []Record
	// Data holds 1 to [Layout.CountPageBlocks] blocks, for ResultChunkPage.
	Data []byte
}

func (l Layout) storedSize() int { return 8 + l.TrailerSize }
func (l Layout) recordSize() int { return recordHeaderSize + l.RecordBodySize + l.TrailerSize }

// AppendResult appends the compact encoding of result to destination. The
// encoding is self-delimiting and has at most MaxResultSize bytes.
func (l Layout) AppendResult(destination []byte, result *Result) ([]byte, error) {
	itemCount, err := l.countResultItems(result)
	if err != nil {
		return destination, err
	}
	destination = append(destination, byte(result.Kind), byte(itemCount))
	destination = binary.BigEndian.AppendUint64(destination, result.RecordCount)
	switch result.Kind {
	case ResultStored:
		destination = binary.BigEndian.AppendUint64(destination, result.Round)
		destination = append(destination, result.Trailer...)
		destination = append(destination, result.Signature...)
	case ResultChunkStored:
		destination = binary.BigEndian.AppendUint64(destination, result.Round)
	case ResultChunkPage:
		destination = append(destination, result.Data...)
	case ResultRecords:
		for _, record := range result.Records {
			destination = binary.BigEndian.AppendUint64(destination, record.Index)
			destination = binary.BigEndian.AppendUint64(destination, record.Round)
			destination = append(destination, record.WriteID[:]...)
			destination = append(destination, record.Body...)
			destination = append(destination, record.Trailer...)
		}
	}
	return destination, nil
}

// countResultItems validates result and returns the item count of its header.
func (l Layout) countResultItems(result *Result) (int, error) {
	switch result.Kind {
	case ResultNone, ResultAbsent, ResultRefused, ResultChunkStored:
		return 0, nil
	case ResultChunkPage:
		if size := len(result.Data); size == 0 || size%ChunkBlockSize != 0 || size > l.CountPageBlocks()*ChunkBlockSize {
			return 0, fmt.Errorf("onion: Data has %d bytes, expected 1 to %d blocks of %d", size, l.CountPageBlocks(), ChunkBlockSize)
		}
		return len(result.Data) / ChunkBlockSize, nil
	case ResultStored:
		if len(result.Trailer) != l.TrailerSize {
			return 0, fmt.Errorf("onion: Trailer has %d bytes, expected %d", len(result.Trailer), l.TrailerSize)
		}
		if size := len(result.Signature); size != 0 && size != franking.SignatureSize {
			return 0, fmt.Errorf("onion: Signature has %d bytes, expected 0 or %d", size, franking.SignatureSize)
		}
		return len(result.Signature) / franking.SignatureSize, nil
	case ResultRecords:
		if len(result.Records) > l.RecordsPerReply {
			return 0, fmt.Errorf("onion: result has %d records, the limit is %d", len(result.Records), l.RecordsPerReply)
		}
		for _, record := range result.Records {
			if len(record.Body) != l.RecordBodySize || len(record.Trailer) != l.TrailerSize {
				return 0, fmt.Errorf("onion: record Body and Trailer have %d and %d bytes, expected %d and %d",
					len(record.Body), len(record.Trailer), l.RecordBodySize, l.TrailerSize)
			}
		}
		return len(result.Records), nil
	}
	return 0, fmt.Errorf("onion: unknown result kind %d", result.Kind)
}

// SplitResult splits a concatenation of compact results after the first one.
// Both returned slices alias encoded.
func (l Layout) SplitResult(encoded []byte) (first, remainder []byte, err error) {
	if len(encoded) < resultHeaderSize {
		return nil, nil, ErrMalformedResult
	}
	size, itemCount, maxItemCount := resultHeaderSize, int(encoded[1]), 0
	switch ResultKind(encoded[0]) {
	case ResultNone, ResultAbsent, ResultRefused:
	case ResultStored:
		size, maxItemCount = size+l.storedSize()+itemCount*franking.SignatureSize, 1
	case ResultRecords:
		size, maxItemCount = size+itemCount*l.recordSize(), l.RecordsPerReply
	case ResultChunkStored:
		size += 8
	case ResultChunkPage:
		if size, maxItemCount = size+itemCount*ChunkBlockSize, l.CountPageBlocks(); itemCount == 0 {
			return nil, nil, ErrMalformedResult
		}
	default:
		return nil, nil, ErrMalformedResult
	}
	if itemCount > maxItemCount || len(encoded) < size {
		return nil, nil, ErrMalformedResult
	}
	return encoded[:size:size], encoded[size:], nil
}

// ParseResult accepts exactly the encodings that [Layout.AppendResult] produces,
// and overwrites result. Its byte slices alias encoded, and the capacity of
// result.Records is reused, so parsing into the same result does not allocate.
func (l Layout) ParseResult(encoded []byte, result *Result) error {
	encoded, remainder, err := l.SplitResult(encoded)
	if err != nil || len(remainder) != 0 {
		return ErrMalformedResult
	}
	*result = Result{
		Kind:        ResultKind(encoded[0]),
		RecordCount: binary.BigEndian.Uint64(encoded[2:]),
		Records:     result.Records[:0],
	}
	payload := encoded[resultHeaderSize:]
	switch result.Kind {
	case ResultStored:
		result.Round = binary.BigEndian.Uint64(payload)
		result.Trailer = slices.Clip(payload[8:l.storedSize()])
		if len(payload) > l.storedSize() {
			result.Signature = payload[l.storedSize():]
		}
	case ResultChunkStored:
		result.Round = binary.BigEndian.Uint64(payload)
	case ResultChunkPage:
		result.Data = payload
	case ResultRecords:
		bodyEnd := recordHeaderSize + l.RecordBodySize
		for record := range slices.Chunk(payload, l.recordSize()) {
			result.Records = append(result.Records, Record{
				Index:   binary.BigEndian.Uint64(record),
				Round:   binary.BigEndian.Uint64(record[8:]),
				WriteID: [WriteIDSize]byte(record[16:]),
				Body:    record[recordHeaderSize:bodyEnd:bodyEnd],
				Trailer: record[bodyEnd:],
			})
		}
	}
	return nil
}
