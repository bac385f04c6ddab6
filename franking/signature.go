package franking

import (
	"crypto/ed25519"
	"slices"

	"hushmarket.example/hush/internal/crypto/curvebatch"
)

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
	signatures, statements := make([][SignatureSize]byte, len(tags)), make([][]byte, len(tags))
	for i := range tags {
		tags[i].MemberKey = [32]byte(privateKeys[i][ed25519.SeedSize:])
		statements[i] = EncodeTagStatement(network, tags[i].Round, tags[i].Tag)
	}
	curvebatch.Sign(signatures, privateKeys[:len(tags)], statements)
	for i := range tags {
		tags[i].Signature = signatures[i]
	}
}

// Verify reports whether the signature is valid under the ZIP 215 rules and
// MemberKey passes [ValidatePublicKey].
func (t *SignedTag) Verify(network [32]byte) bool {
	var valid [1]bool
	VerifyTags(network, []SignedTag{*t}, valid[:])
	return valid[0]
}

// VerifyTags sets valid[i] to tags[i].Verify(network). Pass many tags in one
// call: eight can cost as little as one. It panics if valid is shorter than tags.
// It caches a table for each member key, so its running time reveals whether
// the process has passed it that key before.
func VerifyTags(network [32]byte, tags []SignedTag, valid []bool) {
	verifyTags(curvebatch.VerifyCached, network, tags, valid)
}

// verifyFunc is curvebatch.Verify, or one of its variants with a cache.
type verifyFunc func(valid []bool, keys [][32]byte, messages [][]byte, signatures [][SignatureSize]byte)

func verifyTags(verify verifyFunc, network [32]byte, tags []SignedTag, valid []bool) {
	verifySignatures(verify, slices.Clip(valid)[:len(tags)], func(i int) ([32]byte, []byte, [SignatureSize]byte) {
		return tags[i].MemberKey, EncodeTagStatement(network, tags[i].Round, tags[i].Tag), tags[i].Signature
	})
}

// verifySignatures is the one validity rule for member and hop signatures.
func verifySignatures(verify verifyFunc, valid []bool, getItem func(index int) (publicKey [32]byte, statement []byte, signature [SignatureSize]byte)) {
	keys, statements, signatures := make([][32]byte, len(valid)), make([][]byte, len(valid)), make([][SignatureSize]byte, len(valid))
	for i := range valid {
		keys[i], statements[i], signatures[i] = getItem(i)
	}
	verify(valid, keys, statements, signatures)
	for i := range valid {
		valid[i] = valid[i] && !isWeakKey(keys[i])
	}
}
