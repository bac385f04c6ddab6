//go:build !purego

package aes128

import "golang.org/x/sys/cpu"

var useVAES = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL &&
	cpu.X86.HasAVX512VAES && cpu.X86.HasAVX512VPCLMULQDQ && cpu.X86.HasBMI2

// xorKeyStream is CTR mode with a 64-bit counter, for length > 0.
//
//go:noescape
func xorKeyStream(key, iv *[16]byte, destination, source *byte, length int)

// computeGHASH hashes the padded ciphertext and GCM's length block.
//
//go:noescape
func computeGHASH(result *[16]byte, polyvalKey *[2]uint64, ciphertext *byte, length int)
