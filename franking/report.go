package franking

import (
	"crypto/sha256"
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
	// pairReportVersion has a PairOpening before the content. Version 2 is that of a file that wraps a report.
	pairReportVersion = 3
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
	// Opening is nil unless Content is one of a [Pair].
	Opening *PairOpening
}

// ComputeTag returns the tag that the chain of a genuine r holds.
func (r Report) ComputeTag() [TagSize]byte {
	return r.Seed.ComputeTag(r.Round, r.Opening.commitContent(r.Content))
}

// Encode returns the one encoding of r.
func (r Report) Encode() ([]byte, error) {
	layout, ok := inferLayout(len(r.Chain))
	version, opening := byte(reportVersion), r.Opening.encodeOpening()
	if r.Opening != nil {
		version = pairReportVersion
	}
	if !ok || len(opening)+len(r.Content) > MaxContentSize {
		return nil, fmt.Errorf("%w: Chain has %d bytes and Content has %d", ErrMalformedReport, len(r.Chain), len(r.Content))
	}
	prefix := binary.BigEndian.AppendUint16([]byte{version, byte(layout.treeDepth())}, uint16(len(r.Content)))
	return slices.Concat(prefix, encodeRound(r.Round), r.Seed[:], r.Chain, opening, r.Content), nil
}

// ParseReport accepts exactly the outputs of [Report.Encode]. The result aliases
// encoded and is not yet verified. An error means [VerdictRejected].
func ParseReport(encoded []byte) (Report, error) {
	if len(encoded) < reportHeaderSize {
		return Report{}, fmt.Errorf("%w: size is %d bytes, expected at least %d", ErrMalformedReport, len(encoded), reportHeaderSize)
	}
	version, depth, contentSize := encoded[0], encoded[1], int(binary.BigEndian.Uint16(encoded[2:]))
	openingSize := 0
	if version == pairReportVersion {
		openingSize = PairOpeningSize
	} else if version != reportVersion {
		return Report{}, fmt.Errorf("%w: version is %d, expected %d or %d", ErrMalformedReport, version, reportVersion, pairReportVersion)
	}
	if depth > maxTreeDepth || openingSize+contentSize > MaxContentSize {
		return Report{}, fmt.Errorf("%w: tree depth %d or content length %d is out of range", ErrMalformedReport, depth, contentSize)
	}
	chainEnd := reportHeaderSize + Layout{CommitmentBatch: 1 << depth}.chainSizeAfter(HopCount)
	if len(encoded) != chainEnd+openingSize+contentSize {
		return Report{}, fmt.Errorf("%w: size is %d bytes, expected %d", ErrMalformedReport, len(encoded), chainEnd+openingSize+contentSize)
	}
	report := Report{
		Round:   binary.BigEndian.Uint64(encoded[4:]),
		Seed:    Seed(encoded[12:]),
		Chain:   encoded[reportHeaderSize:chainEnd:chainEnd],
		Content: slices.Clip(encoded[chainEnd+openingSize:]),
	}
	if opening := encoded[chainEnd:][:openingSize]; len(opening) > 0 {
		if opening[0] > 1 {
			return Report{}, fmt.Errorf("%w: pair index is %d, expected 0 or 1", ErrMalformedReport, opening[0])
		}
		report.Opening = &PairOpening{opening[0], [SaltSize]byte(opening[1:]), [sha256.Size]byte(opening[1+SaltSize:])}
	}
	return report, nil
}
