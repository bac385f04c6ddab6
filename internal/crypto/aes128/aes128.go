// Package aes128 implements AES-128 in CTR and GCM modes for keys that are used once.
//
// For a message of onion size, crypto/cipher spends most of its time allocating
// and filling key schedules. On amd64 with AES-NI and AVX2, this package keeps
// them in registers. Elsewhere, and before kernels.Enable, it calls crypto/cipher, with identical results.
//
// A destination must start at the same address as its source, or not overlap it.
package aes128

//go:generate go run -C ../asmgen . -out ../aes128/avx512_amd64.s aes-avx512
//go:generate go run -C ../asmgen . -out ../aes128/aesni_amd64.s aes-aesni

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"math"

	"hushmarket.example/hush/internal/crypto/kernels"
)

const (
	// TagSize is the size of a GCM tag.
	TagSize = 16

	// maxKernelLength bounds the time for which a kernel blocks preemption. It
	// also keeps GCM's 32-bit counter from wrapping.
	maxKernelLength = 1 << 20
)

// A backend is an implementation. A processor that supports one supports those before it.
type backend int

const (
	libraryBackend backend = iota
	aesniBackend
	avx512Backend
)

// activeBackend is changed only by tests.
var activeBackend = detectBackend()

func canUseKernels(length int) bool {
	return kernels.AreEnabled() && activeBackend != libraryBackend && length > 0 && length <= maxKernelLength
}

// XORKeyStream XORs buffer in place with the CTR keystream of key and iv.
func XORKeyStream(key, iv [16]byte, buffer []byte) {
	// The kernel does not carry into the upper half of the counter.
	if canUseKernels(len(buffer)) && binary.BigEndian.Uint64(iv[8:]) <= math.MaxUint64-uint64(len(buffer)/aes.BlockSize) {
		xorKeyStream(&key, &iv, &buffer[0], &buffer[0], len(buffer))
		return
	}
	escapingIV := iv // keeps iv on the stack in the other branch
	cipher.NewCTR(newBlock(key), escapingIV[:]).XORKeyStream(buffer, buffer)
}

// Seal writes the GCM encryption of plaintext, without associated data, to
// sealed[:len(plaintext)+TagSize].
func Seal(key [16]byte, nonce [12]byte, sealed, plaintext []byte) {
	ciphertext, tag := sealed[:len(plaintext)], (*[TagSize]byte)(sealed[len(plaintext):])
	if !canUseKernels(len(plaintext)) {
		escapingNonce := nonce
		newGCM(key).Seal(sealed[:0], escapingNonce[:], plaintext, nil)
		return
	}
	xorKeyStream(&key, newCounterBlock(nonce, 2), &ciphertext[0], &plaintext[0], len(plaintext))
	*tag = computeTag(&key, nonce, ciphertext)
}

// Open reverses Seal into plaintext[:len(sealed)-TagSize], and reports whether
// sealed is authentic. If it is not, those bytes are zeroed.
func Open(key [16]byte, nonce [12]byte, plaintext, sealed []byte) bool {
	length := len(sealed) - TagSize
	if length < 0 {
		return false
	}
	plaintext = plaintext[:length]
	if !canUseKernels(length) {
		escapingNonce := nonce
		if _, err := newGCM(key).Open(plaintext[:0], escapingNonce[:], sealed, nil); err == nil {
			return true
		}
	} else if tag := computeTag(&key, nonce, sealed[:length]); subtle.ConstantTimeCompare(tag[:], sealed[length:]) == 1 {
		xorKeyStream(&key, newCounterBlock(nonce, 2), &plaintext[0], &sealed[0], length)
		return true
	}
	clear(plaintext)
	return false
}

func newCounterBlock(nonce [12]byte, counter byte) *[16]byte {
	block := [16]byte{15: counter}
	copy(block[:], nonce[:])
	return &block
}

func computeTag(key *[16]byte, nonce [12]byte, ciphertext []byte) (tag [TagSize]byte) {
	var hashKey [16]byte
	xorKeyStream(key, &[16]byte{}, &hashKey[0], &hashKey[0], len(hashKey))
	// mulX_POLYVAL(ByteReverse(H)) of RFC 8452, appendix A.
	high, low := binary.BigEndian.Uint64(hashKey[:]), binary.BigEndian.Uint64(hashKey[8:])
	carry := high >> 63
	polyvalKey := [2]uint64{low<<1 | carry, (high<<1 | low>>63) ^ (-carry & (0xc2 << 56))}
	computeGHASH(&tag, &polyvalKey, &ciphertext[0], len(ciphertext))
	xorKeyStream(key, newCounterBlock(nonce, 1), &tag[0], &tag[0], len(tag))
	return tag
}

func newBlock(key [16]byte) cipher.Block {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // Unreachable: the key size is fixed.
	}
	return block
}

func newGCM(key [16]byte) cipher.AEAD {
	aead, err := cipher.NewGCM(newBlock(key))
	if err != nil {
		panic(err) // Only FIPS 140-only mode causes this.
	}
	return aead
}
