package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// In this file a register holds four 128-bit blocks with AVX-512, and one without.

func generateAESKernels(nameSuffix string) {
	generateXORKeyStream("xorKeyStream" + nameSuffix)
	generateComputeGHASH("computeGHASH" + nameSuffix)
}

func loadByteReversal() Op {
	return loadVector(declareVector("byteReversal", func(i int) int { return 15 - i%16 }))
}

func broadcastBlock(address Mem) Op {
	if vectorSize == 64 {
		return emit(VBROADCASTI32X4, address)
	}
	return loadVector(address)
}

// computeByteMask returns a mask of the first min(length, limit) bytes.
func computeByteMask(length Op, limit int) Op {
	count, bits, mask := GP64(), GP64(), K()
	MOVQ(U32(limit), count)
	CMPQ(length, count)
	CMOVQLT(length, count)
	MOVQ(I32(-1), bits)
	BZHIQ(count, bits, bits)
	KMOVQ(bits, mask)
	return mask
}

var labelCount int

func newLabel(prefix string) string {
	labelCount++
	return fmt.Sprint(prefix, labelCount)
}

// copyBytes copies length bytes, for length > 0.
func copyBytes(destination, source Mem, length Op) {
	index, value, loop := GP64(), GP8L(), newLabel("copy")
	MOVQ(length, index)
	Label(loop)
	MOVB(source.Idx(index, 1).Offset(-1), value)
	MOVB(value, destination.Idx(index, 1).Offset(-1))
	DECQ(index)
	JNZ(LabelRef(loop))
}

// branchOnLength runs the code of emitWhole if length covers a vector, and that of emitPartial otherwise.
func branchOnLength(length Op, emitWhole, emitPartial func()) {
	whole, done := newLabel("whole"), newLabel("done")
	CMPQ(length, U8(vectorSize))
	JGE(LabelRef(whole))
	emitPartial()
	JMP(LabelRef(done))
	Label(whole)
	emitWhole()
	Label(done)
}

// loadBlock returns the first min(length, 16) bytes of source, followed by zeros.
func loadBlock(source Mem, length Op) Op {
	if vectorSize == 64 {
		return emit(adaptThree(VMOVDQU8_Z), source, computeByteMask(length, 16))
	}
	result, buffer := newVector(), AllocLocal(vectorSize)
	branchOnLength(length, func() { VMOVUPS(source, result) }, func() {
		VMOVUPS(broadcastConstant(0), buffer)
		copyBytes(buffer, source, length)
		VMOVUPS(buffer, result)
	})
	return result
}

// xorPrefix writes the first min(length, vectorSize) bytes of source XOR keyStream to destination.
func xorPrefix(destination, source Mem, keyStream, length Op) {
	if vectorSize == 64 {
		mask := computeByteMask(length, vectorSize)
		VMOVDQU8(emit(VXORPS, emit(adaptThree(VMOVDQU8_Z), source, mask), keyStream), mask, destination)
		return
	}
	vector := emit(VXORPS, loadBlock(source, length), keyStream)
	buffer := AllocLocal(vectorSize)
	branchOnLength(length, func() { VMOVUPS(vector, destination) }, func() {
		VMOVUPS(vector, buffer)
		copyBytes(destination, buffer, length)
	})
}

func xorVectors(a, b, c Op) Op {
	if vectorSize == 64 {
		return applyLogic(logicXOR, a, b, c)
	}
	return emit(VXORPS, c, emit(VXORPS, a, b))
}

// expandKey emits FIPS 197, section 5.2. When all four columns hold RotWord of
// the last word, ShiftRows has no effect, so VAESENCLAST computes SubWord and adds Rcon.
func expandKey(key Op) []Op {
	rotateLastWord := loadVector(declareVector("rotateLastWord", func(i int) int { return 12 + (i+1)%4 }))
	roundKeys := []Op{key}
	for _, rcon := range []uint64{0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36} {
		substituted := emit(adaptThree(VAESENCLAST), broadcastConstant(rcon<<32|rcon), emit(VPSHUFB, rotateLastWord, key))
		key = emit(VXORPS, emit(adaptThree(VPSLLDQ), U8(4), key), key)
		key = xorVectors(key, emit(adaptThree(VPSLLDQ), U8(8), key), substituted)
		roundKeys = append(roundKeys, key)
	}
	return roundKeys
}

