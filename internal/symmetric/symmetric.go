// Package symmetric holds the three symmetric primitives that onions and
// franking share: HMAC-SHA256, AES-128-CTR, and their SIV composition, a
// deterministic AEAD that needs no nonce.
package symmetric

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

// Overhead is the size of the synthetic IV at the start of a sealed buffer.
const Overhead = aes.BlockSize

// ComputeMAC returns HMAC-SHA256 of the concatenation of parts.
func ComputeMAC(key []byte, parts ...[]byte) (sum [sha256.Size]byte) {
	mac := hmac.New(sha256.New, key)
	for _, part := range parts {
		mac.Write(part)
	}
	mac.Sum(sum[:0])
	return sum
}

// XORKeyStream XORs buffer in place with the AES-128-CTR keystream of key and iv.
func XORKeyStream(key, iv [16]byte, buffer []byte) {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // Unreachable: the key size is fixed.
	}
	cipher.NewCTR(block, iv[:]).XORKeyStream(buffer, buffer)
}

// Seal encrypts buffer[Overhead:] in place and writes the synthetic IV, which
// is also the authentication tag, to buffer[:Overhead]. The first half of key
// encrypts and the second half authenticates.
func Seal(key [32]byte, associatedData, buffer []byte) {
	iv := computeSyntheticIV(key, associatedData, buffer[Overhead:])
	copy(buffer, iv[:])
	XORKeyStream([16]byte(key[:16]), iv, buffer[Overhead:])
}

// Open reverses Seal in place and returns the plaintext, which aliases buffer.
// If authentication fails, it zeroes buffer.
func Open(key [32]byte, associatedData, buffer []byte) (plaintext []byte, ok bool) {
	if len(buffer) < Overhead {
		return nil, false
	}
	iv, plaintext := [Overhead]byte(buffer), buffer[Overhead:]
	XORKeyStream([16]byte(key[:16]), iv, plaintext)
	expectedIV := computeSyntheticIV(key, associatedData, plaintext)
	if !hmac.Equal(iv[:], expectedIV[:]) {
		clear(buffer)
		return nil, false
	}
	return plaintext, true
}

func computeSyntheticIV(key [32]byte, associatedData, plaintext []byte) [Overhead]byte {
	length := binary.BigEndian.AppendUint64(nil, uint64(len(associatedData)))
	sum := ComputeMAC(key[16:], length, associatedData, plaintext)
	return [Overhead]byte(sum[:])
}
