package golomb

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRoundTripAndSize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		limit, values := 1+random.Uint64N(1<<random.IntN(33)), make([]uint32, random.IntN(1<<random.IntN(12)))
		for index := range values {
			values[index] = uint32(random.Uint64N(limit))
		}
		slices.Sort(values)
		encoded := Encode(values, limit)
		if decoded, err := Decode(encoded, len(values), limit); err != nil || !slices.Equal(decoded, values) {
			t.Fatalf("%d values below %d decode to other values, or with the error %v", len(values), limit, err)
		}
		count := float64(max(len(values), 1))
		if maxBits := count*(max(math.Log2(float64(limit)/count), 0)+2) + 8; float64(8*len(encoded)) > maxBits {
			t.Errorf("%d values below %d take %d bits, expected at most %.0f", len(values), limit, 8*len(encoded), maxBits)
		}
	}
}

func TestKnownEncoding(t *testing.T) {
	// k is 2. The differences 1, 0 and 13 are 1 10, 1 00 and 0001 10, from the first bit on.
	if encoded, expected := Encode([]uint32{1, 1, 14}, 16), []byte{0b00_001_011, 0b0110}; !bytes.Equal(encoded, expected) {
		t.Errorf("the encoding is %08b, expected %08b", encoded, expected)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Encode([]uint32{1, 1, 14}, 16), 3, uint64(16))
	f.Add(Encode([]uint32{math.MaxUint32}, 1<<32), 1, uint64(1<<32))
	f.Fuzz(func(t *testing.T, encoded []byte, count int, limit uint64) {
		values, err := Decode(encoded, count, limit)
		if err != nil {
			return
		}
		if !slices.IsSorted(values) || count > 0 && uint64(values[count-1]) >= limit || !bytes.Equal(Encode(values, limit), encoded) {
			t.Errorf("%x is accepted, but is not the encoding of %v", encoded, values)
		}
	})
}
