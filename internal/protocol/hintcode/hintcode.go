// Package hintcode shortens a round's broadcast hints, which every foreground member receives.
//
// The encoding is their number n as a varint, and then the top min(32, 18 + bit length of n) bits of each, in the
// format of package golomb. That is about 20 bits a hint. Another value matches one of them with probability under 2^-18.
package hintcode

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"hushmarket.example/hush/internal/base/golomb"
)

const (
	hintSize = 4
	// selectivityBits is what remains of a hint after the bits that its position among the others implies.
	selectivityBits = 18
)

// CountDroppedBits returns the number of low bits that each of hintCount hints loses.
func CountDroppedBits(hintCount int) uint8 {
	return uint8(max(8*hintSize-selectivityBits-bits.Len(uint(hintCount)), 0))
}

// Encode takes sorted, concatenated big-endian hints of 4 bytes.
func Encode(hints []byte) []byte {
	values := make([]uint32, len(hints)/hintSize)
	droppedBits := CountDroppedBits(len(values))
	for index := range values {
		values[index] = binary.BigEndian.Uint32(hints[index*hintSize:]) >> droppedBits
	}
	return append(binary.AppendUvarint(nil, uint64(len(values))), golomb.Encode(values, 1<<32>>droppedBits)...)
}

// Decode appends the hints to output, with zeros for their dropped bits.
func Decode(output, encoded []byte) (hints []byte, droppedBits uint8, err error) {
	count, size := binary.Uvarint(encoded)
	if size <= 0 || count > uint64(len(encoded)) {
		return nil, 0, errors.New("coded hints have a malformed count")
	}
	droppedBits = CountDroppedBits(int(count))
	values, err := golomb.Decode(encoded[size:], int(count), 1<<32>>droppedBits)
	for _, value := range values {
		output = binary.BigEndian.AppendUint32(output, value<<droppedBits)
	}
	return output, droppedBits, err
}
