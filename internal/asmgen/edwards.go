package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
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

var cachedIdentity = [cachedSize]uint64{1, 1, 0, 2}

func generateDoublePoint() {
	beginFieldKernel("doublePoint", "func(p *byte, count int)", 7)
	p, count := addressParameter("p", pointSize), Load(Param("count"), GP64())
	Label("loop")
	a := spill(square(p[pointX]))
	sum := carry(add(p[pointX], p[pointY]))
	b := spill(square(p[pointY]))
	sumSquared := spill(square(sum))
	zz := square(p[pointZ])
	h, g := spillSumAndDifference(a, b)
	e := spill(carry(subtract(h, sumSquared)))
	f := spill(carry(add(add(zz, zz), g)))
	y := multiply(g, h)
	x := multiply(e, f)
	store(p[pointY], carry(y))
	z := multiply(f, g)
	store(p[pointX], carry(x))
	store(p[pointZ], carry(z))
	DECQ(count)
	JNZ(LabelRef("loop"))
	store(p[pointT], carry(multiply(e, h))) // doubling does not read T
	endKernel()
}

func generateAddPoint(name string, addendSize int) {
	beginFieldKernel(name, "func(p *byte, q *byte)", 9)
	p, q := addressParameter("p", pointSize), addressParameter("q", addendSize)
	yPlusX, yMinusX := spillSumAndDifference(p[pointY], p[pointX])
	var d element
	if addendSize == affineSize {
		d = spill(add(p[pointZ], p[pointZ]))
	} else {
		d = spill(multiply(p[pointZ], q[cachedZ2]))
	}
	c := spill(multiply(p[pointT], q[cachedT2D]))
	a := spill(multiply(yMinusX, q[cachedYMinusX]))
	b := multiply(yPlusX, q[cachedYPlusX])
	g, f := spillSumAndDifference(d, c)
	h, e := spillSumAndDifference(b, a)
	z := multiply(f, g)
	y := multiply(g, h)
	store(p[pointZ], carry(z))
	x := multiply(e, f)
	store(p[pointY], carry(y))
	t := multiply(e, h)
	store(p[pointX], carry(x))
	store(p[pointT], carry(t))
	endKernel()
}

// loadDigits returns the absolute values and the signs of the digits parameter.
func loadDigits() (magnitudes Op, isNegative reg.Register) {
	digits := emit(VPMOVSXBQ, loadPointer("digits"))
	isNegative = K()
	VPMOVQ2M(digits, isNegative)
	return emit(VPABSQ, digits), isNegative
}

// applySign passes the affine fields from readField to writeField, and negates
// the point in the lanes that are set in isNegative.
func applySign(isNegative reg.Register, readField func(field int) element, writeField func(field int, e element)) {
	yPlusX, yMinusX := readField(cachedYPlusX), readField(cachedYMinusX)
	writeField(cachedYPlusX, blend(isNegative, yMinusX, yPlusX))
	writeField(cachedYMinusX, blend(isNegative, yPlusX, yMinusX))
	t2d := readField(cachedT2D)
	writeField(cachedT2D, blend(isNegative, carry(negate(t2d)), t2d))
}

// generateSelectAffinePoint loads one limb of all 16 multiples into two
// registers, and selects every lane's multiple with one permutation.
func generateSelectAffinePoint() {
	beginFieldKernel("selectAffinePoint", "func(result *byte, multiples *byte, digits *byte, laneMask uint8)", 0)
	result, multiples := addressParameter("result", affineSize), addressParameter("multiples", 2*affineSize)
	magnitudes, isNegative := loadDigits()
	isNonzero, laneMask := K(), K()
	VPTESTMQ(magnitudes, magnitudes, isNonzero)
	KMOVB(Load(Param("laneMask"), GP32()), laneMask)
	indexes := emit(VPSUBQ_BCST, declareConstant(1), magnitudes)
	applySign(isNegative, func(field int) element {
		selected := load(multiples[field])
		for i, limb := range selected.limbs {
			VPERMT2Q(multiples[affineSize+field].limbs[i], indexes, limb)
		}
		return blend(isNonzero, selected, newSmallElement(cachedIdentity[field]))
	}, func(field int, e element) {
		store(result[field], blend(laneMask, e, result[field]))
	})
	endKernel()
}

func generateSelectCachedPoint() {
	const multipleCount = 8
	beginFieldKernel("selectCachedPoint", "func(result *byte, multiples *byte, digits *byte)", 0)
	result, multiples := addressParameter("result", cachedSize), addressParameter("multiples", multipleCount*cachedSize)
	magnitudes, isNegative := loadDigits()
	selectField := func(field int) element {
		selected := newSmallElement(cachedIdentity[field])
		for i := range multipleCount {
			isMatch := K()
			VPCMPEQQ_BCST(declareConstant(uint64(i+1)), magnitudes, isMatch)
			selected = blend(isMatch, multiples[i*cachedSize+field], selected)
		}
		return selected
	}
	applySign(isNegative, selectField, func(field int, e element) { store(result[field], e) })
	store(result[cachedZ2], selectField(cachedZ2))
	endKernel()
}
