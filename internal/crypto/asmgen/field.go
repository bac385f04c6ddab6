package main

import (
	"fmt"
	"math/bits"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// The layout of curvebatch.element, which is the same for every backend: eight lanes in radix 2^51.
const (
	laneCount       = 8
	storedLimbCount = 5
	storedLimbBits  = 51
	storedLimbSize  = 8 * laneCount
	elementSize     = storedLimbCount * storedLimbSize

	// storedBound holds for every limb that a kernel reads from or writes to its
	// arguments, except for the t2d field of an addend, which has negatedBound.
	storedBound  = 1<<storedLimbBits - 1 + 19<<(64-storedLimbBits)
	negatedBound = 2 * (1<<storedLimbBits - 1)
)

// A limb is a vector register or a memory operand, with one value per 64-bit lane.
//
// Every operation derives its result's bound from its operands' bounds, and
// generation panics if a limb could overflow, underflow or be truncated. So
// the bounds are proved for all inputs each time the assembly is generated.
type limb struct {
	operand Op
	bound   uint64 // inclusive
}

// An element is one value of GF(p), p = 2^255-19, per lane, in the radix of the backend.
type element []limb

// A fieldBackend emits the operations that depend on the instruction set.
type fieldBackend interface {
	// getLimbWidths returns the radix, in bits.
	getLimbWidths() []int
	// getProductBound bounds limb index of the results of multiply and square.
	getProductBound(index int) uint64
	// canHoldElements reports whether several elements fit in the registers.
	canHoldElements() bool
	// loadConstants runs at the start of a kernel.
	loadConstants()

	// unpack and pack convert from and to the stored radix.
	unpack(stored element) element
	pack(e element) element

	// carry makes a sum of a few products a valid operand of a multiplication.
	carry(e element) element
	multiply(a, b element) element // b may have fewer limbs than a
	square(a element) element

	// newMask selects the lanes of vector that are negative.
	newMask(vector Op) Op
	// blendVectors returns a in the lanes of mask, and b in the others. It loads
	// both in full: the timing of a masked load could depend on the mask.
	blendVectors(mask, a, b Op) Op
	// newLookup returns a function that gives each lane the value at its index
	// among the 16 lanes of two stored limbs. It reads all 16.
	newLookup(indexes Op) func(low, high Mem) Op
}

// field is the backend for which kernels are being generated.
var field fieldBackend

func requireBound(l limb, limit uint64) {
	if l.bound > limit {
		panic(fmt.Sprintf("limb bound %#x exceeds limit %#x", l.bound, limit))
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

func newConstantLimb(value uint64) limb { return limb{broadcastConstant(value), value} }
func loadLimb(l limb) limb              { return limb{loadVector(l.operand), l.bound} }
func spillLimb(l limb) limb             { return limb{spillVector(l.operand), l.bound} }

func addLimbs(a, b limb) limb {
	return limb{emit(VPADDQ, b.operand, loadVector(a.operand)), addBounds(a.bound, 1, b.bound)}
}

// computePrimeLimb returns limb index of p, which has width bits.
func computePrimeLimb(index, width int) uint64 {
	if index == 0 {
		return 1<<width - 19
	}
	return 1<<width - 1
}

// mapLimbs builds an element: in registers if the backend has enough, and otherwise on the stack.
func mapLimbs(computeLimb func(i int) limb) element {
	e := make(element, len(field.getLimbWidths()))
	for i := range e {
		if e[i] = computeLimb(i); !field.canHoldElements() {
			e[i] = spillLimb(e[i])
		}
	}
	return e
}

// load returns e in registers, if the backend has enough.
func load(e element) element {
	if !field.canHoldElements() {
		return e
	}
	loaded := make(element, len(e))
	for i := range e {
		loaded[i] = loadLimb(e[i])
	}
	return loaded
}

// spill returns e in memory. The register allocator of avo never spills.
func spill(e element) element { return mapLimbs(func(i int) limb { return spillLimb(e[i]) }) }

// store overwrites destination, whose bounds e must satisfy.
func store(destination, e element) {
	for i := range e {
		requireBound(e[i], destination[i].bound)
		VMOVUPS(loadVector(e[i].operand), destination[i].operand)
	}
}

// addressElement refers to the stored element at address. It emits nothing.
func addressElement(address Mem, bound uint64) element {
	stored := make(element, storedLimbCount)
	for i := range stored {
		stored[i] = limb{address.Offset(i * storedLimbSize), bound}
	}
	return stored
}

// readElement returns the stored element at address. The result may alias that memory.
func readElement(address Mem) element { return field.unpack(addressElement(address, storedBound)) }

func writeElement(address Mem, e element) { store(addressElement(address, storedBound), field.pack(e)) }

func newSmallElement(value uint64) element {
	return mapLimbs(func(i int) limb {
		if i > 0 {
			return newConstantLimb(0)
		}
		return newConstantLimb(value)
	})
}

// newLoopVariable returns a copy of initial, in which any product can be stored.
func newLoopVariable(initial element) element {
	return mapLimbs(func(i int) limb {
		requireBound(initial[i], field.getProductBound(i))
		return limb{emit(VMOVUPS, initial[i].operand), field.getProductBound(i)}
	})
}

func blend(mask Op, a, b element) element {
	return mapLimbs(func(i int) limb {
		return limb{field.blendVectors(mask, a[i].operand, b[i].operand), max(a[i].bound, b[i].bound)}
	})
}

func add(a, b element) element { return mapLimbs(func(i int) limb { return addLimbs(a[i], b[i]) }) }

// subtract adds the smallest multiple of p with which no limb underflows.
func subtract(a, b element) element {
	widths, multiple := field.getLimbWidths(), uint64(0)
	for i, width := range widths {
		multiple = max(multiple, b[i].bound/computePrimeLimb(i, width)+1)
	}
	return mapLimbs(func(i int) limb {
		biased := addLimbs(newConstantLimb(addBounds(0, multiple, computePrimeLimb(i, widths[i]))), a[i])
		return limb{emit(VPSUBQ, b[i].operand, biased.operand), biased.bound}
	})
}

func carry(e element) element       { return field.carry(e) }
func multiply(a, b element) element { return field.multiply(a, b) }
func square(a element) element      { return field.square(a) }

// spillSumAndDifference returns a+b and a-b, carried, on the stack.
func spillSumAndDifference(a, b element) (sum, difference element) {
	a, b = load(a), load(b)
	return spill(carry(add(a, b))), spill(carry(subtract(a, b)))
}
