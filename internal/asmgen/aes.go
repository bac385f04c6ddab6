package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// In this file a register holds four 128-bit blocks.

func loadByteReversal(name string) Op {
	return emit(VMOVDQU64, declareVector(name, func(i int) int { return 15 - i%16 }))
}

// computeByteMask returns a mask of the first min(length, limit) bytes.
func computeByteMask(length Op, limit U32) Op {
	count, bits, mask := GP64(), GP64(), K()
	MOVQ(limit, count)
	CMPQ(length, count)
	CMOVQLT(length, count)
	MOVQ(I32(-1), bits)
	BZHIQ(count, bits, bits)
	KMOVQ(bits, mask)
	return mask
}

// expandKey emits FIPS 197, section 5.2. When all four columns hold RotWord of
// the last word, ShiftRows has no effect, so VAESENCLAST computes SubWord and adds Rcon.
func expandKey(key Op) []Op {
	rotateLastWord := emit(VMOVDQU64, declareVector("rotateLastWord", func(i int) int { return 12 + (i+1)%4 }))
	roundKeys := []Op{key}
	for _, rcon := range []uint64{0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36} {
		substituted := emit(adaptThree(VAESENCLAST), broadcastConstant(rcon<<32|rcon), emit(VPSHUFB, rotateLastWord, key))
		key = emit(VPXORQ, emit(adaptThree(VPSLLDQ), U8(4), key), key)
		key = applyLogic(logicXOR, key, emit(adaptThree(VPSLLDQ), U8(8), key), substituted)
		roundKeys = append(roundKeys, key)
	}
	return roundKeys
}

// adaptThree lets emit take an instruction that has exactly three operands.
func adaptThree(instruction func(a, b, c Op)) func(...Op) {
	return func(operands ...Op) { instruction(operands[0], operands[1], operands[2]) }
}

func generateXORKeyStream() {
	TEXT("xorKeyStream", NOSPLIT, "func(key, iv, destination, source *byte, length int)")
	roundKeys := expandKey(emit(VBROADCASTI32X4, loadPointer("key")))
	destination, source, remaining := loadPointer("destination"), loadPointer("source"), Load(Param("length"), GP64())
	byteReversal := loadByteReversal("counterReversal")
	loadIncrements := func(name string, increments ...int) Op {
		return emit(VMOVDQU64, declareVector(name, func(i int) int { return increments[i/16] >> (i % 16 * 8) }))
	}
	counters := emit(VPSHUFB, byteReversal, emit(VBROADCASTI32X4, loadPointer("iv")))
	VPADDQ(loadIncrements("counterOffsets", 0, 1, 2, 3), counters, counters)
	step := loadIncrements("counterStep", 4, 4, 4, 4)

	Label("loop")
	mask := computeByteMask(remaining, vectorSize)
	blocks := emit(VPXORQ, roundKeys[0], emit(VPSHUFB, byteReversal, counters))
	VPADDQ(step, counters, counters)
	for _, roundKey := range roundKeys[1:10] {
		VAESENC(roundKey, blocks, blocks)
	}
	VAESENCLAST(roundKeys[10], blocks, blocks)
	VMOVDQU8(emit(VPXORQ, emit(adaptThree(VMOVDQU8_Z), source, mask), blocks), mask, destination)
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
		result := ZMM()
		VPCLMULQDQ(selector, b, a, result)
		return result
	}
	modulus := broadcastConstant(0xc2 << 56)
	reduceInto := func(higher, lower Op) Op {
		const swapHalves = 0x4e
		return applyLogic(logicXOR, higher, emit(VPSHUFD, U8(swapHalves), lower), multiplyHalves(0x00, lower, modulus))
	}
	low := multiplyHalves(0x00, a, b)
	middle := emit(VPXORQ, multiplyHalves(0x01, a, b), multiplyHalves(0x10, a, b))
	return reduceInto(multiplyHalves(0x11, a, b), reduceInto(middle, low))
}

// generateComputeGHASH computes GHASH through POLYVAL, as in RFC 8452, appendix A.
func generateComputeGHASH() {
	TEXT("computeGHASH", NOSPLIT, "func(result, polyvalKey, ciphertext *byte, length int)")
	ciphertext, remaining := loadPointer("ciphertext"), Load(Param("length"), GP64())
	byteReversal := loadByteReversal("blockReversal")
	h := emit(VBROADCASTI32X4, loadPointer("polyvalKey"))
	h2 := multiplyPolynomials(h, h)
	h3, h4 := multiplyPolynomials(h2, h), multiplyPolynomials(h2, h2)
	sum := ZMM()
	VPXORQ(h, h, sum)

	Comment("Four interleaved Horner evaluations in H^4.")
	Label("vectorLoop")
	CMPQ(remaining, U8(vectorSize))
	JL(LabelRef("combine"))
	VPXORQ(multiplyPolynomials(sum, h4), emit(VPSHUFB, byteReversal, emit(VMOVDQU64, ciphertext)), sum)
	ADDQ(U8(vectorSize), ciphertext.Base)
	SUBQ(U8(vectorSize), remaining)
	JMP(LabelRef("vectorLoop"))

	Label("combine")
	Comment("Multiply them by H^4, H^3, H^2 and H, and add them. Only block 0 is used afterwards.")
	const evenBlocks, swapPairs, swapNeighbors = 0x88, 0x4e, 0xb1
	powers := emit(VSHUFI64X2, U8(evenBlocks), emit(VSHUFI64X2, U8(0), h, h2), emit(VSHUFI64X2, U8(0), h3, h4))
	terms := multiplyPolynomials(sum, powers)
	VPXORQ(emit(VSHUFI64X2, U8(swapPairs), terms, terms), terms, sum)
	VPXORQ(emit(VSHUFI64X2, U8(swapNeighbors), sum, sum), sum, sum)

	Label("blockLoop")
	TESTQ(remaining, remaining)
	JLE(LabelRef("finish"))
	block := emit(VPSHUFB, byteReversal, emit(adaptThree(VMOVDQU8_Z), ciphertext, computeByteMask(remaining, 16)))
	VMOVDQA64(multiplyPolynomials(emit(VPXORQ, block, sum), h), sum)
	ADDQ(U8(16), ciphertext.Base)
	SUBQ(U8(16), remaining)
	JMP(LabelRef("blockLoop"))

	Label("finish")
	bitLength, lengthBlock := Load(Param("length"), GP64()), ZMM()
	SHLQ(U8(3), bitLength)
	VMOVQ(bitLength, lengthBlock.AsX())
	VPSHUFB(byteReversal, multiplyPolynomials(emit(VPXORQ, lengthBlock, sum), h), sum)
	VMOVDQU64(sum.AsX(), loadPointer("result"))
	endKernel()
}
