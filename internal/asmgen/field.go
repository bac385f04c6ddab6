package main

import (
	"fmt"
	"math/bits"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	limbCount   = 5
	limbBits    = 51
	limbMask    = 1<<limbBits - 1
	vectorSize  = 64
	elementSize = limbCount * vectorSize

	// multiplierBound is the largest operand that IFMA does not truncate.
	multiplierBound = 1<<52 - 1
	// reducedBound holds for every limb that a kernel reads from or writes to
	// its arguments. It is what carry yields for arbitrary 64-bit limbs.
	reducedBound = limbMask + 19<<(64-limbBits)
	// subtract adds p<<biasShift, so that no limb underflows.
	biasShift   = 9
	biasLowLimb = (limbMask - 18) << biasShift
	biasLimb    = limbMask << biasShift
)

// An element is eight values of GF(2^255-19), one per 64-bit lane, in radix 2^51.
//
// Every operation derives its result's bound from its operands' bounds, and
// generation panics if a limb could overflow, underflow or be truncated. So
// the limb bounds are proved for all inputs each time the assembly is generated.
type element struct {
	limbs [limbCount]Op // ZMM registers or memory operands
	bound uint64        // inclusive upper bound of every limb
}

func requireBound(e element, limit uint64) {
	if e.bound > limit {
		panic(fmt.Sprintf("limb bound %#x exceeds limit %#x", e.bound, limit))
	}
}

// addBounds returns a + factor*b, which must fit in a lane.
func addBounds(a, factor, b uint64) uint64 {
	high, low := bits.Mul64(factor, b)
	sum, overflow := bits.Add64(a, low, 0)
	if high|overflow != 0 {
		panic(fmt.Sprintf("limb bound %#x + %d*%#x overflows 64 bits", a, factor, b))
	}
	return sum
}

// boundHighProduct bounds what VPMADD52HUQ adds for operands up to a and b.
func boundHighProduct(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high<<12 | low>>52
}

func mapLimbs(bound uint64, computeLimb func(i int) Op) element {
	e := element{bound: bound}
	for i := range e.limbs {
		e.limbs[i] = computeLimb(i)
	}
	return e
}

// addressElement refers to the reduced element at address. It emits nothing.
func addressElement(address Mem) element {
	return mapLimbs(reducedBound, func(i int) Op { return address.Offset(i * vectorSize) })
}

// addressParameter refers to the count elements that a pointer parameter points to.
func addressParameter(name string, count int) []element {
	base := Load(Param(name), GP64())
	elements := make([]element, count)
	for i := range elements {
		elements[i] = addressElement(Mem{Base: base, Disp: i * elementSize})
	}
	return elements
}

// load returns e in registers.
func load(e element) element {
	if !IsMem(e.limbs[0]) {
		return e
	}
	return mapLimbs(e.bound, func(i int) Op { return emit(VMOVDQU64, e.limbs[i]) })
}

// store overwrites destination, whose bound e must satisfy.
func store(destination, e element) {
	requireBound(e, destination.bound)
	for i, limb := range load(e).limbs {
		VMOVDQU64(limb, destination.limbs[i])
	}
}

// spill moves e to the stack. The register allocator of avo never does.
func spill(e element) element {
	slot := addressElement(spillSlots[0])
	slot.bound, spillSlots = e.bound, spillSlots[1:]
	store(slot, e)
	return slot
}

// blend returns a in the lanes that are set in mask, and b in the others.
// Both are loaded in full: a masked load's timing could depend on the mask.
func blend(mask reg.Register, a, b element) element {
	a = load(a)
	return mapLimbs(max(a.bound, b.bound), func(i int) Op {
		limb := emit(VMOVDQU64, b.limbs[i])
		VPBLENDMQ(a.limbs[i], limb, mask, limb)
		return limb
	})
}

func add(a, b element) element {
	a = load(a)
	return mapLimbs(addBounds(a.bound, 1, b.bound), func(i int) Op { return emit(VPADDQ, b.limbs[i], a.limbs[i]) })
}

func subtract(a, b element) element {
	requireBound(b, biasLowLimb)
	a = load(a)
	bias := [limbCount]uint64{biasLowLimb, biasLimb, biasLimb, biasLimb, biasLimb}
	return mapLimbs(addBounds(a.bound, 1, biasLimb), func(i int) Op {
		return emit(VPSUBQ, b.limbs[i], emit(VPADDQ_BCST, declareConstant(bias[i]), a.limbs[i]))
	})
}

func negate(e element) element {
	zero := newZeroVector()
	return subtract(mapLimbs(0, func(int) Op { return zero }), e)
}

