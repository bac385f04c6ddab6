package curvebatch

import (
	"math/big"
	"math/rand/v2"
	"testing"
)

const maximumLimb = limbMask + 19<<13

func convertLaneToInteger(e *element, lane int) *big.Int {
	value := new(big.Int)
	for i := len(e) - 1; i >= 0; i-- {
		value.Lsh(value, limbBits).Add(value, new(big.Int).SetUint64(e[i][lane]))
	}
	return value
}

func addIntegers(a, b *big.Int) *big.Int      { return new(big.Int).Add(a, b) }
func subtractIntegers(a, b *big.Int) *big.Int { return new(big.Int).Sub(a, b) }
func multiplyIntegers(a, b *big.Int) *big.Int { return new(big.Int).Mul(a, b) }

// completePoint is the last step of both formulas of RFC 8032, section 5.1.4.
func completePoint(e, f, g, h *big.Int) []*big.Int {
	return []*big.Int{multiplyIntegers(e, f), multiplyIntegers(g, h), multiplyIntegers(f, g), multiplyIntegers(e, h)}
}

// computeReferenceSum adds the affinePoint v[4:7], completed by z2, to the point v[:4].
func computeReferenceSum(v []*big.Int, z2 *big.Int) []*big.Int {
	a, b := multiplyIntegers(subtractIntegers(v[1], v[0]), v[5]), multiplyIntegers(addIntegers(v[1], v[0]), v[4])
	c, d := multiplyIntegers(v[3], v[6]), multiplyIntegers(v[2], z2)
	return completePoint(subtractIntegers(b, a), subtractIntegers(d, c), addIntegers(d, c), addIntegers(b, a))
}

func wrapPointKernel(kernel func(p *point, q *cachedPoint)) func(e []element) {
	return func(e []element) {
		p := point{e[0], e[1], e[2], e[3]}
		kernel(&p, &cachedPoint{affinePoint{e[4], e[5], e[6]}, e[7]})
		copy(e, []element{p.x, p.y, p.z, p.t})
	}
}

// Each kernel reads up to eight elements, and overwrites the first with its results.
// The point formulas are polynomials, so their inputs need not be on the curve.
var kernelCases = []struct {
	name      string
	kernel    func(e []element)
	reference func(v []*big.Int) []*big.Int
}{
	{"add", func(e []element) { addElements(&e[0], &e[0], &e[1]) },
		func(v []*big.Int) []*big.Int { return []*big.Int{addIntegers(v[0], v[1])} }},
	{"subtract", func(e []element) { subtractElements(&e[0], &e[1], &e[0]) },
		func(v []*big.Int) []*big.Int { return []*big.Int{subtractIntegers(v[1], v[0])} }},
	{"multiply", func(e []element) { multiplyElements(&e[0], &e[0], &e[1]) },
		func(v []*big.Int) []*big.Int { return []*big.Int{multiplyIntegers(v[0], v[1])} }},
	{"square", func(e []element) { squareElement(&e[0], &e[0], 2) },
		func(v []*big.Int) []*big.Int { return []*big.Int{new(big.Int).Exp(v[0], big.NewInt(4), nil)} }},
	{"invert", func(e []element) { invertElements(e[:3], e[3:]) },
		func(v []*big.Int) []*big.Int {
			inverses := []*big.Int{{}, {}, {}}
			for i := range inverses {
				inverses[i].ModInverse(v[i], fieldOrder) // leaves zero if there is no inverse
			}
			return inverses
		}},
	{"addAffinePoint", wrapPointKernel(func(p *point, q *cachedPoint) { addAffinePoint(p, &q.affinePoint) }),
		func(v []*big.Int) []*big.Int { return computeReferenceSum(v, big.NewInt(2)) }},
	{"addCachedPoint", wrapPointKernel(addCachedPoint),
		func(v []*big.Int) []*big.Int { return computeReferenceSum(v, v[7]) }},
	{"doublePoint", wrapPointKernel(func(p *point, _ *cachedPoint) { doublePoint(p, 1) }),
		func(v []*big.Int) []*big.Int {
			a, b := multiplyIntegers(v[0], v[0]), multiplyIntegers(v[1], v[1])
			e, g := multiplyIntegers(multiplyIntegers(v[0], v[1]), big.NewInt(-2)), subtractIntegers(a, b)
			return completePoint(e, addIntegers(multiplyIntegers(addIntegers(v[2], v[2]), v[2]), g), g, addIntegers(a, b))
		}},
}

// Random curve inputs practically never produce limbs at their bounds, so this test sets them directly.
func TestKernelsAtLimbBounds(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		if activeBackend == libraryBackend {
			t.Skip("the backend has no kernels")
		}
		random := rand.New(rand.NewPCG(1, 2))
		for range 2000 {
			var inputs [8]element
			for i := range inputs {
				inputs[i] = generateExtremeElement(random)
			}
			checkKernels(t, inputs)
		}
	})
}

func generateExtremeElement(random *rand.Rand) (e element) {
	for i := range e {
		for lane := range laneCount {
			choices := []uint64{maximumLimb, limbMask, limbMask - 18, 0, 1, limbMask + 1, limbMask - 19, random.Uint64N(maximumLimb)}
			e[i][lane] = choices[random.IntN(lane+1)]
		}
	}
	return e
}

func checkKernels(t *testing.T, inputs [8]element) {
	var values [laneCount][]*big.Int
	for lane := range values {
		for i := range inputs {
			values[lane] = append(values[lane], convertLaneToInteger(&inputs[i], lane))
		}
	}
	for _, test := range kernelCases {
		results := inputs
		test.kernel(results[:])
		for lane := range laneCount {
			for i, expected := range test.reference(values[lane]) {
				var actual [32]byte
				results[i].encodeLane(lane, &actual)
				if actual != encodeInteger(expected.Mod(expected, fieldOrder)) {
					t.Fatalf("%s(%x): result %d, lane %d = %x, expected %x", test.name, inputs, i, lane, actual, encodeInteger(expected))
				}
				for _, limb := range results[i].getLane(lane) {
					if limb > maximumLimb {
						t.Fatalf("%s: result %d has limb %#x, above the bound", test.name, i, limb)
					}
				}
			}
		}
	}
}
