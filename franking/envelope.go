package franking

import (
	"fmt"

	"hushmarket.example/hush/internal/base/strided"
	"hushmarket.example/hush/internal/crypto/symmetric"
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
	var context []byte
	symmetric.SealBatch(len(tags), func(i int) (key [32]byte, associatedData, envelope []byte) {
		tag := &tags[i]
		binding := computeSenderBinding(maskSeeds[i], tag.MemberKey)
		trailer := append(outputs.At(i)[:0], tag.Tag[:]...)
		trailer = append(trailer[:TagSize+symmetric.Overhead], tag.MemberKey[:]...)
		trailer = append(trailer, tag.Signature[:]...)
		trailer = append(trailer, binding[:]...)
		context = appendEnvelopeContext(context[:0], network, tag.Round, tag.Tag)
		return envelopeKey, context, trailer[TagSize:][:EnvelopeSize]
	})
	return nil
}

// openEnvelope decrypts envelope. It does not verify the signature inside.
func openEnvelope(network, envelopeKey [32]byte, round uint64, tag [TagSize]byte, envelope [EnvelopeSize]byte) (SignedTag, bool) {
	plaintext, ok := symmetric.Open(envelopeKey, appendEnvelopeContext(nil, network, round, tag), envelope[:])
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

func appendEnvelopeContext(destination []byte, network [32]byte, round uint64, tag [TagSize]byte) []byte {
	destination = append(append(destination, labelEnvelope...), network[:]...)
	return append(append(destination, encodeRound(round)...), tag[:]...)
}

// computeSenderBinding tells the recipient which member the entry
// authenticated. The recipient can compute it for any memberKey, so it proves
// nothing to a third party.
func computeSenderBinding(entryMaskSeed MaskSeed, memberKey [32]byte) [SenderBindingSize]byte {
	sum := symmetric.ComputeMAC(entryMaskSeed[:], []byte(labelSenderBinding), memberKey[:])
	return [SenderBindingSize]byte(sum[:])
}
