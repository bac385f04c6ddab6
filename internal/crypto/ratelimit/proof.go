package ratelimit

import (
	"crypto/sha512"
	"crypto/subtle"
	"slices"
)

const challengeSize = 16

// equation says that result is the sum of secrets[i]·bases[i].
type equation struct {
	result *element
	bases  []*element
}

// statement is the subject of a Schnorr proof that one list of secrets satisfies all equations.
// A proof is the Fiat-Shamir challenge, followed by one response for each secret.
type statement struct {
	// context starts with a label that determines the number of equations and bases.
	context   []byte
	equations []equation
}

func (s statement) prove(secrets []*scalar) []byte {
	nonces := make([]*scalar, len(secrets))
	for index := range nonces {
		nonces[index] = generateScalar()
	}
	proof := s.computeChallenge(func(e equation) *element { return new(element).MultiScalarMult(nonces, e.bases) })
	negatedChallenge := new(scalar).Negate(widenScalar(proof))
	for index, secret := range secrets {
		proof = append(proof, new(scalar).MultiplyAdd(negatedChallenge, secret, nonces[index]).Bytes()...)
	}
	return proof
}

// verify requires a proof of the right size.
func (s statement) verify(proof []byte) bool {
	factors := []*scalar{widenScalar(proof[:challengeSize])}
	for chunk := range slices.Chunk(proof[challengeSize:], scalarSize) {
		response, err := new(scalar).SetCanonicalBytes(chunk)
		if err != nil {
			return false
		}
		factors = append(factors, response)
	}
	return subtle.ConstantTimeCompare(proof[:challengeSize], s.computeChallenge(func(e equation) *element {
		return new(element).VarTimeMultiScalarMult(factors, append([]*element{e.result}, e.bases...))
	})) == 1
}

func (s statement) computeChallenge(computeCommitment func(equation) *element) []byte {
	hash := sha512.New()
	hash.Write(s.context)
	for _, e := range s.equations {
		for _, value := range append([]*element{computeCommitment(e), e.result}, e.bases...) {
			hash.Write(value.Bytes())
		}
	}
	return hash.Sum(nil)[:challengeSize]
}
