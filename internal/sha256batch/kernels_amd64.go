//go:build !purego

package sha256batch

import "golang.org/x/sys/cpu"

var useAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW

// compressBlocks updates state with 16 consecutive messages. messageSize is a
// positive multiple of blockSize.
//
//go:noescape
func compressBlocks(state *laneStates, messages *byte, messageSize int)
