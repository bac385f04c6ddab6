// Package franking lets the recipient of a message that crossed the mix prove
// its sender and content to moderation, and to nobody else.
//
// A message passes through these steps:
//
//  1. The sender picks a [Seed], derives a tag and five mask seeds from it, and
//     signs the tag with [SignTags].
//  2. The entry checks the signature with [VerifyTags], and seals the sender's
//     identity into a trailer with [BuildInitialTrailers].
//  3. Each hop, the entry included, appends a commitment to the trailer and
//     masks it with [Committer.CommitAndMask].
//  4. The recipient calls [Verifier.VerifyMessage], which returns a [Report].
//  5. Moderation calls [ParseReport] and [Verifier.VerifyReport].
//
// No party needs per-message state to verify a report, and no coalition of
// operators can produce a verified report against a member key that did not
// sign the message's tag.
//
// The package does no I/O and reads no clock. Everything in it is safe for
// concurrent use. Batch functions run on the calling goroutine and retain no
// buffer. Where one takes a buffer and a stride, element i starts at byte
// i*stride, and the bytes between elements are not touched.
// Verification caches 2 KB for each of up to 65,536 member keys, but never a report's sender,
// and 128 KB for each of up to 512 hop keys.
// docs/protocol.md specifies the formats.
package franking

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"

	"hushmarket.example/hush/internal/crypto/merkle"
	"hushmarket.example/hush/internal/crypto/symmetric"
)

// Sizes and counts fixed by the protocol.
const (
	// HopCount is the length of the chain. Positions run from 1 (the entry)
	// to HopCount (the exit). Arrays hold position p at index p-1.
	HopCount = 5

	SeedSize          = 32
	MaskSeedSize      = 16
	TagSize           = 32
	SignatureSize     = ed25519.SignatureSize
	EnvelopeSize      = symmetric.Overhead + ed25519.PublicKeySize + SignatureSize
	SenderBindingSize = 16

	// InitialTrailerSize is the size of a trailer before the entry's commitment.
	InitialTrailerSize = TagSize + EnvelopeSize + SenderBindingSize

	// MaxCommitmentBatch is the largest valid Layout.CommitmentBatch.
	MaxCommitmentBatch = 1 << maxTreeDepth

	maxTreeDepth = 6
	// A commitment is signature || leaf index || Merkle path.
	commitmentHeaderSize = SignatureSize + 1
)

// Domain-separation labels. The terminating zero makes the set prefix-free.
const (
	labelCommitmentKey = "hush/v1/commitment-key\x00"
	labelMaskSeed      = "hush/v1/mask-seed\x00"
	labelTagSignature  = "hush/v1/tag-signature\x00"
	labelEnvelope      = "hush/v1/envelope\x00"
	labelSenderBinding = "hush/v1/sender-binding\x00"
	labelCommitment    = "hush/v1/commitment\x00"
	labelTreePadding   = "hush/v1/tree-padding\x00"
	labelMessageID     = "hush/v1/message-id\x00"
	labelPairSeed      = "hush/v1/pair-seed\x00"
	labelPairSalt      = "hush/v1/pair-salt\x00"
	labelPairContent   = "hush/v1/pair-content\x00"
	labelFingerprint   = "hush/v1/fingerprint\x00"
)

// Layout holds the network parameter that determines the size of a trailer.
type Layout struct {
	// CommitmentBatch is the number of trailers under one hop signature: a
	// power of two from 1 to MaxCommitmentBatch.
	CommitmentBatch int
}

// Validate returns an error if the layout is invalid. The size methods are
// meaningful only for a valid layout.
func (l Layout) Validate() error {
	if l.CommitmentBatch < 1 || l.CommitmentBatch > MaxCommitmentBatch || l.CommitmentBatch != 1<<l.treeDepth() {
		return fmt.Errorf("franking: CommitmentBatch is %d, expected a power of two from 1 to %d",
			l.CommitmentBatch, MaxCommitmentBatch)
	}
	return nil
}

// TrailerSizeAfter returns the size of a trailer that leaves position. The
// trailer that enters position p has TrailerSizeAfter(p-1) bytes, and
// TrailerSizeAfter(0) is InitialTrailerSize.
func (l Layout) TrailerSizeAfter(position int) int {
	return l.chainSizeAfter(position) + SenderBindingSize
}

// TrailerSize returns the size of a complete trailer, as a mailbox stores it.
func (l Layout) TrailerSize() int { return l.TrailerSizeAfter(HopCount) }

// chainSizeAfter returns the size of the chain that leaves position. The chain
// is the trailer without its final field, the sender binding.
func (l Layout) chainSizeAfter(position int) int {
	return TagSize + EnvelopeSize + position*(commitmentHeaderSize+l.treeDepth()*merkle.HashSize)
}

func (l Layout) treeDepth() int { return merkle.ComputeDepth(l.CommitmentBatch) }

// inferLayout returns the layout whose complete chain has chainSize bytes.
// Every hop signs the tree depth, so a verifier need not know it in advance.
func inferLayout(chainSize int) (Layout, bool) {
	for depth := range maxTreeDepth + 1 {
		if layout := (Layout{CommitmentBatch: 1 << depth}); layout.chainSizeAfter(HopCount) == chainSize {
			return layout, true
		}
	}
	return Layout{}, false
}

func encodeRound(round uint64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 0, 8), round)
}
