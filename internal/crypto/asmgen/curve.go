package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// firstLane is the index of the first lane that the kernel's registers currently hold.
var firstLane reg.Register

// generateCurveKernels emits every kernel for backend. Pointers in a signature are
// *byte: curvebatch declares the real types, and go vet compares the layouts.
func generateCurveKernels(backend fieldBackend, nameSuffix string) {
	field = backend
	for _, kernel := range []struct {
		name, signature string
		emitBody        func()
	}{
		{"addElements", "func(result, a, b *byte)", func() { emitBinaryOperation(add) }},
		{"subtractElements", "func(result, a, b *byte)", func() { emitBinaryOperation(subtract) }},
		{"multiplyElements", "func(result, a, b *byte)", func() { emitBinaryOperation(multiply) }},
		{"squareElement", "func(result, a *byte, count int)", emitSquareElement},
		{"runLadder", "func(x, z, u, swapBits *byte)", emitLadder},
		{"doublePoint", "func(p *byte, count int)", emitDoublePoint},
		{"addAffinePoint", "func(p, q *byte)", func() { emitAddPoint(affineSize) }},
		{"addCachedPoint", "func(p, q *byte)", func() { emitAddPoint(cachedSize) }},
		{"selectAffinePoint", "func(result, multiples, digits, lanes *byte)", emitSelectAffinePoint},
	} {
		TEXT(kernel.name+nameSuffix, 0, kernel.signature)
		alignStack()
		field.loadConstants()
		firstLane = GP64()
		XORQ(firstLane, firstLane)
		Label("laneLoop")
		kernel.emitBody()
		if lanesPerVector := vectorSize / 8; lanesPerVector < laneCount {
			ADDQ(U8(lanesPerVector), firstLane)
			CMPQ(firstLane, U8(laneCount))
			JL(LabelRef("laneLoop"))
		}
		endKernel()
	}
}

// addressLanes refers to the current lanes of a pointer parameter, whose lanes have laneSize bytes.
func addressLanes(name string, laneSize uint8) Mem {
	address := loadPointer(name)
	LEAQ(address.Idx(firstLane, laneSize), address.Base)
	return address
}

// addressElements refers to the count stored elements that a pointer parameter points to.
func addressElements(name string, count int) []Mem {
	first, addresses := addressLanes(name, 8), make([]Mem, count)
	for i := range addresses {
		addresses[i] = first.Offset(i * elementSize)
	}
	return addresses
}

func readParameter(name string) element     { return readElement(addressLanes(name, 8)) }
func writeParameter(name string, e element) { writeElement(addressLanes(name, 8), e) }

func emitBinaryOperation(operation func(a, b element) element) {
	writeParameter("result", operation(readParameter("a"), readParameter("b")))
}

func emitSquareElement() {
	a, count := newLoopVariable(readParameter("a")), Load(Param("count"), GP64())
	Label("loop")
	store(a, square(carry(a)))
	DECQ(count)
	JNZ(LabelRef("loop"))
	writeParameter("result", a)
}

// emitLadder uses the variable names of RFC 7748, section 5.
func emitLadder() {
	x1 := readParameter("u")
	x2, z2 := spill(newLoopVariable(newSmallElement(1))), spill(newLoopVariable(newSmallElement(0)))
	x3, z3 := spill(newLoopVariable(x1)), spill(newLoopVariable(newSmallElement(1)))
	swapBits, bitIndex := addressLanes("swapBits", 8), GP64()
	MOVQ(U32(254), bitIndex)

	Label("loop")
	wordOffset, shift, shiftVector := GP64(), GP64(), XMM()
	MOVQ(bitIndex, wordOffset)
	ANDQ(I8(-64), wordOffset) // bitIndex / 64 * storedLimbSize
	LEAQ(Mem{Base: wordOffset, Disp: 63}, shift)
	SUBQ(bitIndex, shift)
	VMOVQ(shift, shiftVector)
	swap := field.newMask(emit(VPSLLQ, shiftVector, loadVector(swapBits.Idx(wordOffset, 1))))

	// Consecutive multiplications are independent, so that the processor overlaps them.
	// The differential addition is symmetric: only the doubling needs the swap.
	a, b := spillSumAndDifference(x2, z2)
	c, d := spillSumAndDifference(x3, z3)
	cb := spill(multiply(c, b))
	da := multiply(d, a)
	aa := square(blend(swap, c, a))
	sum, difference := spillSumAndDifference(da, cb)
	bb := square(blend(swap, d, b))
	aa = spill(carry(aa))
	differenceSquared := square(difference)
	e := spill(carry(subtract(aa, bb)))
	bb = spill(carry(bb))
	store(x3, square(sum))
	differenceSquared = spill(carry(differenceSquared))
	factor := carry(add(multiply(e, element{newConstantLimb(121665)}), aa))
	store(x2, multiply(aa, bb))
	store(z2, multiply(e, factor))
	store(z3, multiply(x1, differenceSquared))
	DECQ(bitIndex)
	JGE(LabelRef("loop"))

	writeParameter("x", x2)
	writeParameter("z", z2)
}
