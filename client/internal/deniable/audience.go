package deniable

import (
	"crypto/rand"
	"crypto/sha512"
	"encoding/binary"
	"slices"

	"filippo.io/edwards25519"
)

const (
	labelAudience    = "hush/v1/audience\x00"
	labelCoefficient = "hush/v1/audience/coefficient\x00"
	labelChallenge   = "hush/v1/audience/challenge\x00"

	scalarSize = 32
	// ProofSize is the size of a proof, for any number of verifiers.
	ProofSize = 3 * scalarSize
)

// Audience is a set of designated verifiers.
//
// A proof is a Schnorr ring signature (Abe, Ohkubo and Suzuki) by either the prover's key or the
// verifiers' aggregate key. Signing with the aggregate takes every verifier's private key, so each
// verifier is convinced. Anybody can generate an audience, and then sign for any prover.
type Audience struct{ aggregate *edwards25519.Point }

// NewAudience returns an error if one of publicKeys is not a curve point.
func NewAudience(publicKeys [][32]byte) (*Audience, error) {
	points := make([]*edwards25519.Point, len(publicKeys))
	for i := range publicKeys {
		var err error
		if points[i], err = new(edwards25519.Point).SetBytes(publicKeys[i][:]); err != nil {
			return nil, err
		}
	}
	return &Audience{new(edwards25519.Point).VarTimeMultiScalarMult(deriveCoefficients(publicKeys), points)}, nil
}

// deriveCoefficients makes each coefficient depend on all keys, so that no key can be chosen to cancel another.
func deriveCoefficients(publicKeys [][32]byte) (coefficients []*edwards25519.Scalar) {
	list := []byte(labelAudience)
	for _, key := range publicKeys {
		list = append(list, key[:]...)
	}
	digest := sha512.Sum512(list)
	for i := range publicKeys {
		coefficients = append(coefficients, hashToScalar([]byte(labelCoefficient), digest[:], binary.BigEndian.AppendUint32(nil, uint32(i))))
	}
	return coefficients
}

// Prove returns a proof that the holder of prover made statement. It returns nil if prover.Public is not a curve point.
func (a *Audience) Prove(prover KeyPair, statement []byte) []byte {
	r, ok := a.newRing(prover.Public, statement)
	if !ok {
		return nil
	}
	return r.signAs(0, deriveScalar(prover.Seed))
}

// Verify checks the result of Prove.
func (a *Audience) Verify(prover [32]byte, statement, proof []byte) bool {
	r, ok := a.newRing(prover, statement)
	if !ok || len(proof) != ProofSize {
		return false
	}
	var scalars []*edwards25519.Scalar // The challenge of key 0, and both responses.
	for encoded := range slices.Chunk(proof, scalarSize) {
		scalar, err := new(edwards25519.Scalar).SetCanonicalBytes(encoded)
		if err != nil {
			return false
		}
		scalars = append(scalars, scalar)
	}
	return r.deriveNextChallenge(1, r.deriveNextChallenge(0, scalars[0], scalars[1]), scalars[2]).Equal(scalars[0]) == 1
}

type ring struct {
	keys      [2]*edwards25519.Point
	statement []byte
}

func (a *Audience) newRing(prover [32]byte, statement []byte) (ring, bool) {
	point, err := new(edwards25519.Point).SetBytes(prover[:])
	return ring{[2]*edwards25519.Point{point, a.aggregate}, slices.Concat(prover[:], a.aggregate.Bytes(), statement)}, err == nil
}

func (r ring) signAs(index int, privateKey *edwards25519.Scalar) []byte {
	var challenges, responses [2]*edwards25519.Scalar
	other, nonce := 1-index, generateScalar()
	challenges[other], responses[other] = r.hashCommitment(index, new(edwards25519.Point).ScalarBaseMult(nonce)), generateScalar()
	challenges[index] = r.deriveNextChallenge(other, challenges[other], responses[other])
	responses[index] = nonce.Subtract(nonce, new(edwards25519.Scalar).Multiply(challenges[index], privateKey))
	return slices.Concat(challenges[0].Bytes(), responses[0].Bytes(), responses[1].Bytes())
}

func (r ring) deriveNextChallenge(index int, challenge, response *edwards25519.Scalar) *edwards25519.Scalar {
	return r.hashCommitment(index, new(edwards25519.Point).VarTimeDoubleScalarBaseMult(challenge, r.keys[index], response))
}

func (r ring) hashCommitment(index int, commitment *edwards25519.Point) *edwards25519.Scalar {
	return hashToScalar([]byte(labelChallenge), []byte{byte(index)}, commitment.Bytes(), r.statement)
}

// deriveScalar returns the private scalar of an Ed25519 seed.
func deriveScalar(seed [32]byte) *edwards25519.Scalar {
	privateKey := DeriveExchangeKey(seed)
	scalar, _ := new(edwards25519.Scalar).SetBytesWithClamping(privateKey[:]) // It fails only for another length.
	return scalar
}

func hashToScalar(parts ...[]byte) *edwards25519.Scalar {
	digest := sha512.Sum512(slices.Concat(parts...))
	scalar, _ := new(edwards25519.Scalar).SetUniformBytes(digest[:]) // It fails only for another length.
	return scalar
}

func generateScalar() *edwards25519.Scalar {
	var seed [32]byte
	rand.Read(seed[:])
	return hashToScalar(seed[:])
}
