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

// Random curve inputs practically never produce limbs at their bounds, so this test sets them directly.
func TestFieldOperationsAtLimbBounds(t *testing.T) {
	if !useIFMA {
		t.Skip("AVX-512 IFMA is unavailable")
	}
	random := rand.New(rand.NewPCG(1, 2))
	generateElement := func() (e element) {
		for i := range e {
			for lane := range laneCount {
				choices := []uint64{maximumLimb, limbMask, limbMask - 18, 0, 1, limbMask + 1, limbMask - 19, random.Uint64N(maximumLimb)}
				e[i][lane] = choices[random.IntN(lane+1)]
			}
		}
		return e
	}
	operations := []struct {
		name      string
		kernel    func(result, a, b *element)
		reference func(result, a, b *big.Int) *big.Int
	}{
		{"add", addElements, (*big.Int).Add},
		{"subtract", subtractElements, (*big.Int).Sub},
		{"multiply", multiplyElements, (*big.Int).Mul},
		{"square", func(result, a, _ *element) { squareElement(result, a, 1) },
			func(result, a, _ *big.Int) *big.Int { return result.Mul(a, a) }},
		{"invert", func(result, a, b *element) {
			elements := []element{*b, *a, *b}
			invertElements(elements, make([]element, 3))
			*result = elements[1]
		}, func(result, a, _ *big.Int) *big.Int {
			result.ModInverse(a, fieldOrder) // leaves result at zero if a has no inverse
			return result
		}},
	}
	for range 2000 {
		a, b := generateElement(), generateElement()
		for _, operation := range operations {
			var result element
			operation.kernel(&result, &a, &b)
			for lane := range laneCount {
				expected := operation.reference(new(big.Int), convertLaneToInteger(&a, lane), convertLaneToInteger(&b, lane))
				var actual [32]byte
				result.encodeLane(lane, &actual)
				if actual != encodeInteger(expected.Mod(expected, fieldOrder)) {
					t.Fatalf("%s(%x, %x), lane %d = %x, expected %x", operation.name, a, b, lane, actual, encodeInteger(expected))
				}
				for i := range result {
					if result[i][lane] > maximumLimb {
						t.Fatalf("%s: limb %d is %#x, above the bound", operation.name, i, result[i][lane])
					}
				}
			}
		}
	}
}
