// Package symmetric holds the three symmetric primitives that onions and
// franking share: HMAC-SHA256, AES-128-CTR, and their SIV composition, a
// deterministic AEAD that needs no nonce.
package symmetric

import (
	"crypto/aes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"hushmarket.example/hush/internal/crypto/aes128"
	"hushmarket.example/hush/internal/crypto/sha256batch"
)

// Overhead is the size of the synthetic IV at the start of a sealed buffer.
const Overhead = aes.BlockSize

// ComputeMAC returns HMAC-SHA256 of the concatenation of parts.
func ComputeMAC(key []byte, parts ...[]byte) [sha256.Size]byte {
	return sha256batch.ComputeMAC(key, parts...)
}

// XORKeyStream XORs buffer in place with the AES-128-CTR keystream of key and iv.
func XORKeyStream(key, iv [16]byte, buffer []byte) { aes128.XORKeyStream(key, iv, buffer) }

// Seal encrypts buffer[Overhead:] in place and writes the synthetic IV, which
// is also the authentication tag, to buffer[:Overhead]. The first half of key
// encrypts and the second half authenticates.
func Seal(key [32]byte, associatedData, buffer []byte) {
	encryptWithIV(key, computeSyntheticIV(key, associatedData, buffer[Overhead:]), buffer)
}

// SealBatch is Seal for count items whose buffers have one length, and whose
// associated data has one length. getItem may reuse the memory of associatedData.
func SealBatch(count int, getItem func(index int) (key [32]byte, associatedData, buffer []byte)) {
	batch := sha256batch.AcquireBatch()
	defer batch.Release()
	var keys, macKeys, macs [sha256batch.LaneCount][32]byte
	var buffers [sha256batch.LaneCount][]byte
	for start := 0; start < count; start += len(keys) {
		groupSize := min(len(keys), count-start)
		for i := range groupSize {
			var associatedData []byte
			keys[i], associatedData, buffers[i] = getItem(start + i)
			copy(macKeys[i][:], keys[i][16:])
			batch.AddMessage(encodeLength(associatedData), associatedData, buffers[i][Overhead:])
		}
		batch.SetKeys(macKeys[:groupSize])
		batch.ComputeMACs(macs[:groupSize])
		for i := range groupSize {
			encryptWithIV(keys[i], [Overhead]byte(macs[i][:]), buffers[i])
		}
	}
}

func encryptWithIV(key [32]byte, iv [Overhead]byte, buffer []byte) {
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
	sum := ComputeMAC(key[16:], encodeLength(associatedData), associatedData, plaintext)
	return [Overhead]byte(sum[:])
}

func encodeLength(data []byte) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(len(data)))
}
