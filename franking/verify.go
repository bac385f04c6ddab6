package franking

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"hushmarket.example/hush/internal/merkle"
)

var (
	// ErrInvalidChain means that a trailer does not prove the given content,
	// round and seed under the verifier's keys.
	ErrInvalidChain = errors.New("franking: invalid commitment chain")
	// ErrWrongAuthor means that the chain is valid, but the sender binding is
	// not that of the expected author.
	ErrWrongAuthor = errors.New("franking: sender binding does not match the author")
)

// Verifier holds the public values that verify the trailers of a round.
type Verifier struct {
	Network [32]byte
	// HopKeys holds each position's franking public key for the message's round.
	HopKeys [HopCount][32]byte
}

// VerifyMessage checks that trailer proves content in round, and that the entry
// authenticated author as its sender. It returns the message's Report, which
// shares no memory with the arguments.
//
// A recipient displays a message only if VerifyMessage and [ParseContent] both
// accept content. A sender checks an acknowledgement by passing its own member
// key; content is opaque here, so that also works for a throwaway tag.
func (v Verifier) VerifyMessage(round uint64, seed Seed, content, trailer []byte, author [32]byte) (Report, error) {
	chainSize := max(len(trailer)-SenderBindingSize, 0)
	report := Report{Round: round, Seed: seed, Content: bytes.Clone(content), Chain: bytes.Clone(trailer[:chainSize])}
	opened, err := v.openTrailer(report, trailer[chainSize:])
	if err != nil {
		return Report{}, err
	}
	expectedBinding := computeSenderBinding(opened.entryMaskSeed, author)
	if !hmac.Equal(opened.senderBinding, expectedBinding[:]) {
		return Report{}, ErrWrongAuthor
	}
	return report, nil
}

// VerifyChain runs every check of a report that needs no secret. It returns an
// error exactly when [Verifier.VerifyReport] returns VerdictRejected, so anyone
// can use it to show that a rejection was false.
func (v Verifier) VerifyChain(report Report) error {
	_, _, err := v.openReport(report)
	return err
}

// VerifyReport decides a report. envelopeKey must be the entry's key for
// report.Round: any other key turns a genuine report into VerdictEntryFault.
func (v Verifier) VerifyReport(report Report, envelopeKey [32]byte) Outcome {
	content, opened, err := v.openReport(report)
	if err != nil {
		return Outcome{Verdict: VerdictRejected}
	}
	messageID := sha256.Sum256(slices.Concat(
		[]byte(labelMessageID), v.Network[:], encodeRound(report.Round), opened.tag[:], opened.envelope[:]))
	signedTag, ok := openEnvelope(v.Network, envelopeKey, report.Round, opened.tag, opened.envelope)
	outcome := Outcome{Verdict: VerdictEntryFault, MessageID: messageID, Content: content, Commitments: opened.commitments}
	if ok && signedTag.Verify(v.Network) {
		outcome.Verdict, outcome.Sender = VerdictVerified, signedTag.MemberKey
	}
	return outcome
}

// openedTrailer is an initial trailer that was recovered from a valid chain.
type openedTrailer struct {
	tag           [TagSize]byte
	envelope      [EnvelopeSize]byte
	senderBinding []byte // Empty for a report.
	entryMaskSeed MaskSeed
	commitments   [HopCount]Commitment
}

func (v Verifier) openReport(report Report) (Content, openedTrailer, error) {
	content, err := ParseContent(report.Content)
	if err != nil {
		return Content{}, openedTrailer{}, err
	}
	if content.Kind == KindControl {
		return Content{}, openedTrailer{}, fmt.Errorf("%w: kind %s is not reportable", ErrInvalidContent, content.Kind)
	}
	opened, err := v.openTrailer(report, nil)
	return content, opened, err
}

// openTrailer is the one chain verification, shared by recipients and
// moderation. maskedBinding, which may be empty, is unmasked with the chain.
// All symmetric checks precede the signature verification.
func (v Verifier) openTrailer(report Report, maskedBinding []byte) (openedTrailer, error) {
	layout, ok := inferLayout(len(report.Chain))
	if !ok {
		return openedTrailer{}, fmt.Errorf("%w: no layout has a chain of %d bytes", ErrInvalidChain, len(report.Chain))
	}

	maskSeeds := report.Seed.DeriveMaskSeeds(report.Round)
	trailer := slices.Concat(report.Chain, maskedBinding)
	var commitments [HopCount]Commitment
	for position := HopCount; position >= 1; position-- {
		applyMask(maskSeeds[position-1], report.Round, position, trailer)
		start, end := layout.chainSizeAfter(position-1), layout.chainSizeAfter(position)
		commitment := trailer[start:end]
		leafIndex, path := int(commitment[SignatureSize]), commitment[commitmentHeaderSize:]
		if commitments[position-1].Root, ok = merkle.ComputeRoot(leafIndex, trailer[:start], path); !ok {
			return openedTrailer{}, fmt.Errorf("%w: leaf index of position %d is out of range", ErrInvalidChain, position)
		}
		commitments[position-1].Signature = [SignatureSize]byte(commitment)
		trailer = slices.Delete(trailer, start, end)
	}

	tag := report.Seed.ComputeTag(report.Round, report.Content)
	if !hmac.Equal(tag[:], trailer[:TagSize]) {
		return openedTrailer{}, fmt.Errorf("%w: tag does not match the content", ErrInvalidChain)
	}
	var valid [HopCount]bool
	verifySignatures(valid[:], func(i int) ([32]byte, []byte, [SignatureSize]byte) {
		return v.HopKeys[i], encodeCommitmentStatement(layout, v.Network, i+1, report.Round, commitments[i].Root), commitments[i].Signature
	})
	if i := slices.Index(valid[:], false); i >= 0 {
		return openedTrailer{}, fmt.Errorf("%w: signature of position %d is invalid", ErrInvalidChain, i+1)
	}
	return openedTrailer{
		tag:           tag,
		envelope:      [EnvelopeSize]byte(trailer[TagSize:]),
		senderBinding: trailer[TagSize+EnvelopeSize:],
		entryMaskSeed: maskSeeds[0],
		commitments:   commitments,
	}, nil
}
