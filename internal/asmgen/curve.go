package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

func generateCurveKernels() {
	generateBinaryOperation("addElements", "a + b", add)
	generateBinaryOperation("subtractElements", "a - b", subtract)
	generateBinaryOperation("multiplyElements", "a * b", multiply)
	generateSquareElement()
	generateRunLadder()
	generateDoublePoint()
	generateAddPoint("addAffinePoint", affineSize)
	generateAddPoint("addCachedPoint", cachedSize)
	generateSelectAffinePoint()
	generateSelectCachedPoint()
}

// State of the kernel that is being generated.
var (
	maskVector, nineteenVector Op
	spillSlots                 []Mem // unused, 64-byte aligned
)

// beginFieldKernel starts a function with spillCount elements of stack. Pointers in
// signature are *byte: curvebatch declares the real types, and go vet compares the layouts.
func beginFieldKernel(name, signature string, spillCount int) {
	TEXT(name, 0, signature)
	maskVector, nineteenVector = broadcastConstant(limbMask), broadcastConstant(19)
	spillSlots = nil
	if spillCount > 0 {
		base := GP64()
		LEAQ(AllocLocal(spillCount*elementSize+vectorSize).Offset(vectorSize-1), base)
		ANDQ(I8(-vectorSize), base)
		for i := range spillCount {
			spillSlots = append(spillSlots, Mem{Base: base, Disp: i * elementSize})
		}
	}
}

func generateBinaryOperation(name, expression string, operation func(a, b element) element) {
	beginFieldKernel(name, "func(result, a, b *byte)", 0)
	a, b := addressParameter("a", 1)[0], addressParameter("b", 1)[0]
	store(addressParameter("result", 1)[0], carry(operation(a, b)))
	endKernel()
}

func generateSquareElement() {
	beginFieldKernel("squareElement", "func(result, a *byte, count int)", 0)
	a, count := load(addressParameter("a", 1)[0]), Load(Param("count"), GP64())
	Label("loop")
	store(a, carry(square(a)))
	DECQ(count)
	JNZ(LabelRef("loop"))
	store(addressParameter("result", 1)[0], a)
	endKernel()
}

// generateRunLadder uses the variable names of RFC 7748, section 5.
func generateRunLadder() {
	beginFieldKernel("runLadder", "func(x, z, u *byte, swapBits *byte)", 15)
	x1 := addressParameter("u", 1)[0]
	// The state holds uncarried products. store checks this loop invariant.
	newState := func(e element) element {
		e.bound = 1 << 59
		return spill(e)
	}
	x2, z2 := newState(newSmallElement(1)), newState(newSmallElement(0))
	x3, z3 := newState(x1), newState(newSmallElement(1))
	swapBits, bitIndex := Load(Param("swapBits"), GP64()), GP64()
	MOVQ(U32(254), bitIndex)

	Label("loop")
	wordOffset, bit, swap := GP64(), GP64(), K()
	MOVQ(bitIndex, wordOffset)
	ANDQ(I8(-64), wordOffset) // bitIndex / 64 * vectorSize
	XORQ(bit, bit)
	BTSQ(bitIndex, bit)
	VPTESTMQ(Mem{Base: swapBits, Index: wordOffset, Scale: 1}, emit(VPBROADCASTQ, bit), swap)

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
	factor := carry(add(multiplySmall(e, 121665), aa))
	store(x2, multiply(aa, bb))
	store(z2, multiply(e, factor))
	store(z3, multiply(x1, differenceSquared))
	DECQ(bitIndex)
	JGE(LabelRef("loop"))

	store(addressParameter("x", 1)[0], carry(x2))
	store(addressParameter("z", 1)[0], carry(z2))
	endKernel()
}
