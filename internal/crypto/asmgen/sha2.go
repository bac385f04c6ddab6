package main

import (
	"math/big"
	"slices"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// A sha2Variant holds what distinguishes SHA-256 from SHA-512 in FIPS 180-4.
type sha2Variant struct {
	wordSize, roundCount int
	// Three rotations for each upper-case sigma; two rotations and a shift for each lower-case one.
	upperSigma0, upperSigma1, lowerSigma0, lowerSigma1 [3]U8

	add, addBroadcast, rotate, shift, permute func(...Op)
}

var (
	sha256Variant = sha2Variant{
		4, 64, [3]U8{2, 13, 22}, [3]U8{6, 11, 25}, [3]U8{7, 18, 3}, [3]U8{17, 19, 10},
		VPADDD, VPADDD_BCST, VPRORD, VPSRLD, VPERMT2D,
	}
	sha512Variant = sha2Variant{
		8, 80, [3]U8{28, 34, 39}, [3]U8{14, 18, 41}, [3]U8{1, 8, 7}, [3]U8{19, 61, 6},
		VPADDQ, VPADDQ_BCST, VPRORQ, VPSRLQ, VPERMT2Q,
	}
)

// generateCompressBlocks emits sections 6.2.2 and 6.4.2, with one message per lane of wordSize bytes.
func (s sha2Variant) generateCompressBlocks() {
	roundConstants := s.declareRoundConstants()
	TEXT("compressBlocksAVX512", NOSPLIT, "func(states, digests, messages *byte, messageSize int)")
	states, blocks := loadPointer("states"), loadPointer("messages")
	stride, remaining := Load(Param("messageSize"), GP64()), Load(Param("messageSize"), GP64())
	blockSize := 16 * s.wordSize

	Label("loop")
	var w []Op
	for offset := 0; offset < blockSize; offset += vectorSize {
		w = append(w, s.loadWords(blocks.Offset(offset), stride)...)
	}
	v := make([]Op, 8)
	for i := range v {
		v[i] = loadVector(states.Offset(i * vectorSize))
	}
	for t := range s.roundCount {
		if t >= 16 {
			w[t%16] = s.addWords(w[t%16], w[(t-7)%16],
				s.computeSigma(w[(t-15)%16], s.lowerSigma0, s.shift), s.computeSigma(w[(t-2)%16], s.lowerSigma1, s.shift))
		}
		a, b, c, d, e, f, g, h := v[0], v[1], v[2], v[3], v[4], v[5], v[6], v[7]
		t1 := s.addWords(emit(s.addBroadcast, roundConstants.Offset(s.wordSize*t), w[t%16]), h,
			applyLogic(logicChoose, e, f, g), s.computeSigma(e, s.upperSigma1, s.rotate))
		t2 := s.addWords(applyLogic(logicMajority, a, b, c), s.computeSigma(a, s.upperSigma0, s.rotate))
		v = []Op{s.addWords(t1, t2), a, b, c, s.addWords(d, t1), e, f, g}
	}
	for i := range v {
		v[i] = s.addWords(v[i], states.Offset(i*vectorSize))
		VMOVUPS(v[i], states.Offset(i*vectorSize))
	}
	ADDQ(U32(blockSize), blocks.Base)
	SUBQ(U32(blockSize), remaining)
	JG(LabelRef("loop"))

	digests := loadPointer("digests")
	for i, row := range s.transposeWords(v) {
		VMOVUPS(s.swapBytes(row), digests.Offset(i*vectorSize))
	}
	endKernel()
}

func (s sha2Variant) addWords(sum Op, terms ...Op) Op {
	for _, term := range terms {
		sum = emit(s.add, term, sum)
	}
	return sum
}

// computeSigma returns the XOR of two rotations of x, and of a third rotation or shift.
func (s sha2Variant) computeSigma(x Op, counts [3]U8, thirdInstruction func(...Op)) Op {
	result := emit(s.rotate, counts[0], x)
	VPTERNLOGD(U8(logicXOR), emit(s.rotate, counts[1], x), emit(thirdInstruction, counts[2], x), result)
	return result
}

func (s sha2Variant) swapBytes(words Op) Op {
	return emit(VPSHUFB, declareVector("byteSwap", func(i int) int { return i%16 ^ (s.wordSize - 1) }), words)
}

// loadWords reads one vector of each lane's message, and returns big-endian word i of all of them in register i.
func (s sha2Variant) loadWords(first Mem, stride Op) []Op {
	rows, address := make([]Op, vectorSize/s.wordSize), GP64()
	LEAQ(first, address)
	for i := range rows {
		rows[i] = s.swapBytes(loadVector(Mem{Base: address}))
		ADDQ(stride, address)
	}
	return s.transposeWords(rows)
}

// transposeWords returns the words of rows in column-major order, after
// log2(len(rows)) perfect shuffles. It overwrites the registers of rows.
func (s sha2Variant) transposeWords(rows []Op) []Op {
	rowLength, halfCount := vectorSize/s.wordSize, len(rows)/2
	// A permutation reads only the low bits of each index.
	loadIndexes := func(name string, first int) Op {
		return loadVector(declareVector(name, func(i int) int { return first + i/s.wordSize/2 + i/s.wordSize%2*rowLength }))
	}
	lowIndexes, highIndexes := loadIndexes("interleaveLow", 0), loadIndexes("interleaveHigh", rowLength/2)
	for step := 1; step < len(rows); step *= 2 {
		previous := slices.Clone(rows)
		for i := range halfCount {
			rows[2*i], rows[2*i+1] = emit(VMOVUPS, previous[i]), previous[i]
			s.permute(previous[i+halfCount], lowIndexes, rows[2*i])
			s.permute(previous[i+halfCount], highIndexes, rows[2*i+1])
		}
	}
	return rows
}

// declareRoundConstants declares the leading fractional bits of the cube roots of the first primes.
func (s sha2Variant) declareRoundConstants() Mem {
	address := GLOBL("roundConstants", RODATA|NOPTR)
	for index, candidate := 0, big.NewInt(2); index < s.roundCount; candidate.Add(candidate, big.NewInt(1)) {
		if !candidate.ProbablyPrime(0) {
			continue
		}
		fraction := computeCubeRootFraction(candidate)
		if s.wordSize == 4 {
			DATA(4*index, U32(fraction>>32))
		} else {
			DATA(8*index, U64(fraction))
		}
		index++
	}
	return address
}

// computeCubeRootFraction returns the first 64 fractional bits of the cube root of value.
func computeCubeRootFraction(value *big.Int) uint64 {
	scaled, root := new(big.Int).Lsh(value, 3*64), new(big.Int)
	for bit := scaled.BitLen() / 3; bit >= 0; bit-- {
		if root.SetBit(root, bit, 1); new(big.Int).Exp(root, big.NewInt(3), nil).Cmp(scaled) > 0 {
			root.SetBit(root, bit, 0)
		}
	}
	return root.And(root, new(big.Int).SetUint64(1<<64-1)).Uint64()
}
