package main

import (
	"math"
	"math/bits"
	"slices"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

const avx2LimbCount = 2 * storedLimbCount

// avx2Field computes four lanes in radix 2^25.5, with 32-bit multiplications.
// Its products are carried, and leave enough spare bits that sums need no carry.
type avx2Field struct{}

func (avx2Field) getLimbWidths() []int  { return []int{26, 25, 26, 25, 26, 25, 26, 25, 26, 25} }
func (avx2Field) canHoldElements() bool { return false }
func (avx2Field) loadConstants()        {}

func (f avx2Field) getProductBound(index int) uint64 { return 1<<f.getLimbWidths()[index] + 1<<16 }

func (avx2Field) carry(e element) element { return e }

// splitLimb returns the bits of l that are in mask, a constant 2^n-1, and those above.
func splitLimb(l, mask limb) (low, high limb) {
	l = loadLimb(l)
	width := bits.Len64(mask.bound)
	high = limb{emit(VPSRLQ, U8(width), l.operand), l.bound >> width}
	return limb{emit(adaptThree(VPAND), mask.operand, l.operand), mask.bound}, high
}

func shiftLimbLeft(l limb, bitCount int) limb {
	return limb{emit(VPSLLQ, U8(bitCount), loadVector(l.operand)), addBounds(0, 1<<bitCount, l.bound)}
}

func multiplyLimbs(a, b limb) limb {
	requireBound(a, math.MaxUint32)
	requireBound(b, math.MaxUint32)
	return limb{emit(VPMULUDQ, b.operand, loadVector(a.operand)), a.bound * b.bound}
}

func (avx2Field) unpack(stored element) (e element) {
	mask := newConstantLimb(1<<26 - 1)
	for _, l := range stored {
		low, high := splitLimb(l, mask)
		e = append(e, spillLimb(low), spillLimb(high))
	}
	return e
}

func (f avx2Field) pack(e element) (stored element) {
	for i := 0; i < avx2LimbCount; i += 2 {
		if addBounds(e[i].bound, 1<<26, e[i+1].bound) > storedBound {
			e = f.propagateCarries(e)
		}
	}
	for i := 0; i < avx2LimbCount; i += 2 {
		stored = append(stored, addLimbs(shiftLimbLeft(e[i+1], 26), e[i]))
	}
	return stored
}

// propagateCarries interleaves two carry chains. Both end in an even limb, so the result can be packed.
func (f avx2Field) propagateCarries(e element) element {
	e = slices.Clone(e)
	masks := [2]limb{newConstantLimb(1<<26 - 1), newConstantLimb(1<<25 - 1)}
	for _, i := range []int{5, 1, 6, 2, 7, 3, 8, 4, 9, 5, 0, 1} {
		low, high := splitLimb(e[i], masks[i%2])
		next := (i + 1) % avx2LimbCount
		if next == 0 {
			high = addLimbs(addLimbs(addLimbs(high, high), high), shiftLimbLeft(high, 4)) // times 19
		}
		e[i], e[next] = low, addLimbs(high, e[next])
	}
	return spill(e)
}

func (f avx2Field) multiply(a, b element) element {
	// 19 times a limb of b must fit in 32 bits.
	isTooLarge := func(l limb) bool { return l.bound > math.MaxUint32/19 }
	if slices.ContainsFunc(b, isTooLarge) {
		a, b = b, a
	}
	if slices.ContainsFunc(b, isTooLarge) {
		b = f.propagateCarries(b)
	}
	return f.sumTerms(a, b, false)
}

func (f avx2Field) square(a element) element { return f.sumTerms(a, a, true) }

// sumTerms is a schoolbook multiplication. A term is doubled if both indexes are
// odd, and multiplied by 19 if it wraps around. A square computes the off-diagonal
// terms once, and doubles them. Two rows share each load of a limb of b.
func (f avx2Field) sumTerms(a, b element, isSquare bool) element {
	wrappedB, nineteen := make(element, len(b)), newConstantLimb(19)
	for j := len(b) - 1; j > 0 && (!isSquare || 2*j >= avx2LimbCount); j-- {
		wrappedB[j] = spillLimb(multiplyLimbs(nineteen, b[j]))
	}
	columns := make(element, avx2LimbCount)
	for evenRow := 0; evenRow < len(a); evenRow += 2 {
		// multiples[i%2][n] is a[i] doubled n times.
		multiples := [2][]limb{{loadLimb(a[evenRow])}, {loadLimb(a[evenRow+1])}}
		for j, right := range b {
			if isSquare && j < evenRow {
				continue
			}
			switch {
			case evenRow+j >= avx2LimbCount:
				right = loadLimb(wrappedB[j])
			case evenRow+j+1 < avx2LimbCount:
				right = loadLimb(right)
			}
			for i := evenRow; i < evenRow+2 && (!isSquare || i <= j); i++ {
				doublingCount := i & j & 1
				if isSquare && j > i {
					doublingCount++
				}
				for n := len(multiples[i%2]); n <= doublingCount; n++ {
					multiples[i%2] = append(multiples[i%2], addLimbs(multiples[i%2][n-1], multiples[i%2][n-1]))
				}
				if i > evenRow && i+j == avx2LimbCount {
					right = wrappedB[j]
				}
				accumulateTerm(&columns[(i+j)%avx2LimbCount], multiplyLimbs(multiples[i%2][doublingCount], right))
			}
		}
	}
	return f.propagateCarries(columns)
}

func accumulateTerm(column *limb, term limb) {
	if column.operand == nil {
		*column = term
		return
	}
	VPADDQ(term.operand, column.operand, column.operand)
	column.bound = addBounds(column.bound, 1, term.bound)
}

func (avx2Field) newMask(vector Op) Op { return spillVector(vector) }

func (avx2Field) blendVectors(mask, a, b Op) Op {
	result := newVector()
	VBLENDVPD(loadVector(mask), a, loadVector(b), result)
	return result
}

// newLookup selects within each register of four values by index bits 0 and 1,
// and among the four registers by bits 2 and 3.
func (f avx2Field) newLookup(indexes Op) func(low, high Mem) Op {
	const duplicateLowWord = 0xa0
	wordIndexes := emit(VPSHUFD, U8(duplicateLowWord), emit(VPADDQ, indexes, indexes))
	VPADDD(declareRepeatedConstant(1<<32), wordIndexes, wordIndexes)
	hasBit2, hasBit3 := emit(VPSLLQ, U8(63-2), indexes), emit(VPSLLQ, U8(63-3), indexes)
	lookUpLimb := func(values Mem) Op {
		return f.blendVectors(hasBit2, emit(VPERMD, values.Offset(vectorSize), wordIndexes), emit(VPERMD, values, wordIndexes))
	}
	return func(low, high Mem) Op { return f.blendVectors(hasBit3, lookUpLimb(high), lookUpLimb(low)) }
}