func generateXORKeyStream(name string) {
	TEXT(name, NOSPLIT, "func(key, iv, destination, source *byte, length int)")
	roundKeys := expandKey(broadcastBlock(loadPointer("key")))
	destination, source, remaining := loadPointer("destination"), loadPointer("source"), Load(Param("length"), GP64())
	byteReversal := loadByteReversal()
	counters := emit(VPSHUFB, byteReversal, broadcastBlock(loadPointer("iv")))
	VPADDQ(declareVector("counterOffsets", func(i int) int { return i / 16 >> (i % 16 * 8) }), counters, counters)
	step := declareVector("counterStep", func(i int) int { return vectorSize / 16 >> (i % 16 * 8) }) // no register is free

	Label("loop")
	blocks := emit(VXORPS, roundKeys[0], emit(VPSHUFB, byteReversal, counters))
	VPADDQ(step, counters, counters)
	for _, roundKey := range roundKeys[1:10] {
		VAESENC(roundKey, blocks, blocks)
	}
	VAESENCLAST(roundKeys[10], blocks, blocks)
	xorPrefix(destination, source, blocks, remaining)
	ADDQ(U8(vectorSize), source.Base)
	ADDQ(U8(vectorSize), destination.Base)
	SUBQ(U8(vectorSize), remaining)
	JG(LabelRef("loop"))
	endKernel()
}

// multiplyPolynomials returns dot(a, b) of RFC 8452, section 3, for each block:
// a schoolbook product, and two Montgomery reduction steps of 64 bits.
func multiplyPolynomials(a, b Op) Op {
	multiplyHalves := func(selector U8, a, b Op) Op {
		result := newVector()
		VPCLMULQDQ(selector, b, a, result)
		return result
	}
	modulus := broadcastConstant(0xc2 << 56)
	reduceInto := func(higher, lower Op) Op {
		const swapHalves = 0x4e
		return xorVectors(higher, emit(VPSHUFD, U8(swapHalves), lower), multiplyHalves(0x00, lower, modulus))
	}
	low := multiplyHalves(0x00, a, b)
	middle := emit(VXORPS, multiplyHalves(0x01, a, b), multiplyHalves(0x10, a, b))
	return reduceInto(multiplyHalves(0x11, a, b), reduceInto(middle, low))
}

// generateComputeGHASH computes GHASH through POLYVAL, as in RFC 8452, appendix A.
func generateComputeGHASH(name string) {
	TEXT(name, NOSPLIT, "func(result, polyvalKey, ciphertext *byte, length int)")
	ciphertext, remaining := loadPointer("ciphertext"), Load(Param("length"), GP64())
	byteReversal, sum := loadByteReversal(), broadcastConstant(0)
	h := broadcastBlock(loadPointer("polyvalKey"))
	if vectorSize == 64 {
		hashWholeVectors(sum, h, byteReversal, ciphertext, remaining)
	}

	Label("blockLoop")
	TESTQ(remaining, remaining)
	JLE(LabelRef("finish"))
	block := emit(VPSHUFB, byteReversal, loadBlock(ciphertext, remaining))
	VMOVUPS(multiplyPolynomials(emit(VXORPS, block, sum), h), sum)
	ADDQ(U8(16), ciphertext.Base)
	SUBQ(U8(16), remaining)
	JMP(LabelRef("blockLoop"))

	Label("finish")
	bitLength, lengthBlock, result := Load(Param("length"), GP64()), newVector(), newVector()
	SHLQ(U8(3), bitLength)
	VMOVQ(bitLength, lengthBlock.AsX())
	VPSHUFB(byteReversal, multiplyPolynomials(emit(VXORPS, lengthBlock, sum), h), result)
	VMOVUPS(result.AsX(), loadPointer("result"))
	endKernel()
}

// hashWholeVectors consumes ciphertext 64 bytes at a time. It leaves the hash in block 0 of sum, which must be zero.
func hashWholeVectors(sum, h, byteReversal Op, ciphertext Mem, remaining Op) {
	h2 := multiplyPolynomials(h, h)
	h3, h4 := multiplyPolynomials(h2, h), multiplyPolynomials(h2, h2)

	Comment("Four interleaved Horner evaluations in H^4.")
	Label("vectorLoop")
	CMPQ(remaining, U8(vectorSize))
	JL(LabelRef("combine"))
	VXORPS(multiplyPolynomials(sum, h4), emit(VPSHUFB, byteReversal, loadVector(ciphertext)), sum)
	ADDQ(U8(vectorSize), ciphertext.Base)
	SUBQ(U8(vectorSize), remaining)
	JMP(LabelRef("vectorLoop"))

	Label("combine")
	Comment("Multiply them by H^4, H^3, H^2 and H, and add them.")
	const evenBlocks, swapPairs, swapNeighbors = 0x88, 0x4e, 0xb1
	powers := emit(VSHUFI64X2, U8(evenBlocks), emit(VSHUFI64X2, U8(0), h, h2), emit(VSHUFI64X2, U8(0), h3, h4))
	terms := multiplyPolynomials(sum, powers)
	VXORPS(emit(VSHUFI64X2, U8(swapPairs), terms, terms), terms, sum)
	VXORPS(emit(VSHUFI64X2, U8(swapNeighbors), sum, sum), sum, sum)
}
