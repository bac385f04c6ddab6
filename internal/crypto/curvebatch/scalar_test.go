package curvebatch

import (
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

var referenceGroupOrder, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

func convertScalarToInteger(s scalar) *big.Int {
	var encoding [32]byte
	s.encode(encoding[:])
	slices.Reverse(encoding[:])
	return new(big.Int).SetBytes(encoding[:])
}

func TestScalarArithmeticMatchesBigIntegers(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	generateScalar := func() (s scalar) {
		for i := range s {
			s[i] = []uint64{0, 1, 1<<64 - 1, groupOrder[i], random.Uint64(), random.Uint64()}[random.IntN(6)]
		}
		return s
	}
	requireResidue := func(actual scalar, value *big.Int) {
		if expected := new(big.Int).Mod(value, referenceGroupOrder); convertScalarToInteger(actual).Cmp(expected) != 0 {
			t.Fatalf("%x modulo L = %x, expected %x", value, convertScalarToInteger(actual), expected)
		}
	}
	for range 50000 {
		a, b, c := generateScalar(), generateScalar(), generateScalar()
		a[3] >>= 4
		sum := new(big.Int).Mul(convertScalarToInteger(a), convertScalarToInteger(b))
		requireResidue(multiplyAddModOrder(&a, &b, &c), sum.Add(sum, convertScalarToInteger(c)))

		// The estimated quotient is furthest from the true one at a multiple of L.
		value := new(big.Int).Lsh(convertScalarToInteger(b), 256)
		value.Add(value, convertScalarToInteger(c))
		multiple := new(big.Int).Sub(value, new(big.Int).Mod(value, referenceGroupOrder))
		predecessor := new(big.Int).Sub(multiple, big.NewInt(int64(multiple.Sign())))
		for _, input := range []*big.Int{value, multiple, predecessor} {
			var digest [64]byte
			slices.Reverse(input.FillBytes(digest[:]))
			requireResidue(reduceDigest(&digest), input)
		}
	}
}

func TestLaneHasherMatchesStandardLibrary(t *testing.T) {
	data := make([]byte, 1024)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	var hasher laneHasher
	for _, size := range rand.New(rand.NewPCG(5, 6)).Perm(maxPaddedSize + 2) {
		for count := 1; count <= laneCount; count++ {
			for sizeStep := range 2 {
				getMessage := func(lane int) []byte { return data[lane:][:size+lane*sizeStep] }
				digests := hasher.hashMessages(count, func(lane int) hashInput {
					message := getMessage(lane)
					return hashInput{message[:size/3], message[size/3 : size/2], message[size/2:]}
				})
				for lane := range count {
					if digests[lane] != sha512.Sum512(getMessage(lane)) {
						t.Fatalf("size %d, sizeStep %d, lane %d of %d: digest differs from crypto/sha512", size, sizeStep, lane, count)
					}
				}
			}
		}
	}
}
