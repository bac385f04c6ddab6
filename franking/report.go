package franking

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"hushmarket.example/hush/internal/crypto/merkle"
)

const (
	// MaxReportSize is the size of the largest encoded Report under any Layout.
	MaxReportSize = reportHeaderSize + maxChainSize + MaxContentSize

	reportVersion = 1
	// The header is version, tree depth, content length, round and seed.
	reportHeaderSize = 1 + 1 + 2 + 8 + SeedSize
	maxChainSize     = TagSize + EnvelopeSize + HopCount*(commitmentHeaderSize+maxTreeDepth*merkle.HashSize)
)

// ErrMalformedReport is wrapped by every error about the encoding of a Report.
var ErrMalformedReport = errors.New("franking: malformed report")

// Report is the evidence for one message. It identifies the sender only to a
// holder of the envelope key, and it does not identify the recipient.
type Report struct {
	// Round is the round in which the mailbox stored the message.
	Round uint64
	Seed  Seed
	// Content is the encoded [Content].
	Content []byte
	// Chain is the stored trailer without its sender binding.
	Chain []byte
}

// Encode returns the one encoding of r.
func (r Report) Encode() ([]byte, error) {
	layout, ok := inferLayout(len(r.Chain))
	if !ok || len(r.Content) > MaxContentSize {
		return nil, fmt.Errorf("%w: Chain has %d bytes and Content has %d", ErrMalformedReport, len(r.Chain), len(r.Content))
	}
	prefix := binary.BigEndian.AppendUint16([]byte{reportVersion, byte(layout.treeDepth())}, uint16(len(r.Content)))
	return slices.Concat(prefix, encodeRound(r.Round), r.Seed[:], r.Chain, r.Content), nil
}

// ParseReport accepts exactly the outputs of [Report.Encode]. The result aliases
// encoded and is not yet verified. An error means [VerdictRejected].
func ParseReport(encoded []byte) (Report, error) {
	if len(encoded) < reportHeaderSize {
		return Report{}, fmt.Errorf("%w: size is %d bytes, expected at least %d", ErrMalformedReport, len(encoded), reportHeaderSize)
	}
	version, depth, contentSize := encoded[0], encoded[1], int(binary.BigEndian.Uint16(encoded[2:]))
	if version != reportVersion {
		return Report{}, fmt.Errorf("%w: version is %d, expected %d", ErrMalformedReport, version, reportVersion)
	}
	if depth > maxTreeDepth || contentSize > MaxContentSize {
		return Report{}, fmt.Errorf("%w: tree depth %d or content length %d is out of range", ErrMalformedReport, depth, contentSize)
	}
	chainEnd := reportHeaderSize + Layout{CommitmentBatch: 1 << depth}.chainSizeAfter(HopCount)
	if len(encoded) != chainEnd+contentSize {
		return Report{}, fmt.Errorf("%w: size is %d bytes, expected %d", ErrMalformedReport, len(encoded), chainEnd+contentSize)
	}
	return Report{
		Round:   binary.BigEndian.Uint64(encoded[4:]),
		Seed:    Seed(encoded[12:]),
		Chain:   encoded[reportHeaderSize:chainEnd:chainEnd],
		Content: slices.Clip(encoded[chainEnd:]),
	}, nil
}
