package curvebatch

import (
	"crypto/ed25519"
	"fmt"
)

// signChunk signs up to chunkSize messages as in RFC 8032, section 5.1.6.
func (w *workspace) signChunk(signatures [][64]byte, keys []ed25519.PrivateKey, messages [][]byte) {
	for _, key := range keys {
		if len(key) != ed25519.PrivateKeySize {
			panic(fmt.Sprintf("curvebatch: private key length is %d, expected %d", len(key), ed25519.PrivateKeySize))
		}
	}
	for start, end := range splitRange(len(signatures), laneCount) {
		var encodedNonces [laneCount][32]byte
		digests := w.hasher.hashMessages(end-start, func(lane int) hashInput { return hashInput{keys[start+lane][:ed25519.SeedSize]} })
		for lane := range digests {
			clamped := clampScalar([32]byte(digests[lane][:32]))
			w.secretScalars[start+lane], w.noncePrefixes[lane] = decodeScalar(clamped[:]), [32]byte(digests[lane][32:])
		}
		digests = w.hasher.hashMessages(end-start, func(lane int) hashInput { return hashInput{w.noncePrefixes[lane][:], messages[start+lane]} })
		for lane := range digests {
			w.nonces[start+lane] = reduceDigest(&digests[lane])
			w.nonces[start+lane].encode(encodedNonces[lane][:])
		}
		w.multiplyBase(encodedNonces[:end-start])
		w.x[start/laneCount], w.y[start/laneCount], w.z[start/laneCount] = w.sum.x, w.sum.y, w.sum.z
	}

	w.divideByZ(len(signatures), &w.x, &w.y)
	for i := range signatures {
		r := (*[32]byte)(signatures[i][:32])
		w.y[i/laneCount].encodeLane(i%laneCount, r)
		r[31] |= w.x[i/laneCount].getSignBit(i%laneCount) << 7
	}

	for start, end := range splitRange(len(signatures), laneCount) {
		digests := w.hasher.hashMessages(end-start, func(lane int) hashInput {
			return hashInput{signatures[start+lane][:32], keys[start+lane][ed25519.SeedSize:], messages[start+lane]}
		})
		for i := start; i < end; i++ {
			challenge := reduceDigest(&digests[i-start])
			s := multiplyAddModOrder(&challenge, &w.secretScalars[i], &w.nonces[i])
			s.encode(signatures[i][32:])
		}
	}
}
