package main

import (
	"math/bits"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// ifmaOperandBound is the largest operand that IFMA does not truncate.
const ifmaOperandBound = 1<<52 - 1

// ifmaField computes eight lanes in the stored radix. Its products are not
// carried, so that a sum of products needs one carry only.
type ifmaField struct{ limbMask, nineteen Op }

func (*ifmaField) getLimbWidths() []int       { return []int{51, 51, 51, 51, 51} }
func (*ifmaField) getProductBound(int) uint64 { return 1 << 60 }
func (*ifmaField) canHoldElements() bool      { return true }

func (f *ifmaField) loadConstants() {
	f.limbMask, f.nineteen = broadcastConstant(1<<storedLimbBits-1), broadcastConstant(19)
}

func (*ifmaField) unpack(stored element) element { return stored }
func (f *ifmaField) pack(e element) element      { return f.carry(e) }

// carry moves the top 13 bits of every limb to the next limb, all in parallel.
// Those of the last limb wrap around, because 2^255 = 19.
func (f *ifmaField) carry(e element) element {
	e = load(e)
	var carries [storedLimbCount]Op
	for i := range carries {
		carries[i] = emit(VPSRLQ, U8(storedLimbBits), e[i].operand)
	}
	return mapLimbs(func(i int) limb {
		sum := emit(VPANDQ, f.limbMask, e[i].operand)
		if i == 0 {
			VPMADD52LUQ(f.nineteen, carries[storedLimbCount-1], sum)
		} else {
			VPADDQ(carries[i-1], sum, sum)
		}
		return limb{sum, storedBound}
	})
}

func (f *ifmaField) multiply(a, b element) element {
	isPresent := func(_, j int) bool { return j < len(b) }
	p := ifmaProduct{field: f, a: load(a), b: load(b)}
	p.addTerms(highHalf, isPresent)
	p.doubleColumns()
	p.addTerms(lowHalf, isPresent)
	return p.foldColumns()
}

// square computes the off-diagonal terms once, and doubles them.
func (f *ifmaField) square(a element) element {
	isDiagonal := func(i, j int) bool { return i == j }
	isAboveDiagonal := func(i, j int) bool { return i < j }
	a = load(a)
	p := ifmaProduct{field: f, a: a, b: a}
	p.addTerms(highHalf, isAboveDiagonal)
	p.doubleColumns()
	p.addTerms(highHalf, isDiagonal)
	p.addTerms(lowHalf, isAboveDiagonal)
	p.doubleColumns()
	p.addTerms(lowHalf, isDiagonal)
	return p.foldColumns()
}

// An ifmaProduct accumulates the ten columns of a schoolbook multiplication.
//
// IFMA splits a limb product at bit 52 and the radix is 2^51, so a high half
// counts twice in the next column. Horner's rule applies that factor: add the
// high halves, double every column, add the low halves.
type ifmaProduct struct {
	field   *ifmaField
	a, b    element
	columns [2 * storedLimbCount]limb // without an operand while zero
}

type half int

const (
	lowHalf half = iota
	highHalf
)

// addTerms adds one half of a[i]*b[j] for every index pair that isIncluded accepts.
func (p *ifmaProduct) addTerms(h half, isIncluded func(i, j int) bool) {
	for i := range storedLimbCount {
		for j := storedLimbCount - 1; j >= 0; j-- {
			if !isIncluded(i, j) {
				continue
			}
			a, b, column := p.a[i], p.b[j], &p.columns[i+j+int(h)]
			requireBound(a, ifmaOperandBound)
			requireBound(b, ifmaOperandBound)
			instruction, bound := VPMADD52LUQ, uint64(ifmaOperandBound)
			if h == highHalf {
				high, low := bits.Mul64(a.bound, b.bound)
				instruction, bound = VPMADD52HUQ, high<<12|low>>52
			}
			if column.operand == nil {
				column.operand = emit(VPXORQ, p.field.limbMask, p.field.limbMask)
			}
			instruction(b.operand, a.operand, column.operand)
			column.bound = addBounds(column.bound, 1, bound)
		}
	}
}

func (p *ifmaProduct) doubleColumns() {
	for k, column := range p.columns {
		if column.operand != nil {
			VPSLLQ(U8(1), column.operand, column.operand)
			p.columns[k].bound = addBounds(0, 2, column.bound)
		}
	}
}

// foldColumns adds 19 times the upper five columns to the lower five.
func (p *ifmaProduct) foldColumns() element {
	return mapLimbs(func(i int) limb {
		lower, upper := p.columns[i], p.columns[i+storedLimbCount]
		if upper.operand == nil {
			return lower
		}
		return addLimbs(lower, limb{emit(VPMULLQ, p.field.nineteen, upper.operand), addBounds(0, 19, upper.bound)})
	})
}

func (*ifmaField) newMask(vector Op) Op {
	mask := K()
	VPMOVQ2M(vector, mask)
	return mask
}

func (*ifmaField) blendVectors(mask, a, b Op) Op {
	result := emit(VMOVUPS, b) // avo treats the destination of a masked instruction as an input
	VPBLENDMQ(loadVector(a), result, mask, result)
	return result
}

func (*ifmaField) newLookup(indexes Op) func(low, high Mem) Op {
	return func(low, high Mem) Op {
		result := loadVector(low)
		VPERMT2Q(high, indexes, result)
		return result
	}
}
