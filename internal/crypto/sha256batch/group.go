package sha256batch

import (
	"encoding/binary"

	"hushmarket.example/hush/internal/crypto/kernels"
)

// minAVX512Count is the smallest group for which 16 lanes are faster than the alternatives.
const minAVX512Count = 7

func canUseAVX512(count int) bool { return useAVX512 && count >= minAVX512Count }
func canUseKernel(count int) bool { return kernels.AreEnabled() && (useSHANI || canUseAVX512(count)) }

// A laneStates is the hash state of up to 16 messages, in the layout of the kernel that hashes them.
type laneStates [8 * LaneCount]uint32

var initialAVX512States, initialSHANIStates = func() (byWord, byLane laneStates) {
	words := [8]uint32{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19}
	for i, shaniIndex := range []int{3, 2, 7, 6, 1, 0, 5, 4} {
		for lane := range LaneCount {
			byWord[i*LaneCount+lane], byLane[lane*8+shaniIndex] = words[i], words[i]
		}
	}
	return byWord, byLane
}()

// A group is 1 to LaneCount hash computations that advance together. The kernels
// also compute unused lanes, so every buffer that they are given has LaneCount elements.
type group struct {
	states  laneStates
	digests [LaneCount][32]byte
	blocks  [LaneCount * blockSize]byte
	count   int
}

func (g *group) isSHANI() bool { return useSHANI && !canUseAVX512(g.count) }

func (g *group) getInitialStates() *laneStates {
	if g.isSHANI() {
		return &initialSHANIStates
	}
	return &initialAVX512States
}

// compressBlocks continues from states with consecutive messages, and sets g.states and g.digests.
func (g *group) compressBlocks(states *laneStates, messages []byte) {
	messageSize := len(messages) / LaneCount
	if !g.isSHANI() {
		g.states = *states
		compressBlocksAVX512(&g.states[0], &g.digests[0], &messages[0], messageSize)
		return
	}
	for lane := 0; lane < g.count; lane += 2 {
		*(*[16]uint32)(g.states[8*lane:]) = [16]uint32(states[8*lane:])
		compressBlocksSHANI(&g.states[8*lane], &g.digests[lane], &messages[lane*messageSize], messageSize)
	}
}

// compressKeyBlocks starts each hash with its HMAC key XOR pad.
func (g *group) compressKeyBlocks(keys [][32]byte, pad uint64) {
	order := binary.LittleEndian
	for lane := range keys {
		key, block := &keys[lane], (*[blockSize]byte)(g.blocks[lane*blockSize:])
		order.PutUint64(block[0:], order.Uint64(key[0:])^pad)
		order.PutUint64(block[8:], order.Uint64(key[8:])^pad)
		order.PutUint64(block[16:], order.Uint64(key[16:])^pad)
		order.PutUint64(block[24:], order.Uint64(key[24:])^pad)
		order.PutUint64(block[32:], pad)
		order.PutUint64(block[40:], pad)
		order.PutUint64(block[48:], pad)
		order.PutUint64(block[56:], pad)
	}
	g.compressBlocks(g.getInitialStates(), g.blocks[:])
}

// compressDigests completes HMAC's outer hashes, which have 768 bits, from the inner ones in g.digests.
func (g *group) compressDigests(outerStates *laneStates) {
	for lane, digest := range g.digests[:g.count] {
		block := (*[blockSize]byte)(g.blocks[lane*blockSize:])
		*(*[32]byte)(block[:32]), *(*[32]byte)(block[32:]) = digest, outerPadding
	}
	g.compressBlocks(outerStates, g.blocks[:])
}

var outerPadding = [32]byte{0: 0x80, 30: 768 >> 8}
