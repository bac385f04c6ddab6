package curvebatch

import (
	"encoding/binary"
	"math/bits"
)

// A scalar is a 256-bit integer in little-endian words. Everything in this file is constant-time.
type scalar [4]uint64

var (
	// groupOrder is L, the order of the Ed25519 generator.
	groupOrder = scalar{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}
	// barrettFactor is 2^508 / L, rounded down.
	barrettFactor = scalar{0x7ed9ce5a30a2c131, 0xb2106215d086329a, 0xfffffffffffffffe, 0xffffffffffffffff}
	// upperHalfWeight is 2^256 modulo L. It is below 2^252.
	upperHalfWeight = scalar{0xd6ec31748d98951d, 0xc6ef5bf4737dcf70, 0xfffffffffffffffe, 0x0fffffffffffffff}
)

func decodeScalar(encoding []byte) (s scalar) {
	for i := range s {
		s[i] = binary.LittleEndian.Uint64(encoding[8*i:])
	}
	return s
}

func (s *scalar) encode(encoding []byte) {
	for i, word := range s {
		binary.LittleEndian.PutUint64(encoding[8*i:], word)
	}
}

// subtract sets s = a - b modulo 2^256, and returns 1 if a < b.
func (s *scalar) subtract(a, b *scalar) (borrow uint64) {
	s[0], borrow = bits.Sub64(a[0], b[0], 0)
	s[1], borrow = bits.Sub64(a[1], b[1], borrow)
	s[2], borrow = bits.Sub64(a[2], b[2], borrow)
	s[3], borrow = bits.Sub64(a[3], b[3], borrow)
	return borrow
}

func (s *scalar) isCanonical() bool { return new(scalar).subtract(s, &groupOrder) == 1 }

// A wideScalar is a 512-bit integer in little-endian words.
type wideScalar [8]uint64

// multiplyAdd sets x = a*b + c.
func (x *wideScalar) multiplyAdd(a, b, c *scalar) {
	w0, w1, w2, w3 := c[0], c[1], c[2], c[3] // words i to i+3 of the sum
	for i, word := range a {
		var carry uint64
		carry, x[i] = multiplyAddWords(word, b[0], w0, 0)
		carry, w0 = multiplyAddWords(word, b[1], w1, carry)
		carry, w1 = multiplyAddWords(word, b[2], w2, carry)
		w3, w2 = multiplyAddWords(word, b[3], w3, carry)
	}
	x[4], x[5], x[6], x[7] = w0, w1, w2, w3
}

// multiplyAddWords returns a*b + c + d, which cannot overflow.
func multiplyAddWords(a, b, c, d uint64) (high, low uint64) {
	high, low = bits.Mul64(a, b)
	low, carry := bits.Add64(low, c, 0)
	high, _ = bits.Add64(high, 0, carry)
	low, carry = bits.Add64(low, d, 0)
	high, _ = bits.Add64(high, 0, carry)
	return high, low
}

// multiplyAddModOrder returns a*b + c modulo L, by Barrett's method. a*b + c must be below 2^508.
func multiplyAddModOrder(a, b, c *scalar) (remainder scalar) {
	var x, product wideScalar
	x.multiplyAdd(a, b, c)
	upperBits := scalar{x[3]>>60 | x[4]<<4, x[4]>>60 | x[5]<<4, x[5]>>60 | x[6]<<4, x[6]>>60 | x[7]<<4} // x / 2^252
	product.multiplyAdd(&upperBits, &barrettFactor, &scalar{})
	// Each of the three roundings lowers the quotient by less than 1, so it is at most 2 too small.
	quotient := scalar(product[4:])
	product.multiplyAdd(&quotient, &groupOrder, &scalar{})
	remainder.subtract((*scalar)(x[:4]), (*scalar)(product[:4]))
	for range 2 {
		var difference scalar
		mask := difference.subtract(&remainder, &groupOrder) - 1
		for i := range remainder {
			remainder[i] ^= mask & (remainder[i] ^ difference[i])
		}
	}
	return remainder
}

// reduceDigest returns a little-endian SHA-512 digest modulo L.
func reduceDigest(digest *[64]byte) scalar {
	lowerHalf, upperHalf := decodeScalar(digest[:32]), decodeScalar(digest[32:])
	return multiplyAddModOrder(&upperHalf, &upperHalfWeight, &lowerHalf)
}
