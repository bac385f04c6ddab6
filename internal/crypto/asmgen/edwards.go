package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// The formulas and their variable names are those of RFC 8032, section 5.1.4.
// They are complete: valid for all curve points, of any order.

// Field indexes of curvebatch.point.
const (
	pointX = iota
	pointY
	pointZ
	pointT
	pointSize
)

// Field indexes of curvebatch.cachedPoint. An affinePoint omits the last field.
const (
	cachedYPlusX = iota
	cachedYMinusX
	cachedT2D
	cachedZ2
	cachedSize
	affineSize = cachedZ2
)

var affineIdentity = [affineSize][storedLimbCount]uint64{cachedYPlusX: {1}, cachedYMinusX: {1}}

func emitDoublePoint() {
	p, count := addressElements("p", pointSize), Load(Param("count"), GP64())
	Label("loop")
	x, y := readElement(p[pointX]), readElement(p[pointY])
	a := spill(square(x))
	sum := carry(add(x, y))
	b := spill(square(y))
	sumSquared := spill(square(sum))
	zz := square(readElement(p[pointZ]))
	h, g := spillSumAndDifference(a, b)
	e := spill(carry(subtract(h, sumSquared)))
	f := spill(carry(add(add(zz, zz), g)))
	y = multiply(g, h)
	x = multiply(e, f)
	writeElement(p[pointY], y)
	z := multiply(f, g)
	writeElement(p[pointX], x)
	writeElement(p[pointZ], z)
	DECQ(count)
	JNZ(LabelRef("loop"))
	writeElement(p[pointT], multiply(e, h)) // doubling does not read T
}

func emitAddPoint(addendSize int) {
	p, q := addressElements("p", pointSize), addressElements("q", addendSize)
	yPlusX, yMinusX := spillSumAndDifference(readElement(p[pointY]), readElement(p[pointX]))
	d := readElement(p[pointZ])
	if addendSize == affineSize {
		d = spill(add(d, d))
	} else {
		d = spill(multiply(d, readElement(q[cachedZ2])))
	}
	c := spill(multiply(readElement(p[pointT]), field.unpack(addressElement(q[cachedT2D], negatedBound))))
	a := spill(multiply(yMinusX, readElement(q[cachedYMinusX])))
	b := multiply(yPlusX, readElement(q[cachedYPlusX]))
	g, f := spillSumAndDifference(d, c)
	h, e := spillSumAndDifference(b, a)
	z := multiply(f, g)
	y := multiply(g, h)
	writeElement(p[pointZ], z)
	x := multiply(e, f)
	writeElement(p[pointY], y)
	t := multiply(e, h)
	writeElement(p[pointX], x)
	writeElement(p[pointT], t)
}

// emitSelectAffinePoint works on stored limbs. Negating a point swaps Y+X with Y-X, and negates 2dT.
func emitSelectAffinePoint() {
	result, multiples := addressElements("result", affineSize), loadPointer("multiples")
	digits := addressLanes("digits", 1)
	indexes := emit(VPSUBQ, broadcastConstant(1), emit(VPABSB, emit(VPMOVZXBQ, digits)))
	isZero, isNegative := field.newMask(indexes), field.newMask(emit(VPMOVSXBQ, digits))
	isWritten := field.newMask(emit(VPMOVSXBQ, addressLanes("lanes", 1)))
	lookUp := field.newLookup(indexes)
	for i := range storedLimbCount {
		var selected [affineSize]Op
		for j := range selected {
			low := multiples.Offset(j*elementSize + i*storedLimbSize)
			selected[j] = field.blendVectors(isZero, broadcastConstant(affineIdentity[j][i]), lookUp(low, low.Offset(affineSize*elementSize)))
		}
		negated := [affineSize]Op{
			cachedYPlusX:  selected[cachedYMinusX],
			cachedYMinusX: selected[cachedYPlusX],
			// A limb of 2p is between storedBound and negatedBound.
			cachedT2D: emit(VPSUBQ, selected[cachedT2D], broadcastConstant(2*computePrimeLimb(i, storedLimbBits))),
		}
		for j := range selected {
			destination := result[j].Offset(i * storedLimbSize)
			VMOVUPS(field.blendVectors(isWritten, field.blendVectors(isNegative, negated[j], selected[j]), destination), destination)
		}
	}
}
