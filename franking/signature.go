package franking

import (
	"crypto/ed25519"
	"slices"

	"github.com/hdevalence/ed25519consensus"
)

// verificationBatchSize bounds the number of signatures that one invalid
// signature sends to individual verification.
const verificationBatchSize = 64

// SignedTag is a member's signature on the tag of one onion.
type SignedTag struct {
	MemberKey [32]byte
	Round     uint64
	Tag       [TagSize]byte
	Signature [SignatureSize]byte
}

// EncodeTagStatement returns the bytes that a member signs for tag.
func EncodeTagStatement(network [32]byte, round uint64, tag [TagSize]byte) []byte {
	return slices.Concat([]byte(labelTagSignature), network[:], encodeRound(round), tag[:])
}

// SignTags signs the Round and Tag of each tags[i] with privateKeys[i], and
// sets its MemberKey and Signature. It panics if privateKeys is shorter than tags.
func SignTags(network [32]byte, privateKeys []ed25519.PrivateKey, tags []SignedTag) {
	for i := range tags {
		tag := &tags[i]
		statement := EncodeTagStatement(network, tag.Round, tag.Tag)
		tag.MemberKey = [32]byte(privateKeys[i][ed25519.SeedSize:])
		tag.Signature = [SignatureSize]byte(ed25519.Sign(privateKeys[i], statement))
	}
}

// Verify reports whether the signature is valid under the ZIP 215 rules and
// MemberKey passes [ValidatePublicKey].
func (t *SignedTag) Verify(network [32]byte) bool {
	return verifySignature(t.MemberKey, EncodeTagStatement(network, t.Round, t.Tag), t.Signature[:])
}

// VerifyTags sets valid[i] to tags[i].Verify(network), using batch
// verification. It panics if valid is shorter than tags.
func VerifyTags(network [32]byte, tags []SignedTag, valid []bool) {
	for batch := range slices.Chunk(tags, verificationBatchSize) {
		allValid := len(batch) > 1 && verifyTagBatch(network, batch)
		for i := range batch {
			valid[i] = allValid || batch[i].Verify(network)
		}
		valid = valid[len(batch):]
	}
}

// verifyTagBatch reports whether every element of tags is valid.
func verifyTagBatch(network [32]byte, tags []SignedTag) bool {
	verifier := ed25519consensus.NewPreallocatedBatchVerifier(len(tags))
	for i := range tags {
		tag := &tags[i]
		if isWeakKey(tag.MemberKey) {
			return false
		}
		verifier.Add(tag.MemberKey[:], EncodeTagStatement(network, tag.Round, tag.Tag), tag.Signature[:])
	}
	return verifier.Verify()
}

// verifySignature is the one validity rule for member and hop signatures.
func verifySignature(publicKey [32]byte, statement, signature []byte) bool {
	return !isWeakKey(publicKey) && ed25519consensus.Verify(publicKey[:], statement, signature)
}
