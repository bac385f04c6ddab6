package ratelimit

import (
	"crypto/rand"
	"crypto/sha512"
	"encoding/binary"
	"slices"

	"filippo.io/edwards25519"
)

const (
	elementSize = 32
	scalarSize  = 32
)

type (
	// element is always in the prime-order subgroup.
	element = edwards25519.Point
	scalar  = edwards25519.Scalar
)

var cofactorInverse = new(scalar).Invert(widenScalar([]byte{8}))

// widenScalar reduces a little-endian integer of at most 64 bytes.
func widenScalar(encoded []byte) *scalar {
	var wide [64]byte
	copy(wide[:], encoded)
	reduced, _ := new(scalar).SetUniformBytes(wide[:]) // It fails only for another length.
	return reduced
}

func hashToScalar(label string, data []byte) *scalar {
	digest := sha512.Sum512(slices.Concat([]byte(label), data))
	return widenScalar(digest[:])
}

func generateScalar() *scalar {
	var random [64]byte
	rand.Read(random[:])
	return widenScalar(random[:])
}

// hashToElement takes a time that depends on data, which must be public.
func hashToElement(label string, data []byte) *element {
	for counter := uint32(0); ; counter++ {
		digest := sha512.Sum512(slices.Concat(binary.BigEndian.AppendUint32([]byte(label), counter), data))
		if decoded := decodeElements(digest[:elementSize], 1); decoded != nil {
			return decoded[0]
		}
	}
}

func multiplyElement(factor *scalar, base *element) *element {
	return new(element).ScalarMult(factor, base)
}

// encodeElements divides each element by the cofactor. decodeElements multiplies by it, which puts
// any input in the prime-order subgroup at the cost of three doublings.
func encodeElements(elements ...*element) (encoded []byte) {
	for _, value := range elements {
		encoded = append(encoded, multiplyElement(cofactorInverse, value).Bytes()...)
	}
	return encoded
}

// decodeElements returns nil unless encoded holds exactly count elements, none of which is the identity.
func decodeElements(encoded []byte, count int) (elements []*element) {
	if len(encoded) != count*elementSize {
		return nil
	}
	for chunk := range slices.Chunk(encoded, elementSize) {
		point, err := new(element).SetBytes(chunk)
		if err != nil || point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1 {
			return nil
		}
		elements = append(elements, point)
	}
	return elements
}
