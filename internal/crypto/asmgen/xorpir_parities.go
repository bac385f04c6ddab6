package main

import (
	"math/bits"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	// parityGroupCount is that of package xorpir.
	parityGroupCount = 4
	// A group's table has a register of parities for each value of a byte.
	parityCount = 256
)

// generateAddParitiesAVX2 derives its addresses only from the groups, which are public.
func generateAddParitiesAVX2() {
	TEXT("addParitiesAVX2", NOSPLIT, "func(sums *uint64, sumCount int, parities *uint64, rowBits *[4][8][4]uint64, groups *[4]*byte)")
	parities := loadPointer("parities")
	emitParityTables(parities, loadPointer("rowBits"))

	sums, sumCount, groups, index := loadPointer("sums"), Load(Param("sumCount"), GP64()), loadPointer("groups"), GP64()
	var groupBytes [parityGroupCount]Mem
	for group := range groupBytes {
		groupBytes[group] = Mem{Base: GP64(), Index: index, Scale: 1}
		MOVQ(groups.Offset(8*group), groupBytes[group].Base)
	}
	XORQ(index, index)
	const stepSumCount = 4
	Label("sums")
	for offset := range stepSumCount {
		sum := loadVector(sums.Offset(offset * vectorSize))
		for group, address := range groupBytes {
			position := GP64()
			MOVBLZX(address.Offset(offset), position.As32())
			SHLL(U8(bits.TrailingZeros(uint(vectorSize))), position.As32())
			VXORPS(parities.Offset(group*parityCount*vectorSize).Idx(position, 1), sum, sum)
		}
		VMOVUPS(sum, sums.Offset(offset*vectorSize))
	}
	ADDQ(U32(stepSumCount*vectorSize), sums.Base)
	ADDQ(U8(stepSumCount), index)
	CMPQ(index, sumCount)
	JL(LabelRef("sums"))
	endKernel()
}

// emitParityTables visits each table in the order of the Gray code, in which an entry takes one XOR.
func emitParityTables(parities, rowBits Mem) {
	table, remaining := Mem{Base: GP64()}, GP64()
	MOVQ(parities.Base, table.Base)
	MOVQ(U32(parityGroupCount), remaining)
	Label("tables")
	var rows [8]Op
	for row := range rows {
		rows[row] = loadVector(rowBits.Offset(row * vectorSize))
	}
	parity := broadcastConstant(0)
	for step := range uint(parityCount) {
		if step > 0 {
			VXORPS(rows[bits.TrailingZeros(step)], parity, parity)
		}
		VMOVUPS(parity, table.Offset(int(step^step>>1)*vectorSize))
	}
	ADDQ(U32(len(rows)*vectorSize), rowBits.Base)
	ADDQ(U32(parityCount*vectorSize), table.Base)
	DECQ(remaining)
	JG(LabelRef("tables"))
}

// generateTransposeSumsAVX2 transposes the 64x64 bit matrix in each lane of 64 registers: first each
// block of 8x8 bits, whose rows a Group stores in reverse, and then the matrix of those blocks.
func generateTransposeSumsAVX2() {
	TEXT("transposeSumsAVX2", NOSPLIT, "func(sums *[256]uint64)")
	for _, fieldSize := range []int{1, 8} {
		first, remaining, loop := loadPointer("sums"), GP64(), newLabel("blocks")
		MOVQ(U32(8), remaining)
		Label(loop)
		emitTransposition(first.Base, fieldSize)
		ADDQ(U32(8/fieldSize*vectorSize), first.Base)
		DECQ(remaining)
		JG(LabelRef(loop))
	}
	endKernel()
}

// emitTransposition transposes 8x8 fields of fieldSize bits, whose rows are fieldSize registers apart.
func emitTransposition(first reg.Register, fieldSize int) {
	addressRow := func(row int) Mem { return Mem{Base: first, Disp: row * fieldSize * vectorSize} }
	var rows [8]Op
	for row := range rows {
		source := row
		if fieldSize == 1 {
			source = len(rows) - 1 - row
		}
		rows[row] = loadVector(addressRow(source))
	}
	for _, distance := range []int{1, 2, 4} {
		shift := distance * fieldSize
		mask := declareRepeatedConstant(^uint64(0) / (1<<shift + 1)) // The lower shift bits of every 2*shift.
		for row := range rows {
			if row&distance == 0 {
				lower, upper := rows[row], rows[row+distance]
				difference := emit(VANDPS, mask, emit(VXORPS, upper, emit(VPSRLQ, U8(shift), lower)))
				VXORPS(difference, upper, upper)
				VXORPS(emit(VPSLLQ, U8(shift), difference), lower, lower)
			}
		}
	}
	for row, vector := range rows {
		VMOVUPS(vector, addressRow(row))
	}
}
