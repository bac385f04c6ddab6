//go:build !purego

package aes128

import "golang.org/x/sys/cpu"

func detectBackend() backend {
	switch x86 := &cpu.X86; {
	case !x86.HasAVX2 || !x86.HasAES || !x86.HasPCLMULQDQ:
		return libraryBackend
	case x86.HasAVX512F && x86.HasAVX512BW && x86.HasAVX512DQ && x86.HasAVX512VL && x86.HasAVX512VAES && x86.HasAVX512VPCLMULQDQ && x86.HasBMI2:
		return avx512Backend
	}
	return aesniBackend
}

// xorKeyStream is CTR mode with a 64-bit counter, for length > 0.
func xorKeyStream(key, iv *[16]byte, destination, source *byte, length int) {
	if activeBackend == avx512Backend {
		xorKeyStreamAVX512(key, iv, destination, source, length)
	} else {
		xorKeyStreamAESNI(key, iv, destination, source, length)
	}
}

// computeGHASH hashes the padded ciphertext and GCM's length block.
func computeGHASH(result *[16]byte, polyvalKey *[2]uint64, ciphertext *byte, length int) {
	if activeBackend == avx512Backend {
		computeGHASHAVX512(result, polyvalKey, ciphertext, length)
	} else {
		computeGHASHAESNI(result, polyvalKey, ciphertext, length)
	}
}

//go:noescape
func xorKeyStreamAVX512(key, iv *[16]byte, destination, source *byte, length int)

//go:noescape
func computeGHASHAVX512(result *[16]byte, polyvalKey *[2]uint64, ciphertext *byte, length int)

//go:noescape
func xorKeyStreamAESNI(key, iv *[16]byte, destination, source *byte, length int)

//go:noescape
func computeGHASHAESNI(result *[16]byte, polyvalKey *[2]uint64, ciphertext *byte, length int)
