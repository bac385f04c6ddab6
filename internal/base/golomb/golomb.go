// Package golomb codes a sorted list of uniformly distributed values in about log2(limit / count) + 1.5 bits each.
//
// Each value is coded as its difference from the previous one, which may be 0: the quotient by 2^k in unary (that many
// zeros and a one), and then the remainder in k bits. k is floor(log2(limit / count)), or 0. Bits fill each byte from
// its least significant one, and zeros complete the last byte. So every list has exactly one encoding.
package golomb

import (
	"errors"
	"math/bits"
)

var errMalformed = errors.New("golomb: the data is not an encoding of count values below limit")

func computeRemainderBits(count int, limit uint64) int {
	return max(bits.Len64(limit/uint64(max(count, 1)))-1, 0)
}

// Encode takes ascending values that are below limit, which is at most 2^32.
func Encode(values []uint32, limit uint64) []byte {
	remainderBits := computeRemainderBits(len(values), limit)
	encoded := make([]byte, 0, len(values)*(remainderBits+3)/8+1)
	var pending uint64
	pendingBits, previous := 0, uint32(0)
	flushBytes := func() {
		for ; pendingBits >= 8; pendingBits, pending = pendingBits-8, pending>>8 {
			encoded = append(encoded, byte(pending))
		}
	}
	for _, value := range values {
		difference := uint64(value - previous)
		pendingBits, previous = pendingBits+int(difference>>remainderBits), value
		flushBytes()
		pending |= (difference&(1<<remainderBits-1)<<1 | 1) << pendingBits
		pendingBits += remainderBits + 1
		flushBytes()
	}
	if pendingBits > 0 {
		encoded = append(encoded, byte(pending))
	}
	return encoded
}

// Decode is the inverse of Encode. It allocates at most 32 bytes for each byte of encoded.
func Decode(encoded []byte, count int, limit uint64) ([]uint32, error) {
	remainderBits := computeRemainderBits(count, limit)
	if count < 0 || count > 8*len(encoded)/(remainderBits+1) || limit > 1<<32 {
		return nil, errMalformed
	}
	var pending, value uint64
	pendingBits, values := 0, make([]uint32, count)
	loadByte := func() bool {
		if len(encoded) == 0 {
			return false
		}
		pending, pendingBits, encoded = pending|uint64(encoded[0])<<pendingBits, pendingBits+8, encoded[1:]
		return true
	}
	for index := range values {
		for pending == 0 {
			if value, pendingBits = value+uint64(pendingBits)<<remainderBits, 0; value >= limit || !loadByte() {
				return nil, errMalformed
			}
		}
		zeroCount := bits.TrailingZeros64(pending)
		pending, pendingBits = pending>>(zeroCount+1), pendingBits-zeroCount-1
		for pendingBits < remainderBits {
			if !loadByte() {
				return nil, errMalformed
			}
		}
		if value += uint64(zeroCount)<<remainderBits + pending&(1<<remainderBits-1); value >= limit {
			return nil, errMalformed
		}
		values[index], pending, pendingBits = uint32(value), pending>>remainderBits, pendingBits-remainderBits
	}
	if pending != 0 || len(encoded) > 0 {
		return nil, errMalformed
	}
	return values, nil
}
