package onion

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// OperationKind selects what the mailbox tier does for an onion.
type OperationKind uint8

// The operation kinds. The values are part of the wire format.
const (
	// OperationNoop is cover traffic.
	OperationNoop OperationKind = 0
	// OperationWrite appends Body to the mailbox at Address, unless it already
	// holds WriteID, and publishes Hint in the index of Bucket.
	OperationWrite OperationKind = 1
	// OperationRead reads the mailbox at Address from StartIndex.
	OperationRead OperationKind = 2
	// OperationQuery asks whether the mailbox at Address holds WriteID.
	OperationQuery OperationKind = 3
	// OperationReadNewest reads the RecordsPerReply records of the mailbox at Address that precede
	// its newest PageIndex × RecordsPerReply records. Only ClassRead has it.
	OperationReadNewest OperationKind = 4
	// OperationStoreChunk stores Body at the guarded address whose preimage is Address, unless that
	// holds a chunk. See [Operation.ResolveGuard]. Only ClassUpload has it.
	OperationStoreChunk OperationKind = 5
	// OperationReadChunk reads a page of the chunk at Address, from block StartIndex. Only ClassRead has it.
	OperationReadChunk OperationKind = 6
)

// Reserved values of Operation.Bucket. Members' buckets are below all four.
const (
	// BucketNone puts a write in no index.
	BucketNone uint32 = 0xffffffff
	// BucketBroadcast is the index of group writes.
	BucketBroadcast uint32 = 0xfffffffe
	// BucketReport marks a write for moderation. It has no public index.
	BucketReport uint32 = 0xfffffffd
	// BucketGuarded marks a write whose Address is a preimage. See [Operation.ResolveGuard].
	BucketGuarded uint32 = 0xfffffffc
)

// Offsets in an encoded operation. A read has its start index or page index at writeIDOffset, and a chunk starts there.
const (
	addressOffset = 1
	writeIDOffset = addressOffset + AddressSize
	bucketOffset  = writeIDOffset + WriteIDSize
	hintOffset    = bucketOffset + 4
	bodyOffset    = hintOffset + HintSize
)

// ErrMalformedOperation means that bytes are not the encoding of an Operation.
var ErrMalformedOperation = errors.New("onion: malformed operation")

// Operation is the innermost plaintext of an onion. The zero value is a no-op.
// Fields that Kind does not use are ignored when encoding and zero after parsing.
type Operation struct {
	Kind       OperationKind
	Address    [AddressSize]byte // Every kind but the no-op.
	WriteID    [WriteIDSize]byte // Write and query.
	Bucket     uint32            // Write.
	Hint       [HintSize]byte    // Write: a one-time value that only the readers recognize.
	Body       []byte            // Write: exactly RecordBodySize bytes. Store of a chunk: exactly ChunkSize.
	StartIndex uint64            // Read: the index of the first record or block to return, from 0.
	PageIndex  uint64            // Read of the newest: 0 is the newest page.
}

// EncodeOperation writes operation to output, which must have OperationSize bytes.
func (l Layout) EncodeOperation(output []byte, operation *Operation) error {
	if len(output) != l.OperationSize() {
		return fmt.Errorf("onion: output has %d bytes, expected %d", len(output), l.OperationSize())
	}
	clear(output)
	if !l.Class.permitsOperation(operation.Kind) {
		return fmt.Errorf("onion: the %v class has no operation kind %d", l.Class, operation.Kind)
	}
	switch operation.Kind {
	case OperationNoop:
		return nil
	case OperationWrite:
		if len(operation.Body) != l.RecordBodySize {
			return fmt.Errorf("onion: Body has %d bytes, expected %d", len(operation.Body), l.RecordBodySize)
		}
		copy(output[writeIDOffset:], operation.WriteID[:])
		binary.BigEndian.PutUint32(output[bucketOffset:], operation.Bucket)
		copy(output[hintOffset:], operation.Hint[:])
		copy(output[bodyOffset:], operation.Body)
	case OperationStoreChunk:
		if len(operation.Body) != ChunkSize {
			return fmt.Errorf("onion: Body has %d bytes, expected %d", len(operation.Body), ChunkSize)
		}
		copy(output[writeIDOffset:], operation.Body)
	case OperationRead, OperationReadChunk:
		if operation.isBeyondChunk() {
			return fmt.Errorf("onion: StartIndex is %d, expected less than %d", operation.StartIndex, ChunkBlockCount)
		}
		binary.BigEndian.PutUint64(output[writeIDOffset:], operation.StartIndex)
	case OperationQuery:
		copy(output[writeIDOffset:], operation.WriteID[:])
	case OperationReadNewest:
		binary.BigEndian.PutUint64(output[writeIDOffset:], operation.PageIndex)
	}
	output[0] = byte(operation.Kind)
	copy(output[addressOffset:], operation.Address[:])
	return nil
}

// ParseOperation accepts exactly the outputs of [Layout.EncodeOperation]. It
// does not allocate: Body aliases encoded. Any member can put a malformed
// operation in a valid onion, so an error must not fail the round.
func (l Layout) ParseOperation(encoded []byte) (Operation, error) {
	if len(encoded) != l.OperationSize() || !l.Class.permitsOperation(OperationKind(encoded[0])) {
		return Operation{}, ErrMalformedOperation
	}
	operation := Operation{Kind: OperationKind(encoded[0]), Address: [AddressSize]byte(encoded[addressOffset:])}
	var padding []byte
	switch operation.Kind {
	case OperationNoop:
		padding = encoded[addressOffset:]
	case OperationWrite:
		operation.WriteID = [WriteIDSize]byte(encoded[writeIDOffset:])
		operation.Bucket = binary.BigEndian.Uint32(encoded[bucketOffset:])
		operation.Hint = [HintSize]byte(encoded[hintOffset:])
		operation.Body = slices.Clip(encoded[bodyOffset:])
	case OperationStoreChunk:
		operation.Body = slices.Clip(encoded[writeIDOffset:])
	case OperationRead, OperationReadChunk:
		operation.StartIndex = binary.BigEndian.Uint64(encoded[writeIDOffset:])
		padding = encoded[writeIDOffset+8:]
	case OperationQuery:
		operation.WriteID = [WriteIDSize]byte(encoded[writeIDOffset:])
		padding = encoded[bucketOffset:]
	case OperationReadNewest:
		operation.PageIndex = binary.BigEndian.Uint64(encoded[writeIDOffset:])
		padding = encoded[writeIDOffset+8:]
	}
	if !isAllZero(padding) || operation.isBeyondChunk() {
		return Operation{}, ErrMalformedOperation
	}
	return operation, nil
}

func (o *Operation) isBeyondChunk() bool {
	return o.Kind == OperationReadChunk && o.StartIndex >= ChunkBlockCount
}