// carry moves the top 13 bits of every limb to the next limb, all in parallel.
// Those of the last limb wrap around, because 2^255 = 19.
func carry(e element) element {
	e = load(e)
	carries := mapLimbs(0, func(i int) Op { return emit(VPSRLQ, U8(limbBits), e.limbs[i]) })
	return mapLimbs(reducedBound, func(i int) Op {
		limb := emit(VPANDQ, maskVector, e.limbs[i])
		if i == 0 {
			VPMADD52LUQ(nineteenVector, carries.limbs[limbCount-1], limb)
		} else {
			VPADDQ(carries.limbs[i-1], limb, limb)
		}
		return limb
	})
}

// A product accumulates the ten columns of a schoolbook multiplication.
//
// IFMA splits a limb product at bit 52 and the radix is 2^51, so a high half
// counts twice in the next column. Horner's rule applies that factor: add the
// high halves, double every column, add the low halves.
type product struct {
	a, b    element
	columns [2 * limbCount]Op // nil while zero
	bounds  [2 * limbCount]uint64
}

type half int

const (
	lowHalf half = iota
	highHalf
)

func newProduct(a, b element) *product {
	requireBound(a, multiplierBound)
	requireBound(b, multiplierBound)
	return &product{a: a, b: b}
}

// addTerms adds one half of a[i]*b[j] for every index pair that isIncluded accepts.
func (p *product) addTerms(h half, isIncluded func(i, j int) bool) {
	instruction, bound := VPMADD52LUQ, uint64(multiplierBound)
	if h == highHalf {
		instruction, bound = VPMADD52HUQ, boundHighProduct(p.a.bound, p.b.bound)
	}
	for i := range limbCount {
		for j := limbCount - 1; j >= 0; j-- {
			if !isIncluded(i, j) {
				continue
			}
			k := i + j + int(h)
			if p.columns[k] == nil {
				p.columns[k] = newZeroVector()
			}
			instruction(p.b.limbs[j], p.a.limbs[i], p.columns[k])
			p.bounds[k] = addBounds(p.bounds[k], 1, bound)
		}
	}
}

func (p *product) doubleColumns() {
	for k, column := range p.columns {
		if column != nil {
			VPSLLQ(U8(1), column, column)
			p.bounds[k] = addBounds(0, 2, p.bounds[k])
		}
	}
}

// foldColumns adds 19 times the upper five columns to the lower five.
func (p *product) foldColumns() element {
	var e element
	for i := range e.limbs {
		e.limbs[i] = p.columns[i]
		if upper := p.columns[i+limbCount]; upper != nil {
			VPADDQ(emit(VPMULLQ, nineteenVector, upper), e.limbs[i], e.limbs[i])
		}
		e.bound = max(e.bound, addBounds(p.bounds[i], 19, p.bounds[i+limbCount]))
	}
	return e
}

func multiplyTerms(a, b element, isIncluded func(i, j int) bool) element {
	p := newProduct(load(a), load(b))
	p.addTerms(highHalf, isIncluded)
	p.doubleColumns()
	p.addTerms(lowHalf, isIncluded)
	return p.foldColumns()
}

// multiply returns a*b without carrying, so that sums of products need one carry only.
func multiply(a, b element) element {
	return multiplyTerms(a, b, func(_, _ int) bool { return true })
}

// multiplySmall returns a*factor without carrying.
func multiplySmall(a element, factor uint64) element {
	b := element{limbs: [limbCount]Op{broadcastConstant(factor)}, bound: factor}
	return multiplyTerms(a, b, func(_, j int) bool { return j == 0 })
}

// square returns a*a without carrying. Off-diagonal terms are computed once and doubled.
func square(a element) element {
	isDiagonal := func(i, j int) bool { return i == j }
	isAboveDiagonal := func(i, j int) bool { return i < j }
	a = load(a)
	p := newProduct(a, a)
	p.addTerms(highHalf, isAboveDiagonal)
	p.doubleColumns()
	p.addTerms(highHalf, isDiagonal)
	p.addTerms(lowHalf, isAboveDiagonal)
	p.doubleColumns()
	p.addTerms(lowHalf, isDiagonal)
	return p.foldColumns()
}

func newSmallElement(value uint64) element {
	return mapLimbs(value, func(i int) Op {
		if i == 0 {
			return broadcastConstant(value)
		}
		return newZeroVector()
	})
}

// spillSumAndDifference returns a+b and a-b, carried, on the stack.
func spillSumAndDifference(a, b element) (sum, difference element) {
	a, b = load(a), load(b)
	return spill(carry(add(a, b))), spill(carry(subtract(a, b)))
}

func newZeroVector() Op { return emit(VPXORQ, maskVector, maskVector) }
