package curvebatch

import (
	"crypto/ecdh"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

var fieldOrder = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

// batchSizes straddle the vector and chunk boundaries.
var batchSizes = []int{0, 1, 7, 8, 9, chunkSize - 1, chunkSize, chunkSize + 1, 1000}

func generateValues(seed byte, count int) [][32]byte {
	source := rand.NewChaCha8([32]byte{seed, byte(count)})
	values := make([][32]byte, count)
	for i := range values {
		_, _ = source.Read(values[i][:])
	}
	return values
}

func encodeInteger(value *big.Int) (encoding [32]byte) {
	slices.Reverse(value.FillBytes(encoding[:]))
	return encoding
}

// listEdgeEncodings returns the values near 0 and p, which include every
// non-canonical one, and the extra values, each with bit 255 clear and set.
func listEdgeEncodings(extra ...[32]byte) [][32]byte {
	encodings := extra
	for i := range int64(19) {
		offset := big.NewInt(i)
		encodings = append(encodings, encodeInteger(offset),
			encodeInteger(new(big.Int).Add(fieldOrder, offset)), encodeInteger(new(big.Int).Sub(fieldOrder, offset)))
	}
	for _, encoding := range encodings {
		encoding[31] ^= 128
		encodings = append(encodings, encoding)
	}
	return encodings
}

func computeReferenceX25519(t testing.TB, scalar, u [32]byte) [32]byte {
	privateKey, err := ecdh.X25519().NewPrivateKey(scalar[:])
	if err != nil {
		t.Fatal(err)
	}
	publicKey, err := ecdh.X25519().NewPublicKey(u[:])
	if err != nil {
		t.Fatal(err)
	}
	output, err := privateKey.ECDH(publicKey)
	if err != nil { // crypto/ecdh refuses the all-zero output
		return [32]byte{}
	}
	return [32]byte(output)
}

// checkX25519 compares both functions of every backend with crypto/ecdh, and counts the zero outputs.
func checkX25519(t *testing.T, scalars, points [][32]byte) (zeroCount int) {
	t.Helper()
	expected := make([][32]byte, len(points))
	for i := range points {
		if expected[i] = computeReferenceX25519(t, scalars[i], points[i]); expected[i] == [32]byte{} {
			zeroCount++
		}
	}
	runOnEachBackend(t, func(t *testing.T) {
		fixedPoints := make([]*FixedPoint, len(points))
		prepared := map[[32]byte]*FixedPoint{{9}: BasePoint()}
		for i, u := range points {
			if prepared[u] == nil {
				prepared[u] = NewFixedPoint(u)
			}
			fixedPoints[i] = prepared[u]
		}
		outputs, fixedOutputs := generateValues(0, len(points)), generateValues(0, len(points))
		X25519(outputs, scalars, points)
		X25519Fixed(fixedOutputs, scalars, fixedPoints)
		for i := range points {
			if outputs[i] != expected[i] || fixedOutputs[i] != expected[i] {
				t.Fatalf("index %d, scalar %x, point %x: X25519 = %x, X25519Fixed = %x, expected %x",
					i, scalars[i], points[i], outputs[i], fixedOutputs[i], expected[i])
			}
		}
	})
	return zeroCount
}

// Half of all random points are on the twist, and most others are outside the prime-order subgroup.
func TestX25519RandomInputs(t *testing.T) {
	for _, size := range batchSizes {
		checkX25519(t, generateValues(1, size), generateValues(2, size))
	}
}

func TestX25519EdgePointsDoNotAffectOtherInputs(t *testing.T) {
	var orderEight [][32]byte
	for _, decimal := range []string{
		"325606250916557431795983626356110631294008115727848805560023387167927233504",
		"39382357235489614581723060781553021112529911719440698176882885853963445705823",
	} {
		value, _ := new(big.Int).SetString(decimal, 10)
		orderEight = append(orderEight, encodeInteger(value))
	}
	edgePoints := listEdgeEncodings(orderEight...)
	points := generateValues(3, 3*len(edgePoints))
	for i, u := range edgePoints {
		points[3*i] = u
	}
	// 0, 1, p-1, p (listed twice), p+1 and the two of order 8, with either top bit.
	if zeroCount := checkX25519(t, generateValues(4, len(points)), points); zeroCount != 16 {
		t.Errorf("%d outputs are zero, expected 16", zeroCount)
	}
}

func TestX25519EdgeScalarsAndRepeatedPoints(t *testing.T) {
	var scalars, points [][32]byte
	choices := [][32]byte{{9}, computeReferenceX25519(t, [32]byte{8}, [32]byte{9}), {2}}
	for i := range 256 {
		var singleBit [32]byte
		singleBit[i/8] = 1 << (i % 8)
		scalars = append(scalars, singleBit, [32]byte(slices.Repeat([]byte{byte(i)}, 32)))
	}
	for i := range scalars {
		points = append(points, choices[i/3%3])
	}
	checkX25519(t, scalars, points)
	checkX25519(t, scalars, slices.Repeat(choices[:1], len(scalars)))
}

func FuzzX25519(f *testing.F) {
	f.Add([]byte{1}, []byte{9})
	f.Fuzz(func(t *testing.T, scalar, u []byte) {
		scalars, points := make([][32]byte, minAVX2Count), make([][32]byte, minAVX2Count)
		copy(scalars[0][:], scalar)
		copy(points[0][:], u)
		checkX25519(t, scalars, points)
	})
}
