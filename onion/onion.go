// Package onion implements the fixed-size packets that cross the five hops, and
// the replies that return through them.
//
// An onion passes through these steps:
//
//  1. A client wraps an [Operation] in five HPKE layers with [Layout.BuildOnions].
//  2. Each hop removes one layer with [Peeler.PeelOnions].
//  3. The exit calls [Layout.ParseOperation], and later seals the mailbox's
//     [Result] with [Layout.SealReplies].
//  4. Each other hop encrypts the reply again with [Layout.WrapReplies]. A hop
//     that has no reply for an input uses [FillReply].
//  5. The client calls [Layout.OpenReply].
//
// A layer opens only on the network, under the directory, at the position and in
// the round and the [Class] for which it was built. Sizes depend only on the [Layout] and the
// position, so no hop before the exit can distinguish operations or results.
//
// The package does no I/O and reads no clock. Everything in it is safe for
// concurrent use. Batch functions run on the calling goroutine and retain no
// argument. Where one takes a buffer and a stride, element i starts at byte
// i*stride, and the bytes between elements are not touched.
// BuildOnions caches up to 4 MB of tables for recently used hop keys.
// docs/protocol.md specifies the formats.
package onion

import (
	"bytes"
	"fmt"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/symmetric"
)

// Sizes and counts fixed by the protocol.
const (
	// HopCount is the number of layers. Positions run from 1 (the entry) to
	// HopCount (the exit). Arrays hold position p at index p-1.
	HopCount = franking.HopCount
	// EncSize is the size of enc, the HPKE encapsulated key that starts a layer.
	EncSize = 32
	// LayerOverhead is the number of bytes that each hop removes from an onion of ClassWrite.
	LayerOverhead = EncSize + franking.MaskSeedSize + gcmTagSize

	AddressSize = 32
	WriteIDSize = 16
	HintSize    = 4

	gcmTagSize         = 16
	maxFieldSize       = 1 << 16
	maxRecordsPerReply = 255
)

// Layout holds the network parameters that determine the sizes of onions and replies.
type Layout struct {
	// RecordBodySize is the exact size of the body of every write.
	RecordBodySize int
	// RecordsPerReply is the largest number of records that one read returns.
	RecordsPerReply int
	// TrailerSize is the value of [franking.Layout.TrailerSize].
	TrailerSize int
	// Class is the traffic class. The zero value is ClassWrite.
	Class Class
}

// Validate returns an error if the layout is invalid. All other methods require
// a valid layout.
func (l Layout) Validate() error {
	switch {
	case l.RecordBodySize < 1 || l.RecordBodySize > maxFieldSize:
		return fmt.Errorf("onion: RecordBodySize is %d, expected 1 to %d", l.RecordBodySize, maxFieldSize)
	case l.RecordsPerReply < 1 || l.RecordsPerReply > maxRecordsPerReply:
		return fmt.Errorf("onion: RecordsPerReply is %d, expected 1 to %d", l.RecordsPerReply, maxRecordsPerReply)
	case l.TrailerSize < 1 || l.TrailerSize > maxFieldSize:
		return fmt.Errorf("onion: TrailerSize is %d, expected 1 to %d", l.TrailerSize, maxFieldSize)
	case l.Class >= ClassCount:
		return fmt.Errorf("onion: Class is %d, expected less than %d", l.Class, ClassCount)
	}
	return nil
}

// OnionSize returns the size of an onion that enters position. A client submits
// OnionSize(1) bytes, and OnionSize(HopCount+1) equals OperationSize.
func (l Layout) OnionSize(position int) int {
	return l.OperationSize() + (HopCount+1-position)*(EncSize+l.getMaskSeedSize()+gcmTagSize)
}

func (l Layout) getMaskSeedSize() int {
	if l.Class.IsFranked() {
		return franking.MaskSeedSize
	}
	return 0
}

// OperationSize returns the size of every encoded Operation.
func (l Layout) OperationSize() int {
	switch l.Class {
	case ClassRead:
		return bucketOffset
	case ClassUpload:
		return writeIDOffset + ChunkSize
	}
	return bodyOffset + l.RecordBodySize
}

// MaxResultSize returns the size of the largest encoded Result.
func (l Layout) MaxResultSize() int {
	if l.Class == ClassUpload {
		return l.getMaxStoredResultSize()
	}
	return max(l.getMaxStoredResultSize(), resultHeaderSize+l.RecordsPerReply*l.recordSize())
}

func (l Layout) getMaxStoredResultSize() int {
	if l.Class == ClassUpload {
		return resultHeaderSize + 8
	}
	return resultHeaderSize + l.storedSize() + franking.SignatureSize
}

// ReplySize returns the size of every reply, at every position.
func (l Layout) ReplySize() int { return symmetric.Overhead + l.getAsOfSize() + l.MaxResultSize() }

// ShortReplySize returns the size of the prefix of a reply that [Layout.OpenReply] needs for any result without records.
func (l Layout) ShortReplySize() int {
	return symmetric.Overhead + l.getAsOfSize() + l.getMaxStoredResultSize()
}

// getAsOfSize returns the size of the round number that precedes the result in a reply.
func (l Layout) getAsOfSize() int {
	if l.Class == ClassRead {
		return 8
	}
	return 0
}

func isAllZero(buffer []byte) bool {
	return bytes.Count(buffer, []byte{0}) == len(buffer)
}
