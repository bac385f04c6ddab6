package franking

import (
	"fmt"
	"slices"

	"hushmarket.example/hush/internal/strided"
	"hushmarket.example/hush/internal/symmetric"
)

// BuildInitialTrailers writes tag || envelope || sender binding for each
// element of tags to trailers: InitialTrailerSize bytes at every trailerStride.
// The output is deterministic, and is the input of position 1's [Committer].
//
// Every element of tags must have passed [VerifyTags]: an envelope with an
// invalid signature is evidence against the entry. maskSeeds[i] is the mask
// seed from the entry's layer of the onion that came with tags[i].
func BuildInitialTrailers(network, envelopeKey [32]byte, tags []SignedTag, maskSeeds []MaskSeed, trailers []byte, trailerStride int) error {
	if len(maskSeeds) != len(tags) {
		return fmt.Errorf("franking: got %d mask seeds for %d tags", len(maskSeeds), len(tags))
	}
	outputs, err := strided.NewView(trailers, len(tags), InitialTrailerSize, trailerStride)
	if err != nil {
		return fmt.Errorf("franking: trailers: %w", err)
	}
	for i := range tags {
		envelope := sealEnvelope(network, envelopeKey, &tags[i])
		binding := computeSenderBinding(maskSeeds[i], tags[i].MemberKey)
		trailer := outputs.At(i)
		copy(trailer, tags[i].Tag[:])
		copy(trailer[TagSize:], envelope[:])
		copy(trailer[TagSize+EnvelopeSize:], binding[:])
	}
	return nil
}

func sealEnvelope(network, envelopeKey [32]byte, tag *SignedTag) (envelope [EnvelopeSize]byte) {
	plaintext := envelope[symmetric.Overhead:]
	copy(plaintext, tag.MemberKey[:])
	copy(plaintext[len(tag.MemberKey):], tag.Signature[:])
	symmetric.Seal(envelopeKey, encodeEnvelopeContext(network, tag.Round, tag.Tag), envelope[:])
	return envelope
}

// openEnvelope decrypts envelope. It does not verify the signature inside.
func openEnvelope(network, envelopeKey [32]byte, round uint64, tag [TagSize]byte, envelope [EnvelopeSize]byte) (SignedTag, bool) {
	plaintext, ok := symmetric.Open(envelopeKey, encodeEnvelopeContext(network, round, tag), envelope[:])
	if !ok {
		return SignedTag{}, false
	}
	return SignedTag{
		MemberKey: [32]byte(plaintext),
		Round:     round,
		Tag:       tag,
		Signature: [SignatureSize]byte(plaintext[32:]),
	}, true
}

func encodeEnvelopeContext(network [32]byte, round uint64, tag [TagSize]byte) []byte {
	return slices.Concat([]byte(labelEnvelope), network[:], encodeRound(round), tag[:])
}

// computeSenderBinding tells the recipient which member the entry
// authenticated. The recipient can compute it for any memberKey, so it proves
// nothing to a third party.
func computeSenderBinding(entryMaskSeed MaskSeed, memberKey [32]byte) [SenderBindingSize]byte {
	sum := symmetric.ComputeMAC(entryMaskSeed[:], []byte(labelSenderBinding), memberKey[:])
	return [SenderBindingSize]byte(sum[:])
}
