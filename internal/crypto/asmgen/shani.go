package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// generateHasSHANI reads a feature bit that x/sys/cpu does not export.
func generateHasSHANI() {
	TEXT("hasSHANI", NOSPLIT, "func() bool")
	MOVL(U32(7), reg.EAX)
	XORL(reg.ECX, reg.ECX)
	CPUID()
	BTL(U8(29), reg.EBX)
	SETCS(reg.AL)
	Store(reg.AL, ReturnIndex(0))
	RET()
}

// generateCompressBlocksSHANI interleaves two SHA-256 computations, because one is bound by the
// latency of SHA256RNDS2. A state is two vectors, with the words F, E, B, A and H, G, D, C.
func generateCompressBlocksSHANI() {
	roundConstants := sha256Variant.declareRoundConstants()
	TEXT("compressBlocksSHANI", NOSPLIT, "func(states, digests, messages *byte, messageSize int)")
	states, blocks := loadPointer("states"), loadPointer("messages")
	stride, remaining := Load(Param("messageSize"), GP64()), Load(Param("messageSize"), GP64())
	lanes := []*struct {
		state, block Mem
		abef, cdgh   Op
		w            [4]Op
	}{{state: states, block: blocks}, {state: states.Offset(32), block: blocks.Idx(stride, 1)}}
	for _, lane := range lanes {
		lane.abef, lane.cdgh = loadVector(lane.state), loadVector(lane.state.Offset(16))
	}

	Label("loop")
	for t := range 16 { // four rounds each
		for _, lane := range lanes {
			w := &lane.w
			if t < 4 {
				w[t] = sha256Variant.swapBytes(loadVector(lane.block.Offset(16 * t)))
			} else {
				SHA256MSG1(w[(t-3)%4], w[t%4])
				VPADDD(emit(VPALIGNR, U8(4), w[(t-2)%4], w[(t-1)%4]), w[t%4], w[t%4])
				SHA256MSG2(w[(t-1)%4], w[t%4])
			}
			VPADDD(roundConstants.Offset(16*t), w[t%4], reg.X0)
			SHA256RNDS2(reg.X0, lane.abef, lane.cdgh)
			VPSRLDQ(U8(8), reg.X0, reg.X0)
			SHA256RNDS2(reg.X0, lane.cdgh, lane.abef)
		}
	}
	for _, lane := range lanes {
		for i, half := range []Op{lane.abef, lane.cdgh} {
			VPADDD(lane.state.Offset(16*i), half, half)
			VMOVUPS(half, lane.state.Offset(16*i))
		}
	}
	ADDQ(U8(64), blocks.Base)
	SUBQ(U8(64), remaining)
	JG(LabelRef("loop"))

	digests, byteReversal := loadPointer("digests"), declareVector("pairReversal", func(i int) int { return i ^ 7 })
	for i, lane := range lanes {
		VMOVUPS(emit(VPSHUFB, byteReversal, emit(VPUNPCKHQDQ, lane.cdgh, lane.abef)), digests.Offset(32*i))
		VMOVUPS(emit(VPSHUFB, byteReversal, emit(VPUNPCKLQDQ, lane.cdgh, lane.abef)), digests.Offset(32*i+16))
	}
	endKernel()
}
