package hintcode

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestHintsKeepTheirOrderAndTopBits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, 1, 8, 350, 1400, 20_000} {
		values := make([]uint32, count)
		for index := range values {
			values[index] = random.Uint32()
		}
		slices.Sort(values)
		var hints, expected []byte
		for _, value := range values {
			hints = binary.BigEndian.AppendUint32(hints, value)
			expected = binary.BigEndian.AppendUint32(expected, value>>CountDroppedBits(count)<<CountDroppedBits(count))
		}
		encoded := Encode(hints)
		decoded, droppedBits, err := Decode(nil, encoded)
		if err != nil || !bytes.Equal(decoded, expected) || droppedBits != CountDroppedBits(count) {
			t.Errorf("%d hints decode to others, or with the error %v", count, err)
		}
		if maxSize := count*21/8 + 4; len(encoded) > maxSize {
			t.Errorf("%d hints take %d bytes, expected at most %d", count, len(encoded), maxSize)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Encode([]byte("1234abcd")))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		hints, _, err := Decode(nil, encoded)
		if err != nil {
			return
		}
		if again, _, err := Decode(nil, Encode(hints)); err != nil || !bytes.Equal(again, hints) {
			t.Errorf("the hints %x do not survive a second encoding", hints)
		}
	})
}
