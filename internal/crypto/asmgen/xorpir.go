package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// A tile holds 64 bytes of each of eight rows, and a block is two octets of vectors. See package xorpir.
const (
	tileSize   = 512
	octetCount = 2
)

// newZeroVectors returns count registers of zeros for each octet.
func newZeroVectors(count int) (vectors [octetCount][]Op) {
	zero := broadcastConstant(0)
	for octet := range vectors {
		for range count {
			vectors[octet] = append(vectors[octet], emit(VMOVUPS, zero))
		}
	}
	return vectors
}

// loopOverGroups emits a loop that gives emitBody the tiles at tileOffset of stepCount groups at a time,
// and their selectors, which take selectorSize bytes for each group.
func loopOverGroups(tileOffset reg.Register, stepCount, selectorSize int, emitBody func(tiles []Mem, selectors Mem)) {
	groups, selectors, remaining := loadPointer("groups"), loadPointer("selectors"), Load(Param("groupCount"), GP64())
	loop := newLabel("groups")
	Label(loop)
	tiles := make([]Mem, stepCount)
	for index := range tiles {
		tiles[index] = Mem{Base: GP64()}
		MOVQ(groups.Offset(8*index), tiles[index].Base)
		ADDQ(tileOffset, tiles[index].Base)
	}
	emitBody(tiles, selectors)
	ADDQ(U8(8*stepCount), groups.Base)
	ADDQ(U8(selectorSize*stepCount), selectors.Base)
	SUBQ(U8(stepCount), remaining)
	JG(LabelRef(loop))
}

// generateMultiplyTileGFNI uses each word of a tile as an 8x8 bit matrix, and applies it to the selector
// bytes of eight vectors. One instruction thus gives 8 bytes of 8 products, over 8 rows.
func generateMultiplyTileGFNI() {
	TEXT("multiplyTileGFNI", NOSPLIT, "func(products *byte, rowSize, vectorCount int, selectors *uint64, groups **byte, groupCount, tileOffset int)")
	sums := newZeroVectors(tileSize / vectorSize)
	loopOverGroups(Load(Param("tileOffset"), GP64()), 2, 8*octetCount, func(tiles []Mem, selectors Mem) {
		var words [2 * octetCount]Op
		for index := range words {
			words[index] = emit(VPBROADCASTQ, selectors.Offset(8*index))
		}
		for index := range tileSize / vectorSize {
			first, second := loadVector(tiles[0].Offset(index*vectorSize)), loadVector(tiles[1].Offset(index*vectorSize))
			for octet := range sums {
				VPTERNLOGD(U8(logicXOR), emit(VGF2P8AFFINEQB, U8(0), first, words[octet]), emit(VGF2P8AFFINEQB, U8(0), second, words[octetCount+octet]), sums[octet][index])
			}
		}
	})

	Comment("Transpose the bytes of each register, and then the words of eight registers.")
	products, rowSize, remaining := loadPointer("products"), Load(Param("rowSize"), GP64()), Load(Param("vectorCount"), GP64())
	byteTransposition := loadVector(declareVector("byteTransposition", func(i int) int { return i%8*8 + i/8 }))
	for _, registers := range sums {
		for index := range registers {
			registers[index] = emit(VPERMB, registers[index], byteTransposition)
		}
		for _, product := range transposeWords(registers) {
			VMOVUPS(emit(VXORPS, products, product), products)
			ADDQ(rowSize, products.Base)
			DECQ(remaining)
			JZ(LabelRef("done"))
		}
	}
	Label("done")
	endKernel()
}

// transposeWords exchanges word i of register j with word j of register i, in three perfect shuffles.
func transposeWords(registers []Op) []Op {
	const evenBlocks, oddBlocks = 0x88, 0xdd
	shuffleBlocks := func(selector U8) func(...Op) {
		return func(operands ...Op) { VSHUFI64X2(append([]Op{selector}, operands...)...) }
	}
	for _, step := range [][2]func(...Op){
		{VPUNPCKLQDQ, VPUNPCKHQDQ}, {shuffleBlocks(evenBlocks), shuffleBlocks(oddBlocks)}, {shuffleBlocks(evenBlocks), shuffleBlocks(oddBlocks)},
	} {
		next := make([]Op, len(registers))
		for index := range len(registers) / 2 {
			for half, instruction := range step {
				next[half*len(registers)/2+index] = emit(instruction, registers[2*index+1], registers[2*index])
			}
		}
		registers = next
	}
	return registers
}

// generateSumTileAVX2 looks up each nibble of a tile in a table of its parities with eight vectors.
func generateSumTileAVX2() {
	TEXT("sumTileAVX2", NOSPLIT, "func(sums *[2][64]uint64, selectors *uint64, groups **byte, groupCount, tileOffset int)")
	const registerCount, tableSize = 4, 16
	output, tileOffset, remaining := loadPointer("sums"), Load(Param("tileOffset"), GP64()), GP64()
	nibbleMask := declareRepeatedConstant(0x0f0f0f0f0f0f0f0f)
	MOVQ(U32(tileSize/vectorSize/registerCount), remaining)
	Label("stripes")
	sums := newZeroVectors(registerCount)
	loopOverGroups(tileOffset, 1, 2*tableSize*octetCount, func(tiles []Mem, selectors Mem) {
		var tables [2 * octetCount]Op
		for index := range tables {
			tables[index] = newVector()
			VBROADCASTI128(selectors.Offset(index*tableSize), tables[index])
		}
		for index := range registerCount {
			nibbles := loadVector(tiles[0].Offset(index * vectorSize))
			for half := range 2 {
				if half == 1 {
					VPSRLW(U8(4), nibbles, nibbles)
				}
				masked := emit(VANDPS, nibbleMask, nibbles)
				for octet := range sums {
					VXORPS(emit(VPSHUFB, masked, tables[2*octet+half]), sums[octet][index], sums[octet][index])
				}
			}
		}
	})
	for octet := range sums {
		for index, sum := range sums[octet] {
			VMOVUPS(sum, output.Offset(octet*tileSize+index*vectorSize))
		}
	}
	ADDQ(U32(registerCount*vectorSize), output.Base)
	ADDQ(U32(registerCount*vectorSize), tileOffset)
	DECQ(remaining)
	JG(LabelRef("stripes"))
	endKernel()
}
