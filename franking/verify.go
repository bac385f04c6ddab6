package franking

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"hushmarket.example/hush/internal/crypto/curvebatch"
	"hushmarket.example/hush/internal/crypto/merkle"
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
	if _, err := parseReportableContent(report.Content); err != nil {
		return err
	}
	_, err := v.openTrailer(report, nil)
	return err
}

// VerifyReport decides a report. envelopeKey must be the entry's key for
// report.Round: any other key turns a genuine report into VerdictEntryFault.
func (v Verifier) VerifyReport(report Report, envelopeKey [32]byte) Outcome {
	return VerifyReports(v.Network, []ReportInput{{report, v.HopKeys, envelopeKey}})[0]
}

// ReportInput holds a report and the keys of its round.
type ReportInput struct {
	Report      Report
	HopKeys     [HopCount][32]byte
	EnvelopeKey [32]byte
}

// VerifyReports returns [Verifier.VerifyReport] of each input. Pass many inputs
// in one call: the signatures of eight can cost as little as those of one.
func VerifyReports(network [32]byte, inputs []ReportInput) []Outcome {
	outcomes, contents := make([]Outcome, len(inputs)), make([]Content, len(inputs))
	trailers := make([]openedTrailer, 0, len(inputs))
	for i, input := range inputs {
		outcomes[i].Verdict = VerdictRejected
		var err error
		if contents[i], err = parseReportableContent(input.Report.Content); err != nil {
			continue
		}
		if opened, err := (Verifier{network, input.HopKeys}).unmaskTrailer(input.Report, nil); err == nil {
			opened.inputIndex = i
			trailers = append(trailers, opened)
		}
	}
	// The last signature covers all others, so a forgery costs only that verification.
	trailers = selectSigned(trailers, HopCount, HopCount)
	trailers = selectSigned(trailers, 1, HopCount-1)

	var tags []SignedTag
	var tagOutcomes []*Outcome
	for _, opened := range trailers {
		i := opened.inputIndex
		outcomes[i] = Outcome{Verdict: VerdictEntryFault, MessageID: opened.computeMessageID(inputs[i].Report), Content: contents[i], Commitments: opened.commitments}
		if tag, ok := openEnvelope(network, inputs[i].EnvelopeKey, opened.round, opened.tag, opened.envelope); ok {
			tags, tagOutcomes = append(tags, tag), append(tagOutcomes, &outcomes[i])
		}
	}
	valid := make([]bool, len(tags))
	// With cached keys, timing would show who has been reported.
	verifyTags(curvebatch.Verify, network, tags, valid)
	for i, outcome := range tagOutcomes {
		if valid[i] {
			outcome.Verdict, outcome.Sender = VerdictVerified, tags[i].MemberKey
		}
	}
	return outcomes
}

// ComputeMessageID returns the MessageID that report's Outcome has if its chain is valid. It
// needs no keys, and verifies nothing.
func ComputeMessageID(network [32]byte, report Report) ([32]byte, error) {
	opened, err := Verifier{Network: network}.unmaskTrailer(report, nil)
	if err != nil {
		return [32]byte{}, err
	}
	return opened.computeMessageID(report), nil
}

func (o *openedTrailer) computeMessageID(report Report) [32]byte {
	return sha256.Sum256(slices.Concat(
		[]byte(labelMessageID), o.verifier.Network[:], encodeRound(o.round), o.tag[:], o.envelope[:], report.Opening.encodeOpening()))
}

// openedTrailer is an unmasked trailer. It proves nothing until selectSigned
// has accepted every position.
type openedTrailer struct {
	verifier   Verifier
	layout     Layout
	round      uint64
	inputIndex int // Set by VerifyReports.

	tag           [TagSize]byte
	envelope      [EnvelopeSize]byte
	senderBinding []byte // Empty for a report.
	entryMaskSeed MaskSeed
	commitments   [HopCount]Commitment
}

func parseReportableContent(encoded []byte) (Content, error) {
	content, err := ParseContent(encoded)
	if err == nil && !content.Kind.IsReportable() {
		return Content{}, fmt.Errorf("%w: kind %s is not reportable", ErrInvalidContent, content.Kind)
	}
	return content, err
}

// selectSigned removes the trailers that have an invalid signature at any of
// the positions from firstPosition to lastPosition.
func selectSigned(trailers []openedTrailer, firstPosition, lastPosition int) []openedTrailer {
	count := lastPosition - firstPosition + 1
	valid := make([]bool, len(trailers)*count)
	verifySignatures(curvebatch.VerifyFrequent, valid, func(i int) ([32]byte, []byte, [SignatureSize]byte) {
		t, position := &trailers[i/count], firstPosition+i%count
		commitment := t.commitments[position-1]
		return t.verifier.HopKeys[position-1], encodeCommitmentStatement(t.layout, t.verifier.Network, position, t.round, commitment.Root), commitment.Signature
	})
	signed := trailers[:0]
	for i := range trailers {
		if !slices.Contains(valid[i*count:][:count], false) {
			signed = append(signed, trailers[i])
		}
	}
	return signed
}

// openTrailer verifies one chain.
func (v Verifier) openTrailer(report Report, maskedBinding []byte) (openedTrailer, error) {
	opened, err := v.unmaskTrailer(report, maskedBinding)
	if err == nil && len(selectSigned([]openedTrailer{opened}, 1, HopCount)) == 0 {
		return openedTrailer{}, fmt.Errorf("%w: a hop's signature is invalid", ErrInvalidChain)
	}
	return opened, err
}

// unmaskTrailer runs the symmetric checks, for recipients and moderation alike.
// maskedBinding, which may be empty, is unmasked with the chain.
func (v Verifier) unmaskTrailer(report Report, maskedBinding []byte) (openedTrailer, error) {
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

	tag := report.ComputeTag()
	if !hmac.Equal(tag[:], trailer[:TagSize]) {
		return openedTrailer{}, fmt.Errorf("%w: tag does not match the content", ErrInvalidChain)
	}
	return openedTrailer{
		verifier:      v,
		layout:        layout,
		round:         report.Round,
		tag:           tag,
		envelope:      [EnvelopeSize]byte(trailer[TagSize:]),
		senderBinding: trailer[TagSize+EnvelopeSize:],
		entryMaskSeed: maskSeeds[0],
		commitments:   commitments,
	}, nil
}
