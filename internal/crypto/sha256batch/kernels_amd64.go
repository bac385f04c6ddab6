//go:build !purego

package sha256batch

import "golang.org/x/sys/cpu"

var (
	useAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW
	useSHANI  = cpu.X86.HasAVX2 && hasSHANI()
)

// hasSHANI requires CPUID leaf 7, which every processor with AVX2 has.
func hasSHANI() bool

// Each kernel updates states with consecutive messages, and encodes the new states
// in digests. messageSize is a positive multiple of blockSize.

// compressBlocksAVX512 hashes 16 messages.
//
//go:noescape
func compressBlocksAVX512(states *uint32, digests *[32]byte, messages *byte, messageSize int)

// compressBlocksSHANI hashes two messages.
//
//go:noescape
func compressBlocksSHANI(states *uint32, digests *[32]byte, messages *byte, messageSize int)
