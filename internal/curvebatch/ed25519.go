package curvebatch

import (
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"

	"filippo.io/edwards25519"
)

// hashToScalar returns the SHA-512 of the concatenated parts, modulo the group order.
func hashToScalar(parts ...[]byte) (scalar edwards25519.Scalar) {
	hash := sha512.New()
	for _, part := range parts {
		hash.Write(part)
	}
	_, _ = scalar.SetUniformBytes(hash.Sum(make([]byte, 0, sha512.Size))) // fails only on a wrong length
	return scalar
}

func (w *workspace) addBaseMultiples(scalars [][32]byte) {
	w.addFixedMultiples(scalars, tableSelection{table: BasePoint().table, laneMask: 0xff})
}

// signChunk signs up to chunkSize messages as in RFC 8032, section 5.1.6.
func (w *workspace) signChunk(signatures [][64]byte, keys []ed25519.PrivateKey, messages [][]byte) {
	for start, end := range splitRange(len(signatures), laneCount) {
		var encodedNonces [laneCount][32]byte
		for i := start; i < end; i++ {
			if len(keys[i]) != ed25519.PrivateKeySize {
				panic(fmt.Sprintf("curvebatch: private key length is %d, expected %d", len(keys[i]), ed25519.PrivateKeySize))
			}
			expandedKey := sha512.Sum512(keys[i][:ed25519.SeedSize])
			_, _ = w.secretScalars[i].SetBytesWithClamping(expandedKey[:32]) // fails only on a wrong length
			w.nonces[i] = hashToScalar(expandedKey[32:], messages[i])
			encodedNonces[i-start] = [32]byte(w.nonces[i].Bytes())
		}
		w.sum = identityPoint
		w.addBaseMultiples(encodedNonces[:end-start])
		w.x[start/laneCount], w.y[start/laneCount], w.z[start/laneCount] = w.sum.x, w.sum.y, w.sum.z
	}
	w.divideByZ(len(signatures), &w.x, &w.y)
	for i := range signatures {
		r := (*[32]byte)(signatures[i][:32])
		w.y[i/laneCount].encodeLane(i%laneCount, r)
		r[31] |= w.x[i/laneCount].getSignBit(i%laneCount) << 7
		s := hashToScalar(r[:], keys[i][ed25519.SeedSize:], messages[i])
		copy(signatures[i][32:], s.MultiplyAdd(&s, &w.secretScalars[i], &w.nonces[i]).Bytes())
	}
}

// verifyVector checks 8(SB - kA - R) = 0 for up to laneCount signatures. Each
// lane evaluates its own equation, so an invalid signature costs the same as a valid one.
func (w *workspace) verifyVector(valid []bool, keys [][32]byte, messages [][]byte, signatures [][64]byte) {
	var r, s, k [laneCount][32]byte
	var validLanes uint8
	for lane := range valid {
		r[lane] = [32]byte(signatures[lane][:32])
		if _, err := new(edwards25519.Scalar).SetCanonicalBytes(signatures[lane][32:]); err == nil {
			s[lane] = [32]byte(signatures[lane][32:])
			validLanes |= 1 << lane
		}
		challenge := hashToScalar(r[lane][:], keys[lane][:], messages[lane])
		k[lane] = [32]byte(challenge.Bytes())
	}

	validLanes &= w.sum.decodeNegated(keys)
	w.multiplySum(k[:len(valid)])
	w.addBaseMultiples(s[:len(valid)])
	var negatedR point
	validLanes &= negatedR.decodeNegated(r[:])
	w.addend.setPoint(&negatedR)
	addCachedPoint(&w.sum, &w.addend)
	doublePoint(&w.sum, 3)
	validLanes &= w.sum.x.findZeroLanes() & findEqualLanes(&w.sum.y, &w.sum.z)
	for lane := range valid {
		valid[lane] = validLanes>>lane&1 == 1
	}
}
