package main

import (
	"math"
	"math/big"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// generateCompressBlocks emits FIPS 180-4, section 6.2.2, with one message per 32-bit lane.
func generateCompressBlocks() {
	roundConstants := declareRoundConstants()
	TEXT("compressBlocks", NOSPLIT, "func(state, messages *byte, messageSize int)")
	state, blocks := loadPointer("state"), loadPointer("messages")
	stride, remaining := Load(Param("messageSize"), GP64()), Load(Param("messageSize"), GP64())

	Label("loop")
	w := loadTransposedBlocks(blocks, stride)
	var v [8]Op
	for i := range v {
		v[i] = emit(VMOVDQU32, state.Offset(i*vectorSize))
	}
	for t := range 64 {
		if t >= 16 {
			w[t%16] = addWords(w[t%16], w[(t-7)%16],
				computeSigma(w[(t-15)%16], 7, 18, VPSRLD, 3), computeSigma(w[(t-2)%16], 17, 19, VPSRLD, 10))
		}
		a, b, c, d, e, f, g, h := v[0], v[1], v[2], v[3], v[4], v[5], v[6], v[7]
		t1 := addWords(emit(VPADDD_BCST, roundConstants.Offset(4*t), w[t%16]), h,
			applyLogic(logicChoose, e, f, g), computeSigma(e, 6, 11, VPRORD, 25))
		t2 := addWords(applyLogic(logicMajority, a, b, c), computeSigma(a, 2, 13, VPRORD, 22))
		v = [8]Op{addWords(t1, t2), a, b, c, addWords(d, t1), e, f, g}
	}
	for i := range v {
		VMOVDQU32(addWords(v[i], state.Offset(i*vectorSize)), state.Offset(i*vectorSize))
	}
	ADDQ(U8(64), blocks.Base)
	SUBQ(U8(64), remaining)
	JG(LabelRef("loop"))
	endKernel()
}

func addWords(sum Op, terms ...Op) Op {
	for _, term := range terms {
		sum = emit(VPADDD, term, sum)
	}
	return sum
}

// computeSigma returns the XOR of two rotations of x, and of a third rotation or shift.
func computeSigma(x Op, first, second U8, thirdInstruction func(...Op), third U8) Op {
	result := emit(VPRORD, first, x)
	VPTERNLOGD(U8(logicXOR), emit(VPRORD, second, x), emit(thirdInstruction, third, x), result)
	return result
}

// loadTransposedBlocks returns big-endian word i of each of 16 blocks in register i.
// Four perfect shuffles transpose a 16x16 matrix.
func loadTransposedBlocks(first Mem, stride Op) (rows [16]Op) {
	byteSwap := emit(VMOVDQU32, declareVector("byteSwap", func(i int) int { return i%16 ^ 3 }))
	address := GP64()
	LEAQ(first, address)
	for i := range rows {
		rows[i] = emit(VPSHUFB, byteSwap, emit(VMOVDQU32, Mem{Base: address}))
		ADDQ(stride, address)
	}
	// VPERMT2D reads only the low five bits of each index.
	lowIndexes := emit(VMOVDQU32, declareVector("interleaveLow", func(i int) int { return i/8 + i/4%2*16 }))
	highIndexes := emit(VMOVDQU32, declareVector("interleaveHigh", func(i int) int { return 8 + i/8 + i/4%2*16 }))
	for range 4 {
		previous := rows
		for i := range 8 {
			rows[2*i], rows[2*i+1] = emit(VMOVDQA32, previous[i]), previous[i]
			VPERMT2D(previous[i+8], lowIndexes, rows[2*i])
			VPERMT2D(previous[i+8], highIndexes, rows[2*i+1])
		}
	}
	return rows
}

// declareRoundConstants declares the first 32 fractional bits of the cube roots of the first 64 primes.
func declareRoundConstants() Mem {
	address := GLOBL("roundConstants", RODATA|NOPTR)
	for index, candidate := 0, int64(2); index < 64; candidate++ {
		if !big.NewInt(candidate).ProbablyPrime(0) {
			continue
		}
		DATA(4*index, U32(uint64(math.Cbrt(float64(candidate))*(1<<32))))
		index++
	}
	return address
}
